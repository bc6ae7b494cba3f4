package sim

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A costly ledger takes some of its worker's time for each call. As in a real worker,
// nothing that a turn has sent leaves before the turn is over.
type costly struct {
	ledger.Ledger
	worker  *instance
	cost    time.Duration
	spent   time.Duration // in this turn
	longest time.Duration // of its turns
}

func (m *costly) spend() {
	if k := m.worker; m.spent == 0 {
		k.pause(false)
		k.w.after(0, func() {
			k.w.after(m.spent, k.resume)
			m.spent = 0
		})
	}
	m.spent += m.cost
	m.worker.worked += m.cost
	m.longest = max(m.longest, m.spent)
}

func (m *costly) Apply(tx state.Tx, command []byte) []byte {
	m.spend()
	return m.Ledger.Apply(tx, command)
}

func (m *costly) Query(tx state.Tx, query []byte) []byte {
	m.spend()
	return m.Ledger.Query(tx, query)
}

// A costlyToLead ledger takes its time from whichever worker leads a route.
type costlyToLead struct {
	costly
	route *route
}

func (m *costlyToLead) Apply(tx state.Tx, command []byte) []byte {
	m.worker = m.route.leader
	return m.costly.Apply(tx, command)
}

// startCostly replaces the workers of some nodes with ones that run a costly ledger.
func (s *stage) startCostly(cost time.Duration, nodes ...group.Node) (machines []*costly) {
	for _, n := range nodes {
		m := &costly{cost: cost}
		s.program = programOf(m)
		s.current[n].kill()
		m.worker = s.start(n)
		machines = append(machines, m)
	}
	return machines
}

// killAfter kills the leader after so many holds. The next hold must be answered in time.
func (s *stage) killAfter(holds int, cost time.Duration) {
	s.t.Helper()
	s.openSailing()
	for range holds / 20 {
		for range 20 {
			s.ask(0, "s1", hold)
		}
		s.await(recovery, s.r.operations)
	}
	s.silence.lift()
	term, killed, leader := s.r.term, s.now, s.r.leader.Slot.Node
	s.startCostly(cost, leader)
	for _, n := range s.r.Nodes() {
		s.current[n].receive(letter{s.launchers[0], s.r.Slot(n).Address(), mail.Encode(&mail.Gone{Node: leader})})
	}
	if !s.runFor(time.Minute, s.ask(0, "s1", hold)) {
		s.t.Fatalf("no answer in a minute without faults, and %d terms have passed", s.r.term-term)
	}
	if took := s.now - killed; took > recovery {
		s.t.Errorf("the first answer took %v", took)
	}
	s.r.writes = nil // the audit need not repeat them
}

// The log holds 2,000 commands, too few for a snapshot, and the leader is killed. To replay them
// takes its slower peers two seconds. A leader that did so in one turn would be deposed meanwhile,
// and would throw its state away, and so would each one after it.
func TestALongReplayDoesNotCostTheLeadership(t *testing.T) {
	play(t, func(s *stage) {
		s.plan.scale = 1
		s.startCostly(time.Microsecond, A)
		s.startCostly(ms, B, C, D, E)
		s.killAfter(2000, ms)
	})
}

// These commands are too few and too short for a snapshot, but take eight seconds to run.
func TestASlowMachineHasAShortReplay(t *testing.T) {
	play(t, func(s *stage) {
		s.plan.scale = 1
		s.startCostly(20*ms, s.r.Nodes()...)
		s.killAfter(400, 20*ms)
	})
}

