// Package pool is an HTTP/1.1 client for a load generator, which shares a
// machine with what it measures. An exchange is one write and one read on the
// caller's own goroutine and allocates nothing, where net/http would wake two
// more goroutines. It never repeats a request unasked, so every try is on record.
package pool

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/link"
)

const (
	// timeout is just beyond the longest that a gateway waits.
	timeout     = 12 * time.Second
	dialTimeout = 2 * time.Second
	maxIdle     = time.Minute // less than a server lets a connection idle
	maxDials    = 16
	shunFor     = 200 * time.Millisecond
)

// A Pool spreads requests over servers that can each answer any of them.
type Pool struct {
	security link.Security
	servers  atomic.Pointer[[]*server]
	turns    chan struct{} // one for each exchange under way
	open     atomic.Int64  // connections
}

type server struct {
	address  string
	busy     atomic.Int64
	failedAt atomic.Int64  // Unix nanoseconds
	dials    chan struct{} // one for each under way
	idle     *idlers
}

// New returns a pool that has at most limit connections. Callers beyond that wait.
func New(addresses []string, security link.Security, limit int) *Pool {
	p := &Pool{security: security, turns: make(chan struct{}, limit)}
	p.Point(addresses)
	return p
}

// Point sends later requests to other servers.
func (p *Pool) Point(addresses []string) {
	var servers []*server
	for _, a := range addresses {
		servers = append(servers, &server{address: a, dials: make(chan struct{}, maxDials), idle: &idlers{freed: make(chan *conn)}})
	}
	if old := p.servers.Swap(&servers); old != nil {
		for _, s := range *old {
			p.drain(s)
		}
	}
}

// Do makes one exchange. Once there is a connection, request appends the bytes
// to send; answer is lent the body, unless there is an error.
func (p *Pool) Do(ctx context.Context, request func([]byte) []byte, answer func(status int, body []byte)) error {
	p.turns <- struct{}{}
	defer func() { <-p.turns }()
	if err := ctx.Err(); err != nil {
		return err
	}
	now := time.Now()
	s := p.choose(now)
	s.busy.Add(1)
	defer s.busy.Add(-1)

	c, err := p.connect(ctx, s, now)
	if err != nil {
		s.failedAt.Store(time.Now().UnixNano())
		return err
	}
	c.SetDeadline(now.Add(timeout))
	status, body, err := c.exchange(request(c.buf[:0]))
	if err != nil {
		p.close(c)
		p.drain(s) // if the server died, its other connections are dead too
		return err
	}
	if answer(status, body); c.last {
		p.close(c)
	} else {
		c.used = now
		s.idle.put(c)
	}
	return nil
}

// choose takes the better of two servers, and so steers round one that hangs.
func (p *Pool) choose(now time.Time) *server {
	servers := *p.servers.Load()
	n := len(servers)
	if n == 1 {
		return servers[0]
	}
	i := rand.IntN(n)
	a, b := servers[i], servers[(i+1+rand.IntN(n-1))%n]
	shunned := func(s *server) bool { return now.UnixNano()-s.failedAt.Load() < int64(shunFor) }
	if shunned(a) || !shunned(b) && b.busy.Load() < a.busy.Load() {
		return b
	}
	return a
}

// connect dials only a few connections at a time, and takes one that comes free
// meanwhile. Dialling is dear, and a burst of it would feed the delay that caused it.
func (p *Pool) connect(ctx context.Context, s *server, now time.Time) (*conn, error) {
	for {
		c := s.idle.take()
		if c == nil {
			select {
			case c = <-s.idle.freed:
			case s.dials <- struct{}{}:
				defer func() { <-s.dials }()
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

// Close closes the idle connections.
func (p *Pool) Close() {
	for _, s := range *p.servers.Load() {
		p.drain(s)
	}
}
