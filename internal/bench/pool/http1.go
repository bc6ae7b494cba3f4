package pool

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"
)

const (
	maxIdle  = time.Minute // less than a server lets a connection idle
	maxDials = 16
)

// doHTTP1 is one write and one read, on the caller's goroutine.
func (p *Pool) doHTTP1(ctx context.Context, s *server, request func() Request, answer Answer) {
	c, err := p.connect(ctx, s, time.Now())
	if err != nil {
		s.down.Store(true)
		answer(0, nil, unsent(err))
		return
	}
	c.used = time.Now()
	c.SetDeadline(c.used.Add(timeout))
	status, body, err := c.exchange(p.appendHTTP1(c.buf[:0], s, request()))
	switch answer(status, body, err); {
	case err != nil:
		p.close(c)
		p.drain(s) // if the server died, its other connections are dead too
	case c.last:
		p.close(c)
	default:
		s.idle.put(c)
	}
}

func (p *Pool) appendHTTP1(b []byte, s *server, r Request) []byte {
	b = append(append(append(b, r.Method...), ' '), r.Path...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), s.address...)
	if p.authorization != "" {
		b = append(append(b, "\r\nAuthorization: "...), p.authorization...)
	}
	if r.Key != "" {
		b = append(append(b, "\r\nIdempotency-Key: "...), r.Key...)
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(r.Body)), 10)
	}
	if len(r.Body) > 0 {
		b = append(b, "\r\nContent-Type: application/json"...)
	}
	return append(append(b, "\r\n\r\n"...), r.Body...)
}

// connect dials only a few connections at a time, and takes one that comes free
// meanwhile. Dialling is dear, and a burst of it would feed the delay that caused it.
func (p *Pool) connect(ctx context.Context, s *server, now time.Time) (*conn, error) {
	wasDown := s.down.Load()
	for {
		c := s.idle.take()
		if c == nil {
			select {
			case c = <-s.idle.freed:
			case s.dials <- struct{}{}:
				defer func() { <-s.dials }()
				if !wasDown && s.down.Load() {
					return nil, errors.New("the server went down while the call waited for a connection")
				}
				return p.dial(ctx, s)
			}
		}
		if now.Sub(c.used) < maxIdle {
			return c, nil
		}
		p.close(c)
	}
}

func (p *Pool) dial(ctx context.Context, s *server) (*conn, error) {
	if p.open.Add(1) > int64(cap(p.turns)) {
		p.evict()
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c, err := p.security.Dial(ctx, s.address)
	if err != nil {
		p.open.Add(-1)
		return nil, err
	}
	return newConn(c), nil
}

// idlers is a stack of idle connections. The last one used is the next, since its
// buffers, at both ends, are the likeliest to be in the processor's cache.
type idlers struct {
	freed chan *conn // to a caller that is waiting to dial
	mu    sync.Mutex
	stack []*conn
}

func (i *idlers) put(c *conn) {
	select {
	case i.freed <- c:
	default:
		i.mu.Lock()
		defer i.mu.Unlock()
		i.stack = append(i.stack, c)
	}
}

func (i *idlers) take() (c *conn) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if last := len(i.stack) - 1; last >= 0 {
		c, i.stack = i.stack[last], i.stack[:last]
	}
	return c
}

// evict closes some idle connection, to make room for another.
func (p *Pool) evict() {
	for _, s := range *p.servers.Load() {
		if c := s.idle.take(); c != nil {
			p.close(c)
			return
		}
	}
}

func (p *Pool) close(c *conn) {
	c.Close()
	p.open.Add(-1)
}

func (p *Pool) drain(s *server) {
	for c := s.idle.take(); c != nil; c = s.idle.take() {
		p.close(c)
	}
}
