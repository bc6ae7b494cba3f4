package provision

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// stoppedBesideIntactRecords returns a group in which four disks have gone back unseen, as a memo has shown.
// The first is behind, but has the best log.
func stoppedBesideIntactRecords(t *testing.T) bed {
	b := newBed(t, 5)
	var had wal.Mark
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, l := range logs {
			l.Join(2, 1) // the epoch of an earlier boot
			l.Reset(state.Root{}, []wal.Entry{{Term: 1}})
		}
		done()
	})
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Reset(state.Root{LogIndex: 2, Term: 1}, []wal.Entry{{Term: 1}})
		had = logs[0].Mark(wal.Mark{})
		done()
	})
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Reset(state.Root{}, []wal.Entry{{Term: 1}, {Term: 1}, {Term: 1}}) // its disk is from before that snapshot
		done()
	})
	if _, err := MarkLost(t.Context(), b.shards[0].Load(), b.group.Partition(1)); err != nil {
		t.Fatal(err)
	}
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Remember(had, nil)
		done()
	})
	inv := b.inspect()
	if best, _ := inv.Best(); !inv.Stopped() || best.Last != 3 {
		t.Fatalf("an operator is offered a loss: %v, from entry %d", inv.Stopped(), best.Last)
	}
	return b
}

// acceptedBesideIntactRecords returns that group once an operator has accepted that it goes on from entry 3.
func acceptedBesideIntactRecords(t *testing.T) bed {
	b := stoppedBesideIntactRecords(t)
	if err := b.accept(); err != nil {
		t.Fatal(err)
	}
	return b
}

// Bug A110.
func TestAnAcceptanceLeavesNoMajorityOfIntactRecordsThatLackTheBestLog(t *testing.T) {
	t.Run("it is lost before anyone has copied it", func(t *testing.T) {
		b := acceptedBesideIntactRecords(t)
		b.wipe(1)
		if stopped, trouble := b.inspect().Stopped(), b.rejoin(); !stopped || trouble == "" {
			t.Fatalf("the nodes say %q, and an operator is offered a loss: %v", trouble, stopped)
		}
		if err := b.accept(); err != nil {
			t.Fatal(err)
		}
		b.rejoinsInOneEraAt(1)
	})
	t.Run("it stays", func(t *testing.T) { acceptedBesideIntactRecords(t).rejoinsInOneEraAt(3) })
}

// Bug A121. A worker takes one of the records after the inspection, so the acceptance is cut short, and is repeated.
func TestAnAcceptanceThatIsRepeatedLeavesNoMajorityThatLacksTheBestLog(t *testing.T) {
	for taken := group.Node(1); taken <= 5; taken++ {
		b := stoppedBesideIntactRecords(t)
		inv := b.inspect()
		b.claim(taken)
		if errs, _ := AcceptLoss(t.Context(), b.shards, inv); errs[0] == nil {
			t.Fatal("it was not cut short")
		}
		if err := b.accept(); err != nil {
			t.Fatal(err)
		}
		if best, _ := b.inspect().Best(); !best.intact() || best.Last != 3 {
			t.Errorf("node %d was taken, and the best log is %s and ends at %d", taken, best.Condition, best.Last)
		}
		if b.wipe(1); !b.inspect().Stopped() {
			t.Errorf("node %d was taken, and the group goes on without the best log", taken)
		}
	}
}

// rejoinsInOneEraAt checks that every record rejoins, in one new era, with a log that ends at last.
func (b bed) rejoinsInOneEraAt(last uint64) {
	b.Helper()
	if trouble := b.rejoin(); trouble != "" {
		b.Fatal(trouble)
	}
	inv := b.inspect()
	for _, r := range inv.Records {
		if !r.Trusted() || r.Last != last || r.Era == 0 || r.Era != inv.era() {
			b.Errorf("node %d goes on from entry %d in era %d, and not from %d in %d", r.Node, r.Last, r.Era, last, inv.era())
		}
	}
}
