package shard

import (
	"context"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/rawio"
)

// detach takes a connection away from Go's own poller, which would wake a thread
// for every packet, and returns a descriptor for the loop. A connection that is
// not a plain socket, such as one under TLS, is relayed through a pair that is.
func detach(ctx context.Context, c net.Conn) (fd int, err error) {
	if tcp, ok := c.(*net.TCPConn); ok {
		raw, err := tcp.SyscallConn()
		if err != nil {
			return 0, err
		}
		var dupErr error
		if err := raw.Control(func(old uintptr) { fd, dupErr = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
			return 0, err
		}
		c.Close()
		return fd, dupErr
	}
	pair, err := socketPair()
	if err != nil {
		return 0, err
	}
	near := os.NewFile(uintptr(pair[0]), "relay")
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { near.Close(); c.Close() })
	go func() { defer cancel(); relay(near, c) }()
	go func() { defer cancel(); relay(c, near) }()
	return pair[1], nil
}

// relay is io.Copy with a buffer small enough to have thousands of.
func relay(to io.Writer, from io.Reader) {
	io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 8<<10))
}

func socketPair() (pair [2]int, err error) {
	if pair, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0); err != nil {
		return pair, err
	}
	for _, fd := range pair {
		unix.CloseOnExec(fd)
		unix.SetNonblock(fd, true) // cannot fail on a new socket
	}
	return pair, nil
}

// A descriptor is a real socket, watched by a poller.
type descriptor struct {
	fd     int
	poller *poller
}

func (d descriptor) id() int { return d.fd }

func (d descriptor) read(b []byte) (int, error) {
	n, err := rawio.Read(d.fd, b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return moved(n, err)
}

func (d descriptor) write(b []byte) (int, error) { return moved(rawio.Write(d.fd, b)) }

func moved(n int, err error) (int, error) {
	if err == unix.EAGAIN || err == unix.EINTR {
		err = nil
	}
	return max(n, 0), err
}

func (d descriptor) close() {
	d.poller.forget(d.fd)
	unix.Close(d.fd)
}

// A bell ends a poller's wait from another goroutine.
type bell [2]int

func (b bell) fd() int { return b[0] }
func (b bell) ring()   { unix.Write(b[1], []byte{0}) }
func (b bell) hush()   { unix.Read(b[0], make([]byte, 256)) }
func (b bell) close()  { unix.Close(b[0]); unix.Close(b[1]) }
