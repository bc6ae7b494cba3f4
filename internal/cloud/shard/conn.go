package shard

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/storewire"
)

const (
	// patience is how long a peer may take over its hello, over sending one large
	// call, or over reading its answers.
	patience = 5 * time.Second
	// buffer is the size of a connection's read buffer, and of the largest write
	// buffer that it keeps. A shard has thousands of connections.
	buffer = 8 << 10
	// maxUnsent is how far a peer may fall behind in reading its answers.
	maxUnsent = 32 << 20
)

// A conn is one caller's connection.
type conn struct {
	server *Server
	socket net.Conn
	raw    syscall.RawConn // nil under TLS

	mu       sync.Mutex
	unsent   []byte // held against the budget
	draining bool   // a goroutine is writing
	dropped  bool
}

func newConn(s *Server, socket net.Conn) *conn {
	c := &conn{server: s, socket: socket}
	if tcp, ok := socket.(*net.TCPConn); ok {
		c.raw, _ = tcp.SyscallConn()
	}
	return c
}

func (c *conn) serve(ctx context.Context) {
	defer c.socket.Close()
	defer context.AfterFunc(ctx, func() { c.socket.Close() })()
	c.server.meter.connections.Add(1)
	defer c.server.meter.connections.Add(-1)

	r := bufio.NewReaderSize(c.socket, buffer)
	c.socket.SetDeadline(time.Now().Add(patience))
	if err := c.greet(r); err != nil {
		c.socket.Write((&storewire.Answer{Err: err}).Append(nil))
		// Closing with calls unread would reset the connection, and could lose
		// the reason.
		io.CopyN(io.Discard, r, storewire.MaxCall)
		return
	}
	c.socket.SetDeadline(time.Time{})
	for c.receive(r) == nil {
	}
}

func (c *conn) greet(r *bufio.Reader) error {
	hello, err := storewire.Frame(r, storewire.MaxHello)
	if err != nil {
		return err
	}
	token, err := storewire.ParseHello(hello)
	if err == nil && !c.server.security.Admits(token) {
		err = errors.New("wrong token")
	}
	return err
}

// receive reads one call and sets it going.
func (c *conn) receive(r *bufio.Reader) error {
	s := c.server
	n, err := storewire.Next(r, storewire.MaxCall)
	if err != nil {
		return err
	}
	s.meter.bytesIn.Add(uint64(storewire.Header + n))
	if n > buffer { // or a caller paused in mid-call would sit on the budget
		c.socket.SetReadDeadline(time.Now().Add(patience))
		defer c.socket.SetReadDeadline(time.Time{})
	}
	if !s.budget.take(overhead + n) {
		return c.shed(r, n)
	}
	call := s.calls.Get().(*call)
	call.conn, call.held = c, overhead+n
	body, err := storewire.Body(r, n)
	if err == nil {
		err = call.request.Parse(body)
	}
	if err != nil {
		call.release()
		return err
	}
	call.arrive()
	return nil
}

// shed refuses a call of n bytes without keeping it.
func (c *conn) shed(r *bufio.Reader, n int) error {
	c.server.meter.shed.Add(1)
	start, err := r.Peek(min(n, binary.MaxVarintLen64))
	if err != nil {
		return err
	}
	if c.queue(&storewire.Answer{Number: storewire.NumberOf(start), Err: errBusy}) {
		c.flush()
	}
	_, err = r.Discard(n)
	return err
}

// queue adds an answer to those unsent, and reports whether the caller must flush.
func (c *conn) queue(a *storewire.Answer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.unsent)
	if c.draining && before > maxUnsent {
		c.drop()
	}
	if c.dropped {
		return false
	}
	c.unsent = a.Append(c.unsent)
	c.server.budget.force(len(c.unsent) - before)
	c.server.meter.bytesOut.Add(uint64(len(c.unsent) - before))
	return before == 0 && !c.draining
}

// flush sends the answers without blocking. Most fit in the socket at once, which
// saves waking a goroutine for each connection on every tick.
func (c *conn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.raw != nil && len(c.unsent) <= 8*buffer {
		c.raw.Write(func(fd uintptr) bool {
			if n, _ := syscall.Write(int(fd), c.unsent); n > 0 {
				c.unsent = c.unsent[:copy(c.unsent, c.unsent[n:])]
				c.server.budget.give(n)
			}
			return true // an error will recur in drain
		})
	}
	if len(c.unsent) > 0 {
		c.draining = true
		go c.drain()
	} else if cap(c.unsent) > buffer {
		c.unsent = nil
	}
}

func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.unsent) > 0 {
		out := c.unsent
		c.unsent = nil
		c.mu.Unlock()
		c.socket.SetWriteDeadline(time.Now().Add(patience))
		_, err := c.socket.Write(out)
		c.socket.SetWriteDeadline(time.Time{})
		c.server.budget.give(len(out))
		c.mu.Lock()
		if err != nil {
			c.drop()
		}
	}
	c.draining = false
}

// drop stops answering. Calls that were received still land.
func (c *conn) drop() {
	c.server.budget.give(len(c.unsent))
	c.dropped, c.unsent = true, nil
	go c.socket.Close()
}
