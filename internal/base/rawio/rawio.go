// Package rawio reads and writes sockets, and naps, without waking the runtime's
// monitor.
//
// When a Go program is idle its monitor thread sleeps, and the next system call
// wakes it, in case that call blocks. A worker is idle between any two messages,
// so it would wake two threads for each where one will do. Go's sockets never
// block, so it is safe not to tell the runtime about calls on them.
package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
)

// Conn returns c with quiet reads and writes, if it is a plain socket.
func Conn(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return conn{c, raw}
		}
	}
	return c
}

type conn struct {
	net.Conn
	raw syscall.RawConn
}

func (c conn) Read(b []byte) (n int, err error) {
	if waitErr := c.raw.Read(func(fd uintptr) bool {
		n, err = Read(int(fd), b)
		return err != syscall.EAGAIN
	}); waitErr != nil {
		return 0, waitErr
	}
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, os.NewSyscallError("read", err)
}

func (c conn) Write(b []byte) (n int, err error) {
	if waitErr := c.raw.Write(func(fd uintptr) bool {
		for n < len(b) && err == nil {
			var wrote int
			if wrote, err = Write(int(fd), b[n:]); err == syscall.EAGAIN {
				err = nil
				return false
			}
			n += wrote
		}
		return true
	}); waitErr != nil {
		return n, waitErr
	}
	return n, os.NewSyscallError("write", err)
}
