package worker

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

// A slot is one mailbox, and a store that refuses every bid for one partition
// and is slow to answer any other.
type slot struct {
	group.Slot
	store.Shards
	loop    *loop.Loop
	taken   string
	workers []*Worker
}

func (s *slot) Claim(_ int, bid store.Bid, done func(store.Claim, error)) {
	if bid.Partition == s.taken {
		s.loop.After(time.Millisecond, func() { done(store.Claim{}, store.ErrFenced) })
	}
}

func (s *slot) Read(int, store.Query, func(store.Page, error)) {}

func (s *slot) Send(to mailbox.Address, letter []byte) {
	if letter = slices.Clone(letter); to == s.Address() {
		s.loop.After(time.Millisecond, func() {
			for _, w := range s.workers {
				w.Deliver(letter)
			}
		})
	}
}

func (s *slot) start(o invocation.Orders) (w *Worker) {
	s.loop.Turn(s.loop.Now(), 0, func() {
		w = Start(Config{
			Orders: o, Life: time.Hour, Loop: s.loop, Shards: s, Mail: s, Logger: slog.New(slog.DiscardHandler),
			Done: func() {},
		})
	})
	s.workers = append(s.workers, w)
	return w
}

func (s *slot) run(d time.Duration) {
	end := s.loop.Now() + d
	for at, ok := s.loop.Next(); ok && at <= end; at, ok = s.loop.Next() {
		s.loop.Turn(at, 0)
	}
}

// A keeper does not replace a node that some worker is about to claim. So a
// duplicate must not sit out its patience for one that its twin has already lost.
func TestALateDuplicateDoesNotWaitForANodeThatItsTwinLost(t *testing.T) {
	kept := group.Group{ID: 11, Name: "kept", Number: 1, Shards: []int{0, 1, 2}, Crew: 1}
	lost := group.Group{ID: 12, Name: "lost", Number: 2, Shards: []int{0, 1, 2}, Crew: 1}
	s := &slot{Slot: kept.Slot(1), loop: loop.New(1), taken: lost.Partition(1)}
	o := invocation.Orders{
		Invocation: "twins", Slot: s.Slot, Handover: true,
		Assignments: []invocation.Assignment{{Group: kept, Incarnation: 2}, {Group: lost, Incarnation: 2}},
	}
	first := s.start(o)
	s.run(health.Handover(0) + 2*health.Doubt)
	if first.byID.get(lost.ID) != nil {
		t.Fatal("the first worker has not lost its bid")
	}

	late := s.start(o)
	s.run(health.Retry)
	if late.byID.get(lost.ID) != nil {
		t.Error("the duplicate still lists a node that nobody runs")
	}
	if n := first.byID.get(kept.ID); n == nil || n.leaving {
		t.Error("the first worker gave up a node to its own duplicate")
	}
}
