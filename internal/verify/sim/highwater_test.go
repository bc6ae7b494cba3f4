package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// loseWhatOnlyAGatewayKnows loses the opening of a sailing, with every worker that had it. Gateway 0
// has passed the answer on. The route goes on, as it must. It returns the disks that have the opening.
func (s *stage) loseWhatOnlyAGatewayKnows() map[group.Node]*version {
	old := s.backup(C)
	s.openOnBareMajority()
	real := s.disks(A, B, C)
	for _, n := range []group.Node{A, B, C} {
		s.current[n].kill()
	}
	s.r.ruined, s.pastGivenUp = true, true
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
	for _, n := range []group.Node{A, B, C} {
		s.start(n)
	}
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	s.silence.drop()
	return real
}

// call has a gateway carry a command for the sailing.
func (s *stage) call(gateway int, c ledger.Command) *operation {
	op := s.r.operation("s1", c)
	s.begin(op, s.gateways[gateway], func() {})
	return op
}

// isStoppedBy demands that a call through gateway 0 stops the route, for every gateway and any later workers.
func (s *stage) isStoppedBy(c ledger.Command) *operation {
	s.t.Helper()
	op := s.call(0, c)
	s.wait(4 * time.Second)
	if op.answered {
		s.t.Fatalf("UNSAFE: the gateway that saw the sailing open answers %q", op.outcome.Answer)
	}
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.start(n)
	}
	other := s.call(1, readSeats)
	s.wait(4 * time.Second)
	if op.answered || other.answered {
		s.t.Fatal("UNSAFE: the route goes on under new workers")
	}
	s.saysWhatToDo(A)
	return op
}

func TestAGatewayThatKnowsOfALostWriteStopsTheRoute(t *testing.T) {
	for name, c := range map[string]ledger.Command{"by a read": readSeats, "by a write": hold} {
		t.Run(name+", until the loss is accepted", func(t *testing.T) {
			play(t, func(s *stage) {
				s.loseWhatOnlyAGatewayKnows()
				op := s.isStoppedBy(c)
				s.goesOnAfterAcceptance()
				s.must("the call is answered", func() bool { return op.answered })
			})
		})
	}
	t.Run("though another has been served, and the log is longer than it was", func(t *testing.T) {
		play(t, func(s *stage) {
			s.loseWhatOnlyAGatewayKnows()
			s.must("another sailing opens", s.ask(1, "s2", open))
			s.must("a seat is held", s.ask(1, "s2", hold))
			s.isStoppedBy(readSeats)
			s.goesOnAfterAcceptance()
		})
	})
	t.Run("until the disks are back", func(t *testing.T) {
		play(t, func(s *stage) {
			real := s.loseWhatOnlyAGatewayKnows()
			op := s.call(0, readSeats)
			s.wait(4 * time.Second)
			s.saysWhatToDo(A)
			s.failOver(real) // under the workers that have seen the other log
			s.must("the call is answered", func() bool { return op.answered })
			if want := s.r.latest().query(op.Command); op.outcome.Status != state.Decided || string(op.outcome.Answer) != string(want.Answer) {
				t.Errorf("UNSAFE: the sailing reads %q, and was %q", op.outcome.Answer, want.Answer)
			}
		})
	})
}

// The gateway outlives a loss that is seen, and accepted. What it remembers must not stop the route again.
func TestAGatewayDoesNotDisputeAnAcceptedLoss(t *testing.T) {
	play(t, func(s *stage) {
		s.openOnBareMajority()
		for _, n := range s.r.Nodes() {
			s.current[n].kill()
		}
		s.r.ruined, s.pastGivenUp = true, true
		s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil})
		s.goesOnAfterAcceptance()
		s.silence.drop()
		s.must("the sailing opens anew", s.ask(0, "s1", open))
	})
}

// stops demands that the route is stopped in a while, and then has the loss accepted.
func (s *stage) stops(within time.Duration) {
	s.t.Helper()
	s.wait(within)
	other := s.call(1, readSeats)
	s.wait(2 * time.Second)
	if other.answered {
		s.t.Fatalf("UNSAFE: the route goes on, and answers %q", other.outcome.Answer)
	}
	s.saysWhatToDo(D)
	s.goesOnAfterAcceptance()
}

