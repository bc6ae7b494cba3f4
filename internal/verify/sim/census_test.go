package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// spoiltDisks have lost one piece of a table, and say so if they are asked, as a diskstore does.
type spoiltDisks struct {
	directShards
	lost  []byte
	delay time.Duration // of each read of a table
}

func (d spoiltDisks) Read(shard int, q store.Query, done func(store.Page, error)) {
	d.directShards.Read(shard, q, func(p store.Page, err error) {
		p.Items = slices.Clone(p.Items)
		for i, it := range p.Items {
			if bytes.Equal(it.Key, d.lost) {
				p.Items[i].Value = []byte(store.LostValue)
			}
		}
		switch {
		case q.AsksForLoss():
			p.Items = slices.Insert(p.Items, 0, store.Item{Key: append([]byte(store.LossPrefix), d.lost...)})
			done(p, err)
		case q.From[0] == logPrefix:
			done(p, err)
		default:
			d.loop.After(d.delay, func() { done(p, err) })
		}
	})
}

// Whichever piece the disks have lost, a search that cannot read the whole snapshot in its time
// must offer the same logs as one that can.
func TestATableThatTheDisksKnowToBeLostIsSearchedFirst(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		for range 100 {
			s.must("a seat is held", s.ask(0, "s1", hold))
			s.wait(100 * ms)
		}
		s.misreadSnapshot()()
		offered := func(lost []byte, delay time.Duration) int {
			l, logs := loop.New(1), -1
			l.Turn(0, 0, func() {
				p := records.Provisioner{Loop: l, Shards: spoiltDisks{directShards{s.world, l}, lost, delay}}
				p.Survey(s.r.Group, func(inv records.Inventory) { logs = inv.Count(records.Behind) })
			})
			for logs < 0 {
				l.Turn(l.Now()+10*ms, 0, func() {})
			}
			return logs
		}
		pieces, _ := s.r.member(A).items()
		needed := 0
		for _, it := range pieces {
			quick, slow := offered(it.Key, 0), offered(it.Key, 400*ms)
			if slow != quick {
				t.Errorf("without %s, %d logs are offered, and %d can be used", describeKey(it.Key), slow, quick)
			}
			if quick == 0 {
				needed++
			}
		}
		if needed == 0 {
			t.Error("the snapshot needs none of the pieces")
		}
		s.goesOnAfterAcceptance()
	})
}

// Every disk has lost a table, and none says so. Its manifest is whole. The route must stop, and then there is no time
// to read the rest. The nodes' word must be enough to have the table looked for, and never enough to give it up.
func TestATableThatTheNodesHaveMissedIsSearchedFirst(t *testing.T) {
	play(t, func(s *stage) {
		mend := s.misreadTables()
		s.staysDown()
		s.saysWhatToDo(A)
		offered := func() int {
			l, logs := loop.New(1), -1
			l.Turn(0, 0, func() {
				p := records.Provisioner{Loop: l, Shards: slowTables{directShards{s.world, l}}}
				p.Survey(s.r.Group, func(inv records.Inventory) { logs = inv.Count(records.Behind) })
			})
			for logs < 0 {
				l.Turn(l.Now()+10*ms, 0, func() {})
			}
			return logs
		}
		if n := offered(); n > 0 {
			t.Errorf("%d logs are offered that the route cannot go on from", n)
		}
		mend()
		if n := offered(); n < s.r.Quorum() {
			t.Errorf("only %d logs are offered, though the table was only misread", n)
		}
		s.goesOnAfterAcceptance()
	})
}

// Bug A41. The others' reads of tables are held up, so they have not missed it, and are a majority to rejoin from.
// If A rejoined with the table that it has missed, it would lead, give up its record and rejoin without end.
func TestANodeDoesNotRejoinWithATableThatItHasMissed(t *testing.T) {
	play(t, func(s *stage) {
		mend := s.misreadTables()
		others := s.bar(from(s.current[B:]...), func(p *packet) bool {
			return p.call != nil && p.call.query != nil && p.call.query.From[0] != logPrefix
		})
		s.ask(1, "s1", hold)
		givenUp := func() bool { return s.r.member(A).head.Abandoned() }
		s.campaign(s.current[A], givenUp)
		s.must("A gives up its record", givenUp)
		if s.runFor(time.Second, s.trusted(A)) {
			t.Fatal("A is trusted again with the table that it has missed")
		}
		s.must("the others are still trusted", s.trusted(B, C, D, E))
		others.lift()
		s.staysDown()
		s.saysWhatToDo(A)
		mend()
		s.goesOnAfterAcceptance()
	})
}

