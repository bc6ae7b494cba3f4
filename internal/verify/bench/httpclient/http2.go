package httpclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/sse"
)

// shared is one lane's HTTP/2 connections to a server. A request takes the same as the last
// if that has room, so that as many as can be share a write.
type shared struct {
	clients atomic.Pointer[[]*h2.Client]
	latest  atomic.Int64

	mu       sync.Mutex
	dialling *dial
}

// A dial is one try for a connection, on behalf of all who found no room.
type dial struct{ waiting []func(error) }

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

// A Gathering holds back the HTTP/2 requests of a lane, so that they share writes which wake nobody.
type Gathering struct{ clients []*h2.Client }

// Begin begins to gather. Flush must follow soon.
func (g *Gathering) Begin(p *Pool, lane int) {
	for _, s := range *p.servers.Load() {
		for _, c := range s.http2[lane%Lanes].all() {
			c.Gather()
			g.clients = append(g.clients, c)
		}
	}
}

// Flush sends what has been gathered, and ends the gathering.
func (g *Gathering) Flush() {
	for _, c := range g.clients {
		c.Flush()
	}
	g.clients = g.clients[:0]
}

func (p *Pool) send(s *server, lane *shared, r Request, answer Answer) bool {
	scheme := "http"
	if p.security.CA != "" {
		scheme = "https"
	}
	header := append(make([]h2.Field, 0, 9),
		h2.Field{Name: ":method", Value: r.Method}, h2.Field{Name: ":scheme", Value: scheme},
		h2.Field{Name: ":authority", Value: s.address}, h2.Field{Name: ":path", Value: r.Path, Sensitive: true})
	if p.authorization != "" {
		header = append(header, h2.Field{Name: "authorization", Value: p.authorization})
	}
	if r.Key != "" {
		header = append(header, h2.Field{Name: "idempotency-key", Value: r.Key, Sensitive: true})
	}
	if header = append(header, r.Header...); len(r.Body) > 0 && r.Header == nil {
		header = append(header, h2.Field{Name: "content-type", Value: "application/json"})
	}
	if r.Events != nil {
		header = append(header, h2.Field{Name: "accept", Value: sse.MediaType})
	}
	clients, latest := lane.all(), int(lane.latest.Load())
	for i := range clients {
		n := (latest + i) % len(clients)
		if clients[n].SendForPieces(header, r.Body, r.Heard, r.Events, answer) {
			if n != latest {
				lane.latest.Store(int64(n))
			}
			return true
		}
	}
	return false
}

// startHTTP2 sends a request, on a new connection if no other has room.
func (p *Pool) startHTTP2(s *server, lane *shared, r Request, answer Answer) {
	for {
		full := lane.clients.Load()
		sent := p.send(s, lane, r, answer)
		if sent {
			return
		}
		waits := p.widen(s, lane, full, func(err error) {
			if err != nil {
				answer(0, nil, unsent(err))
			} else {
				p.startHTTP2(s, lane, r, answer)
			}
		})
		if waits {
			return
		}
	}
}

// widen adds a connection to those that were found full, and then calls done. If
// another caller has added one already, it does nothing and returns false.
func (p *Pool) widen(s *server, lane *shared, full *[]*h2.Client, done func(error)) bool {
	lane.mu.Lock()
	defer lane.mu.Unlock()
	if lane.clients.Load() != full {
		return false
	}
	if lane.dialling == nil {
		lane.dialling = &dial{}
		go p.connect(s, lane)
	}
	lane.dialling.waiting = append(lane.dialling.waiting, done)
	return true
}

func (p *Pool) connect(s *server, lane *shared) {
	c, err := p.dialHTTP2(s, lane != &s.bulk && p.watchers.want > 0)
	lane.mu.Lock()
	waiting := lane.dialling.waiting
	lane.dialling = nil
	if err == nil {
		clients := append(slices.DeleteFunc(slices.Clone(lane.all()), (*h2.Client).Spent), c)
		lane.clients.Store(&clients)
	} else {
		s.leaveOut()
	}
	lane.mu.Unlock()
	for _, done := range waiting {
		done(err)
	}
}

// dialHTTP2 makes a connection. One with large answers is not watched, since they would hold up the watcher's others.
func (p *Pool) dialHTTP2(s *server, watched bool) (*h2.Client, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	conn, err := p.security.Dial(ctx, s.address, "h2")
	if err == nil && watched {
		conn, err = p.trunkOf(conn)
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(s.balancer.Present(s.number), func() { conn.Close() })
	return h2.NewClient(ctx, conn, h2.Limits{Header: 8 << 10, Body: maxBody, Timeout: timeout})
}