// snapshot has gateway 1 see to it that a snapshot covers the log, which then leaves every memory.
func (s *stage) snapshot() {
	s.t.Helper()
	s.snapshotThrough(1)
}

func (s *stage) snapshotThrough(gateway int) {
	s.t.Helper()
	g := s.gateways[gateway]
	g.post(func() { g.groupClient.Do(s.r.Group, mail.Request{Verb: mail.Upgrade}, func(state.Outcome, error) {}) })
	s.must("a snapshot covers the log", s.covered)
	s.wait(2500 * ms)
}

func TestAGatewayThatKnowsOfALostWriteNeedsNoCall(t *testing.T) {
	t.Run("if it is idle", func(t *testing.T) {
		play(t, func(s *stage) {
			s.loseWhatOnlyAGatewayKnows()
			s.stops(7 * time.Second)
		})
	})
	t.Run("though it reaches only the followers", func(t *testing.T) {
		play(t, func(s *stage) {
			s.loseWhatOnlyAGatewayKnows()
			s.bar(func(p *packet) bool {
				return s.through(0)(p) && s.r.leader != nil && either(from(s.r.leader), to(s.r.leader))(p)
			})
			s.stops(7 * time.Second)
		})
	})
	for name, verb := range map[string]mail.Verb{"Follow": mail.Follow, "Tail": mail.Tail} {
		t.Run("but a "+name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.loseWhatOnlyAGatewayKnows()
				g, waits := s.gateways[0], mail.Request{Verb: verb, From: 1, Limit: 9, Wait: 4 * time.Second}
				g.post(func() {
					g.groupClient.Do(s.r.Group, waits, func(o state.Outcome, err error) {
						if err == nil && o.Status == state.Decided {
							t.Errorf("UNSAFE: a page is given, from a history without the write: %q", o.Answer)
						}
					})
				})
				s.stops(4 * time.Second)
			})
		})
	}
}

// The gateway is cut off while the route goes on, until the log no longer shows what was at that position.
// On one clock the call does not wait for the peers' time, so its answer is ready before the history is fetched.
func TestALostWriteIsMissedBehindNoSnapshot(t *testing.T) {
	playBothWays(t, func(s *stage) {
		s.loseWhatOnlyAGatewayKnows()
		cut := s.bar(s.through(0))
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.must("a seat is held", s.ask(1, "s2", hold))
		s.snapshot()
		s.deploy(ledger.Ledger{}) // the next leader has to fetch the history
		cut.drop()
		s.isStoppedBy(readSeats)
		s.goesOnAfterAcceptance()
	})
}

// The same, but a tick has the index, and the snapshot keeps nothing of that.
func TestATickInThePlaceOfALostWriteIsSeenBehindASnapshot(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		s.loseWhatOnlyAGatewayKnows()
		cut := s.bar(s.through(0))
		s.snapshot() // which logs a tick
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.snapshot()
		cut.drop()
		op := s.call(0, readSeats)
		if s.try(func() bool { return op.answered }) {
			err = errors.New("the gateway that saw the sailing open is told of none")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// The same, but the history has been trimmed there.
func TestALostWriteIsSeenBehindATrim(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		s.loseWhatOnlyAGatewayKnows()
		cut := s.bar(s.through(0))
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.snapshot()
		s.plan.retention = 2 * time.Second
		s.deploy(ledger.Ledger{})
		s.must("a seat is held", s.ask(1, "s2", hold))
		s.wait(10 * time.Second)
		cut.drop()
		op := s.call(0, readSeats)
		if s.try(func() bool { return op.answered }) {
			err = errors.New("the gateway that saw the sailing open is told of none")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// trimHistory has the history give up all that it holds. Sailing s2 must be open.
func (s *stage) trimHistory() {
	s.snapshot()
	s.plan.retention = 2 * time.Second
	s.deploy(ledger.Ledger{})
	s.must("a seat is held", s.ask(1, "s2", hold))
	s.wait(10 * time.Second)
}

// Nothing is lost. The write that the gateway names has left a receipt, or its sailing has taken that with it.
func TestAGatewayDoesNotDisputeATrim(t *testing.T) {
	for name, c := range map[string]ledger.Command{"of a living sailing": hold, "of a retired one": {Op: ledger.Retire}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.openSailing()
				s.wait(100 * ms)
				cut := s.bar(s.through(0))
				s.must("the sailing is written to", s.ask(1, "s1", c))
				s.must("another sailing opens", s.ask(1, "s2", open))
				s.trimHistory()
				cut.drop()
				s.must("the seats are read", s.ask(0, "s2", readSeats))
			})
		})
	}
}

