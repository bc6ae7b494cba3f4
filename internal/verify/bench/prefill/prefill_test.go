package prefill

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var testRoute = group.Group{Name: "route-1", Shards: []int{0, 1, 2, 3, 4}}

// contested is a store on which a rival claims just before a share of the writes.
type contested struct {
	disk  *memstore.Store
	share float64
}

func (s contested) seize(partition string) store.Claim {
	page, _ := s.disk.Read(context.Background(), store.Query{Partition: partition, Last: true})
	claim, _ := s.disk.Claim(context.Background(), store.Bid{Partition: partition, Incarnation: page.Incarnation + 1, Token: rand.Uint64()})
	return claim
}

func (s contested) Claim(_ int, b store.Bid, done func(store.Claim, error)) {
	go func() { done(s.disk.Claim(context.Background(), b)) }()
}

func (s contested) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	if rand.Float64() < s.share {
		s.seize(c.Partition)
	}
	go func() { done(s.disk.Write(context.Background(), c, b)) }()
}

func (s contested) Read(_ int, q store.Query, done func(store.Page, error)) {
	go func() { done(s.disk.Read(context.Background(), q)) }()
}

// withLog claims a node, and has use read or change its log.
func (s contested) withLog(n group.Node, use func(*wal.Log, wal.Record)) {
	l := loop.New(1)
	a := &record.Access{
		Loop: l, Shards: instant{l, s.disk}, Logger: slog.Default(), Group: testRoute, Self: n,
		Claim: s.seize(testRoute.Partition(n)), Meter: &mail.Meter{},
	}
	wal.Load(a, n, func(r wal.Record, _ error) { use(wal.Open(a, r, func() {}), r) })
	l.Turn(0, 0)
}

// served returns a store in which the route has had a leader, who logged b.
func served(share float64, b state.Batch) contested {
	s := contested{memstore.New(), share}
	for _, n := range testRoute.Nodes() {
		s.withLog(n, func(log *wal.Log, r wal.Record) {
			log.Join(r.Epoch(), 3+uint64(n))
			log.Append(1, wal.Entry{Term: 4, Data: b.Encode()})
		})
	}
	return s
}

func fill(t *testing.T, s contested) error {
	return Routes(t.Context(), s, []group.Group{testRoute}, smallPast(), func(group.Group) {})
}

func TestAFillLeavesARouteThatCanOnlyRejoinToThePast(t *testing.T) {
	for _, share := range []float64{0, 0.05, 0.1, 0.1, 0.1, 0.15} {
		s := served(share, state.Batch{Stamp: 1})
		if err := fill(t, s); err != nil {
			t.Fatal(err)
		}
		var best wal.Record
		var holder group.Node
		for _, n := range testRoute.Nodes() {
			s.withLog(n, func(_ *wal.Log, r wal.Record) {
				if r.Trusted() || r.Term < 8 {
					t.Errorf("node %d could go on without the past: %+v", n, r.Head)
				}
				if !best.IsUpToDate(r.Head) {
					best, holder = r, n
				}
			})
		}
		if best.Root != smallPast().root || best.LastTerm <= 8 {
			t.Fatalf("the best record is %+v", best.Head)
		}
		readsBack(t, newReader(1, s.disk, testRoute.Partition(holder)), smallPast())
	}
}

func TestAUsedRouteIsLeftAlone(t *testing.T) {
	s := served(0, state.Batch{Stamp: 1, Commands: []state.Command{holdOn(1, "key")}})
	if err := fill(t, s); !errors.Is(err, ErrUsed) {
		t.Fatalf("got %v", err)
	}
	s.withLog(1, func(_ *wal.Log, r wal.Record) {
		if !r.Trusted() || r.Incarnation != 2 {
			t.Errorf("the record was disturbed: %+v", r.View)
		}
	})
}
