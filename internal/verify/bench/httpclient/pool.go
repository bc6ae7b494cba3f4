// Package httpclient spreads a load generator's requests over gateways and versions of
// HTTP. It shares a machine with what it measures, and so must cost far less than
// net/http does. It never repeats a request unasked, so every try is on record, and
// never makes one wait for another, so the load stays open-loop.
package httpclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/internal/health/balancer"
)

const (
	// timeout is just beyond the longest that a gateway waits.
	timeout     = 12 * time.Second
	dialTimeout = 2 * time.Second
	lookEvery   = 200 * time.Millisecond // for a server that is down
	maxBody     = 64 << 20
)

// Lanes is how many sets of HTTP/2 connections a server can have. One goroutine
// reads each connection, so a fast generator needs several.
const Lanes = 16

// A Version of HTTP is 1, 2 or Either.
type Version int

// Either draws the version afresh for each request.
const Either Version = 0

// A Request is what is sent, less what is the same for all.
type Request struct {
	Method, Path string
	Key          string // the Idempotency-Key of a write
	Body         []byte // JSON

	// Header, if set, replaces the content type, and Heard is lent the answer for its headers. Only HTTP/2 heeds these.
	Header []h2.Field
	Heard  func(*h2.Stream)

	// Events, if set, asks for server-sent events, and is lent their bytes as they come. It must not wait,
	// and returns false to end the exchange. Only StartPoll heeds it.
	Events func([]byte) bool
}

// An Answer is told how an exchange ended, and is lent the body. It must not wait.
type Answer func(status int, body []byte, err error)

// ErrUnsent means that there was no connection, and nothing was sent.
var ErrUnsent = errors.New("not sent")

func unsent(err error) error { return fmt.Errorf("%w: %w", ErrUnsent, err) }

// A Pool spreads requests over servers that can each answer any of them.
type Pool struct {
	security      auth.Security
	authorization string
	version       Version
	connections   int
	servers       atomic.Pointer[[]*server]
	watchers      watchers
	chores        chan func() // to clerks that are idle
	closed        chan struct{}

	mu     sync.Mutex
	former []*server
}

type server struct {
	address  string
	balancer *balancer.Balancer // of all the servers that were given with this one
	number   int                // in the balancer
	busy     atomic.Int64
	down     atomic.Bool  // a dial has failed, and no look has found it since
	lookedAt atomic.Int64 // Unix nanoseconds

	tries, failed, outages atomic.Int64

	http1              bank
	http2              [Lanes]shared
	polls, pings, bulk shared
}

// New returns a pool that has at most so many HTTP/1.1 connections.
func New(addresses []string, security auth.Security, version Version, connections int) *Pool {
	p := &Pool{security: security, version: version, connections: connections,
		chores: make(chan func()), closed: make(chan struct{})}
	for range clerks {
		go p.clerk()
	}
	if security.Token != "" {
		p.authorization = "Bearer " + security.Token
	}
	rawio.ReserveDescriptors(connections)
	p.Point(addresses)
	return p
}