// An accepted divergence has undone the write that the gateway names, so that has no receipt.
func TestAGatewayDoesNotDisputeADivergenceBehindATrim(t *testing.T) {
	play(t, func(s *stage) {
		noSnapshot := s.bar(tables)
		s.openSailing()
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(100 * ms)
		cut := s.bar(s.through(0))
		s.r.ruined, s.pastGivenUp = true, true
		s.deploy(holdless{})
		noSnapshot.drop()
		s.wait(2 * time.Second)
		g, order := s.gateways[1], mail.Request{Verb: mail.AcceptDivergence, From: s.r.lastStamped()}
		g.post(func() { g.groupClient.Do(s.r.Group, order, func(state.Outcome, error) {}) })
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.trimHistory()
		cut.drop()
		s.must("the seats are read", s.ask(0, "s1", readSeats))
	})
}

// The gateway's last answer is from a leader that began with a snapshot, whose end
// is a tick. The snapshot is lost with the write. Ticks then take both their indexes, behind another.
func TestALostWriteIsSeenThoughItsLeaderBeganWithASnapshot(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		old := s.disks(A, B, C, D, E)
		s.openSailing()
		s.snapshotThrough(0)
		s.deploy(ledger.Ledger{})
		s.must("the seats are read", s.ask(0, "s1", readSeats))
		cut := s.bar(s.through(0))
		for _, n := range s.r.Nodes() {
			s.current[n].kill()
		}
		s.r.ruined, s.pastGivenUp = true, true
		s.failOver(old)
		for _, n := range s.r.Nodes() {
			s.start(n)
		}
		s.must("all rejoin", s.trusted(A, B, C, D, E))
		s.raise(19, A, B, C, D, E)
		s.elect(A)
		s.snapshot()
		s.snapshot()
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.snapshot()
		cut.drop()
		op := s.call(0, readSeats)
		if s.try(func() bool { return op.answered }) {
			err = errors.New("the gateway that saw the sailing open is told of none")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// The same, but a history has been trimmed. Only a receipt shows the loss then, or only the state knows of the last decision.
func TestALostSnapshotIsSeenBesideATrim(t *testing.T) {
	for name, before := range map[string]bool{"before the loss": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				trim := func() {
					retention := s.plan.retention
					s.plan.retention = 2 * time.Second
					s.deploy(ledger.Ledger{})
					s.wait(10 * time.Second)
					s.plan.retention = retention
				}
				old := s.disks(A, B, C, D, E)
				s.openSailing()
				s.snapshotThrough(0)
				if before {
					trim()
				}
				s.deploy(ledger.Ledger{})
				s.must("the seats are read", s.ask(0, "s1", readSeats))
				cut := s.bar(s.through(0))
				for _, n := range s.r.Nodes() {
					s.current[n].kill()
				}
				s.r.ruined, s.pastGivenUp = true, true
				s.failOver(old)
				for _, n := range s.r.Nodes() {
					s.start(n)
				}
				s.must("all rejoin", s.trusted(A, B, C, D, E))
				s.raise(39, A, B, C, D, E)
				s.elect(A)
				for range 12 {
					s.snapshot()
				}
				s.must("another sailing opens", s.ask(1, "s2", open))
				s.snapshot()
				if !before {
					trim()
				}
				cut.drop()
				op := s.call(0, readSeats)
				if s.try(func() bool { return op.answered }) {
					t.Error("the gateway that saw the sailing open is told of none")
				}
			})
		})
	}
}

