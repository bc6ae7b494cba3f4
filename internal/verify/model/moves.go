package model

// move has the registry list a new, empty record in r's place. Nobody is told, least of all r.
// Here moves may overlap, though the catalog lets a group have only one at a time.
func (m *Model) move(s *state, r uint8) bool {
	if int(s.newest) == m.Moves || !s.placements[s.newest].has(r) {
		return false
	}
	next, old := maxNodes+uint8(s.newest), s.records[r]
	s.newest++
	s.placements[s.newest] = s.placements[s.newest-1].without(r).with(next)
	if !m.has(NewRecordRejoins) {
		old.born, old.rejoin = s.newest, rejoin{}
		s.records[next] = old
		return true
	}
	s.records[next] = record{node: old.node, born: s.newest, term: m.termIn(s.newest.firstTerm()), lost: true, whole: true, replaces: set(0).with(r)}
	s.joining, s.needed = s.joining.without(r).with(next), s.needed.with(r)
	return true
}

// inherit has a new record close the one that it replaces, and take what that holds.
func (m *Model) inherit(s *state, r uint8) bool {
	heir := &s.records[r]
	for i := range heir.replaces.all {
		old := &s.records[i]
		count := max(heir.term.count(), old.term.count()) + 1
		if count > m.Terms {
			return false
		}
		heir.term, heir.rejoin = heir.term.generation().firstTerm()+term(count), rejoin{}
		heir.log, heir.lost, heir.harmed, heir.replaces = old.log, old.lost, old.harmed, old.replaces
		if heir.whole = heir.whole && !old.lost; !old.lost {
			heir.voucher = set(0).with(i)
		}
		if m.has(OldRecordIsClosed) {
			old.closed, old.whole, old.trusted, old.rejoin = true, old.trusted || old.closed && old.whole, false, rejoin{}
		}
		return true
	}
	return false
}

// vouched reports whether r counts as a trusted witness in its own rejoin.
func (m *Model) vouched(s *state, r uint8) bool {
	whole := func(r *record) bool { return r.whole || !m.has(OnlyWholeRecordsVouch) }
	return whole(&s.records[r]) && s.those(s.records[r].voucher, whole) != 0
}

// enter takes a record to a placement, if it is in an earlier one.
func (m *Model) enter(s *state, r uint8, g generation) bool {
	t := s.records[r].term
	if t.generation() >= g || !m.has(TermNamesPlacement) {
		return true
	}
	if m.has(PlacementRaisesTerm) {
		t++
	}
	return t.count() <= m.Terms && m.advance(s, r, g.firstTerm()+term(t.count()))
}

// leadsCatalogOn reports whether r is the new record of a group that has no registry to ask.
func (m *Model) leadsCatalogOn(s *state, r uint8) bool {
	return m.Catalog && s.joining.has(r) && m.has(CatalogElectsFirst)
}

// harm returns how many of a placement's nodes are harmed, and whether any is unseen. Until a new
// record has rejoined, its node is harmed with any record that it may need.
func (s *state) harm(placement set) (nodes int, unseen bool) {
	if placement == s.placements[s.newest] {
		placement |= s.needed
	}
	harmed := s.those(placement, func(r *record) bool { return r.harmed })
	return s.nodesOf(harmed).size(), s.those(harmed, isLost) != harmed
}
