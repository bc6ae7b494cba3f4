package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	witnesses "github.com/ferrybook/mayfly/internal/quorum"
)

// Stories are schedules that chance finds seldom or never. Each leads the real
// code up to a known trap, and leaves it to the checks to say whether it fell in.
// The guard-removal suite shows that each trap is real. To watch one:
//
//	go test ./internal/verify/sim -run Story/term_reused -v -story.trace
func TestStory(t *testing.T) {
	for _, story := range []struct {
		name string
		tell func(*stage)
	}{
		{"term never stored", termNeverStored},
		{"zombies confirm a read", zombiesConfirmARead},
		{"wiped record confirms a read", wipedRecordConfirmsARead},
		{"acknowledged between read and claim", acknowledgedBetweenReadAndClaim},
		{"another group acknowledges", anotherGroupAcknowledges},
		{"zombie collects garbage", zombieCollectsGarbage},
		{"zombie hears its successor's commit", zombieHearsItsSuccessorsCommit},
		{"unread table is damaged", unreadTableIsDamaged},
		{"old terms prove a later read", oldTermsProveALaterRead},
		{"old entry proves a later read", oldEntryProvesALaterRead},
		{"later term with no vote confirms a read", laterTermWithNoVoteConfirmsARead},
		{"failed shared reads confirm a read", failedSharedReadsConfirmARead},
		{"zombies prove a read in frames", zombiesProveAReadInFrames},
		{"rolled-back node proves a read in frames", rolledBackNodeProvesAReadInFrames},
		{"later term proves a read in frames", laterTermProvesAReadInFrames},
		{"old proofs prove a later read", oldProofsProveALaterRead},
		{"old test of a claim proves a later read", oldTestProvesALaterRead},
		{"twins split a frame", twinsSplitAFrame},
		{"read repeated while its answer travels", readRepeatedWhileItsAnswerTravels},
		{"one follower relays for two group clients", oneFollowerRelaysForTwoGroupClients},

		{"one dies in a power cut", oneDiesInAPowerCut},
		{"restart beside two dead", restartBesideTwoDead},
		{"restart beside a full disk", restartBesideAFullDisk},
		{"the absent were only cut off", theAbsentWereOnlyCutOff},
		{"one witness of a quorum", oneWitnessOfAQuorum},
		{"warrant of an earlier boot", warrantOfAnEarlierBoot},
		{"another shard falls silent", anotherShardFallsSilent},
		{"the absent shard is back", theAbsentShardIsBack},
		{"trusted disk has a lost record", trustedDiskHasALostRecord},
		{"power cut in a rebuild", powerCutInARebuild},
		{"trusted disk inherits an old log", trustedDiskInheritsAnOldLog},
		{"one dies in a power cut in a drain", func(s *stage) { powerCutInADrain(s, witnesses.InPairs, E) }},
		{"two die in a power cut in a drain", func(s *stage) { powerCutInADrain(s, witnesses.Alone, D, E) }},
		{"another route's rebuild is done without", anotherRoutesRebuildIsDoneWithout},

		{"read sees an entry that is never committed", readSeesAnUncommittedEntry},
		{"read sees a retirement that is never committed", readSeesAnUncommittedRetirement},
		{"key taken by an entry that is never committed", keyTakenByAnUncommittedEntry},
		{"deposed by an append that overwrites", deposedByAnAppendThatOverwrites},
		{"snapshot of an entry that is never committed", snapshotOfAnUncommittedEntry},
		{"deposed leader is elected again", deposedLeaderIsElectedAgain},
		{"deposed leader fails an acknowledged write", deposedLeaderFailsAnAcknowledgedWrite},
		{"heir has an entry that is never committed", heirHasAnEntryThatIsNeverCommitted},
		{"program changes without a version", programChangesWithoutAVersion},
		{"heir runs a changed program", heirRunsAChangedProgram},
		{"wrong program", wrongProgram},
		{"old program after an upgrade", oldProgramAfterAnUpgrade},
		{"new leader in the middle of an upgrade", newLeaderInTheMiddleOfAnUpgrade},
		{"waiver for an earlier log", waiverForAnEarlierLog},
		{"waiver lapses", waiverLapses},
		{"followers lag behind long answers", followersLagBehindLongAnswers},
		{"one good program among five", oneGoodProgramAmongFive},

		{"three nodes share a wrong clock", threeNodesShareAWrongClock},
		{"two nodes and a gateway share a wrong clock", twoNodesAndAGatewayShareAWrongClock},
		{"two wrong machines and a gateway on one", twoWrongMachinesAndAGatewayOnOne},
		{"three nodes on two wrong machines", threeNodesOnTwoWrongMachines},
		{"the only clock leaps", theOnlyClockLeaps},
		{"the only two clocks leap", theOnlyTwoClocksLeap},

		{"unreachable floor", unreachableFloor},
		{"term reused", termReused},
		{"leapfrog", leapfrog},
		{"vote checked too soon", voteCheckedTooSoon},
		{"winner is a zombie", winnerIsAZombie},
		{"three rollbacks in turn", threeRollbacksInTurn},
		{"acknowledgment forgotten", acknowledgmentForgotten},
		{"suspects as witnesses", suspectsAsWitnesses},

		{"rolled-back voter", rolledBackVoter},
		{"epoch cannot be read", epochCannotBeRead},
		{"rolled-back record confirms a read", rolledBackRecordConfirmsARead},
		{"rolled-back witnesses", rolledBackWitnesses},
		{"best witness wiped before its load", bestWitnessWipedBeforeItsLoad},
		{"longer log of an older term", longerLogOfAnOlderTerm},
		{"two rollbacks and then damage", twoRollbacksAndThenDamage},
		{"majority damaged", majorityDamaged},

		{"majority unmounted", majorityUnmounted},
		{"all unmounted", allUnmounted},
		{"two empty and one damaged", twoEmptyAndOneDamaged},
		{"creation held up until a loss", creationHeldUpUntilALoss},
		{"accepted loss keeps the logs that are left", acceptedLossKeepsTheLogsThatAreLeft},
		{"accepted loss excuses no later one", acceptedLossExcusesNoLaterOne},

		{"majority goes back under its workers", majorityGoesBackUnderItsWorkers},
		{"shards restart again before the mark", shardsRestartAgainBeforeTheMark},
		{"majority is mended from memory", majorityIsMendedFromMemory},
		{"two workers outlive their disks", twoWorkersOutliveTheirDisks},
		{"only followers remember", onlyFollowersRemember},
		{"only a worker remembers the term", onlyAWorkerRemembersTheTerm},
		{"saved tail outlives its worker", savedTailOutlivesItsWorker},
		{"shards restart again before the saved tail", shardsRestartAgainBeforeTheSavedTail},
		{"saved tail shows a gap", savedTailShowsAGap},
		{"gap is accepted", gapIsAccepted},
		{"acceptance draws on saved tails", acceptanceDrawsOnSavedTails},
		{"gap's acceptance is cut short", gapsAcceptanceIsCutShort},
		{"saved tail from before an acceptance", savedTailFromBeforeAnAcceptance},
		{"saved tail of an ordinary loss", savedTailOfAnOrdinaryLoss},
		{"log is misread for one start", logIsMisreadForOneStart},
		{"snapshot is misread for one start", snapshotIsMisreadForOneStart},
		{"snapshot is gone for good", snapshotIsGoneForGood},
		{"leader from before an accepted loss", leaderFromBeforeAnAcceptedLoss},
		{"leader with no entry from before an accepted loss", leaderWithNoEntryFromBeforeAnAcceptedLoss},
		{"only a paused leader knows the term", onlyAPausedLeaderKnowsTheTerm},
		{"forgotten leader is asked for a read", forgottenLeaderIsAskedForARead},
		{"old disk and a forgotten leader's read", oldDiskAndAForgottenLeadersRead},
		{"forgotten leader's very term", forgottenLeadersVeryTerm},
		{"leader from between two acceptances", leaderFromBetweenTwoAcceptances},
		{"old disk of a higher era", oldDiskOfAHigherEra},
		{"route comes near a forgotten leader's term", routeComesNearAForgottenLeadersTerm},
		{"survivors hear a forgotten leader", survivorsHearAForgottenLeader},
		{"records without the era", recordsWithoutTheEra},
		{"only records name the era", onlyRecordsNameTheEra},
		{"old acceptance has yet to leap", oldAcceptanceHasYetToLeap},
		{"follower misses a leap", followerMissesALeap},
		{"acceptance overtakes a rejoin", acceptanceOvertakesARejoin},
		{"acceptance overtakes a search for saved tails", acceptanceOvertakesASearchForSavedTails},

		{"real disks return after an acceptance", realDisksReturnAfterAnAcceptance},
		{"predecessor is asked for a write", predecessorIsAskedForAWrite},
		{"predecessor is asked for a read", predecessorIsAskedForARead},
		{"write is saved while the records are closed", writeIsSavedWhileTheRecordsAreClosed},
		{"copy held up until a loss", copyHeldUpUntilALoss},
		{"source goes before it is copied", sourceGoesBeforeItIsCopied},
		{"each record has lost another table", eachRecordHasLostAnotherTable},
		{"registry's answer outlives its claim", registrysAnswerOutlivesItsClaim},
		{"registry's answer outlives its worker", registrysAnswerOutlivesItsWorker},
		{"catalog is down", catalogIsDown},
	} {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			if strings.Contains(story.name, "clock") || strings.Contains(story.name, "wrong machines") {
				play(t, story.tell)
			} else {
				playBothWays(t, story.tell)
			}
		})
	}
}

