package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/courier"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// The tests in this file show open bugs.

// withAndWithout plays a story without its trigger, when it must pass, and returns its verdict with it.
func withAndWithout(t *testing.T, story func(s *stage, trigger bool) error) (err error) {
	t.Helper()
	if play(t, func(s *stage) { err = story(s, false) }); err != nil {
		t.Fatal("without the trigger: ", err)
	}
	play(t, func(s *stage) { err = story(s, true) })
	return err
}

// answersWithin lets any node lead, and gives a call so long.
func (s *stage) answersWithin(limit time.Duration, c ledger.Command) error {
	s.silence.drop()
	if !s.runFor(limit, s.ask(0, "s1", c)) {
		return fmt.Errorf("no answer in %v", limit)
	}
	return nil
}

// refusedWhenFull matches the writes that a real shard refuses once it says `disk full`. It still takes deletions, and terms.
func refusedWhenFull(sh *shard) match {
	return func(p *packet) bool {
		if !writes(p) || p.call.shard != sh {
			return false
		}
		puts := p.call.batch.Puts
		return len(puts) > 1 || len(puts) == 1 && len(puts[0].Value) > 192
	}
}

// refuse is a barrier whose store calls fail at once, and never land.
func (s *stage) refuse(calls ...match) *barrier {
	return s.bar(every(calls...), func(p *packet) bool {
		p.call.answer(p.call.failure(errFull), ms)
		p.deliver = func() {}
		return true
	})
}

// rerun replaces every worker with one that runs a machine, at a scale.
func (s *stage) rerun(m state.Machine, scale int) {
	s.program, s.plan.scale = programOf(m), scale
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.start(n)
	}
}

func (w *world) longHold() ledger.Command {
	c := hold
	for len(c.Details) < ledger.MaxDetails {
		c.Details += fmt.Sprintf("%016x", w.Uint64())
	}
	return c
}

func TestAMinorityRestartsBesideANearlyFullDisk(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "RC2", "the full disk has stored no new term", withAndWithout(t, func(s *stage, booking bool) error {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		s.wait(time.Second)
		s.refuse(refusedWhenFull(s.r.member(E).shard))
		if booking {
			s.must("a seat is held", s.ask(0, "s1", s.longHold()))
		}
		term := s.term(E)
		s.restartAll(B, C)
		err := s.answersWithin(4*recovery, hold)
		if err != nil && s.term(E) == term {
			return fmt.Errorf("%w, and the full disk has stored no new term", err)
		}
		return err
	}))
}

// The disk takes the log and refuses tables, as one does that fills just as the log's tail is at its limit.
func TestALeaderThatCanTakeNoSnapshotHandsOver(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "RC3", "the same leader refuses writes", withAndWithout(t, func(s *stage, leaders bool) error {
		s.rerun(ledger.Ledger{}, 1)
		leader, sick := s.openSailing(), s.current[E]
		if leaders {
			sick = leader
		}
		s.refuse(from(sick), tables)
		s.silence.drop()
		defer func() { s.r.writes = nil }() // the audit need not repeat them
		for range 30 {
			for range 100 {
				s.ask(0, "s1", s.longHold())
			}
			if err := s.answersWithin(2*recovery, s.longHold()); err != nil {
				if s.r.leader == leader && s.result.Paths["busy"] > 0 {
					return fmt.Errorf("%w: the same leader refuses writes", err)
				}
				return err
			}
		}
		return nil
	}))
}

func TestAReaderKeepsNoLeaderWhoseWritesAreStuck(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "XB6", "the leader has not resigned", withAndWithout(t, func(s *stage, reader bool) error {
		s.plan.cache = 1
		s.rerun(wellRead{}, 16)
		leader := s.openSailing()
		past := s.sellAll(4, 50)
		s.bar(from(leader), tables)
		if reader {
			s.offer(25, s.now+3*recovery, func() {
				b := pick(s.dice, past...)
				s.ask(1, b.sailing, ledger.Command{Op: ledger.ReadBooking, Booking: b.name})
			})
		}
		for i := range 40 {
			c := hold
			c.Customer, c.Details = "writer", fmt.Sprint(i)
			if err := s.answersWithin(2*recovery, c); err != nil {
				if s.r.leader == leader && s.result.Paths["busy"]+s.result.Paths["resigned for want of progress"] == 0 {
					return fmt.Errorf("%w, and the leader has not resigned", err)
				}
				return err
			}
		}
		if s.r.leader == leader {
			t.Fatal("the writes were never stuck")
		}
		return nil
	}))
}