// A gateway is cut off for as long, but nothing is lost. The gateway's write is far back in the history, and the leader is new.
func TestAGatewayThatIsFarBehindIsAnswered(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		cut := s.bar(s.through(0))
		s.current[A].kill()
		s.start(A)
		s.elect(B)
		s.must("a seat is held", s.ask(1, "s1", hold))
		s.snapshot()
		s.current[B].kill()
		s.start(B)
		cut.drop()
		read := s.ask(0, "s1", readSeats)
		s.elect(C)
		s.must("the seats are read", read)
	})
}

// No disk that is left has heard of the lost write's term, so it is won again, and given a write at the same position.
func TestALostWriteIsMissedInNoTermThatIsWonAgain(t *testing.T) {
	for name, covered := range map[string]bool{"in the log": false, "behind a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				old := s.disks(A, B, C, D, E)
				s.raise(19, A, B, C, D, E)
				s.openSailing()
				cut, term := s.bar(s.through(0)), s.term(A)
				for _, n := range s.r.Nodes() {
					s.current[n].kill()
				}
				s.r.ruined, s.pastGivenUp = true, true
				s.failOver(old)
				delete(s.r.leaders, term)
				s.r.term = 0
				for _, n := range s.r.Nodes() {
					s.start(n)
				}
				s.must("all rejoin", s.trusted(A, B, C, D, E))
				s.raise(19, A, B, C, D, E)
				s.elect(A)
				s.must("another sailing opens", s.ask(1, "s2", open))
				s.must("the term is the same", func() bool { return s.term(A) == term })
				if covered {
					s.snapshot()
				}
				s.silence.drop()
				cut.drop()
				s.isStoppedBy(readSeats)
				s.goesOnAfterAcceptance()
			})
		})
	}
}

// Gateway 1 is answered while other disks stand in. That is only a read, so nothing is lost with them.
func TestAGatewayThatOnlyReadMeanwhileDoesNotStopTheRouteAgain(t *testing.T) {
	play(t, func(s *stage) {
		real := s.loseWhatOnlyAGatewayKnows()
		read := s.call(1, readSeats)
		s.must("the other gateway is answered", func() bool { return read.answered })
		op := s.call(0, readSeats)
		s.wait(4 * time.Second)
		s.saysWhatToDo(A)
		s.failOver(real)
		s.must("the first gateway is answered", func() bool { return op.answered })
		s.must("so is the other", s.ask(1, "s1", readSeats))
		s.wait(4 * time.Second)
		s.must("the route goes on", s.ask(1, "s1", hold))
	})
}

// The workers that had the write are dead, but for one, which wakes when the route has gone on. No gateway is heard.
func TestAPausedWorkerThatKnowsOfALostWriteStopsTheRoute(t *testing.T) {
	for name, paused := range map[string]group.Node{"the leader": A, "a follower": B, "one whose disk went back": C} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				old := s.backup(C)
				s.openOnBareMajority()
				s.wait(1100 * ms) // the followers hear of the commit
				s.bar(s.through(0))
				sleeper := s.current[paused]
				pause := s.bar(either(from(sleeper), to(sleeper)))
				for _, n := range []group.Node{A, B, C} {
					if n != paused {
						s.current[n].kill()
					}
				}
				s.r.ruined, s.pastGivenUp = true, true
				s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
				for _, n := range []group.Node{A, B, C} {
					s.start(n)
				}
				s.must("all rejoin", s.trusted(A, B, C, D, E))
				s.silence.drop()
				s.must("another sailing opens", s.ask(1, "s2", open))
				s.snapshot()
				pause.lift()
				s.stops(3 * time.Second)
			})
		})
	}
}

// A holdless ledger panics at every hold.
type holdless struct{ ledger.Ledger }

func (m holdless) Apply(tx state.Tx, command []byte) []byte {
	if c, _ := ledger.DecodeCommand(command); c.Op == ledger.Hold {
		panic("no holds")
	}
	return m.Ledger.Apply(tx, command)
}

