// Package solo runs a group's state as its leader would, with no log, no peers and no
// goroutine. Its store is in memory, and its time passes only when it is told. A Network carries messages between such groups.
package solo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

const (
	cacheBytes = 32 << 20 // as in a worker
	// coldEvery is after how many entries the state is read afresh from the store, as a new leader's
	// would be. The machine then meets the runs in which keys that exist are not yet fetched.
	coldEvery = 16
	// mostRounds is how many entries of timers may follow each other at one time.
	mostRounds = 10_000
)

var only = group.Group{ID: 1, Name: "test", Shards: []int{0}}

// Config is what a Group needs.
type Config struct {
	Release  state.Release
	Version  uint32
	Now      int64 // Unix milliseconds
	Panicked func(*state.Panic)
	// Stuck is told of timers that a cluster would run for ever, with no caller to hear of it. No more are run.
	Stuck func(error)
	Era   uint64 // see rsm.Config
}

// A Group is not safe for concurrent use. It panics if its own parts fail.
type Group struct {
	Config
	loop          *loop.Loop
	store         *memstore.Store
	access        *record.Access
	shelf         *lsm.Shelf
	state         *rsm.State
	root          state.Root
	log           []state.Batch
	firing, stuck bool
}

// New returns an empty group.
func New(cfg Config) *Group {
	g := &Group{Config: cfg, loop: loop.New(1), store: memstore.New()}
	g.open()
	return g
}

// open reads the state as a new worker would.
func (g *Group) open() {
	bid := store.Bid{Partition: only.Partition(1), Incarnation: 1, Token: 1}
	if g.access != nil {
		g.state.Close()
		g.access.Loop.Close()
		bid.Incarnation += g.access.Claim.Incarnation
	}
	claim, err := g.store.Claim(context.Background(), bid)
	must(err)
	g.access = &record.Access{
		Loop: g.loop.Child(), Shards: shards{g}, Logger: slog.New(slog.DiscardHandler),
		Group: only, Self: 1, Claim: claim, Meter: new(mail.Meter), Fenced: must,
	}
	g.shelf = lsm.NewShelf(lsm.Config{Record: g.access, Cache: lsm.NewCache(cacheBytes), Lost: must, Reclaim: func() {}}, g.root)
	g.state = rsm.Open(rsm.Config{
		Shelf: g.shelf, Release: g.Release, Version: g.Version, Era: g.Era, Wake: func() {}, Panicked: g.panicked,
		Checkpointed: func(root state.Root) { g.root = root; g.shelf.Stored(root) },
	}, g.root)
	g.await(func() bool { _, ok := g.state.History(math.MaxUint64, 1); return ok })
}

func must(err error) {
	if err != nil {
		panic(errors.Join(errors.New("mayflytest: this is a bug in Mayfly"), err))
	}
}

// turn serves the store's next calls, and reports whether there were any.
func (g *Group) turn() bool {
	g.loop.Turn(g.loop.Now(), g.Now)
	at, ok := g.loop.Next()
	if ok {
		g.loop.Turn(at, g.Now)
	}
	return ok
}

// await serves the store's calls until done reports true.
func (g *Group) await(done func() bool) {
	for busy := true; !done(); busy = g.turn() {
		if !busy {
			must(errors.New("the state waits for nothing"))
		}
	}
}

// end closes an entry, and lets the state finish what that begins.
func (g *Group) end(draft *rsm.Draft) { g.logged(draft.Close(1)) }

func (g *Group) logged(b state.Batch) {
	g.log = append(g.log, b)
	cold := len(g.log)%coldEvery == 0
	g.state.Maintain(g.Now)
	g.await(func() bool {
		if cold && g.root.LogIndex < g.state.LogIndex() {
			g.state.Flush()
		}
		return !g.state.Busy() && (!cold || g.root.LogIndex == g.state.LogIndex())
	})
	if cold {
		g.shelf.Tidy()
		g.open()
	}
}

