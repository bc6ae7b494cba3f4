// Package pool is an HTTP client for a load generator, which shares a machine
// with what it measures and so must cost far less than net/http does. It never
// repeats a request unasked, so every try is on record.
package pool

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/link"
)

const (
	// timeout is just beyond the longest that a gateway waits.
	timeout     = 12 * time.Second
	dialTimeout = 2 * time.Second
	lookEvery   = 200 * time.Millisecond // for a server that is down
)

// A Version of HTTP is 1, 2 or Either.
type Version int

// Either draws the version afresh for each request.
const Either Version = 0

// A Request is what is sent, less what is the same for all.
type Request struct {
	Method, Path string
	Key          string // the Idempotency-Key of a write
	Body         []byte // JSON
}

// An Answer is told how an exchange ended, and is lent the body. It must not wait.
type Answer func(status int, body []byte, err error)

// ErrUnsent means that there was no connection, and nothing was sent.
var ErrUnsent = errors.New("not sent")

func unsent(err error) error { return fmt.Errorf("%w: %w", ErrUnsent, err) }

// A Pool spreads requests over servers that can each answer any of them.
type Pool struct {
	security      link.Security
	authorization string
	version       Version
	servers       atomic.Pointer[[]*server]
	turns         chan struct{} // one for each Do under way
	open          atomic.Int64  // HTTP/1.1 connections
}

type server struct {
	address  string
	busy     atomic.Int64
	down     atomic.Bool  // a dial has failed, and no look has found it since
	lookedAt atomic.Int64 // Unix nanoseconds

	dials chan struct{} // of HTTP/1.1, one for each under way
	idle  *idlers
	shared
}

// New returns a pool that runs at most limit calls of Do at once. The others wait.
func New(addresses []string, security link.Security, version Version, limit int) *Pool {
	p := &Pool{security: security, version: version, turns: make(chan struct{}, limit)}
	if security.Token != "" {
		p.authorization = "Bearer " + security.Token
	}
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
			s.retire()
		}
	}
}

// Close closes each connection once it is idle.
func (p *Pool) Close() {
	for _, s := range *p.servers.Load() {
		p.drain(s)
		s.retire()
	}
}

// Do makes one exchange, and returns when answer has. It calls request just
// before it sends.
func (p *Pool) Do(ctx context.Context, request func() Request, answer Answer) {
	p.turns <- struct{}{}
	defer func() { <-p.turns }()
	if err := ctx.Err(); err != nil {
		answer(0, nil, unsent(err))
		return
	}
	s := p.choose(time.Now())
	s.busy.Add(1)
	defer s.busy.Add(-1)
	if p.version == 2 || p.version == Either && rand.IntN(2) == 0 {
		p.doHTTP2(ctx, s, request, answer)
	} else {
		p.doHTTP1(ctx, s, request, answer)
	}
}

// Start begins an exchange if it can without waiting, which takes an HTTP/2
// connection with room. Otherwise it does nothing, and returns false.
func (p *Pool) Start(r Request, answer Answer) bool {
	if p.version == 1 || p.version == Either && rand.IntN(3) > 0 {
		return false
	}
	s := p.choose(time.Now())
	s.busy.Add(1)
	started := p.send(s, r, func(status int, body []byte, err error) {
		s.busy.Add(-1)
		answer(status, body, err)
	})
	if !started {
		s.busy.Add(-1)
	}
	return started
}

// choose takes the less busy of two servers, and so steers round one that hangs.
// Like a load balancer, it leaves out those whose port does not answer.
func (p *Pool) choose(now time.Time) *server {
	servers := *p.servers.Load()
	up := make([]*server, 0, 64)
	for _, s := range servers {
		if !s.down.Load() {
			up = append(up, s)
		} else if last := s.lookedAt.Load(); now.UnixNano()-last > int64(lookEvery) && s.lookedAt.CompareAndSwap(last, now.UnixNano()) {
			go p.lookFor(s)
		}
	}
	n := len(up)
	switch n {
	case 0:
		return servers[rand.IntN(len(servers))]
	case 1:
		return up[0]
	}
	i := rand.IntN(n)
	a, b := up[i], up[(i+1+rand.IntN(n-1))%n]
	if b.busy.Load() < a.busy.Load() {
		return b
	}
	return a
}

func (p *Pool) lookFor(s *server) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	if c, err := p.security.Dial(ctx, s.address); err == nil {
		c.Close()
		s.down.Store(false)
	}
}
