package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The stories in this file are about the state machine: a leader runs it ahead of the
// commit, and an operator may start workers with another one.

// stranded has A run a hold that no other node will ever hear of. A still reaches
// every shard, so it can prove that it leads.
func (s *stage) stranded(c ledger.Command) (a *instance, cut *barrier) {
	s.t.Helper()
	a = s.openSailing()
	cut = s.bar(from(a), raft(mail.MsgApp, mail.MsgHeartbeat))
	last := s.r.member(A).head.Last
	s.ask(0, "s1", c)
	s.must("A logs the hold", func() bool { return s.r.member(A).head.Last > last })
	return a, cut
}

// overwrite has D lead, unheard by gateway 0, and log another hold in the stranded one's place.
func (s *stage) overwrite(a *instance) {
	s.t.Helper()
	s.splitOff(a)
	held := s.ask(1, "s1", ledger.Command{Op: ledger.Hold, Seats: []int{seats}, Customer: "d", TTL: ledger.MaxTTL})
	s.elect(D)
	s.must("another seat is held", held)
}

func readSeesAnUncommittedEntry(s *stage) {
	a, _ := s.stranded(hold)
	s.runFor(200*ms, s.ask(0, "s1", readSeats))
	s.overwrite(a)
}

func readSeesAnUncommittedRetirement(s *stage) {
	a, _ := s.stranded(ledger.Command{Op: ledger.Retire})
	s.runFor(200*ms, s.ask(0, "s1", readSeats))
	s.overwrite(a)
}

// Another command comes under the stranded hold's key. It must not be told that the key
// is taken, since the hold may never take effect.
func keyTakenByAnUncommittedEntry(s *stage) {
	a, _ := s.stranded(hold)
	first := s.r.operations[len(s.r.operations)-1]
	second := s.r.operation("s1", ledger.Command{Op: ledger.Hold, Count: 2, Customer: "another", TTL: ledger.MaxTTL})
	second.ID = first.ID
	s.begin(second, s.gateways[0], func() {})
	s.runFor(200*ms, func() bool { return second.answered })
	s.overwrite(a)
}

// A is paused with a hold stranded. The first that it hears of D's term is an append that
// was meant for its successor, which overwrites the hold and commits its log index.
func deposedByAnAppendThatOverwrites(s *stage) {
	s.bar(tables)
	a, _ := s.stranded(hold)
	stranded := s.r.member(A).head.Last
	a.pause(false)
	appends := s.bar(to(a), raft(mail.MsgApp))
	s.overwrite(a)
	s.haunt(A)
	s.start(A)
	s.must("A's successor catches up", func() bool { return s.r.member(A).head.LastTerm == s.term(D) })
	overwrites := func(p *packet) bool {
		m := p.message.(*mail.Peer).Raft
		return m.Index < stranded && m.Commit >= stranded
	}
	s.must("an append would overwrite the hold", func() bool { return slices.ContainsFunc(appends.kept, overwrites) })
	for _, p := range appends.kept {
		if overwrites(p) {
			p.deliver()
		}
	}
	a.resume()
	s.wait(50 * ms)
}

// The stranded hold is large enough to make a snapshot due.
func snapshotOfAnUncommittedEntry(s *stage) {
	large := hold
	large.Details = strings.Repeat("x", ledger.MaxDetails)
	a, cut := s.stranded(large)
	s.wait(200 * ms)
	s.overwrite(a)
	cut.drop()
	s.replace(a)
}

// A's entry is overwritten by the empty one that opens D's term, which has no digest
// to show that A's state differs. Then the same worker leads again.
func deposedLeaderIsElectedAgain(s *stage) {
	a, cut := s.stranded(hold)
	s.bar(s.through(0))
	mute := s.bar(from(a), peer) // or it would pass its followers' tests
	d := s.elect(D)
	cut.drop()
	mute.drop()
	s.must("A follows", func() bool { return s.r.member(A).head.LastTerm == s.term(D) })
	d.kill()
	read := s.ask(1, "s1", readSeats)
	s.elect(a.Slot.Node)
	s.must("the seats are read", read)
	s.start(D)
}

// An assertive ledger panics at a command for a booking that it does not have.
type assertive struct{ ledger.Ledger }

func (m assertive) Apply(tx state.Tx, command []byte) []byte {
	answer := m.Ledger.Apply(tx, command)
	if ledger.Code(answer[0]) == ledger.NoSuchBooking {
		panic("no such booking")
	}
	return answer
}

