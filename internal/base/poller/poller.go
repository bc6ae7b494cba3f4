// Package poller watches a server's sockets in place of the runtime, so that a request wakes no goroutine of its own.
//
// Of thousands of connections, each is cold when its next request comes: its goroutine's stack, its buffer and the
// runtime's four records of its descriptor. A [Socket] is one record. It knows when it has nothing to read
// without asking the kernel, and it can call back when it has. See journal/decisions/gateway-cost.md.
package poller

import (
	"net"
	"sync"
	"syscall"

	"github.com/ferrybook/mayfly/internal/base/memory"
)

const (
	batch = 128 // events that are asked for at once
	run   = 16  // see Reader
)

// A Poller is one goroutine, and the sockets that it watches.
type Poller struct {
	mu      sync.Mutex
	set     *set      // made for the first socket
	sockets []*Socket // by their descriptors
	open    int
	closed  bool
}

// An event says what a socket has become ready for.
type event struct {
	fd             int
	in, out, ended bool
}

// Listener returns l, whose TCP connections are then Sockets. Where the system is not Linux, they stay the runtime's.
func (p *Poller) Listener(l net.Listener) net.Listener { return listener{l, p} }

type listener struct {
	net.Listener
	poller *Poller
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if tcp, ok := c.(*net.TCPConn); ok && supported {
		return l.poller.Adopt(tcp)
	}
	return c, err
}

// Adopt takes a connection away from the runtime. It closes c, even if it fails.
func (p *Poller) Adopt(c *net.TCPConn) (net.Conn, error) {
	defer c.Close()
	fd, err := duplicate(c)
	if err != nil {
		return nil, err
	}
	s := &Socket{poller: p, fd: fd, local: c.LocalAddr(), remote: c.RemoteAddr(), in: side{ready: true}, out: side{ready: true}}
	s.changed.L = &s.mu
	if err := p.add(s); err != nil {
		syscall.Close(fd)
		return nil, err
	}
	return s, nil
}

func (p *Poller) add(s *Socket) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return net.ErrClosed
	}
	if p.set == nil {
		if p.set, err = newSet(); err != nil {
			return err
		}
		go p.set.watch(p.deliver)
	}
	if err := p.set.add(s.fd); err != nil {
		return err
	}
	p.sockets = append(p.sockets, make([]*Socket, max(s.fd+1-len(p.sockets), 0))...)
	p.sockets[s.fd] = s
	p.open++
	return nil
}

// remove comes before the descriptor is closed, and so before its number is another's.
func (p *Poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.set.remove(fd)
	p.sockets[fd] = nil
	p.open--
	p.endIfUnused()
}

// Close has the poller take no more sockets, and end with its last.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.endIfUnused()
}

func (p *Poller) endIfUnused() {
	if p.closed && p.open == 0 && p.set != nil {
		go p.set.close() // it waits for a callback, which may be the caller
		p.set = nil
	}
}

// deliver may bring an event to the next socket with that number, which then only makes one system call in vain.
func (p *Poller) deliver(events []event) {
	var sockets [batch]*Socket
	p.mu.Lock()
	for i, e := range events {
		sockets[i] = p.sockets[e.fd]
		memory.Preload(sockets[i])
	}
	p.mu.Unlock()
	readers := make([]Reader, 0, run)
	for i, e := range events {
		if s := sockets[i]; s != nil {
			if r := s.take(e); r != nil {
				readers = append(readers, r)
			}
		}
		if len(readers) == run || i == len(events)-1 {
			serve(readers)
			readers = readers[:0]
		}
	}
}

// A Reader takes what a socket has. Each step is taken for a run of readers, and so finds its code in the processor's cache.
type Reader interface {
	memory.Chain
	Fetch() // reads the socket
	Serve() // deals with what was read
}

func serve(readers []Reader) {
	for depth, more := 0, true; more; depth++ {
		more = false
		for _, r := range readers {
			more = r.Preload(depth) || more
		}
	}
	for _, r := range readers {
		r.Fetch()
	}
	for _, r := range readers {
		r.Serve()
	}
}
