package records

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// close does what an eraser does first.
func (b bed) close(nodes ...group.Node) {
	for _, n := range nodes {
		if _, err := b.shards[n-1].Load().Claim(b.Context(), store.Bid{Partition: b.group.Partition(n), Incarnation: store.LastIncarnation}); err != nil {
			b.Fatal(err)
		}
	}
}

// rejoinFirst has node 1 rejoin beside suspects, of which some are closed. It reports whether that ends.
func (b bed) rejoinFirst(closed ...group.Node) (joined bool) {
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, l := range logs {
			if !l.Head().Lost() {
				l.Join(2, l.Head().Term) // the epoch of an earlier boot
			}
		}
		done()
	})
	b.withLogs(func(as []*record.Access, logs []*wal.Log, done func()) {
		b.close(closed...)
		giveUp := as[0].Loop.After(time.Minute, done)
		rejoin.Start(rejoin.Config{
			Record: as[0], Log: logs[0], Registry: allLive{}, Shelf: lsm.NewShelf(lsm.Config{Record: as[0]}, state.Root{}),
			AwaitTurn: func(_ uint64, raise func()) { raise() },
			AdvanceTerm: func(n group.Node, term uint64) {
				if !slices.Contains(closed, n) && term > logs[n-1].Head().Term {
					logs[n-1].SetVote(term, 0)
				}
			},
			Damaged: func(group.Node) {}, Reached: func(string) {}, Trouble: func(string) {},
			Done: func() {
				joined = true
				giveUp.Stop()
				done()
			},
		})
	})
	return joined
}

// withStrayLog returns a group that has one entry, but for a fifth record whose log is from a later history.
func withStrayLog(t *testing.T) bed {
	b := newBed(t, 5)
	b.create(b.inspect())
	b.run()
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[4].SetVote(77, 0)
		logs[4].Append(2, wal.Entry{Term: 77})
		done()
	})
	return b
}

// Bug Z8.
func TestARejoinNeedsNoTermOfAClosedRecord(t *testing.T) {
	for _, closed := range [][]group.Node{{5}, {4, 5}, {3, 4, 5}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBed(t, 5)
			b.create(b.inspect())
			b.run()
			if got, want := b.rejoinFirst(closed...), len(closed) < 3; got != want {
				t.Errorf("with %v closed, it has rejoined: %v", closed, got)
			}
		})
	}
}

func TestNoRejoinTakesTheLogOfAClosedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := withStrayLog(t)
		if joined, r := b.rejoinFirst(5), b.inspect().Records[0]; !joined || r.Last != 1 {
			t.Errorf("it has rejoined: %v, with %d entries", joined, r.Last)
		}
	})
}

func TestALossIsAcceptedBesideAnErasedRecord(t *testing.T) {
	b := withStrayLog(t)
	b.close(5)
	// The eraser has come as far as the oldest values.
	disk, partition := b.shards[4].Load(), b.group.Partition(5)
	page, _ := disk.Read(t.Context(), store.Query{Partition: partition})
	for _, it := range page.Items[:len(page.Items)-1] {
		disk.Write(t.Context(), store.Claim{Partition: partition, Boot: page.Boot, Incarnation: store.LastIncarnation}, store.Batch{Deletes: [][]byte{it.Key}})
	}
	b.wipe(2, 3)
	next := b.succeed()
	next.expect("iiiii")
	next.rejoinsAt(1)
}

func TestAGroupWithAClosedMajorityHasStopped(t *testing.T) {
	b := withStrayLog(t)
	b.close(3, 4, 5)
	b.expect("iiccc")
	if !b.inspect().Stopped() {
		t.Fatal("an operator is offered no loss")
	}
	b.succeed().rejoinsAt(2)
}
