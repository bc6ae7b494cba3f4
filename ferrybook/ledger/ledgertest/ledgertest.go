// Package ledgertest runs the seat ledger in memory, with no replication and a
// clock that moves only when told, for the tests of what is built on it.
package ledgertest

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Epoch is the logged time at which a Cluster starts.
const Epoch = 1_800_000_000_000

// PageSize is the most decisions in a page of history. It is small, so that
// tests meet the ends of pages.
const PageSize = 7

// A Cluster is a catalog and a group client in one. It is safe for concurrent use.
type Cluster struct {
	mu      sync.Mutex
	changed sync.Cond // a history may have grown, or a follower's time be up
	routes  map[string]*route
}

type route struct {
	index, first uint64
	version      int
	now          int64
	timeline     state.Timeline
	scopes       map[string]*scope
	listed       map[string][]byte
	history      []state.Decision
}

type scope struct {
	values  map[string][]byte
	decided map[string]state.Decision
	kept    map[uint64][]byte
	retired bool
}

// New returns a cluster with empty routes, at version 1 of the ledger.
func New(routes ...string) *Cluster {
	c := &Cluster{routes: map[string]*route{}}
	c.changed.L = &c.mu
	for _, name := range routes {
		c.routes[name] = &route{version: 1, now: Epoch, scopes: map[string]*scope{}, listed: map[string][]byte{}}
	}
	return c
}

// Pass logs a tick on every route, ms later than its last entry.
func (c *Cluster) Pass(ms int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.routes {
		r.index, r.now = r.index+1, r.now+ms
	}
}

// Leap is Pass for time that nothing confirms.
func (c *Cluster) Leap(ms int64) {
	c.mu.Lock()
	for _, r := range c.routes {
		r.timeline = r.timeline.After(state.Batch{ClockLeap: state.ClockLeap{From: r.now, To: r.now + ms, Until: r.now + r.timeline.Skipped + ledger.MaxTTL}}, r.now)
	}
	c.mu.Unlock()
	c.Pass(ms)
}

// Upgrade raises every route to the ledger's newest version.
func (c *Cluster) Upgrade() {
	_, newest := ledger.Ledger{}.Versions()
	c.Raise(newest)
}

// Raise raises every route to a version.
func (c *Cluster) Raise(version int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.routes {
		r.version = version
	}
}

// Trim makes a route's history unreadable below an index.
func (c *Cluster) Trim(route string, first uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.routes[route].first = first
}

// Label returns a sailing's entry in its route's directory.
func (c *Cluster) Label(route, sailing string) []byte { return c.routes[route].listed[sailing] }

// Values returns a sailing's stored values, for a test to inspect or damage.
func (c *Cluster) Values(route, sailing string) map[string][]byte {
	return c.routes[route].scope(sailing).values
}

// Ready reports that every route can be served.
func (c *Cluster) Ready(context.Context) error { return nil }

// Lookup finds a route.
func (c *Cluster) Lookup(_ context.Context, name string) (group.Group, error) {
	if c.routes[name] == nil {
		return group.Group{}, catalog.ErrNotFound
	}
	return group.Group{Name: name, Shards: []int{0}, Machine: ledger.Name, Version: 1}, nil
}

// Cached is Lookup, which never has to wait here.
func (c *Cluster) Cached(name string) (group.Group, bool) {
	g, err := c.Lookup(context.Background(), name)
	return g, err == nil
}

// Do answers a request as a route's leader would.
func (c *Cluster) Do(_ context.Context, g group.Group, req mail.Request) (state.Outcome, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.routes[g.Name]
	if req.Verb.Waits() {
		return c.follow(r, req), nil
	}
	defer c.changed.Broadcast()
	if req.Verb == mail.History {
		return r.page(req.From, min(req.Limit, PageSize)), nil
	}
	t := &tx{route: r, scope: r.scope(req.Scope), name: req.Scope, body: req.Body}
	if t.scope.retired {
		return state.Outcome{Status: state.Retired}, nil
	}
	if req.Verb == mail.Read {
		answer := ledger.Ledger{}.Query(t, req.Body)
		return state.Outcome{Status: state.Decided, Index: r.index, At: r.now, Answer: slices.Concat(answer, t.scope.kept[t.quote])}, nil
	}
	r.index++
	d, seen := t.scope.decided[req.ID]
	if !seen {
		answer := ledger.Ledger{}.Apply(t, req.Body)
		d = state.Decision{Index: r.index, At: r.now, Command: req.Command, Status: state.Decided, Answer: answer, Quote: t.quote}
		t.scope.decided[req.ID], r.history = d, append(r.history, d)
	}
	if !bytes.Equal(d.Body, req.Body) {
		return state.Outcome{Status: state.Reused}, nil
	}
	return state.Outcome{Status: state.Decided, Index: d.Index, At: d.At, Answer: slices.Concat(d.Answer, t.scope.kept[d.Quote])}, nil
}

