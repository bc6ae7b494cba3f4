package model

// restart reboots a record's shard, which loses nothing.
func (m *Model) restart(s *state, r uint8) bool {
	if int(s.faults) == m.Faults {
		return false
	}
	s.faults++
	m.endEpoch(s, r)
	return true
}

// rollBack reboots a record's shard on another disk, which holds the log of a leader, or none if
// that campaign was not won. If the loss is seen, the record is empty, damaged or behind.
func (m *Model) rollBack(s *state, r uint8, to campaign, seen bool) bool {
	old := record{node: s.records[r].node, born: s.records[r].born, lost: seen, harmed: true}
	if to.won {
		old.term, old.log = to.term, to.log.with(to.term)
	}
	afterItsTime := to.placement > old.born && !s.placements[to.placement].has(r)
	return !afterItsTime && m.replace(s, r, old)
}

// stray reboots a record's shard on a disk from before an accepted loss. It is seen to be behind,
// but a wrong clock may have left its log in any term.
func (m *Model) stray(s *state, r uint8, t term) bool {
	rec := s.records[r]
	old := record{node: rec.node, born: rec.born, term: t, log: log(0).with(t), lost: true, harmed: true}
	return s.placements[t.generation()].has(r) && m.replace(s, r, old)
}

// replace reboots a record's shard with another record in its place, if the promises allow that.
func (m *Model) replace(s *state, r uint8, old record) bool {
	if !m.tolerates(*s, r, old) || !m.restart(s, r) {
		return false
	}
	if m.Catalog && s.records[r].closed && s.needed.has(r) { // it may now promise what its heir lacks
		for heir := range s.joining.all {
			s.records[heir].harmed = true
		}
	}
	s.records[r] = old
	return true
}

// endEpoch makes a record suspect, and fences its worker.
func (m *Model) endEpoch(s *state, r uint8) {
	rec := &s.records[r]
	rec.whole = false
	rec.trusted, rec.vote, rec.permit, rec.rejoin = false, 0, 0, rejoin{}
	for i := range s.records {
		s.records[i].rejoin.noteEpochEnded(s, r)
	}
	if m.has(VotesAreConfirmed) {
		for i := range s.campaigns {
			s.campaigns[i].votes = s.campaigns[i].votes.without(r)
		}
	}
}

// tolerates reports whether the promises still apply with another record in r's place: at most
// a minority of the group's records are harmed, or else each of those is known to be lost.
// Anything at all may happen to a record that a route has finished moving away from.
func (m *Model) tolerates(s state, r uint8, other record) bool {
	s.records[r] = other
	from := s.newest
	if m.Catalog && m.has(RetiredSeedsCount) {
		from = 0
	}
	for _, placement := range s.placements[from : s.newest+1] {
		if harmed, unseen := s.harm(placement); harmed >= m.quorum() && unseen && m.has(OnlyAMinorityRollsBack) {
			return false
		}
	}
	return true
}