// Write applies a command, and then any timer that it has set for now.
func (g *Group) Write(c state.Command) (o state.Outcome) {
	draft := g.state.Draft(g.Now, g.Version)
	g.await(func() (ok bool) { o, ok = draft.Add(c); return ok })
	if len(draft.Commands) == 0 {
		return o
	}
	g.end(&draft)
	if quoting := o; o.Quote != 0 {
		g.await(func() (ok bool) { o, ok = g.state.Complete(c.Scope, quoting); return ok })
	}
	g.fireTimers()
	return o
}

// History returns a page of the decisions from an index on.
func (g *Group) History(from uint64, limit int) (o state.Outcome) {
	g.await(func() (ok bool) { o, ok = g.state.History(from, limit); return ok })
	return o
}

// WriteTogether applies some commands in one entry, so that no timer comes between them.
func (g *Group) WriteTogether(commands ...state.Command) {
	draft := g.state.Draft(g.Now, g.Version)
	for _, c := range commands {
		g.await(func() bool { _, ok := draft.Add(c); return ok })
	}
	g.end(&draft)
	g.fireTimers()
}

// Read answers a query.
func (g *Group) Read(scope string, query []byte) (o state.Outcome) {
	g.await(func() (ok bool) { o, _, ok = g.state.Query(scope, query); return ok })
	return o
}

// Feed answers a feed's request.
func (g *Group) Feed(from uint64, view []byte, size int) (o state.Outcome) {
	g.await(func() (ok bool) { o, _, ok = g.state.Feed(from, view, size); return ok })
	return o
}

// Raise takes the group to a version of its machine.
func (g *Group) Raise(version uint32) {
	g.Version = version
	g.tick()
}

// Alarms returns the sum of its scopes'.
func (g *Group) Alarms() uint64 { return g.state.Outbox().Alarms }

// Due returns when the group next has work of its own, or 0 if never.
func (g *Group) Due() int64 { return g.state.Due() }

// Leap takes the index to a floor, as a restore does.
func (g *Group) Leap(floor uint64) {
	draft := g.state.Draft(g.Now, g.Version)
	draft.Leap(floor)
	g.end(&draft)
}

// Advance lets time pass, and runs each timer at its own time.
func (g *Group) Advance(d time.Duration) {
	for until := g.Now + d.Milliseconds(); g.Now < until; {
		if due := g.state.Due(); g.Now < due && due < until && !g.stuck {
			g.Now = due
		} else {
			g.Now = until
		}
		if g.fireTimers(); g.Now == until && g.state.At() < until {
			g.tick()
		}
	}
}

func (g *Group) tick() {
	draft := g.state.Draft(g.Now, g.Version)
	g.end(&draft)
}

// fireTimers runs all the timers that are due.
func (g *Group) fireTimers() {
	g.firing = true
	defer func() { g.firing = false }()
	idle := func() bool { due := g.state.Due(); return due == 0 || due > g.Now || g.stuck }
	for entries := 0; !idle(); entries++ {
		if entries == mostRounds {
			g.stick(errors.New("timers fire again and again, while no time passes"))
		}
		if !g.state.NeedsEntry(g.Now) {
			g.turn()
			continue
		}
		draft := g.state.Draft(g.Now, g.Version)
		draft.Fire(func() bool { return true }, func(state.Outcome) {})
		g.end(&draft)
	}
}

func (g *Group) panicked(p *state.Panic) {
	if g.Panicked(p); g.firing {
		g.stick(fmt.Errorf("a timer's command has failed: %w", p))
	}
}

func (g *Group) stick(why error) {
	g.stuck = true
	g.Stuck(why)
}

// shards is the group's store, which answers in the loop's next turn.
type shards struct{ *Group }

func (s shards) Claim(int, store.Bid, func(store.Claim, error)) { panic("only a node claims") }

func (s shards) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	err := s.store.Write(context.Background(), c, b)
	s.loop.After(time.Microsecond, func() { done(err) })
}

func (s shards) Read(_ int, q store.Query, done func(store.Page, error)) {
	page, err := s.store.Read(context.Background(), q)
	s.loop.After(time.Microsecond, func() { done(page, err) })
}
