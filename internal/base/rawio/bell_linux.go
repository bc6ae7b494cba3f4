package rawio

import (
	"encoding/binary"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A bell is an eventfd that is never read. The runtime looks at the network only when it has nothing to run.
// Whoever waits for the bell makes it do so, and is woken together with all whose sockets were ready before.
type bell struct {
	file *os.File
	wait syscall.RawConn
	step func(fd uintptr) (done bool)
	rung bool
}

// newBell returns nil if it fails.
func newBell() *bell {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	b, one := &bell{file: os.NewFile(uintptr(fd), "bell")}, binary.NativeEndian.AppendUint64(nil, 1)
	b.wait, _ = b.file.SyscallConn()
	b.step = func(fd uintptr) bool {
		if b.rung = !b.rung; b.rung {
			_, err := transfer(unix.SYS_WRITE, int(fd), one, 0)
			b.rung = err == nil
		}
		return !b.rung
	}
	return b
}

func (b *bell) ring() {
	if b != nil {
		b.wait.Read(b.step)
	}
}

func (b *bell) close() {
	if b != nil {
		b.file.Close()
	}
}
