package prefill

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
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

// A Past is the snapshot of a route that has been selling seats for some hours.
// It is the work of the real ledger, checkpoints and merges, so it has the shape
// that a route grown through the API would have.
type Past struct {
	Sailings, Commands int
	Stored             int // bytes in one node's partition

	root    state.Root
	disk    *memstore.Store
	logged  int
	written mail.Meter
}

const (
	// pace is the time between commands: that of Ferrybook's average route.
	pace = 50 * time.Millisecond
	// A command leaves from about this to twice this many bytes in the store.
	leastBytes = 80
	pastTerm   = 1
)

var ledgerRelease, _ = state.Describe(ledger.Ledger{})

// scratch is the one-node group in which a past is made.
var scratch = group.Group{Name: "past", Shards: []int{0}}

// A maker runs a lone leader on simulated time, over a store in memory.
type maker struct {
	*Past
	loop      *loop.Loop
	began     time.Time
	end       int64 // no stamp is later
	shelf     *lsm.Shelf
	state     *rsm.State
	customers customers
}

// Invent makes a past of at least size stored bytes, which ends before now.
func Invent(ctx context.Context, size int, seed uint64, now time.Time) (*Past, error) {
	m, err := newMaker(ctx, seed, now.Add(-time.Duration(size/leastBytes+1000)*pace), now)
	if err != nil {
		return nil, err
	}
	defer m.state.Close()
	for m.Stored < size {
		for range max((size-m.Stored)/(2*leastBytes), size/leastBytes/200, 100) {
			if m.command(); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		if err := m.measure(ctx); err != nil {
			return nil, err
		}
	}
	m.Sailings = m.customers.sailings
	return m.Past, nil
}

func newMaker(ctx context.Context, seed uint64, began, end time.Time) (*maker, error) {
	m := &maker{
		Past: &Past{disk: memstore.New()}, began: began, end: end.UnixMilli(),
		loop:      loop.New(rand.Uint64()), // the names of tables must not follow from the seed
		customers: customers{rand: rand.New(rand.NewPCG(seed, 0))},
	}
	claim, err := m.disk.Claim(ctx, store.Bid{Partition: scratch.Partition(1), Incarnation: 1, Token: 1})
	if err != nil {
		return nil, err
	}
	m.shelf = lsm.NewShelf(lsm.Config{
		Record: &record.Access{
			Loop: m.loop, Shards: instant{m.loop, m.disk}, Logger: slog.Default(),
			Group: scratch, Self: 1, Claim: claim, Meter: &m.written,
		},
		Cache: lsm.NewCache(32 << 20),
	}, state.Root{})
	m.state = rsm.Open(rsm.Config{
		Shelf: m.shelf, Release: ledgerRelease, Version: ledgerRelease.Newest, Wake: func() {},
		Checkpointed: func(root state.Root) {
			m.root = root
			m.shelf.Stored(root)
		},
	}, state.Root{})
	return m, nil
}

// pass lets time pass, and the leader do its upkeep.
func (m *maker) pass(d time.Duration) {
	now := m.loop.Now() + d
	m.loop.Turn(now, min(m.began.Add(now).UnixMilli(), m.end))
	m.state.Maintain(m.loop.Wall())
	m.shelf.Tidy()
}

func (m *maker) command() {
	m.pass(pace)
	e := m.customers.next()
	m.apply(e, m.customers.command(e))
}

func (m *maker) apply(e errand, c state.Command) {
	m.Commands++
	m.logged += c.Size()
	for {
		draft := m.state.Draft(m.loop.Wall(), ledgerRelease.Newest)
		o, ok := draft.Add(c)
		if !ok {
			m.pass(time.Millisecond)
			continue
		}
		draft.Close(pastTerm)
		if ledger.Code(o.Answer[0]) == ledger.OK {
			m.customers.heard(e, o.Index)
		}
		return
	}
}

// measure checkpoints all, collects the garbage and weighs what is left.
func (m *maker) measure(ctx context.Context) error {
	for m.root.LogIndex < m.state.LogIndex() || m.state.Busy() {
		m.state.Flush()
		m.pass(time.Millisecond)
	}
	for range 30 {
		m.pass(time.Second)
	}
	m.Stored = 0
	for q := (store.Query{Partition: scratch.Partition(1)}); ; {
		page, err := m.disk.Read(ctx, q)
		if m.Stored += page.Size(); err != nil || !page.More {
			return err
		}
		q.From = store.After(page.Items[len(page.Items)-1].Key)
	}
}

// instant is a store whose every call takes one turn of a loop.
type instant struct {
	loop *loop.Loop
	disk store.Store
}

func (s instant) Claim(_ int, b store.Bid, done func(store.Claim, error)) {
	s.loop.Defer(func() { done(s.disk.Claim(context.Background(), b)) })
}

func (s instant) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	s.loop.Defer(func() { done(s.disk.Write(context.Background(), c, b)) })
}

func (s instant) Read(_ int, q store.Query, done func(store.Page, error)) {
	s.loop.Defer(func() { done(s.disk.Read(context.Background(), q)) })
}