// A campaigns, and the write of its term never lands. If it could win all the
// same, its successor would load the old term and win the new one again.
func termNeverStored(s *stage) {
	first := s.haunt(A)
	s.bar(from(first), raft(mail.MsgApp, mail.MsgHeartbeat), not(to(s.current[E])))
	s.campaign(first, s.leads(first))
	s.bar(from(first), peer)
	s.bar(from(s.current[E]), to(s.start(A)))
	s.elect(A)
}

// A leads, cut off with B and a zombie of C. C's successor, D and E elect a
// leader and sell a seat. A is then asked for the seats, and a majority of names
// still answers its heartbeats.
func zombiesConfirmARead(s *stage) {
	old := s.openSailing()
	s.splitOff(old, s.current[B], s.haunt(C))
	s.start(C)
	s.elect(D)
	s.must("a seat is held", s.ask(1, "s1", hold))
	s.try(s.ask(0, "s1", readSeats))
}

// The same, but A reads the stored terms, and C's record has come back empty. It
// shows no later term, though C voted in one.
func wipedRecordConfirmsARead(s *stage) {
	old := s.openSailing()
	s.bar(from(old), s.reads(D, E))
	s.depose(old)
	s.bar(from(s.wipe(C)))
	s.try(s.ask(0, "s1", readSeats))
}

