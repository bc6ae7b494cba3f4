package pool

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/gateway/h2"
	"github.com/ferrybook/mayfly/internal/link/quiet"
)

// shared is a server's HTTP/2 connections. A request takes the first that has
// room, so that as many as can be share a write.
type shared struct {
	clients atomic.Pointer[[]*h2.Client]

	mu       sync.Mutex
	dialling *dial
}

// A dial is one try for a connection, on behalf of all who found no room.
type dial struct {
	done chan struct{}
	err  error
}

func (s *shared) all() []*h2.Client {
	if clients := s.clients.Load(); clients != nil {
		return *clients
	}
	return nil
}

func (s *shared) retire() {
	for _, c := range s.all() {
		c.Retire()
	}
}

func (p *Pool) send(s *server, r Request, answer Answer) bool {
	scheme := "http"
	if p.security.CA != "" {
		scheme = "https"
	}
	header := append(make([]h2.Field, 0, 7),
		h2.Field{Name: ":method", Value: r.Method}, h2.Field{Name: ":scheme", Value: scheme},
		h2.Field{Name: ":authority", Value: s.address}, h2.Field{Name: ":path", Value: r.Path, Sensitive: true})
	if p.authorization != "" {
		header = append(header, h2.Field{Name: "authorization", Value: p.authorization})
	}
	if r.Key != "" {
		header = append(header, h2.Field{Name: "idempotency-key", Value: r.Key, Sensitive: true})
	}
	if len(r.Body) > 0 {
		header = append(header, h2.Field{Name: "content-type", Value: "application/json"})
	}
	for _, c := range s.all() {
		if c.Send(header, r.Body, answer) {
			return true
		}
	}
	return false
}

func (p *Pool) doHTTP2(ctx context.Context, s *server, request func() Request, answer Answer) {
	done := make(chan struct{})
	tell := func(status int, body []byte, err error) {
		answer(status, body, err)
		close(done)
	}
	for {
		full := s.clients.Load()
		if p.send(s, request(), tell) {
			<-done
			return
		}
		if err := p.widen(ctx, s, full); err != nil {
			answer(0, nil, unsent(err))
			return
		}
	}
}

// widen adds a connection to those that were found full, unless another caller has.
func (p *Pool) widen(ctx context.Context, s *server, full *[]*h2.Client) error {
	s.mu.Lock()
	if s.clients.Load() != full {
		s.mu.Unlock()
		return ctx.Err()
	}
	if s.dialling == nil {
		s.dialling = &dial{done: make(chan struct{})}
		go p.dialHTTP2(s, s.dialling)
	}
	d := s.dialling
	s.mu.Unlock()
	<-d.done
	return d.err
}

func (p *Pool) dialHTTP2(s *server, d *dial) {
	defer close(d.done)
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	var c *h2.Client
	socket, err := p.security.Dial(ctx, s.address, "h2")
	if err == nil {
		c, err = h2.NewClient(ctx, quiet.Conn(socket), h2.Limits{Header: 8 << 10, Body: maxBody, Timeout: timeout})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dialling, d.err = nil, err; err != nil {
		s.down.Store(true)
		return
	}
	clients := append(slices.DeleteFunc(slices.Clone(s.all()), (*h2.Client).Spent), c)
	s.clients.Store(&clients)
}