// follow waits at the end of a route's history. Whoever lacks a whole page is behind.
func (c *Cluster) follow(r *route, req mail.Request) state.Outcome {
	expired := false
	defer time.AfterFunc(req.Wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		expired = true
		c.changed.Broadcast()
	}).Stop()
	for {
		if req.From < r.first || req.From+PageSize <= r.index {
			return state.Outcome{Status: state.Behind}
		}
		o := r.page(req.From, req.Limit)
		if expired || !state.IsEmptyPage(o.Answer) {
			return o
		}
		c.changed.Wait()
	}
}

func (r *route) scope(name string) *scope {
	if r.scopes[name] == nil {
		r.scopes[name] = &scope{values: map[string][]byte{}, decided: map[string]state.Decision{}, kept: map[uint64][]byte{}}
	}
	return r.scopes[name]
}

func (r *route) page(from uint64, limit int) state.Outcome {
	if from < r.first {
		return state.Outcome{Status: state.Trimmed, Index: r.first}
	}
	p := state.Page{Next: max(from, r.index+1)}
	for _, d := range r.history {
		if d.Index >= from && len(p.Decisions) < limit {
			p.Decisions, p.Next = append(p.Decisions, d), d.Index+1
		}
	}
	return state.Outcome{Status: state.Decided, Index: r.index, At: r.now, Answer: p.Encode()}
}

type tx struct {
	state.Tx // nil: the ledger uses none of the methods that are left out
	route    *route
	scope    *scope
	name     string
	body     []byte
	quote    uint64
	written  int
}

func (t *tx) Scope() string           { return t.name }
func (t *tx) Index() uint64           { return t.route.index }
func (t *tx) Version() int            { return t.route.version }
func (t *tx) Now() int64              { return t.route.now }
func (t *tx) Reached(at int64) bool   { return t.route.now >= at }
func (t *tx) Deadline(at int64) int64 { return t.route.timeline.Deadline(at) }
func (t *tx) Keep()                   { t.scope.kept[t.route.index] = t.body }
func (t *tx) Quote(index uint64)      { t.quote = index }
func (t *tx) List(label []byte)       { t.route.listed[t.name] = label }

func (t *tx) DeadlineSince(since, at int64) int64 { return t.route.timeline.DeadlineSince(since, at) }

// No message is delivered here, and no timer fires, so a journey stays pending. solo.Network has both.

func (t *tx) Send(string, state.Address, []byte, time.Duration) {}
func (t *tx) Sender() (state.Address, bool)                     { return state.Address{}, false }
func (t *tx) Era() uint64                                       { return 0 }
func (t *tx) Wait()                                             {}
func (t *tx) SetTimer(string, int64, []byte)                    {}
func (t *tx) StopTimer(string)                                  {}

func (t *tx) Put(key string, value []byte) {
	t.weigh(key, len(value))
	t.scope.values[key] = value
}

func (t *tx) Delete(key string) {
	t.weigh(key, 0)
	delete(t.scope.values, key)
}

func (t *tx) DeleteRange(from, to string) {
	t.weigh(from, 0)
	t.weigh(to, 0)
	if to == from+"\x00" { // one key, for which no test should wait for a walk of all
		delete(t.scope.values, from)
		return
	}
	maps.DeleteFunc(t.scope.values, func(key string, _ []byte) bool { return from <= key && (to == "" || key < to) })
}

// weigh panics where a node would refuse the command for what it writes.
func (t *tx) weigh(key string, value int) {
	if t.written += len(t.name) + len(key) + 35 + value; t.written > state.MaxWritten {
		panic("the command writes more than a node allows")
	}
}

func (t *tx) Get(key string) ([]byte, bool) {
	value, ok := t.scope.values[key]
	return value, ok
}

func (t *tx) Scan(from string) iter.Seq2[string, []byte]   { return ascend(t.scope.values, from) }
func (t *tx) Listed(from string) iter.Seq2[string, []byte] { return ascend(t.route.listed, from) }

func (t *tx) Kept(index uint64) []byte { return t.scope.kept[index] }

func (t *tx) Visit(name string, read func()) {
	defer func(was tx) { *t = was }(*t)
	if t.name, t.scope = name, t.route.scope(name); !t.scope.retired {
		read()
	}
}

func (t *tx) Retire() {
	t.scope.retired = true
	delete(t.route.listed, t.name)
}

func ascend(m map[string][]byte, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if key >= from && !yield(key, m[key]) {
				return
			}
		}
	}
}