// D acknowledges a hold and its sale. The sale's retry reaches A, which has been deposed
// and has never heard of the booking, so its machine panics.
func deposedLeaderFailsAnAcknowledgedWrite(s *stage) {
	s.r.models[0].machine = assertive{}
	s.program = programOf(assertive{})
	s.replace(s.current[A:]...)
	s.depose(s.openSailing())
	s.must("the booking is sold", s.ask(1, "s1", ledger.Command{Op: ledger.Sell, Booking: s.r.bookings[0].name}))
	retry := repeat(s.r.writes[len(s.r.writes)-1])
	s.begin(retry, s.gateways[0], func() {})
	s.try(func() bool { return retry.answered })
}

// A asks B to take over, while only they have A's last entry. D's term overwrites it, with
// an entry that has no digest. Then B leads, with the state that it had made ready.
func heirHasAnEntryThatIsNeverCommitted(s *stage) {
	a, b := s.openSailing(), s.current[B]
	s.bar(from(a), not(to(b)), raft(mail.MsgApp, mail.MsgHeartbeat))
	s.ask(0, "s1", hold)
	s.wait(20 * ms)
	s.bar(s.through(0))
	s.warm(b)
	a.kill()
	read := s.ask(1, "s1", readSeats) // its nudges spare the followers their wait
	unserved := s.bar(from(s.current[D]), s.through(1))
	d := s.elect(D)
	s.must("B follows", func() bool { return s.r.member(B).head.LastTerm == s.term(D) })
	d.kill()
	unserved.drop()
	s.elect(B)
	s.must("the seats are read", read)
	s.start(A)
	s.start(D)
}

// warm has A ask a worker to make its state ready, as before a handover.
func (s *stage) warm(heir *instance) {
	warm := &mail.Peer{Group: s.r.ID, From: A, Signal: mail.SignalWarm}
	heir.receive(letter{s.current[A].process, heir.Slot.Address(), mail.Encode(warm)})
	s.wait(20 * ms)
}

// replace kills workers, and starts others that run the present program.
func (s *stage) replace(workers ...*instance) {
	for _, k := range workers {
		k.kill()
		s.start(k.Slot.Node)
	}
}

// deploy replaces every worker with one that runs m, and lets them all stand.
func (s *stage) deploy(m state.Machine) {
	s.program = programOf(m)
	s.replace(s.current[A:]...)
	s.silence.drop()
}

// refuses demands that a hold go unanswered, and that every node say why.
func (s *stage) refuses(reason string) (answered func() bool) {
	s.t.Helper()
	answered = s.ask(1, "s1", hold)
	s.runFor(20*time.Second, answered)
	if s.result.Failure != nil {
		return answered
	}
	for _, n := range s.r.Nodes() {
		if trouble := s.trouble[n]; answered() || !strings.Contains(trouble, reason) {
			s.t.Fatalf("the hold is answered: %v, and node %d says %q", answered(), n, trouble)
		}
	}
	return answered
}

// The new program gives a logged hold another seat, and claims to be the same version.
func programChangesWithoutAVersion(s *stage) {
	s.bar(tables)
	s.openSailing()
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.deploy(sternFirst{name: ledger.Name, from: 1, newest: 1})
	held := s.refuses("other results than were given")
	if term := s.r.term; term > 40 {
		s.t.Errorf("the nodes do not back off: they have reached term %d", term)
	}
	s.deploy(ledger.Ledger{})
	s.must("the right program carries on", held)
}

// The same program comes by a planned replacement, as programs usually do. So B replays the
// log as an heir, before it leads.
func heirRunsAChangedProgram(s *stage) {
	s.bar(tables)
	a := s.openSailing()
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.program = programOf(changedLedger)
	s.replace(s.current[B])
	s.wait(1200 * ms) // until a heartbeat has told it of the commit
	b := s.current[B]
	s.warm(b)
	a.kill()
	s.campaign(b, s.ask(1, "s1", readSeats))
	s.deploy(ledger.Ledger{})
}

// The wrong program would replay this log alike. Only its name gives it away.
func wrongProgram(s *stage) {
	s.openSailing()
	s.deploy(sternFirst{name: "another", from: 1, newest: 1})
	held := s.refuses(`"ferrybook" is needed`)
	s.deploy(ledger.Ledger{})
	s.must("the right program carries on", held)
}