// The same, but C has since been raised to a higher term, in which it has not voted.
func laterTermWithNoVoteConfirmsARead(s *stage) {
	old := s.openSailing()
	s.bar(from(old), s.reads(D, E))
	s.depose(old)
	s.raise(s.term(C)+1, C)
	s.try(s.ask(0, "s1", readSeats))
}

// A shares its worker with a node of another route, so its reads of the stored terms go
// through the batcher. It is deposed, and then every one of those reads fails.
func failedSharedReadsConfirmARead(s *stage) {
	s.share(A)
	old := s.openSailing()
	terms := s.bar(from(old), s.reads(A, B, C, D, E))
	s.depose(old)
	answered := s.ask(0, "s1", readSeats)
	terms.kept = nil
	s.must("A reads the terms", func() bool { return len(terms.kept) >= s.r.Size() })
	for _, p := range terms.kept {
		p.call.answer(p.call.failure(errRefused), 0)
	}
	s.try(answered)
}

// A reads the stored terms for one read, and the answers are slow. They come after
// A has been deposed, and after a second read.
func oldTermsProveALaterRead(s *stage) {
	old := s.openSailing()
	terms := s.bar(from(old), s.reads(A, B, C, D, E))
	s.ask(0, "s1", readSeats)
	s.must("A reads the terms", func() bool { return len(terms.kept) >= s.r.Size() })
	var answers []func()
	for _, p := range terms.kept {
		reply := p.call.land()
		p.call.answered = true // or it would time out, if the election is slow
		answers = append(answers, func() { old.post(reply) })
	}
	old.pause(false) // or it would give up on the terms, and log an entry
	s.depose(old)
	second := s.ask(0, "s1", readSeats)
	s.wait(10 * ms)
	for _, answer := range answers {
		answer()
	}
	s.wait(ms)
	old.resume()
	s.try(second)
}

