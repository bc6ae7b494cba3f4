package linktest

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// Deafen makes a socket drop all that arrives, as if its machine had lost power.
func Deafen(socket syscall.Conn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var refused error
	err = raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return errors.Join(err, refused)
}

// CutFirst returns the address of a proxy for a server. Its first connection goes deaf, before
// or after the client's first bytes have been acknowledged. The others work.
func CutFirst(t testing.TB, server string, acknowledged bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for first := true; ; first = false {
			near, err := l.Accept()
			if err != nil {
				return
			}
			defer near.Close()
			if first && !acknowledged {
				Deafen(near.(syscall.Conn))
			}
			far, err := net.Dial("tcp", server)
			if err != nil {
				continue
			}
			defer far.Close()
			go io.Copy(near, far)
			if first && acknowledged {
				near.Read(make([]byte, 1))
				Deafen(near.(syscall.Conn))
			} else {
				go io.Copy(far, near)
			}
		}
	}()
	return l.Addr().String()
}
