package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

var (
	// -story.trace is for finding out why one story fails, and is off because it prints so much. It has no gain to
	// measure. See journal/decisions/simulator.md.
	traced = flag.Bool("story.trace", false, "print all that happens in a story")
	// -sim.ignore lets a run go past a known failure, to see what follows; there is no gain to measure. It is off
	// because it hides broken promises. Use it only to trace one. See journal/decisions/simulator.md.
	ignored = flag.String("sim.ignore", "", "checks, separated by commas, that do not end a run")
)

func options() Options { return Options{Ignore: ParseChecks(*ignored)} }

// The nodes of a story.
const A, B, C, D, E group.Node = 1, 2, 3, 4, 5

// A stage is a world of one five-node route, with no keeper and no chance faults.
// Every message and store call takes a millisecond, unless a barrier stops it.
type stage struct {
	*world
	t        *testing.T
	r        *route
	barriers []*barrier
	// silence stops all pre-votes but those of the candidates, so that nobody
	// else stands however its timers fall.
	silence    *barrier
	candidates []*instance
	current    [group.MaxNodes + 1]*instance
	trouble    [group.MaxNodes + 1]string    // as each node last reported it
	role       [group.MaxNodes + 1]mail.Role // likewise

	keeperFollowsCatalog bool // or else it has heard of no move of the catalog's records
}

// A packet is one message for one process, or one store call.
type packet struct {
	from, to *process
	message  mail.Message
	call     *call
	deliver  func()
}

type match func(*packet) bool

// A barrier keeps the packets that match all its conditions.
type barrier struct {
	s     *stage
	stops []match
	kept  []*packet
}

// play runs a story from five trusted, empty records at one term, with no leader.
// Then it heals everything, and makes every check that a seed does.
func play(t *testing.T, story func(*stage)) {
	if f := perform(t, story); f != nil {
		t.Fatal(verdict(f))
	}
}

// playBothWays plays a story with a clock for each worker, and again with one for all.
func playBothWays(t *testing.T, story func(*stage)) {
	play(t, story)
	if f := performOn(t, true, story); f != nil {
		t.Fatal(verdict(f))
	}
}

// perform is play, but returns the first check that fails.
func perform(t *testing.T, story func(*stage)) *Failure { return performOn(t, false, story) }

// performOn can give all the workers one clock. A leader then serves a call without asking its peers
// the time, so the call gets as far as it can in a story that keeps their letters from it.
func performOn(t *testing.T, oneClock bool, story func(*stage)) *Failure {
	opt := options()
	if *traced {
		opt.Trace = os.Stdout
	}
	w := newWorld(newDice(1), plan{sizes: []int{5}, nodesPerWorker: 1, scale: 16384, retention: time.Hour, lifetime: time.Hour}, opt)
	if oneClock {
		w.shareClocks(1)
	}
	s := &stage{world: w, t: t, r: w.routes[0]}
	w.director = s
	s.silence = s.bar(raft(mail.MsgPreVote), func(p *packet) bool {
		return !slices.ContainsFunc(s.candidates, func(k *instance) bool { return k.process == p.from })
	})
	for _, n := range s.r.Nodes() {
		s.start(n)
	}
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	s.raise(10, A, B, C, D, E)

	story(s)

	for _, b := range slices.Clone(s.barriers) {
		b.lift()
	}
	w.recover()
	w.readBack()
	return w.finish().Failure
}

// verdict is read by the guard-removal suite.
func verdict(f *Failure) string {
	if f.Check.Safety() {
		return "UNSAFE: " + f.Error()
	}
	return f.Error()
}

func (s *stage) carry(l letter) {
	messages, _ := mail.Decode(l.bytes)
	for _, m := range messages {
		if report, ok := m.(*mail.Report); ok && len(report.Nodes) > 0 {
			s.trouble[report.Slot.Node], s.role[report.Slot.Node] = report.Nodes[0].Trouble, report.Nodes[0].Role
		}
		if q, ok := m.(*mail.RegistryQuery); ok && s.now >= s.catalogDown {
			s.answerQuery(l.from, q)
		}
		one := letter{l.from, l.to, mail.Encode(m)}
		for _, to := range s.listeners[l.to.Name] {
			s.pass(&packet{from: l.from, to: to, message: m, deliver: func() { to.receive(one) }})
		}
	}
}

// answerQuery stands in for a keeper and the catalog.
func (s *stage) answerQuery(asker *process, q *mail.RegistryQuery) {
	a := &mail.RegistryAnswer{Number: q.Number, Moved: map[group.ID]*group.Placement{}}
	for _, id := range q.Groups {
		if s.byID[id].ended {
			a.NotLive = append(a.NotLive, id)
		} else {
			a.Live, a.Moved[id] = append(a.Live, id), s.byID[id].Placement()
		}
		if s.byID[id].IsCatalog() && !s.keeperFollowsCatalog {
			delete(a.Moved, id)
		}
	}
	l := letter{s.launchers[0], q.Slot.Address(), mail.Encode(a)}
	s.pass(&packet{from: l.from, to: asker, message: a, deliver: func() { asker.receive(l) }})
}