// misreadTables makes a snapshot, and has every disk misread its tables, but for the manifest.
func (s *stage) misreadTables() (mend func()) {
	s.openSailing()
	for range 20 {
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(100 * ms)
	}
	s.wait(2 * time.Second)
	var manifest [][]byte
	a := s.r.member(A)
	if _, err := lsm.Keys(a.head.Root, func(key []byte) []byte {
		manifest = append(manifest, key)
		return a.partition().get(key)
	}); err != nil {
		s.t.Fatal(err)
	}
	return s.misread(func(pieces, _ []store.Item) []store.Item {
		return slices.DeleteFunc(slices.Clone(pieces), func(it store.Item) bool {
			return slices.ContainsFunc(manifest, func(key []byte) bool { return bytes.Equal(key, it.Key) })
		})
	})
}

// Bug A70. A route stops once a majority has missed a table. The other records are intact, and need the same table.
func TestAnIntactLogWhoseTableIsGoneIsNotOffered(t *testing.T) {
	play(t, func(s *stage) {
		mend := s.misreadTables()
		s.current[D].kill()
		s.current[E].kill()
		s.staysDown()
		inspect := func() (found records.Inventory) {
			s.withProvisioner(func(p records.Provisioner) {
				p.Survey(s.r.Group, func(inv records.Inventory) { found = inv })
			})
			return found
		}
		inv := inspect()
		if best, ok := inv.Best(); ok || !inv.Stopped() {
			t.Errorf("the route has stopped: %t, and the log of node %d is offered", inv.Stopped(), best.Node)
		}
		mend()
		if n := inspect().Count(records.Intact); n != 2 {
			t.Errorf("%d records are intact, though the table was only misread", n)
		}
		s.goesOnAfterAcceptance()
	})
}

// decoyDisks have also lost a piece that nobody needs, whose key is the lowest.
type decoyDisks struct{ spoiltDisks }

func (d decoyDisks) Read(shard int, q store.Query, done func(store.Page, error)) {
	d.spoiltDisks.Read(shard, q, func(p store.Page, err error) {
		if q.AsksForLoss() {
			p.Items = slices.Insert(p.Items, 0, store.Item{Key: append([]byte(store.LossPrefix+"p"), make([]byte, 13)...)})
		}
		done(p, err)
	})
}

// Bug Z23. A search may miss a loss that the disks know of, but not every time.
func TestOneLostValueHidesNoOtherFromEverySearch(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		for range 100 {
			s.must("a seat is held", s.ask(0, "s1", hold))
			s.wait(100 * ms)
		}
		s.misreadSnapshot()()
		offered := func(seed uint64, lost []byte, delay time.Duration) int {
			l, logs := loop.New(seed), -1
			l.Turn(0, 0, func() {
				p := records.Provisioner{Loop: l, Shards: decoyDisks{spoiltDisks{directShards{s.world, l}, lost, delay}}}
				p.Survey(s.r.Group, func(inv records.Inventory) { logs = inv.Count(records.Behind) })
			})
			for logs < 0 {
				l.Turn(l.Now()+10*ms, 0, func() {})
			}
			return logs
		}
		pieces, _ := s.r.member(A).items()
		for _, it := range pieces {
			quick := offered(1, it.Key, 0)
			if !slices.ContainsFunc([]uint64{1, 2, 3, 4, 5}, func(seed uint64) bool { return offered(seed, it.Key, 400*ms) == quick }) {
				t.Errorf("without %s, every search offers logs that cannot be used", describeKey(it.Key))
			}
		}
		s.goesOnAfterAcceptance()
	})
}
