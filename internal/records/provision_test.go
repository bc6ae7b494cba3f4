package records

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A bed is one group on shards of its own.
type bed struct {
	*testing.T
	group  group.Group
	shards memstore.Shards
}

func newBed(t *testing.T, size int) bed {
	return bed{t, group.Group{ID: 1, Name: "g", Shards: []int{0, 1, 2, 3, 4}[:size]}, memstore.NewShards(size)}
}

func (b bed) inspect() Inventory {
	inventories, err := Inspect(b.Context(), b.shards, b.group)
	if err != nil {
		b.Fatal(err)
	}
	return inventories[0]
}

func (b bed) create(inv Inventory) error {
	errs, _ := Create(b.Context(), b.shards, inv)
	return errs[0]
}

// expect checks the first letter of each record's condition.
func (b bed) expect(want string) {
	b.Helper()
	var got string
	for _, r := range b.inspect().Records {
		got += string(r.Condition[0])
	}
	if got != want {
		b.Fatalf("the records are %s, and not %s", got, want)
	}
}

func (b bed) claim(n group.Node) store.Claim {
	bid := store.Bid{Partition: b.group.Partition(n), Incarnation: min(b.inspect().Records[n-1].Incarnation, store.LastIncarnation-1) + 1}
	claim, _ := b.shards[n-1].Load().Claim(b.Context(), bid)
	return claim
}

// run has every node join above the highest term, as a rejoin does, and store an entry.
func (b bed) run() {
	term := b.inspect().Term() + 1
	for _, n := range b.group.Nodes() {
		each(b.Context(), b.shards, []store.Claim{b.claim(n)}, func(p Provisioner, c store.Claim, done func(any)) {
			a := &record.Access{Loop: p.Loop, Shards: p.Shards, Group: b.group, Self: n, Claim: c, Meter: &mail.Meter{}}
			wal.Load(a, n, func(r wal.Record, _ error) {
				log := wal.Open(a, r, func() { done(nil) })
				log.Join(r.Epoch(), term)
				log.Append(r.Last+1, wal.Entry{Term: term})
			})
		})
	}
}

func (b bed) wipe(nodes ...group.Node) {
	for _, n := range nodes {
		b.shards[n-1].Store(memstore.New())
	}
}

func (b bed) damage(n group.Node) {
	disk := b.shards[n-1].Load()
	page, _ := disk.Read(b.Context(), store.Query{Partition: b.group.Partition(n), Last: true})
	disk.Write(b.Context(), b.claim(n), store.Batch{Puts: []store.Item{{Key: page.Items[0].Key, Value: []byte("rot")}}})
}

func TestACreationThatIsCutShortCanBeRepeated(t *testing.T) {
	b := newBed(t, 5)
	inv := b.inspect()
	for shard := 2; shard < 5; shard++ {
		b.shards[shard].Store(nil)
	}
	if b.create(inv) == nil {
		t.Fatal("it was created on shards that are down")
	}
	if err := b.create(b.inspect()); !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
	b.wipe(3, 4, 5)
	b.expect("iieee")
	if err := b.create(b.inspect()); err != nil {
		t.Fatal(err)
	}
	b.expect("iiiii")
	if b.inspect().Used() {
		t.Error("a group that has never run counts as used")
	}
}

func TestAGroupThatHasRunIsNotCreatedAgain(t *testing.T) {
	b := newBed(t, 5)
	early := b.inspect()
	b.create(early)
	b.run()
	b.wipe(1, 2, 3, 4)
	b.create(b.inspect())
	b.expect("eeeei")
	b.damage(5)
	b.create(b.inspect())
	b.expect("eeeed")
	b.wipe(5)
	b.create(early)
	b.expect("eeeee")
}

// Nobody can claim such a record, so a shard that had to mark it would never start.
func TestAHalfErasedRecordNeedsNoMark(t *testing.T) {
	b := newBed(t, 1)
	if err := b.create(b.inspect()); err != nil {
		t.Fatal(err)
	}
	b.run()
	disk, partition := b.shards[0].Load(), b.group.Partition(1)
	if _, err := disk.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: store.LastIncarnation}); err != nil {
		t.Fatal(err)
	}
	if wasIntact, err := MarkLost(t.Context(), disk, partition); wasIntact || err != nil {
		t.Errorf("got %v, %v", wasIntact, err)
	}
}

func TestOnlyTheLossOfAMajorityStopsAGroup(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			b := newBed(t, size)
			b.create(b.inspect())
			for round := range uint64(2) {
				b.run()
				b.wipe(b.group.Nodes()[:size/2]...)
				if b.inspect().Stopped() || b.survey().Stopped() {
					t.Fatal("an operator is offered the loss of a minority")
				}
				b.damage(group.Node(size))
				if !b.inspect().Stopped() {
					t.Fatal("the group has not stopped")
				}
				b = b.succeed()
				b.expect("iiiii"[:size])
				b.rejoinsAt(min(uint64(size-1), round+1))
			}
		})
	}
}