// The same, but what is slow is the acknowledgments of an entry that every node
// has stored.
func oldEntryProvesALaterRead(s *stage) {
	old := s.openSailing()
	s.bar(from(old), s.reads(A, B, C, D, E))
	acknowledgments := s.bar(to(old), raft(mail.MsgAppResp))
	s.ask(0, "s1", hold)
	s.wait(20 * ms)
	late := slices.Clone(acknowledgments.kept)
	old.pause(false) // or it would give up on the entry, and resign
	s.depose(old)
	read := s.ask(0, "s1", readSeats)
	s.wait(10 * ms)
	for _, p := range late {
		p.deliver()
	}
	old.resume()
	s.try(read)
}

// A's answer to a read is slow to reach its gateway. Meanwhile a seat is held through
// another gateway, and then the first is asked for the same read again.
func readRepeatedWhileItsAnswerTravels(s *stage) {
	s.openSailing()
	s.must("a first read is answered", s.ask(0, "s1", readSeats))
	answers := s.bar(func(p *packet) bool { return p.to == s.gateways[0].process })
	s.ask(0, "s1", readSeats)
	s.must("A answers the second", answers.holds)
	s.must("a seat is held", s.ask(1, "s1", hold))
	third := s.ask(0, "s1", readSeats)
	s.wait(ms)
	answers.lift()
	s.try(third)
}

// Neither gateway reaches A. Their group clients count alike, so their calls have the same
// serials, and only the group client's name says whose a reply is.
func oneFollowerRelaysForTwoGroupClients(s *stage) {
	a := s.elect(A)
	s.bar(either(s.through(0), s.through(1)), either(from(a), to(a)))
	first, second := s.ask(0, "s1", open), s.ask(1, "s2", open)
	s.must("both are relayed", func() bool { return first() && second() })
}

// B's successor is slow to claim. Meanwhile B acknowledges an entry that only A
// and C have besides.
func acknowledgedBetweenReadAndClaim(s *stage) {
	s.elect(A)
	s.bar(to(s.current[D], s.current[E]), raft(mail.MsgApp, mail.MsgHeartbeat))
	successor := s.start(B)
	s.bar(to(successor), raft(mail.MsgApp, mail.MsgHeartbeat))
	claims := s.bar(from(successor), func(p *packet) bool { return p.call != nil && p.call.bid != nil })
	s.must("the successor bids", claims.holds)
	s.must("a sailing opens", s.ask(0, "s1", open))
	claims.lift()
	s.wait(20 * ms)
	s.raise(s.term(B)+1, B) // which makes it write down what it thinks it has
}

// The workers of a forgotten group have the same slots as this one's, and write to its
// leader. Their acknowledgments say nothing of this group's records.
func anotherGroupAcknowledges(s *stage) {
	a, _ := s.stranded(hold)
	head := s.r.member(A).head
	for _, n := range []group.Node{B, C} {
		ack := &mail.Raft{Type: mail.MsgAppResp, From: n, To: A, Term: head.Term, Index: head.Last}
		m := &mail.Peer{Group: s.r.ID + 1, From: n, Raft: ack}
		a.receive(letter{s.launchers[0], a.Slot.Address(), mail.Encode(m)})
	}
	s.wait(50 * ms)
	s.overwrite(a)
}

// B is paused for 30 s, and its successor copies newer snapshots. B wakes, finds
// tables in its partition that it has no use for, and deletes them.
func zombieCollectsGarbage(s *stage) {
	s.elect(A)
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.wait(100 * ms)
	zombie := s.current[B]
	s.bar(from(zombie), probes)
	s.bar(to(zombie), raft(mail.MsgApp, mail.MsgHeartbeat))
	zombie.pause(false)
	s.start(B)
	for range 3 {
		s.must("a seat is held", s.ask(0, "s1", hold))
	}
	s.wait(30 * time.Second)
	zombie.resume()
	s.wait(5 * time.Second)
}