// Point sends later requests to other servers.
func (p *Pool) Point(addresses []string) {
	var servers []*server
	b := balancer.New(len(addresses), func(ctx context.Context, i int) error { return p.ping(ctx, servers[i]) })
	for i, a := range addresses {
		s := &server{address: a, balancer: b, number: i}
		s.http1.most, s.http1.all = max(1, p.connections/len(addresses)), map[*line]struct{}{}
		s.http1.mostDials = min(max(2*maxDials/len(addresses), minDials), maxDials)
		go s.tend()
		servers = append(servers, s)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.servers.Swap(&servers)
	if old == nil {
		return
	}
	for _, s := range *old {
		s.retire()
	}
	p.former = append(p.former, *old...)
}

// Close closes the idle connections. No exchange may start afterwards.
func (p *Pool) Close() {
	p.watchers.close()
	close(p.closed)
	for _, s := range *p.servers.Load() {
		s.retire()
	}
}

func (s *server) retire() {
	s.balancer.Close()
	s.http1.retire()
	s.polls.retire()
	s.pings.retire()
	s.bulk.retire()
	for i := range s.http2 {
		s.http2[i].retire()
	}
}

// Do makes one exchange, and calls answer itself, which may so take its time.
func (p *Pool) Do(ctx context.Context, request func() Request, answer Answer) {
	if err := ctx.Err(); err != nil {
		answer(0, nil, unsent(err))
		return
	}
	done := make(chan func(), 1)
	p.Start(rand.IntN(Lanes), request, func(status int, body []byte, err error) {
		body = bytes.Clone(body)
		done <- func() { answer(status, body, err) }
	})
	(<-done)()
}

// A Transport is how a request travelled.
type Transport uint8

const (
	HTTP1 Transport = iota
	HTTP2
	// Spilled is HTTP/2 in place of HTTP/1.1, which had no connection free.
	Spilled
)

// Start begins an exchange, and never waits. It calls request once, when only the
// network is left to wait for, and later answer, on another goroutine. It is best
// if request allocates nothing.
func (p *Pool) Start(lane int, request func() Request, answer Answer) Transport {
	s := p.choose(time.Now())
	counted := s.count(answer)
	transport := HTTP2
	if p.version == 1 || p.version == Either && rand.IntN(2) == 0 {
		started := p.startHTTP1(s, request, counted)
		if started {
			return HTTP1
		}
		// A dead port has no connections to give, which is no fault of the generator's.
		if !s.down.Load() {
			transport = Spilled
		}
	}
	p.startHTTP2(s, &s.http2[lane%Lanes], request(), counted)
	return transport
}

// A try is an exchange that counts in its server's use.
type try struct {
	server *server
	answer Answer
	onEnd  Answer // the method, bound once
}

var spareTries = sync.Pool{New: func() any { return new(try) }}

// count counts a try, and returns what is to be told of its end in place of answer.
func (s *server) count(answer Answer) Answer {
	s.tries.Add(1)
	s.busy.Add(1)
	t := spareTries.Get().(*try)
	if t.server, t.answer = s, answer; t.onEnd == nil {
		t.onEnd = t.end
	}
	return t.onEnd
}

func (t *try) end(status int, body []byte, err error) {
	t.server.busy.Add(-1)
	if err != nil {
		t.server.failed.Add(1)
	}
	t.answer(status, body, err)
	spareTries.Put(t)
}

// StartPoll begins an exchange that is meant to wait, with the nth server, counting round.
// It takes HTTP/2 connections that only polls use, and does not make the server seem busy.
func (p *Pool) StartPoll(nth int, request Request, answer Answer) {
	servers := *p.servers.Load()
	s := servers[nth%len(servers)]
	p.startHTTP2(s, &s.polls, request, answer)
}

// Keeps reports whether the Go client would leave a stream on the nth server, counting round.
func (p *Pool) Keeps(nth int) bool {
	servers := *p.servers.Load()
	return servers[0].balancer.Keeps(nth % len(servers))
}

// StartBulk is StartPoll for a batch job or an export, which have other connections again.
func (p *Pool) StartBulk(nth int, request Request, answer Answer) {
	servers := *p.servers.Load()
	s := servers[nth%len(servers)]
	p.startHTTP2(s, &s.bulk, request, answer)
}

// choose picks a server as the Go client does. Like a load balancer, it also
// passes over one whose port does not answer, without waiting for pings to show that.
func (p *Pool) choose(now time.Time) *server {
	servers := *p.servers.Load()
	for _, s := range servers {
		if s.down.Load() {
			p.lookAgain(s, now)
		}
	}
	return servers[servers[0].balancer.Pick(func(i int) int64 {
		if servers[i].down.Load() {
			return math.MaxInt64
		}
		return servers[i].busy.Load()
	})]
}

// pingRequest asks for a path that does not exist, which a gateway refuses without asking any route.
var pingRequest = Request{Method: "GET", Path: "/v1/"}

func (p *Pool) ping(ctx context.Context, s *server) error {
	answered := make(chan error, 1)
	p.startHTTP2(s, &s.pings, pingRequest, func(_ int, _ []byte, err error) { answered <- err })
	select {
	case err := <-answered:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *server) leaveOut() {
	wasDown := s.down.Swap(true)
	if !wasDown {
		s.outages.Add(1)
	}
}

// lookAgain takes a server back if its port answers. It dials only now and then.
func (p *Pool) lookAgain(s *server, now time.Time) {
	last := s.lookedAt.Load()
	if now.UnixNano()-last <= int64(lookEvery) {
		return
	}
	mine := s.lookedAt.CompareAndSwap(last, now.UnixNano())
	if !mine {
		return
	}
	go func() {
		c, err := p.dialHTTP1(s)
		if err == nil {
			c.Close()
			s.down.Store(false)
		}
	}()
}

// Use says how one server was used. The pool spares its callers a dead or hanging
// server, which a customer with one address would not be spared, so reports show it.
type Use struct {
	Address string `json:"address"`
	Tries   int64  `json:"tries"`
	Failed  int64  `json:"failed"`   // tries that got no answer of any kind
	LeftOut int64  `json:"left_out"` // times that it was found dead
}

// Uses describes every server that the pool has had.
func (p *Pool) Uses() (uses []Use) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range slices.Concat(p.former, *p.servers.Load()) {
		uses = AddUse(uses, Use{s.address, s.tries.Load(), s.failed.Load(), s.outages.Load()})
	}
	return uses
}

// AddUse adds u to the list's entry for its address.
func AddUse(uses []Use, u Use) []Use {
	i := slices.IndexFunc(uses, func(other Use) bool { return other.Address == u.Address })
	if i < 0 {
		return append(uses, u)
	}
	uses[i].Tries += u.Tries
	uses[i].Failed += u.Failed
	uses[i].LeftOut += u.LeftOut
	return uses
}
