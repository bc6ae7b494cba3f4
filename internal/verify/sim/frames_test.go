package sim

import (
	"runtime"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Other seeds give a worker three nodes at most. These give it enough to count as crowded.
func TestSeedsWithCrowdedWorkers(t *testing.T) {
	opt := options()
	opt.Crowd = 33
	tally := Sweep(t.Context(), Range{1, int(max(scaled(defaultSeeds/40), 4))}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if f := r.Failure; f != nil {
			t.Errorf("%s\nseed %d, with crowded workers", verdict(f), seed)
		}
	})
	for _, path := range []string{node.PathProves, "store: a copy of a frame is given its verdicts"} {
		if tally.Paths[path].Times == 0 {
			t.Errorf("in no seed does this happen: %s", path)
		}
	}
}

// In these stories A shares its worker with a node of another route, so its reads are proved in frames.
// All workers have one clock, so no read waits for the time.

func signals(signal mail.Signal) match {
	return func(p *packet) bool {
		m, ok := p.message.(*mail.Peer)
		return ok && m.Signal == signal
	}
}

// openShared is openSailing for such a leader. It can read no stored terms, so only frames prove its reads.
func (s *stage) openShared() (leader *instance) {
	s.t.Helper()
	s.shareClocks(1)
	for _, n := range s.r.Nodes()[1:] {
		s.current[n].kill()
		s.start(n)
	}
	s.share(A)
	leader = s.openSailing()
	s.bar(from(leader), s.reads(A, B, C, D, E))
	s.must("a read is proved in frames", s.ask(0, "s1", readSeats))
	s.wait(20 * ms)
	return leader
}

// A still has B, and C's zombie, which has seen no later term.
func zombiesProveAReadInFrames(s *stage) {
	old := s.openShared()
	s.splitOff(old, s.current[B], s.haunt(C))
	s.start(C)
	s.elect(D)
	s.must("a seat is held", s.ask(1, "s1", hold))
	s.try(s.ask(0, "s1", readSeats))
}

// The same, but C's disk goes back to when its zombie had the claim, and that one's writes then get through.
func rolledBackNodeProvesAReadInFrames(s *stage) {
	old := s.openShared()
	backup, zombie := s.backup(C), s.current[C]
	writing := s.bar(from(zombie), writes)
	s.splitOff(old, s.current[B], zombie)
	s.start(C)
	s.elect(D)
	s.must("a seat is held", s.ask(1, "s1", hold))
	s.current[C].kill()
	s.restore(s.r.member(C).shard, backup)
	answered := s.ask(0, "s1", readSeats)
	s.wait(10 * ms)
	writing.lift()
	s.try(answered)
}

// A is deposed, and only its questions and their answers still cross to the rest.
func laterTermProvesAReadInFrames(s *stage) {
	old := s.openShared()
	s.depose(old)
	questions := &barrier{s: s, stops: []match{either(signals(mail.SignalProve), signals(mail.SignalProved))}}
	s.barriers = slices.Insert(s.barriers, 0, questions)
	answered := s.ask(0, "s1", readSeats)
	s.try(func() bool {
		for _, p := range questions.kept {
			p.deliver()
		}
		questions.kept = nil
		return answered()
	})
}

// The answers to A's question for one read are slow. They come after A has been deposed, and after a second read.
func oldProofsProveALaterRead(s *stage) {
	old := s.openShared()
	proofs := s.bar(to(old), signals(mail.SignalProved))
	s.ask(0, "s1", readSeats)
	s.must("all have answered", func() bool { return len(proofs.kept) == s.r.Size()-1 })
	late := slices.Clone(proofs.kept)
	old.pause(false) // or it would give up on the proofs, and log an entry
	s.depose(old)
	second := s.ask(0, "s1", readSeats)
	s.wait(10 * ms)
	for _, p := range late {
		p.deliver()
	}
	s.wait(ms)
	old.resume()
	s.try(second)
}

// C's claim passes a test for one read, and the verdict is slow. It comes after C has been replaced
// and A deposed, and after C's zombie has been asked about a second read.
func oldTestProvesALaterRead(s *stage) {
	old := s.openShared()
	zombie := s.current[C]
	tests := s.bar(from(zombie), writes)
	s.must("a read is answered", s.ask(0, "s1", readSeats))
	s.must("C tests its claim", tests.holds)
	test := tests.kept[0].call
	verdict := test.land()
	test.answered = true // or it would time out, if the election is slow
	s.splitOff(old, s.current[B], zombie)
	s.start(C)
	s.elect(D)
	s.must("a seat is held", s.ask(1, "s1", hold))
	second := s.ask(0, "s1", readSeats)
	s.wait(10 * ms)
	zombie.post(verdict)
	s.try(second)
}

// Two routes share all five workers. C's frame has an entry of each, and lands after a successor has claimed one of
// its nodes. It must count for the other route alone. Then a twin of that successor claims the other node.
func twinsSplitAFrame(s *stage) {
	s.plan.nodesPerWorker = 2
	s.addRoute(s.r.Size())
	first, second := s.routes[0], s.routes[1]
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.startFor(n, first, second)
	}
	s.must("the second route has a leader", func() bool { s.candidates = s.current[A : A+1]; return second.leader != nil })
	a := s.openSailing()
	s.bar(from(a), to(s.current[D], s.current[E]), raft(appends...))
	zombie := s.current[C]
	frames := s.bar(from(zombie), writes)
	var ops []*operation
	for _, r := range s.routes {
		ops = append(ops, r.operation("s2", open))
		s.begin(ops[len(ops)-1], s.gateways[0], func() {})
	}
	s.must("C sends its frame", func() bool { return slices.ContainsFunc(frames.kept, not(probes)) })
	s.wait(10 * ms)
	s.bar(to(s.startFor(C, first)), raft(appends...))
	s.wait(10 * ms)
	frames.lift()
	s.must("the route that C still has goes on", func() bool { return ops[1].answered })
	if s.wait(50 * ms); ops[0].answered && !first.member(C).head.IsUpToDate(first.member(A).head) {
		s.fail(Survival, "a write is answered on the word of a fenced part of a frame")
	}
	s.startFor(C, second)
	s.wait(50 * ms)
}

var appends = []mail.RaftType{mail.MsgApp, mail.MsgHeartbeat}