// The old program is fine until the version is raised. Afterwards a snapshot covers
// the whole log, so there is no entry to show that it is too old.
func oldProgramAfterAnUpgrade(s *stage) {
	newer := sternFirst{name: ledger.Name, from: 2, newest: 2}
	s.r.models[0].machine = newer
	s.openSailing()
	for _, m := range []state.Machine{newer, olderLedger{}, newer} {
		s.deploy(m)
		s.must("a seat is held as by version 1", s.ask(0, "s1", hold))
	}
	s.must("the version is raised", s.order(mail.Upgrade, 2))
	s.must("snapshots cover every log", s.covered)
	s.deploy(olderLedger{})
	held := s.refuses("version 2")
	s.deploy(newer)
	s.must("the new program carries on", held)
}

// order sends an operator's request, and returns whether it has been carried out.
func (s *stage) order(verb mail.Verb, from uint64) (done func() bool) {
	decided := false
	g := s.gateways[0]
	g.post(func() {
		g.groupClient.Do(s.r.Group, mail.Request{Verb: verb, From: from}, func(o state.Outcome, err error) {
			decided = err == nil && o.Status == state.Decided
		})
	})
	return func() bool { return decided }
}

// covered reports whether each node's snapshot covers its whole log.
func (s *stage) covered() bool {
	return !slices.ContainsFunc(s.r.members, func(m *member) bool { return m.head.Root.LogIndex < m.head.Last })
}

// B takes over a log that has entries of both versions. After its snapshot, the only
// entry is one that the old program would replay alike.
func newLeaderInTheMiddleOfAnUpgrade(s *stage) {
	newer := sternFirst{name: ledger.Name, from: 2, newest: 2}
	s.r.models[0].machine = newer
	s.program = programOf(newer)
	s.replace(s.current[A:]...)
	noSnapshot := s.bar(tables)
	a := s.openSailing()
	s.must("the version is raised", s.order(mail.Upgrade, 2))
	s.replace(a)
	s.elect(B)
	noSnapshot.lift()
	s.must("a snapshot is ordered", s.order(mail.Upgrade, 0))
	s.must("snapshots cover every log", s.covered)
	s.bar(tables)
	s.must("another sailing opens", s.ask(0, "s2", open))
	s.wait(100 * ms)
	s.deploy(olderLedger{})
	held := s.refuses("version 2")
	s.deploy(newer)
	s.must("the new program carries on", held)
}

// An operator's word for a shorter log turns up late, when another program has come.
func waiverForAnEarlierLog(s *stage) {
	s.bar(tables)
	s.openSailing()
	earlier := s.r.member(A).head.Last
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.wait(100 * ms)
	s.deploy(changedLedger)
	s.order(mail.AcceptDivergence, earlier)
	held := s.refuses("other results than were given")
	s.deploy(ledger.Ledger{})
	s.must("the right program carries on", held)
}

// E's program differs, and it has an operator's word. But the right program still leads,
// and logs more, so the word has lapsed by the time that E stands.
func waiverLapses(s *stage) {
	s.bar(tables)
	a := s.openSailing()
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.program = programOf(changedLedger)
	s.replace(s.current[E])
	s.wait(100 * ms)
	s.must("A logs more", s.order(mail.AcceptDivergence, s.r.member(A).head.Last))
	s.wait(100 * ms)
	a.kill()
	s.ask(1, "s1", readSeats)
	s.elect(E)
	s.must("E says why it does not serve", func() bool { return strings.Contains(s.trouble[E], "other results than were given") })
	s.deploy(ledger.Ledger{})
}

// Nodes that cannot lead still vote and store, so one that can is enough.
func oneGoodProgramAmongFive(s *stage) {
	s.openSailing()
	s.deploy(sternFirst{name: "another", from: 1, newest: 1})
	s.program = programOf(ledger.Ledger{})
	s.replace(s.current[E])
	s.must("a seat is held", s.ask(0, "s1", hold))
}

// A ledger that answers each hold at great length.
type verbose struct{ ledger.Ledger }

func (m verbose) Apply(tx state.Tx, command []byte) []byte {
	return append(m.Ledger.Apply(tx, command), make([]byte, 200<<10)...)
}

// The followers cannot copy the leader's snapshots. Their logs stay short in bytes, but
// replaying them would make ever more state.
func followersLagBehindLongAnswers(s *stage) {
	s.r.models[0].machine = verbose{}
	s.program = programOf(verbose{})
	s.replace(s.current[A:]...)
	a := s.openSailing()
	s.bar(not(from(a)), s.reads(A, B, C, D, E))
	for range 200 {
		if !s.runFor(500*ms, s.ask(0, "s1", hold)) {
			return
		}
	}
	s.t.Error("a new leader would have 40 MB to work out and store before it could serve")
}