func TestALossIsNotAcceptedWhileAShardIsDown(t *testing.T) {
	b := newBed(t, 5)
	b.create(b.inspect())
	b.run()
	b.wipe(1, 2, 3)
	b.shards[4].Store(nil)
	if err := b.choose(b).Err; !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
	b.expect("eeecu")
}

func TestARecordThatIsMarkedLostKeepsItsLog(t *testing.T) {
	b := newBed(t, 3)
	b.run()
	b.run()
	for _, n := range []group.Node{1, 2, 3, 3} {
		if _, err := MarkLost(t.Context(), b.shards[n-1].Load(), b.group.Partition(n)); err != nil {
			t.Fatal(err)
		}
	}
	b.expect("bbb")
	if !b.inspect().Stopped() {
		t.Error("the group would go on")
	}
	b = b.succeed()
	b.expect("iii")
	if best, _ := b.inspect().Best(); best.Last != 2 {
		t.Errorf("it goes on from entry %d", best.Last)
	}
}

// Nothing can outbid an erasure, so a shard that tried would never start.
func TestARecordThatIsBeingErasedIsNotMarked(t *testing.T) {
	b := newBed(t, 1)
	b.run()
	disk, partition := b.shards[0].Load(), b.group.Partition(1)
	if _, err := disk.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: store.LastIncarnation}); err != nil {
		t.Fatal(err)
	}
	if _, err := MarkLost(t.Context(), disk, partition); err != nil {
		t.Error(err)
	}
}

// misread spoils the newest value of a node's log, and returns what puts it right. The fence stays as it is.
func (b bed) misread(n group.Node) (mend func()) {
	disk := b.shards[n-1].Load()
	page, _ := disk.Read(b.Context(), wal.Newest(b.group.Partition(n)))
	b.damage(n)
	return func() { disk.Write(b.Context(), b.claim(n), store.Batch{Puts: page.Items}) }
}

// The disks are behind, and their newest values do not read back while they are judged.
func TestARecordThatCannotBeReadIsMarkedToo(t *testing.T) {
	b := newBed(t, 3)
	b.run()
	b.run()
	for _, n := range b.group.Nodes() {
		mend := b.misread(n)
		if _, err := MarkLost(t.Context(), b.shards[n-1].Load(), b.group.Partition(n)); err != nil {
			t.Fatal(err)
		}
		// The shard serves under the boot in which it made the mark.
		if r := b.inspect().Records[n-1]; r.Trusted() || r.Epoch() == wal.Provisioned {
			t.Errorf("a record that has been given up is in epoch %d, and has joined %d", r.Epoch(), r.Joined)
		}
		mend()
	}
	b.expect("bbb")
	b = b.succeed()
	b.expect("iii")
	if best, _ := b.inspect().Best(); best.Last != 2 {
		t.Errorf("it goes on from entry %d", best.Last)
	}
}

// The best log is on a disk that is behind. No new record may go without it.
func TestAnAcceptanceThatIsCutShortGivesUpNoMoreThanItSaid(t *testing.T) {
	b := newBed(t, 3)
	b.run()
	b.wipe(1, 2)
	if _, err := MarkLost(t.Context(), b.shards[2].Load(), b.group.Partition(3)); err != nil {
		t.Fatal(err)
	}
	next, inv := b.successor(b)
	best := b.shards[2].Swap(nil)
	if err := next.create(inv); !errors.Is(err, ErrUnreachable) {
		t.Fatal("with that shard down, the copy ends with", err)
	}
	b.shards[2].Store(best)
	b.expect("eec")
	next.expect("eee")
	next.finish(inv)
	next.rejoinsAt(1)
}

// A log that was given up reads back when it is chosen, and not when it is to be copied.
func TestALogThatIsMisreadAgainIsNotEmptied(t *testing.T) {
	b := newBed(t, 1)
	b.run()
	disk, partition := b.shards[0].Load(), b.group.Partition(1)
	page, _ := disk.Read(t.Context(), wal.Newest(partition))
	mend := b.misread(1)
	if _, err := MarkLost(t.Context(), disk, partition); err != nil {
		t.Fatal(err)
	}
	mend()
	next, inv := b.successor(b)
	disk.Write(t.Context(), b.claim(1), store.Batch{Puts: []store.Item{{Key: page.Items[0].Key, Value: []byte("rot")}}})
	if err := next.create(inv); !errors.Is(err, ErrSourceGone) {
		t.Fatalf("got %v", err)
	}
	next.expect("e")
	mend()
	b.expect("c")
	next.finish(inv)
	next.rejoinsAt(1)
}
