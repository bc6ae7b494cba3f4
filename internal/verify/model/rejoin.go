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
}

type phase uint8

const (
	idle phase = iota
	firstRead
	secondRead
	asking
	joining
)

// begin starts a new worker on a suspect record, with a placement that may be stale.
func (m *Model) begin(s *state, r uint8, g generation) bool {
	rec := &s.records[r]
	if rec.trusted || !s.placements[g].has(r) {
		return false
	}
	if m.has(RegistryIsAsked) && !m.has(RegistryIsAskedLast) && g != s.newest {
		return false
	}
	rec.rejoin = rejoin{phase: firstRead, placement: g, highest: max(rec.term, m.termIn(g.firstTerm()))}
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
	if j.phase == secondRead && m.has(WitnessesShowTheTerm) && seen.term < j.target && !m.advance(s, w, j.target) {
		return false
	}
	j.read = j.read.with(w)
	j.highest = max(j.highest, seen.term)
	j.needsAll = j.needsAll || !seen.trusted && m.has(WitnessesAreTrusted)
	if seen.lost {
		j.lost++
	}
	if (j.phase == secondRead) == m.has(LogIsFromSecondRead) && m.offersLog(seen) {
		j.best = max(j.best, seen.log)
	}
	if j.read.size() == m.Nodes || j.read.size() == m.quorum() && !j.needsAll {
		*j = m.afterRead(*j)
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
		next := asking
		if !j.needsAll && !m.has(RegistryIsAlwaysAsked) {
			next = joining
		}
		return rejoin{phase: next, placement: j.placement, best: j.best, highest: max(j.highest, j.target)}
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
	switch j.phase {
	case firstRead:
		j.disturbed = j.disturbed || j.read.has(w)
	case secondRead:
		j.disturbed = j.disturbed || s.placements[j.placement].has(w) && !j.read.has(w)
	}
}

// ask has the registry confirm that no move has overtaken the rejoin. So all its witnesses were
// read while they were the group's records, and a record that has forgotten a move learns of it.
func (m *Model) ask(s *state, r uint8) bool {
	j := &s.records[r].rejoin
	if j.phase != asking || j.placement != s.newest && m.has(RegistryIsAsked) && m.has(RegistryIsAskedLast) {
		return false
	}
	j.phase = joining
	return true
}

// recall has a rejoin find a leader's log in a memo. That a memo may also stop the group is left out.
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
	if j.phase != joining {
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
	return true
}

// recovers reports whether every record can rejoin once the faults stop. Raft does the rest.
// Nothing is owed to a group that has lost a majority.
func (m Model) recovers(s state) bool {
	m.Terms++
	placement := s.placements[s.newest]
	trusted := s.those(placement, isTrusted)
	lost := s.those(placement, isLost)
	suspects, witnesses := placement&^trusted, placement
	if trusted.size() >= m.quorum() {
		witnesses = trusted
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