// A heartbeat tells B how far its node has acknowledged, and B's zombie, which
// has none of those entries, hears it too.
func zombieHearsItsSuccessorsCommit(s *stage) {
	s.elect(A)
	s.bar(to(s.haunt(B)), raft(mail.MsgApp))
	s.start(B)
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.wait(2 * time.Second)
}

// Only A has its newest snapshot, and it is damaged. Every shard restarts, so all
// must copy the best log, A's, while A has no reason to read a table.
func unreadTableIsDamaged(s *stage) {
	s.elect(A)
	for _, n := range []group.Node{B, C, D, E} {
		s.bar(from(s.current[n]), s.reads(A))
	}
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.wait(100 * ms)
	s.bar(raft(mail.MsgApp), from(s.current[A]))
	s.ask(0, "s1", hold)
	s.wait(100 * ms)
	a := s.r.member(A)
	keys := s.needs[a.head.Root]
	i, _ := a.partition().items.Find(keys[len(keys)-1])
	s.damage(a, a.partition().items[i:i+1])
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.restart(n)
	}
}

// A alone holds an entry. Every shard restarts and all rejoin. Then A is wiped.
// Had the others only noted how far A's log went, none could ever lead.
func unreachableFloor(s *stage) {
	s.bar(from(s.current[A]), raft(mail.MsgApp))
	s.elect(A)
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.restart(n)
	}
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	s.current[A].kill()
	s.wipe(A)
}

// rejoin waits for a node's worker to rejoin with neither sight of nor word to
// the node unseen.
func (s *stage) rejoin(n, unseen group.Node) {
	s.t.Helper()
	k := s.current[n]
	blind := s.bar(from(k), either(s.reads(unseen), every(raises, to(s.current[unseen]))))
	s.must(k.name+" rejoins", s.trusted(n))
	blind.drop()
}

// standTwice has A's successor win the term in which its zombie stood, with the
// votes of some nodes. The zombie hears those votes too.
func (s *stage) standTwice(zombie *instance, term uint64, deaf ...group.Node) {
	s.t.Helper()
	late := s.bar(to(zombie), peer, not(raft(mail.MsgVoteResp)))
	for _, n := range deaf {
		s.bar(to(s.current[n]), raft(mail.MsgPreVote, mail.MsgVote))
	}
	s.elect(A)
	s.must("the term is the zombie's", func() bool { return s.r.term == term })
	s.wait(100 * ms)
	late.drop()
}

// strand has A's worker stand, and keeps it a candidate whose requests nobody has
// heard, for good. It returns the worker and its term.
func (s *stage) strand() (*instance, uint64) {
	s.t.Helper()
	k := s.current[A]
	s.bar(from(k), raft(mail.MsgVote))
	s.stand(A)
	s.bar(to(k), peer, not(raft(mail.MsgVoteResp)))
	return k, s.term(A)
}

// B's call for a higher term reaches only A, which stands in the term after. A is
// wiped, rejoins below that term and stands in it again. Its zombie gets the same
// votes.
func termReused(s *stage) {
	s.bar(from(s.restart(B)), raises, not(to(s.current[A])))
	s.must("A hears B", func() bool { return s.term(A) == 11 })
	zombie, term := s.strand()
	s.wipe(A)
	s.rejoin(A, B)
	s.standTwice(zombie, term, B, C)
}

