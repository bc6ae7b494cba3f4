package records

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

func (b bed) survey() Inventory {
	inventories, err := Survey(b.Context(), b.shards, b.group)
	if err != nil {
		b.Fatal(err)
	}
	return inventories[0]
}

// choose ends the group, for a successor that is to go on from a log of from's.
func (b bed) choose(from bed) Choice {
	choices, err := Choose(b.Context(), b.shards, Succession{Ended: b.group, From: from.group})
	if err != nil {
		b.Fatal(err)
	}
	return choices[0]
}

// successor returns the next group of the name, and what its records are to be created from.
func (b bed) successor(from bed) (bed, Inventory) {
	b.Helper()
	choice := b.choose(from)
	if choice.Err != nil {
		b.Fatal(choice.Err)
	}
	b.group.ID++
	inv := b.inspect()
	inv.From, inv.Source = from.group, choice.Source
	return b, inv
}

// finish creates a successor's records as a keeper would that finds the job begun.
func (b bed) finish(begun Inventory) {
	b.Helper()
	inv := b.inspect()
	inv.From, inv.Source = begun.From, begun.Source
	if err := b.create(inv); err != nil {
		b.Fatal(err)
	}
}

// succeed accepts the group's loss, and returns its successor.
func (b bed) succeed() bed {
	b.Helper()
	next, inv := b.successor(b)
	next.finish(inv)
	return next
}

// rejoinsAt checks that every record rejoins with a log that ends at last.
func (b bed) rejoinsAt(last uint64) {
	b.Helper()
	if trouble := b.rejoin(); trouble != "" {
		b.Fatal(trouble)
	}
	for _, r := range b.inspect().Records {
		if !r.Trusted() || r.Last != last {
			b.Errorf("node %d (trusted: %v) goes on from entry %d, and not %d", r.Node, r.Trusted(), r.Last, last)
		}
	}
}

// succeedInTwoTries has someone take one of the new records after their inspection, so that the copy is cut short.
func (b bed) succeedInTwoTries(taken group.Node) bed {
	b.Helper()
	next, inv := b.successor(b)
	next.claim(taken)
	if next.create(inv) == nil {
		b.Fatal("it was not cut short")
	}
	next.finish(inv)
	return next
}

// contents returns all that the group's partitions hold.
func (b bed) contents() (all [][]store.Item) {
	for _, n := range b.group.Nodes() {
		page, _ := b.shards[n-1].Load().Read(b.Context(), store.Query{Partition: b.group.Partition(n)})
		all = append(all, page.Items)
	}
	return all
}

func TestASuccessionWritesNothingToThePredecessor(t *testing.T) {
	b := loss{terms: ones(2), wiped: 3, savedTails: []memory{{ones(4), 1}}}.stage(t)
	before := b.contents()
	b.succeed().rejoinsAt(4)
	if b.expect("eeecc"); !reflect.DeepEqual(b.contents(), before) {
		t.Error("its records have changed")
	}
	if best, _ := b.survey().Best(); best.Last != 4 || !best.Remembered() {
		t.Errorf("an operator who would go back to it is told of %+v", best)
	}
}

// No disk is mounted, and the loss is accepted by mistake. They return one at a time, and are found behind.
func TestRealDisksThatReturnAfterAnAcceptanceAreNotOverwritten(t *testing.T) {
	b := newBed(t, 5)
	b.run()
	b.run()
	var real []*memstore.Store
	for i := range b.shards {
		real = append(real, b.shards[i].Swap(memstore.New()))
	}
	next := b.succeed()
	next.run()
	for i, disk := range real {
		b.shards[i].Store(disk)
		MarkLost(t.Context(), disk, b.group.Partition(group.Node(i+1)))
		next.rejoinsAt(1)
	}
	if best, _ := b.survey().Best(); best.Last != 2 {
		t.Fatalf("the real records have been overwritten with a log up to entry %d", best.Last)
	}
	third, inv := next.successor(b)
	third.finish(inv)
	third.rejoinsAt(2)
	b.expect("ccccc")
	next.expect("ccccc")
}

// The copy is cut short. The source's disk gives way to one with another log, which ends at the same entry of the same term.
func TestOnlyTheLogThatWasChosenIsCopied(t *testing.T) {
	b := loss{terms: ones(2), size: 1, wiped: 4}.stage(t)
	other := loss{terms: ones(2), size: 2, wiped: 4}.stage(t)
	next, inv := b.successor(b)
	next.claim(1)
	next.create(inv)
	next.wipe(2, 3, 4) // which have whole copies
	b.shards[4].Store(other.shards[4].Load())
	again := next.inspect()
	again.From, again.Source = inv.From, inv.Source
	if err := next.create(again); !errors.Is(err, ErrSourceGone) {
		t.Error("the new records may differ, and the copy ends with", err)
	}
}

// The list of groups is older than the records, and still has the successor as pending.
func TestASuccessorThatHasRunIsNotCreatedAgain(t *testing.T) {
	b := loss{terms: ones(2), wiped: 3}.stage(t)
	next, inv := b.successor(b)
	next.finish(inv)
	next.run()
	next.wipe(2, 3, 4, 5)
	next.finish(inv)
	next.expect("ieeee")
}

func TestASurveySaysHowMuchRoomACopyNeeds(t *testing.T) {
	const size = 10_000
	b := loss{terms: ones(2), size: size, wiped: 3, savedTails: []memory{{ones(4), 1}}}.stage(t)
	if bytes := b.survey().Bytes; bytes < 4*size || bytes > 5*size {
		t.Errorf("four entries of %d bytes are said to take %d", size, bytes)
	}
}

// stoppedBesideIntactRecords returns a group in which four disks have gone back unseen, as a saved tail has shown.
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
	inv := b.survey()
	if best, _ := inv.Best(); !inv.Stopped() || best.Last != 3 {
		t.Fatalf("an operator is offered a loss: %v, from entry %d", inv.Stopped(), best.Last)
	}
	return b
}

// Bugs A110 and A121. The best log's disk is lost before any worker has run, after a copy that was cut short at any record.
func TestEveryRecordOfASuccessorHasTheBestLog(t *testing.T) {
	for taken := group.Node(1); taken <= 5; taken++ {
		next := stoppedBesideIntactRecords(t).succeedInTwoTries(taken)
		next.wipe(1)
		next.rejoinsAt(3)
	}
}
