package model

// A rejoin is what the worker of a suspect record has in memory. Each of its reads is a step
// of its own, and it may be paused between any two.
type rejoin struct {
	best      log
	phase     phase
	placement generation
	highest   term // that a witness has shown
	target    term // that the second read's witnesses must show

	read      set  // in this phase
	lost      int8 // how many of those were
	needsAll  bool // one of those was a suspect
	disturbed bool // the two reads will not show every record in the same epoch

	// These are for the catalog's new record.
	elected bool // a witness of the first read had an entry of its present term
	steady  set  // those witnesses that have stayed in their epochs
}

type phase uint8

const (
	idle phase = iota
	firstRead
	secondRead
	joining
)

// begin starts a new worker on a suspect record, with a placement that may be stale.
func (m *Model) begin(s *state, r uint8, g generation) bool {
	rec := &s.records[r]
	if rec.trusted || rec.closed || !s.placements[g].has(r) || rec.term.generation() > g || !m.enter(s, r, g) {
		return false
	}
	rec.rejoin = rejoin{phase: firstRead, placement: g, highest: rec.term}
	return true
}

// witness has r's worker read the record w. In the second read, w first stores the target.
func (m *Model) witness(s *state, r, w uint8) bool {
	j, seen := &s.records[r].rejoin, &s.records[w]
	if j.phase != firstRead && j.phase != secondRead || !s.placements[j.placement].has(w) || j.read.has(w) {
		return false
	}
	if seen.term.generation() > j.placement {
		return false // the worker has learned that its placement is stale, and can only begin again
	}
	second, first := j.phase == secondRead && m.has(WitnessesShowTheTerm), j.phase == firstRead && m.leadsCatalogOn(s, r)
	switch {
	case seen.closed && m.has(InheritedRecordIsNoWitness):
		return false
	case seen.closed:
		seen = &record{lost: true}
	case seen.replaces != 0 && m.has(NewRecordIsNoWitness),
		(second || first) && !m.enter(s, w, j.placement),
		second && seen.term < j.target && !m.advance(s, w, j.target):
		return false
	}
	j.read = j.read.with(w)
	j.highest = max(j.highest, m.termIn(j.placement.firstTerm())+term(seen.term.count()))
	if first {
		j.elected, j.steady = j.elected || seen.log.holds(seen.term), j.steady.with(w)
	}
	j.needsAll = j.needsAll || !seen.trusted && !(w == r && m.vouched(s, r)) && m.has(WitnessesAreTrusted)
	if seen.lost {
		j.lost++
	}
	if (j.phase == secondRead) == m.has(LogIsFromSecondRead) && m.offersLog(seen) {
		j.best = max(j.best, seen.log)
	}
	if j.read.size() == m.Nodes || j.read.size() == m.quorum() && !j.needsAll {
		next := m.afterRead(*j)
		next.elected, next.steady = j.elected, j.steady
		if j.phase == secondRead && m.leadsCatalogOn(s, r) && !j.needsAll && !j.elected && j.read&^j.steady != 0 {
			next = rejoin{}
		}
		*j = next
	}
	return true
}

func (m *Model) offersLog(r *record) bool { return !r.lost || !m.has(LostLogsAreNotTaken) }

// afterRead returns what becomes of a rejoin that has read a trusted majority, or every record.
func (m *Model) afterRead(j rejoin) rejoin {
	switch {
	case j.needsAll && !m.has(EveryRecordWillDo):
		return rejoin{}
	case j.needsAll && int(j.lost) >= m.quorum() && m.has(LostMajorityStops):
		return rejoin{}
	case j.phase == secondRead && j.needsAll && j.disturbed && m.has(EpochsAreUnchanged):
		return rejoin{}
	case j.phase == secondRead:
		return rejoin{phase: joining, placement: j.placement, best: j.best, highest: max(j.highest, j.target)}
	}
	target := j.highest
	if m.has(TermIsRaised) {
		target++
	}
	if target.count() > m.Terms {
		return rejoin{} // beyond the bounds
	}
	return rejoin{phase: secondRead, placement: j.placement, best: j.best, target: target, disturbed: j.disturbed || !j.needsAll}
}

// noteEpochEnded tells a rejoin what it will find out when it compares the epochs of w.
func (j *rejoin) noteEpochEnded(s *state, w uint8) {
	if j.phase == firstRead || !j.read.has(w) {
		j.steady = j.steady.without(w)
	}
	switch j.phase {
	case firstRead:
		j.disturbed = j.disturbed || j.read.has(w)
	case secondRead:
		j.disturbed = j.disturbed || s.placements[j.placement].has(w) && !j.read.has(w)
	}
}

// ask has the registry name the newest placement, so a record that has forgotten a move learns of it.
// The answer may be out of date long before the rejoin ends, or even begins.
func (m *Model) ask(s *state, r uint8) bool {
	if !m.asks() || s.records[r].trusted {
		return false
	}
	s.records[r].permit = set(0).with(uint8(s.newest))
	return true
}

func (m *Model) asks() bool { return m.Moves > 0 && !m.Catalog && m.has(RegistryIsAsked) }

// recall has a rejoin find a leader's log in a saved tail. That a saved tail may also stop the group is left out.
func (m *Model) recall(s *state, r uint8, c campaign) bool {
	j := &s.records[r].rejoin
	if j.phase != joining || !c.won {
		return false
	}
	j.best, j.highest = max(j.best, c.log.with(c.term)), max(j.highest, c.term)
	return true
}

// join is the one write that makes a record trusted.
func (m *Model) join(s *state, r uint8) bool {
	rec := &s.records[r]
	j := rec.rejoin
	if j.phase != joining || m.asks() && !rec.permit.has(uint8(j.placement)) {
		return false
	}
	kept := rec.log
	if rec.lost && m.has(LostSnapshotsAreNotKept) {
		kept = 0
	}
	if !m.offersLog(rec) {
		rec.log = 0
	}
	if m.has(LogIsCopied) && j.best > rec.log {
		if rec.log = kept.follow(j.best); rec.log != j.best {
			s.violation = MixedLog
		}
	}
	*rec = record{node: rec.node, born: rec.born, log: rec.log, term: max(rec.term, j.highest), trusted: true}
	if s.joining.has(r) {
		s.joining = s.joining.without(r)
		s.needed = s.those(s.needed, func(old *record) bool { return old.node != rec.node })
	}
	return true
}

// recovers reports whether every record can rejoin once the faults stop. Raft does the rest.
// Nothing is owed to a group that has lost a majority.
func (m Model) recovers(s state) bool {
	m.Terms += 2 + maxMoves
	for r := range s.joining.all {
		for m.inherit(&s, r) {
		}
	}
	placement := s.placements[s.newest]
	trusted := s.those(placement, isTrusted)
	lost := s.those(placement, isLost)
	suspects, witnesses := placement&^trusted, placement
	if trusted.size() >= m.quorum() {
		if witnesses = trusted; m.Catalog {
			suspects &^= s.joining // which waits for an election
		}
	}
	// They rejoin abreast, so that one more term is enough for all.
	for r := range suspects.all {
		m.begin(&s, r, s.newest)
	}
	for _, reading := range [...]phase{firstRead, secondRead} {
		for r := range suspects.all {
			for w := range witnesses.all {
				if s.records[r].rejoin.phase == reading {
					m.witness(&s, r, w)
				}
			}
		}
	}
	for r := range suspects.all {
		m.ask(&s, r)
		if !m.join(&s, r) {
			return lost.size() >= m.quorum()
		}
	}
	return true
}