// The same, with no step of more than one term. Three workers of A in turn ask
// for higher terms, and only B hears. A fourth misses B, and rejoins far below.
func leapfrog(s *stage) {
	s.reboot(s.r.member(A).shard)
	for term := uint64(11); term <= 13; term++ {
		s.current[A].kill()
		k := s.start(A)
		s.bar(from(k), either(writes, either(s.reads(E), every(raises, not(to(s.current[B]))))))
		s.must("B hears A", func() bool { return s.term(B) == term })
	}
	s.current[A].kill()
	s.start(A)
	s.rejoin(A, B)
	s.raise(13, A)

	// B's pre-vote is slow. By the time that C's completes the majority, B has
	// been wiped and has rejoined at a lower term.
	k := s.current[A]
	slow := s.bar(to(k), raft(mail.MsgPreVoteResp))
	others := s.bar(from(k), raft(mail.MsgPreVote), not(to(s.current[B])))
	s.campaign(k, slow.holds)
	s.wipe(B)
	s.rejoin(B, A)
	s.raise(13, C)
	others.drop()
	s.bar(from(k), raft(mail.MsgPreVote), not(to(s.current[C])))
	s.bar(from(k), raft(mail.MsgVote))
	s.campaign(k, func() bool { return from(s.current[C])(slow.kept[len(slow.kept)-1]) })
	slow.lift()
	zombie, term := s.strand()

	s.wipe(A)
	s.rejoin(A, C)
	s.standTwice(zombie, term, B, C)
}

// B votes for A, is wiped, and votes for E in the same term. C's vote, which
// gives A its majority, comes only after that wipe.
func voteCheckedTooSoon(s *stage) {
	a, lastVote := s.oneVoteShort()
	s.wipe(B)
	s.rejoin(B, A)
	lastVote.lift()
	s.electRival(a)
}

// A stands, is wiped, and stands again. Three others' votes reach both workers.
func winnerIsAZombie(s *stage) {
	s.raise(11, A)
	zombie, term := s.strand()
	s.wipe(A)
	s.rejoin(A, B)
	s.standTwice(zombie, term, E)
}

// A, B and C hold a booking. Never have more than two been rolled back and not yet
// caught up, but A reads so slowly that it finds each of the three without it. (Three
// empty records would stop the rejoin by themselves.)
func threeRollbacksInTurn(s *stage) {
	backup := s.backup(C)
	s.threeLossesInTurn(func(n group.Node) *instance { return s.rollBack(n, backup) })
}

// threeLossesInTurn tells that story, with any kind of loss as the third.
func (s *stage) threeLossesInTurn(lose func(group.Node) *instance) {
	oldA, oldB := s.backup(A), s.backup(B)
	s.openOnBareMajority()
	a, b := s.rollBack(A, oldA), s.rollBack(B, oldB)
	waiting := s.bar(from(b), s.reads(A, C, D, E))

	// A's first look sees all five, and the term rises.
	trusted := s.bar(from(a), s.reads(C, D, E))
	s.wait(20 * ms)
	rising := s.bar(from(a), raises)
	trusted.lift()
	s.must("A asks for a higher term", rising.holds)
	unseen := s.bar(from(a), s.reads(C))
	rising.lift()
	s.wait(500 * ms)

	// Its second has seen all but C, and B still without the booking.
	s.bar(from(a), s.reads(B))
	waiting.lift()
	s.rejoin(B, A)
	s.bar(from(lose(C)), s.reads(A, B, D, E))
	s.wait(40 * ms)
	s.raise(s.term(D), C)
	unseen.lift()
	s.try(s.trusted(A))
}

// B acknowledges an entry and is wiped. While it rejoins, E's acknowledgment
// completes the majority. B must end up with the entry all the same.
func acknowledgmentForgotten(s *stage) {
	a := s.elect(A)
	s.wait(100 * ms)
	s.bar(from(a), to(s.current[C], s.current[D]), raft(mail.MsgApp, mail.MsgHeartbeat))
	slow := s.bar(from(a), to(s.current[E]), raft(mail.MsgApp))
	opened := s.ask(0, "s1", open)
	s.wait(50 * ms)
	b := s.wipe(B)
	s.bar(from(a), to(b))
	s.bar(from(b), s.reads(A))
	rising := s.bar(from(b), raises)
	s.runFor(health.Stall, s.trusted(B)) // any longer, and A would resign for want of a commit
	slow.lift()
	s.must("the sailing opens", opened)
	rising.lift()
	s.try(s.trusted(B))
}

// A, B and C hold a booking, and A and B are wiped. With D they are a majority
// that has never heard of it.
func suspectsAsWitnesses(s *stage) {
	s.openOnBareMajority()
	s.bar(from(s.wipe(A), s.wipe(B)), s.reads(C))
	s.try(s.trusted(A, B))
}
