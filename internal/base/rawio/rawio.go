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
	"sync"
	"syscall"
)

// Conn returns c with quiet reads and writes, if it is a plain socket.
func Conn(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			quiet := &conn{Conn: c, raw: raw}
			quiet.in.step, quiet.out.step = quiet.in.read, quiet.out.write
			return quiet
		}
	}
	return c
}

type conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out errand
}

// An errand is a read or write that is under way. As a closure, each would cost three allocations.
type errand struct {
	sync.Mutex
	buffer []byte
	n      int
	err    error
	hasty  bool // it does not wait
	step   func(fd uintptr) (done bool)
}

func (e *errand) read(fd uintptr) bool {
	e.n, e.err = Read(int(fd), e.buffer)
	return e.err != syscall.EAGAIN
}

func (e *errand) write(fd uintptr) bool {
	for e.n < len(e.buffer) && e.err == nil {
		n, err := Write(int(fd), e.buffer[e.n:])
		if err == syscall.EAGAIN {
			return e.hasty
		}
		e.n, e.err = e.n+n, err
	}
	return true
}

func (c *conn) Read(b []byte) (int, error) {
	e := &c.in
	e.Lock()
	defer e.Unlock()
	e.buffer = b
	waitErr := c.raw.Read(e.step)
	switch e.buffer = nil; {
	case waitErr != nil:
		return 0, waitErr
	case e.n == 0 && e.err == nil && len(b) > 0:
		return 0, io.EOF
	}
	return e.n, os.NewSyscallError("read", e.err)
}

func (c *conn) Write(b []byte) (int, error) { return c.write(b, false) }

// A TryWriter is what [Conn] makes of a plain socket.
type TryWriter interface {
	// TryWrite writes as much as takes no waiting. A failure is left for the next Write to meet.
	TryWrite(b []byte) (n int)
}

func (c *conn) TryWrite(b []byte) int {
	n, _ := c.write(b, true)
	return n
}

func (c *conn) write(b []byte, hasty bool) (int, error) {
	e := &c.out
	e.Lock()
	defer e.Unlock()
	e.buffer, e.n, e.err, e.hasty = b, 0, nil, hasty
	waitErr := c.raw.Write(e.step)
	if e.buffer = nil; waitErr != nil {
		return e.n, waitErr
	}
	return e.n, os.NewSyscallError("write", e.err)
}