// No disk loses anything. But the gateway's write panics when it is run again, and an operator accepts
// that. It then leaves no decision at its index, just as if a tick had that in its place.
func TestAGatewayDoesNotDisputeAnAcceptedDivergence(t *testing.T) {
	play(t, func(s *stage) {
		noSnapshot := s.bar(tables)
		s.openSailing()
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(100 * ms)
		cut := s.bar(s.through(0))
		s.r.ruined, s.pastGivenUp = true, true
		s.deploy(holdless{})
		noSnapshot.drop()
		s.wait(2 * time.Second)
		g, order := s.gateways[1], mail.Request{Verb: mail.AcceptDivergence, From: s.r.lastStamped()}
		g.post(func() { g.groupClient.Do(s.r.Group, order, func(state.Outcome, error) {}) })
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.snapshot()
		s.deploy(ledger.Ledger{})
		cut.drop()
		s.must("the seats are read", s.ask(0, "s1", readSeats))
	})
}

// A divergence is accepted. Only then is a write lost, and a tick takes its index behind a snapshot.
func TestALostWriteIsSeenAfterAnAcceptedDivergence(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		noSnapshot := s.bar(tables)
		s.elect(A)
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.must("a seat is held", s.ask(1, "s2", hold))
		s.wait(100 * ms)
		s.r.ruined, s.pastGivenUp = true, true
		s.deploy(holdless{})
		noSnapshot.drop()
		s.wait(2 * time.Second)
		g, order := s.gateways[1], mail.Request{Verb: mail.AcceptDivergence, From: s.r.lastStamped()}
		g.post(func() { g.groupClient.Do(s.r.Group, order, func(state.Outcome, error) {}) })
		s.must("a third sailing opens", s.ask(1, "s3", open))
		s.snapshot()
		s.deploy(ledger.Ledger{})
		s.silence = s.bar(raft(mail.MsgPreVote), not(from(s.current[A])))

		s.loseWhatOnlyAGatewayKnows()
		cut := s.bar(s.through(0))
		s.snapshot() // which logs a tick
		s.must("a fourth sailing opens", s.ask(1, "s4", open))
		s.snapshot()
		cut.drop()
		op := s.call(0, readSeats)
		if s.try(func() bool { return op.answered }) {
			err = errors.New("the gateway that saw the sailing open is told of none")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// A write is lost, and a tick takes its index. A divergence that is accepted later is no excuse for that.
func TestALostWriteIsSeenBeforeAnAcceptedDivergence(t *testing.T) {
	play(t, func(s *stage) {
		s.loseWhatOnlyAGatewayKnows()
		cut := s.bar(s.through(0))
		s.snapshot() // which logs a tick
		noSnapshot := s.bar(tables)
		s.must("another sailing opens", s.ask(1, "s2", open))
		s.must("a seat is held", s.ask(1, "s2", hold))
		s.wait(100 * ms)
		s.deploy(holdless{})
		noSnapshot.drop()
		s.wait(2 * time.Second)
		g, order := s.gateways[1], mail.Request{Verb: mail.AcceptDivergence, From: s.r.lastStamped()}
		g.post(func() { g.groupClient.Do(s.r.Group, order, func(state.Outcome, error) {}) })
		s.must("a third sailing opens", s.ask(1, "s3", open))
		s.snapshot()
		cut.drop()
		op := s.call(0, readSeats)
		if s.try(func() bool { return op.answered }) {
			t.Error("the gateway that saw the sailing open is told of none")
		}
	})
}

// The call needs nothing from the store, so its answer is ready before the leader has read that decision.
func TestAFirstAnswerNamesTheLastDecisionInASnapshot(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		s.snapshotThrough(0)
		nameless := s.bar(func(p *packet) bool {
			r, ok := p.message.(*mail.Reply)
			return ok && r.Verdict == mail.Answered && r.Committed.ID == ""
		})
		s.deploy(ledger.Ledger{})
		g, answered := s.gateways[1], false
		g.post(func() {
			g.groupClient.Do(s.r.Group, mail.Request{Verb: mail.History, From: 1000, Limit: 1}, func(state.Outcome, error) { answered = true })
		})
		for i := 0; i < 50 && !answered; i++ {
			slow := s.bar(func(p *packet) bool {
				return p.call != nil && p.call.query != nil && p.call.query.From[0] != logPrefix
			})
			s.wait(200 * ms)
			slow.lift()
		}
		if !answered || len(nameless.kept) > 0 {
			t.Errorf("the call is answered: %v, and %d answers name no decision", answered, len(nameless.kept))
		}
	})
}
