package httpclient

import (
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/rawio"
)

// mostReads bounds what a trunk takes in its turn.
const mostReads = 16

// A trunk is the socket of a plain HTTP/2 connection. Its reader is a coroutine, which its watcher resumes.
type trunk struct {
	net.Conn // closed, and kept for its addresses
	socket   *socket
	deadline atomic.Int64 // of writes, in Unix nanoseconds, or 0
	closed   atomic.Bool

	yield  func(readable bool) bool // the reader's, while it is driven
	filled int                      // its reads in a row that have filled the buffer

	reading sync.Mutex
	resume  func() (readable, alive bool) // nil unless the reader waits for the watcher
}

var _ h2.Watched = (*trunk)(nil)

// trunkOf takes over a connection, if it is a plain one.
func (p *Pool) trunkOf(c net.Conn) (net.Conn, error) {
	tcp, plain := c.(*net.TCPConn)
	if !plain {
		return c, nil
	}
	t := &trunk{Conn: c}
	t.socket = &socket{trunk: t}
	return t, p.watchers.adopt(tcp, &p.watchers.trunks, t.socket)
}

func (t *trunk) Drive(read func()) {
	t.reading.Lock()
	t.resume, _ = iter.Pull(func(yield func(bool) bool) {
		t.yield = yield
		read()
	})
	t.reading.Unlock()
	if t.socket.join() != nil {
		t.Close()
	}
	t.wake() // for what came with the greeting
}

// wake runs the reader until it has read what the socket has.
func (t *trunk) wake() {
	t.reading.Lock()
	defer t.reading.Unlock()
	if t.resume == nil {
		return
	}
	if readable, _ := t.resume(); !readable {
		go t.resume() // its end waits for the writer's
		t.resume = nil
	}
}

func (t *trunk) Read(p []byte) (int, error) {
	for {
		switch {
		case t.closed.Load(), 0 < t.filled && t.filled < mostReads:
		case t.yield != nil:
			t.filled = 0
			t.yield(true)
		default:
			t.socket.await(unix.POLLIN)
		}
		n, err := t.socket.transfer(rawio.Read, p)
		if t.filled++; n < len(p) {
			t.filled = 0
		}
		switch {
		case n > 0:
			return n, nil
		case mustWait(err):
			continue
		case t.yield != nil:
			t.yield(false)
			t.yield = nil
		}
		if err == nil {
			return 0, io.EOF
		}
		return 0, os.NewSyscallError("read", err)
	}
}

func (t *trunk) Offer(p []byte) int {
	n, _ := t.socket.transfer(rawio.Write, p) // Write meets the error again
	return n
}

func (t *trunk) Write(p []byte) (written int, _ error) {
	for {
		n, err := t.socket.transfer(rawio.Write, p[written:])
		switch written += n; {
		case written == len(p):
			return written, nil
		case err != nil && !mustWait(err):
			return written, os.NewSyscallError("write", err)
		case t.deadline.Load() != 0 && time.Now().UnixNano() > t.deadline.Load():
			return written, os.ErrDeadlineExceeded
		}
		t.socket.await(unix.POLLOUT)
	}
}

func (t *trunk) SetWriteDeadline(at time.Time) error {
	t.deadline.Store(at.UnixNano())
	return nil
}

func (t *trunk) Close() error {
	t.closed.Store(true)
	err := t.socket.Close()
	go t.wake()
	return err
}