func TestARouteWithThreeFullShardsAnswersReads(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "K122", "no answer", withAndWithout(t, func(s *stage, third bool) error {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		s.refuse(refusedWhenFull(s.r.member(D).shard))
		s.refuse(refusedWhenFull(s.r.member(E).shard))
		if third {
			s.refuse(refusedWhenFull(s.r.member(C).shard))
		}
		s.ask(0, "s1", s.longHold())
		s.wait(time.Second)
		return s.answersWithin(4*recovery, readSeats)
	}))
}

// While E is away, every document is written anew. Its disk has room for one and a half times the live data.
func TestAnOldDiskCatchesUpInTheRoomThatAnEmptyOneNeeds(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "XA2", "its disk is full", withAndWithout(t, func(s *stage, old bool) error {
		s.rerun(wellRead{}, 1024)
		s.openSailing()
		writeAll := func() {
			for i := range 10 {
				c := hold
				c.Customer, c.Details = "writer", fmt.Sprint(i)
				s.must("a document is written", s.ask(0, "s1", c))
			}
			s.wait(2 * time.Minute) // garbage goes
		}
		e := s.r.member(E)
		used := func(m *member) int { return store.Page{Items: m.partition().items}.Size() }
		writeAll()
		s.current[E].kill()
		writeAll()
		writeAll() // which brings the merge that drops the older ones
		room, refused := max(used(e), used(s.r.member(A)))*3/2, 0
		s.refuse(refusedWhenFull(e.shard), func(p *packet) bool {
			full := used(e)+p.call.batch.Size() > room
			if full {
				refused++
			}
			return full
		})
		if old {
			s.restart(E)
		} else {
			s.wipe(E)
		}
		s.silence.drop()
		switch last := s.r.member(A).head.Last; {
		case s.runFor(3*time.Minute, func() bool { return e.trusted() && e.head.Last >= last }):
			return nil
		case refused > 0:
			return errors.New("the record has not caught up in three minutes, and its disk is full")
		}
		return errors.New("the record has not caught up")
	}))
}

func TestABurstOfLongWritesOnlyWaits(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "CL6", "were refused as busy", withAndWithout(t, func(s *stage, long bool) error {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		c := hold
		if long {
			c.Details = strings.Repeat("d", 120<<10)
		}
		for range 8 {
			s.ask(0, "s1", c)
		}
		s.await(time.Second, s.r.operations)
		s.r.writes = nil // the audit need not repeat them
		if refused := s.result.Paths["client: "+courier.ErrBusy.Error()]; refused > 0 {
			return fmt.Errorf("%d calls were refused as busy, though all were decided within a second", refused)
		}
		return nil
	}))
}

// A fatal ledger calls exit when it is asked to hold a seat for the customer "fatal".
type fatal struct {
	ledger.Ledger
	exit func()
}

func (m *fatal) Apply(tx state.Tx, command []byte) []byte {
	if c, _ := ledger.DecodeCommand(command); c.Customer == "fatal" && m.exit != nil {
		m.exit()
	}
	return m.Ledger.Apply(tx, command)
}

func TestACallThatEndsItsWorkerStopsNoOther(t *testing.T) {
	t.Parallel()
	var err error
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(s *service) {
		m, exits := new(fatal), 0
		s.program = programOf(m)
		s.killWorkers()
		s.call(hold, recovery)
		m.exit = func() {
			exits++
			s.r.leader.pause(false) // nothing of this turn leaves
			s.after(0, s.r.leader.kill)
		}
		c := hold
		c.Customer = "fatal"
		s.begin(s.r.operation("s1", c), s.gateways[0], func() {})
		s.runFor(time.Second, nil)
		other := s.r.operation("s1", hold)
		s.begin(other, s.gateways[0], func() {})
		if !s.runFor(recovery, func() bool { return other.answered }) && exits > 1 {
			err = fmt.Errorf("another write has no answer in 5 s, and one call has ended %d workers", exits)
		}
		m.exit = nil
	})
	knownissue.Expect(t, "K121", "one call has ended", err)
}

// A narrowLink loses the long letters, store calls and answers that leave or reach one host.
// As with TCP, what follows on the same connection is lost too, until that is given up.
type narrowLink struct {
	w     *world
	host  *host
	stuck map[socket]time.Duration // until when
}

// A socket is a process's connection to a shard, or with none to its mailbox.
type socket struct {
	*process
	*shard
}

func (n narrowLink) loses(s socket, bytes int) bool {
	const mtu = 1280
	if bytes > mtu && n.stuck[s] <= n.w.now {
		n.stuck[s] = n.w.now + store.Timeout
	}
	return n.stuck[s] > n.w.now
}