func (s *stage) dial(c *call) {
	s.after(store.Timeout, func() { c.answer(c.failure(errTimeout), 0) })
	s.pass(&packet{from: c.from, call: c, deliver: func() { c.answer(c.land(), 0) }})
}

func (s *stage) pass(p *packet) {
	for _, b := range s.barriers {
		if every(b.stops...)(p) {
			b.kept = append(b.kept, p)
			return
		}
	}
	s.after(ms, p.deliver)
}

func (s *stage) bar(stops ...match) *barrier {
	b := &barrier{s: s, stops: stops}
	s.barriers = append(s.barriers, b)
	return b
}

// lift removes the barrier, and sends on what it kept.
func (b *barrier) lift() {
	b.drop()
	for _, p := range b.kept {
		b.s.pass(p)
	}
}

// drop removes the barrier, and loses what it kept.
func (b *barrier) drop() {
	b.s.barriers = slices.DeleteFunc(b.s.barriers, func(other *barrier) bool { return other == b })
}

func (b *barrier) holds() bool { return len(b.kept) > 0 }

func every(ms ...match) match {
	return func(p *packet) bool { return !slices.ContainsFunc(ms, func(m match) bool { return !m(p) }) }
}

func either(a, b match) match { return func(p *packet) bool { return a(p) || b(p) } }
func not(m match) match       { return func(p *packet) bool { return !m(p) } }

func from(ks ...*instance) match {
	return func(p *packet) bool {
		return slices.ContainsFunc(ks, func(k *instance) bool { return k.process == p.from })
	}
}

func to(ks ...*instance) match {
	return func(p *packet) bool {
		return slices.ContainsFunc(ks, func(k *instance) bool { return k.process == p.to })
	}
}

func peer(p *packet) bool {
	switch p.message.(type) {
	case *mail.Peer, *mail.CuedTime:
		return true
	}
	return false
}

// relayed matches a group client's request or its reply, on its way from one worker to another.
func relayed(p *packet) bool {
	switch m := p.message.(type) {
	case *mail.Request:
		return p.from.stored != nil
	case *mail.Reply:
		return m.GroupClient != ""
	}
	return false
}

func raises(p *packet) bool {
	m, ok := p.message.(*mail.Peer)
	return ok && m.Signal == mail.SignalAdvanceTerm
}

func raft(kinds ...mail.RaftType) match {
	return func(p *packet) bool {
		m, ok := p.message.(*mail.Peer)
		return ok && m.Raft != nil && slices.Contains(kinds, m.Raft.Type)
	}
}

func writes(p *packet) bool { return p.call != nil && p.call.claim != nil }

// probes are the empty writes by which an idle node learns that it is a zombie.
func probes(p *packet) bool { return writes(p) && p.call.batch.Size() == 0 }

// tables are the writes without which no snapshot is made or copied.
func tables(p *packet) bool { return writes(p) && len(p.call.batch.Puts) > 1 }

// loads are the reads of a whole log, and not just of its head.
func loads(p *packet) bool {
	return p.call != nil && p.call.query != nil && !p.call.query.Last && p.call.query.From[0] == logPrefix
}

func (s *stage) reads(of ...group.Node) match {
	return func(p *packet) bool {
		return p.call != nil && p.call.query != nil && s.members[p.call.query.Partition] != nil && slices.Contains(of, s.members[p.call.query.Partition].node)
	}
}

// start launches a worker for a node. Its predecessor is not told.
func (s *stage) start(n group.Node) *instance {
	return s.startFor(n, s.r)
}

// startFor is start for a worker that runs that node of several routes.
func (s *stage) startFor(n group.Node, routes ...*route) *instance {
	o := invocation.Orders{Invocation: time.Duration(s.started).String(), Slot: s.r.Slot(n), Retention: s.plan.retention, Bandwidth: s.plan.bandwidth}
	for _, r := range routes {
		bid := r.member(n).partition().fence.Incarnation + 1
		o.Assignments = append(o.Assignments, invocation.Assignment{Group: r.Group, Incarnation: bid})
	}
	s.current[n] = s.startWorker(s.launchers[n], o)
	return s.current[n]
}

// share replaces a node's worker with one that runs a node of a second route too.
func (s *stage) share(n group.Node) {
	s.plan.nodesPerWorker = 2
	s.addRoute(s.r.Size())
	second := s.routes[1]
	second.ruined = true // its other nodes never run
	s.current[n].kill()
	s.startFor(n, s.r, second)
	s.wait(100 * ms)
}

