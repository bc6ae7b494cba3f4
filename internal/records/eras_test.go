package records

import (
	"cmp"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The records in this file have been through a loss that was accepted in place, before there were successions.

const (
	oldEra  wal.Era = 3 << 40
	oldDate         = 1_800_000_000_000
)

// acceptInPlace writes what such an acceptance did, to the records that it came to.
func (b bed) acceptInPlace(nodes ...group.Node) {
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, n := range nodes {
			l := logs[n-1]
			l.SetEra(oldEra)
			l.Join(cmp.Or(l.Head().Joined, wal.Provisioned), oldDate)
		}
		done()
	})
}

// A loss was once accepted by a clock that was far ahead, and later another by a right one. So a
// disk from in between has a later term than the group. It comes back, and is found behind.
func TestADiskFromBeforeAnAcceptedLossUndoesNothing(t *testing.T) {
	for name, restarted := range map[string]bool{"beside trusted records": false, "beside suspects": true} {
		t.Run(name, func(t *testing.T) {
			b := newBed(t, 5)
			b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
				logs[4].SetVote(1e15, 0)
				logs[4].SetEra(oldEra + 1)
				done()
			})
			b.run()
			old := b.shards[4].Load()
			b.wipe(b.group.Nodes()...)
			b.acceptInPlace(b.group.Nodes()...)
			b.run()
			b.run()
			want, _ := b.inspect().Best()

			b.shards[4].Store(old)
			if _, err := MarkLost(t.Context(), old, b.group.Partition(5)); err != nil {
				t.Fatal(err)
			}
			if restarted {
				b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
					for _, l := range logs[:4] {
						l.Join(2, l.Head().Term) // the epoch of an earlier boot
					}
					done()
				})
			}
			b.rejoin()
			for _, r := range b.inspect().Records {
				if !r.Trusted() || r.Last != want.Last || r.LastTerm != want.LastTerm {
					t.Errorf("node %d has entry %d of term %d, and the group had entry %d of term %d", r.Node, r.Last, r.LastTerm, want.Last, want.LastTerm)
				}
				if r.Era != oldEra {
					t.Errorf("node %d is in era %d", r.Node, r.Era)
				}
			}
		})
	}
}

// It wrote the intact records, then the lost one with the best log, and then the rest. Wherever it
// stopped, the group must wait or have that log, and a successor must have it too.
func TestAnAcceptanceInPlaceThatWasCutShortLosesNoMore(t *testing.T) {
	order := []group.Node{3, 4, 5, 1, 2}
	for written := range len(order) + 1 {
		b := loss{terms: ones(1), extra: ones(2), wiped: 2, then: (*wal.Log).Lose}.stage(t)
		b.acceptInPlace(order[:written]...)
		stopped := b.inspect().Stopped()
		if stopped != (written < 3) || stopped && b.rejoin() == "" {
			t.Fatalf("after %d records, an operator is offered a loss: %v", written, stopped)
		}
		if stopped {
			b = b.succeed()
		}
		b.rejoinsAt(3)
	}
}

// The catalog sets the successor's floor by it, and the successor's nodes leap by it too.
func TestASuccessorKeepsTheDateOfAnAcceptanceInPlace(t *testing.T) {
	b := newBed(t, 5)
	b.acceptInPlace(5)
	next, inv := b.successor(b)
	if next.finish(inv); inv.Source.Term != oldDate || next.inspect().Term() != oldDate {
		t.Errorf("it goes on from %+v, in term %d", inv.Source, next.inspect().Term())
	}
}

// The disk with the saved tail was away during the acceptance. The group has never come to the saved tail's root again.
func TestASavedTailFromBeforeAnAcceptanceInPlaceStopsNothing(t *testing.T) {
	b := loss{terms: ones(1), wiped: 1, savedTails: []memory{{ones(6), 5}}, erasAgo: 1}.stage(t)
	if b.inspect().Stopped() {
		t.Fatal("an operator is offered a loss that has been accepted")
	}
	b.rejoinsAt(1)
}

// Bug Z8. An eraser closed the fifth record and died, in a history that the acceptance gave up.
func TestALossIsAcceptedBesideAClosedRecord(t *testing.T) {
	b := withStrayLog(t)
	b.acceptInPlace(1, 2, 3, 4)
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, l := range logs[:4] {
			l.Append(2, wal.Entry{Term: oldDate}) // as its first leader did
		}
		logs[4].Append(3, wal.Entry{Term: 77})
		done()
	})
	b.close(5)
	b.wipe(2, 3)
	b.succeed().rejoinsWith([]uint64{1, oldDate})
}