func (n narrowLink) carry(l letter) {
	lostAt := func(p *process) bool { return p.host == n.host && n.loses(socket{p, nil}, len(l.bytes)) }
	if lostAt(l.from) {
		return
	}
	n.w.after(ms, func() {
		for _, to := range n.w.listeners[l.to.Name] {
			if !lostAt(to) {
				to.receive(l)
			}
		}
	})
}

func (n narrowLink) dial(c *call) {
	if (c.from.host == n.host) != (c.shard.host == n.host) {
		s, land := socket{c.from, c.shard}, c.land
		timeOut := func() { c.answer(c.failure(errTimeout), store.Timeout) }
		if n.loses(s, c.sent) {
			timeOut()
			return
		}
		c.land = func() func() {
			reply := land()
			if n.loses(s, c.read) {
				timeOut()
			}
			return reply
		}
	}
	n.w.director = nil // from here on it goes the usual way
	n.w.dial(c)
	n.w.director = n
}

// Five machines have a shard and a launcher each. Six routes take three long holds a second each.
func TestOneMachineThatLosesLongPacketsStopsNoRoute(t *testing.T) {
	t.Parallel()
	story := func(seed uint64, fault func(w *world, bad *host)) error {
		w := newWorld(newDice(seed), plan{
			sizes: slices.Repeat([]int{5}, 6), nodesPerWorker: 6, keepers: 1, scale: 1, retention: time.Hour, wary: true,
			lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		w.launchers = w.launchers[:len(w.shards)]
		for i, l := range w.launchers {
			w.shards[i].host = l.host
		}
		w.startKeeper(0, w.newHost("keeper1"))
		var longest time.Duration
		var all []*operation
		callAll := func(c ledger.Command) {
			for _, r := range w.routes {
				op := r.operation("s1", c)
				all = append(all, op)
				w.begin(op, w.gateways[0], func() { longest = max(longest, w.now-op.beganAt) })
			}
		}
		callAll(open)
		w.runFor(recovery, nil)
		bad := w.shards[0].host
		sound := slices.DeleteFunc(slices.Clone(w.workers), func(k *instance) bool { return k.host == bad })
		fault(w, bad)
		for range 120 {
			callAll(w.longHold())
			w.runFor(time.Second/3, nil)
		}
		replaced := len(slices.DeleteFunc(sound, func(k *instance) bool { return !k.dead }))
		w.director, w.cuts = nil, nil
		w.await(patience, all)
		if f := w.finish().Failure; f != nil {
			t.Fatal(verdict(f))
		}
		if longest > recovery && replaced > 0 {
			return fmt.Errorf("a write waited %v, and %d workers on sound machines were replaced", longest, replaced)
		}
		return nil
	}
	// It turns on where the workers land, and most seeds show it.
	var err error
	for seed := uint64(0); seed < 12 && err == nil; seed++ {
		if err := story(seed, func(w *world, bad *host) { w.cuts = []*cut{{bad.place, ^bad.place}, {^bad.place, bad.place}} }); err != nil {
			t.Fatal("if the machine loses all its packets: ", err)
		}
		err = story(seed, func(w *world, bad *host) { w.director = narrowLink{w, bad, map[socket]time.Duration{}} })
	}
	knownissue.Expect(t, "PR1", "on sound machines were replaced", err)
}

// This is A430 with every route's shards in one order. Two of the four records that answer lack each route's last write.
func TestBusyCrewsMakeRoomBesideADeadShard(t *testing.T) {
	t.Parallel()
	story := func(busy bool) (err error) {
		fleet{routes: 20, nodesPerWorker: 5, lifetime: time.Hour, seeds: 1, moves: true}.serve(t, func(s *service) {
			lose := func(nodes ...group.Node) {
				for _, k := range slices.Clone(s.workers) {
					if slices.Contains(nodes, k.Slot.Node) {
						k.kill()
					}
				}
				s.mostWorkers = len(s.workers)
			}
			if lose(B, C); busy {
				s.await(recovery, s.holdOnAll())
			}
			lose(A)
			s.stopShards(s.r.member(A))
			s.holdOnAll()
			s.runFor(4*recovery, nil)
			if served := s.countServing(); served < 10 {
				err = fmt.Errorf("only %d routes serve, and there is room for ten", served)
			}
			s.mostWorkers = 0
		})
		return err
	}
	if err := story(false); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "K118", "only 0 routes serve", story(true))
}