// haunt keeps a node's worker from ever learning that it has been replaced.
func (s *stage) haunt(n group.Node) *instance {
	s.bar(from(s.current[n]), writes)
	return s.current[n]
}

// wipe brings a node's shard back empty, and starts a new worker.
func (s *stage) wipe(n group.Node) *instance { return s.rollBack(n, nil) }

// backup returns a node's disk as it is now.
func (s *stage) backup(n group.Node) *version { return s.r.member(n).shard.current }

// rollBack brings a node's shard back from a backup, and starts a new worker.
func (s *stage) rollBack(n group.Node, backup *version) *instance {
	s.haunt(n)
	m := s.r.member(n)
	restored := s.restore(m.shard, backup)
	if !restored && s.result.Failure == nil {
		s.t.Fatalf("the contract does not allow %v to lose data now", m)
	}
	s.say("STORY", "%v loses data", m)
	return s.start(n)
}

// damageHead flips a bit in the newest value of a node's log, and replaces its worker.
func (s *stage) damageHead(n group.Node) *instance {
	s.current[n].kill()
	m := s.r.member(n)
	_, values := m.items()
	head := &values[len(values)-1]
	head.Value = slices.Clone(head.Value)
	head.Value[0] ^= 1
	s.spoil(m, head.Key)
	return s.start(n)
}

// restart restarts a node's shard, which loses nothing, and starts a new worker.
func (s *stage) restart(n group.Node) *instance {
	s.haunt(n)
	s.reboot(s.r.member(n).shard)
	return s.start(n)
}

// raise moves nodes to a term, as a late letter from a rejoin could.
func (s *stage) raise(term uint64, nodes ...group.Node) {
	for _, n := range nodes {
		m := &mail.Peer{Group: s.r.ID, From: n%5 + 1, Signal: mail.SignalAdvanceTerm, Term: term}
		s.current[n].receive(letter{s.launchers[0], s.r.Slot(n).Address(), mail.Encode(m)})
	}
	s.wait(10 * ms)
}

// try lets time pass until something happens that a guard may well prevent.
func (s *stage) try(done func() bool) bool { return s.runFor(4*time.Second, done) }

func (s *stage) wait(d time.Duration) { s.runFor(d, nil) }

// must is try for a step without which the story would prove nothing.
func (s *stage) must(what string, done func() bool) {
	s.t.Helper()
	if !s.try(done) && s.result.Failure == nil {
		s.t.Fatalf("the story has lost its way at %v, waiting until %s", s.now, what)
	}
	s.say("STORY", "%s", what)
}

func (s *stage) trusted(nodes ...group.Node) func() bool {
	return func() bool {
		return !slices.ContainsFunc(nodes, func(n group.Node) bool { return !s.r.member(n).trusted() })
	}
}

func (s *stage) term(n group.Node) uint64 { return s.r.member(n).head.Term }

func (s *stage) leads(k *instance) func() bool {
	return func() bool { return s.r.leader == k }
}

// campaign lets a worker stand until something happens.
func (s *stage) campaign(k *instance, done func() bool) bool {
	s.candidates = []*instance{k}
	defer func() { s.candidates = nil }()
	return s.try(done)
}

// stand lets a node's worker stand until it has stored its own vote in a new term.
func (s *stage) stand(n group.Node) {
	s.t.Helper()
	m, term := s.r.member(n), s.term(n)
	stands := func() bool { return m.head.Term > term && m.head.Vote == n }
	s.campaign(s.current[n], stands)
	s.must(m.name+" stands", stands)
	s.wait(10 * ms)
}

func (s *stage) elect(n group.Node) *instance {
	s.t.Helper()
	k := s.current[n]
	s.campaign(k, s.leads(k))
	s.must(k.name+" leads", s.leads(k))
	s.wait(20 * ms)
	return k
}

// ask begins a call through a gateway, and returns whether it has been answered.
func (s *stage) ask(gateway int, sailing string, c ledger.Command) (answered func() bool) {
	op := s.r.operation(sailing, c)
	if c.Op == ledger.Open {
		s.r.opened++
	}
	s.begin(op, s.gateways[gateway], func() {})
	return func() bool { return op.answered }
}

// through matches what a gateway sends and is sent.
func (s *stage) through(gateway int) match {
	g := s.gateways[gateway].process
	return func(p *packet) bool { return p.from == g || p.to == g }
}

var (
	open      = ledger.Command{Op: ledger.Open, Capacity: seats}
	hold      = ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ledger.MaxTTL}
	readSeats = ledger.Command{Op: ledger.ReadSeats}
)