// Calls come at once that are two seconds of work. A leader that did it in one turn would be
// deposed meanwhile. The callers would take all their calls to the next, and so on for ever.
func TestACrowdOfCallsDoesNotCostTheLeadership(t *testing.T) {
	for name, c := range map[string]struct {
		crowd int
		cost  time.Duration
		call  func(i int) ledger.Command
	}{
		"many writes": {2000, ms, func(int) ledger.Command { return hold }},
		"slow writes": {100, 20 * ms, func(int) ledger.Command { return hold }},
		"slow reads": {100, 20 * ms, func(i int) ledger.Command {
			return ledger.Command{Op: ledger.ReadBooking, Booking: fmt.Sprint("b", i)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.plan.scale = 1
				machines := s.startCostly(c.cost, s.r.Nodes()...)
				s.openSailing()
				s.silence.lift()
				term, answered := s.r.term, 0
				for i := range c.crowd {
					s.begin(s.r.operation("s1", c.call(i)), s.gateways[0], func() { answered++ })
				}
				if !s.runFor(30*time.Second, func() bool { return answered == c.crowd }) {
					t.Fatalf("%d calls of %d are answered after 30 s without faults, and %d terms have passed", answered, c.crowd, s.r.term-term)
				}
				for _, m := range machines {
					if m.longest > health.Doubt/2 {
						t.Errorf("a turn of %s took %v", m.worker, m.longest)
					}
				}
				s.r.writes = nil // the audit need not repeat them
			})
		})
	}
}

// withOneWorker returns a world of so many groups of one node, which all share a worker.
func withOneWorker(routes int) *world {
	return newWorld(newDice(1), plan{
		sizes: slices.Repeat([]int{1}, routes), nodesPerWorker: routes, keepers: 1, scale: 1, retention: time.Hour,
		lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
	}, options())
}

