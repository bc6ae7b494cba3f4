package model

// A campaign is one worker's bid for a term, and its reign if it wins. It holds what
// that worker has in memory, so nothing that happens to the record ends it.
type campaign struct {
	log       log  // with which it stood
	term      term // 0 if the campaign has not begun
	candidate uint8
	placement generation

	votes     set // records
	won       bool
	acks      set // nodes, since that is all that Raft knows of a sender
	committed bool
	agreeing  set // records that have shown no later term, though one had committed
}

// mayStore reports whether a record may go to a term, or stay in it.
func (m *Model) mayStore(s *state, r uint8, t term) bool {
	was := s.records[r].term
	if t < was || t.generation() > s.newest || s.records[r].closed {
		return false
	}
	if t.generation() > was.generation() && t.count() <= was.count() && m.has(PlacementRaisesTerm) {
		return false
	}
	return s.placements[t.generation()].has(r) || !m.has(OnlyPlacedRecordsCount) || !m.has(TermNamesPlacement)
}

func (r *record) raise(t term) {
	if t > r.term {
		r.term, r.vote = t, 0
	}
}

// termIn returns the term that stands for t, which is just its count if terms name no placement.
func (m *Model) termIn(t term) term {
	if m.has(TermNamesPlacement) {
		return t
	}
	return term(t.count())
}

// advance stores a higher term. Suspects do that too.
func (m *Model) advance(s *state, r uint8, t term) bool {
	t = m.termIn(t)
	if t == s.records[r].term || !m.mayStore(s, r, t) {
		return false
	}
	s.records[r].raise(t)
	return true
}

// stand stores a candidate's own vote. Nobody hears of the campaign before that.
func (m *Model) stand(s *state, r uint8, c *campaign, t term) bool {
	rec, placement := &s.records[r], t.generation()
	if c.term != 0 || !rec.trusted || !s.placements[placement].has(r) || !m.advance(s, r, t) {
		return false
	}
	rec.vote = rec.vote.with(rec.node)
	*c = campaign{log: rec.log, term: rec.term, candidate: r, placement: placement, votes: set(0).with(r)}
	return true
}

// vote stores a vote, which reaches every worker of the candidate's node.
func (m *Model) vote(s *state, r uint8, c *campaign) bool {
	rec, node := &s.records[r], s.records[c.candidate].node
	switch {
	case c.term == 0 || rec.node == node || !m.mayStore(s, r, c.term):
		return false
	case !rec.trusted && m.has(SuspectsDoNotVote):
		return false
	case c.log < rec.log || rec.term == c.term && rec.vote.without(node) != 0:
		return false
	}
	rec.raise(c.term)
	rec.vote = rec.vote.with(node)
	for i := range s.campaigns {
		hearer := &s.campaigns[i]
		if hearer.term == c.term && s.records[hearer.candidate].node == node && !hearer.won {
			hearer.votes = hearer.votes.with(r)
		}
	}
	return true
}

// win is the ballot. Its reads all begin after the votes have arrived, and an epoch never
// comes back. So if they succeed at all they would have done at once, and one step will do.
// The votes whose epochs have changed are gone by now: see endEpoch.
func (m *Model) win(s *state, c *campaign) bool {
	votes := c.votes
	if m.has(VotesAreConfirmed) {
		votes &= s.placements[c.placement]
	}
	if s.nodesOf(votes).size() < m.quorum() || !votes.has(c.candidate) && m.has(OwnVoteIsConfirmed) {
		return false
	}
	c.won, c.votes = true, 0
	return true
}

// acknowledge stores a leader's log. The leader's own copy is one like any other.
func (m *Model) acknowledge(s *state, r uint8, c *campaign) bool {
	rec := &s.records[r]
	if !c.won || !m.mayStore(s, r, c.term) || !rec.trusted && m.has(SuspectsDoNotAcknowledge) {
		return false
	}
	rec.raise(c.term)
	rec.log = c.log.with(c.term)
	c.acks = c.acks.with(rec.node)
	if c.committed || c.acks.size() >= m.quorum() {
		c.committed, c.acks = true, 0
	}
	return true
}

// judge compares every leader with the records, and with each later leader.
func (m *Model) judge(s *state) {
	if m.has(TermNamesPlacement) && m.oldPlacementLives(s) {
		s.violation = TwoLiveRecords
	}
	for i := range s.campaigns {
		early := &s.campaigns[i]
		if !early.won {
			continue
		}
		if early.committed && m.mayElectWithout(s, early.term) {
			s.violation = LostWrite
		}
		for j := range s.campaigns {
			switch late := &s.campaigns[j]; {
			case i == j || !late.won || late.term < early.term:
			case late.term.count() <= early.term.count():
				s.violation = TwoLeaders
			case early.committed && !late.log.holds(early.term):
				s.violation = LostWrite
			case early.committed && late.committed:
				m.readStoredTerms(s, early)
			}
		}
	}
}

// oldPlacementLives reports whether a record is trusted though a placement from before
// it was born has a trusted majority that has yet to leave that placement's terms.
func (m *Model) oldPlacementLives(s *state) bool {
	var youngest generation
	for r := range s.those(s.existing(), isTrusted).all {
		youngest = max(youngest, s.records[r].born)
	}
	for g := range youngest {
		unaware := s.those(s.placements[g], func(r *record) bool { return r.trusted && r.term.generation() <= g })
		if unaware.size() >= m.quorum() {
			return true
		}
	}
	return false
}

// mayElectWithout reports whether a majority of the records are trusted and lack a term's entry.
func (m *Model) mayElectWithout(s *state, t term) bool {
	lacking := s.those(s.placements[s.newest], func(r *record) bool { return r.trusted && !r.log.holds(t) })
	return lacking.size() >= m.quorum()
}

// readStoredTerms has a deposed leader try to confirm a read that arrived just after its
// successor's commit. It reads each record at whichever moment suits it best.
func (m *Model) readStoredTerms(s *state, c *campaign) {
	placement := c.placement
	if !m.has(ReadsUseTermsPlacement) {
		placement = s.records[c.candidate].born
	}
	for r := range s.placements[placement].all {
		rec := &s.records[r]
		if rec.term <= c.term && (rec.trusted || !m.has(SuspectsConfirmNoRead)) {
			c.agreeing = c.agreeing.with(r)
		}
	}
	if c.agreeing.size() >= m.quorum() {
		s.violation = StaleRead
	}
}