// One worker leads forty groups of one node. No log is long by itself, but together they take
// eight seconds to replay.
func TestASharedWorkerHasAShortReplay(t *testing.T) {
	const routes, holds = 40, 200
	w := withOneWorker(routes)
	m := &costly{cost: ms}
	w.program = programOf(m)
	w.startKeeper(0, w.newHost("keeper1"))
	callAll := func(c ledger.Command, times int, limit time.Duration) {
		var ops []*operation
		for _, r := range w.routes {
			for range times {
				ops = append(ops, r.operation("s1", c))
				w.begin(ops[len(ops)-1], w.gateways[0], func() {})
			}
		}
		w.runFor(time.Second, func() bool { return len(w.workers) > 0 })
		m.worker = w.workers[0]
		w.await(limit, ops)
	}
	callAll(open, 1, patience)
	for range holds / 10 {
		callAll(hold, 10, patience)
	}
	w.killWorkers()
	callAll(hold, 1, recovery-w.plan.coldStart*2)
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

// A new worker reads the logs of all its nodes. If each were as long as a busy route's may be
// on a worker of its own, that alone would take over two seconds.
func TestASharedWorkerHasShortLogs(t *testing.T) {
	const routes, details = 667, 1000
	w := withOneWorker(routes)
	w.startKeeper(0, w.newHost("keeper1"))
	s := &service{w, t, w.routes[0]}
	s.call(open, patience)
	for range 300 {
		s.book(1, details)
		head := s.r.members[0].head
		if all := (head.Last - head.Root.LogIndex) * details * routes; all > record.DefaultBandwidth {
			t.Fatalf("if every log were as long, they would take %d MB", all>>20)
		}
	}
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

// A node's fetches can wait long behind those of its worker's other nodes. If it has no peer,
// to resign would only throw away what it has replayed.
func TestALoneNodeDoesNotResignWhileItWaitsForItsState(t *testing.T) {
	w := withOneWorker(1)
	w.plan.scale, w.plan.cache = 1024, 1
	w.startKeeper(0, w.newHost("keeper1"))
	s := &service{w, t, w.routes[0]}
	s.call(open, patience)
	s.book(20, 1000)
	s.runFor(time.Second, nil)

	b := &block{worker: s.r.leader.process, out: storeReads, far: everyEnd, fate: refused, room: math.MaxInt}
	w.blocks = append(w.blocks, b)
	w.after(2*time.Second, func() { w.lift(b) })
	wait := s.call(readSeats, recovery)
	if resigned := w.result.Paths["resigned for want of progress"]; wait < time.Second || resigned > 0 {
		t.Errorf("the read took %v, and the node resigned %d times", wait, resigned)
	}
}

// A wellRead ledger keeps a document for each hold that names a customer "writer", and reads
// one for each that names a "reader". The hold's details say which. Its answers are the ledger's.
type wellRead struct{ ledger.Ledger }

func (m wellRead) Apply(tx state.Tx, command []byte) []byte {
	c, _ := ledger.DecodeCommand(command)
	switch key := "document " + c.Details; c.Customer {
	case "writer":
		document := make([]byte, 200<<10)
		_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(document) // it must not compress
		tx.Put(key, document)
	case "reader":
		tx.Get(key)
	}
	return m.Ledger.Apply(tx, command)
}

// Bug Z40. One worker leads twenty groups of one node. No log has read enough for a snapshot
// by itself, but together they have read 480 MB, which a new worker fetches over one link.
func TestASharedWorkerFetchesLittleForItsReplays(t *testing.T) {
	t.Parallel()
	const routes, documents = 20, 120
	w := withOneWorker(routes)
	w.plan.bandwidth = record.DefaultBandwidth
	w.program = programOf(wellRead{})
	w.startKeeper(0, w.newHost("keeper1"))
	callAll := func(c ledger.Command, limit time.Duration) {
		var ops []*operation
		for _, r := range w.routes {
			ops = append(ops, r.operation("s1", c))
			w.begin(ops[len(ops)-1], w.gateways[0], func() {})
		}
		w.await(limit, ops)
	}
	callAll(open, patience)
	for _, customer := range []string{"writer", "reader"} {
		for i := range documents {
			callAll(ledger.Command{Op: ledger.Hold, Count: 1, Customer: customer, TTL: 1000, Details: fmt.Sprint(i)}, patience)
		}
		w.runFor(10*time.Second, nil) // merges end
	}
	w.killWorkers()
	callAll(hold, recovery)
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

// A partlyCostly ledger is slow only with one customer's commands.
type partlyCostly struct {
	costly
	customer string
}

func (m *partlyCostly) Apply(tx state.Tx, command []byte) []byte {
	if c, _ := ledger.DecodeCommand(command); c.Customer == m.customer {
		m.spend()
	}
	return m.Ledger.Apply(tx, command)
}

func (m *partlyCostly) Query(tx state.Tx, query []byte) []byte { return m.Ledger.Query(tx, query) }

// Bug QM2. The next worker's program needs eight seconds for the log of the busiest route. The others are as quick as ever.
func TestALongReplayHoldsUpNoOtherRoutes(t *testing.T) {
	t.Parallel()
	w := withOneWorker(4)
	m := &partlyCostly{costly{cost: time.Microsecond}, "slow"}
	w.program = programOf(m)
	w.startKeeper(0, w.newHost("keeper1"))
	callAll := func(routes []*route, c ledger.Command, times int, limit time.Duration) {
		var ops []*operation
		for _, r := range routes {
			for range times {
				ops = append(ops, r.operation("s1", c))
				w.begin(ops[len(ops)-1], w.gateways[0], func() {})
			}
		}
		w.runFor(time.Second, func() bool { return len(w.workers) > 0 })
		m.worker = w.workers[0]
		w.await(limit, ops)
	}
	busy, quiet, slowHold := w.routes[:1], w.routes[1:], hold
	slowHold.Customer = m.customer
	callAll(quiet, open, 1, patience)
	callAll(quiet, hold, 50, patience)
	callAll(busy, open, 1, patience)
	callAll(busy, slowHold, 400, patience)
	w.killWorkers()
	m.cost = 20 * ms
	callAll(quiet, hold, 1, recovery/2)
	callAll(busy, hold, 1, patience)
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}
