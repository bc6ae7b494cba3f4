package succession

// mount starts a shard on its other disk. No claim outlives the boot.
func (m *Model) mount(s *state, sh *shard) bool {
	if int(s.mounts) == m.Mounts {
		return false
	}
	s.mounts, s.calm = s.mounts+1, false
	*sh = shard{mounted: sh.away, away: sh.mounted, done: sh.done}
	for g := range sh.away {
		sh.away[g].standing = min(sh.away[g].standing, suspect)
	}
	return true
}

// ask has a worker claim a record that is not trusted, and then ask the registry.
func (m *Model) ask(s *state, sh *shard, g id) bool {
	isLive := s.entry.stage == live && s.entry.current == g
	if r := sh.mounted[g]; !s.wasLive[g] || r.closed || r.standing == trusted || m.has(RegistryIsAsked) && !isLive {
		return false
	}
	sh.mayJoin[g] = true
	return true
}

// join finishes a rejoin, however long ago the registry answered.
func (m *Model) join(s *state, sh *shard, g id) bool {
	if !sh.mayJoin[g] {
		return false
	}
	n, best := s.witnesses(g)
	if n < m.quorum() {
		return false
	}
	sh.put(g, trusted, best)
	return true
}

// witnesses counts the records that are not lost, even closed ones, and returns their best log.
func (s *state) witnesses(g id) (n int, best log) {
	for i := range s.shards {
		if r := s.shards[i].mounted[g]; r.standing != lost {
			n, best = n+1, max(best, r.log)
		}
	}
	return n, best
}

// save commits a write on some shards, which are a majority.
func (m *Model) save(s *state, g id, voters []int) bool {
	if !s.wasLive[g] || int(s.writes) == m.Writes {
		return false
	}
	var l log
	for _, i := range voters {
		r := s.shards[i].mounted[g]
		if r.closed || r.standing != trusted {
			return false
		}
		l = max(l, r.log)
	}
	if s.entry.current != g {
		s.violation |= TwoLedgers
	}
	if s.saved[g]&^l != 0 {
		s.violation |= Forgotten
	}
	s.saved[g], s.writes = l|1<<s.writes, s.writes+1
	for _, i := range voters {
		s.shards[i].put(g, trusted, s.saved[g])
	}
	return true
}

// repair accepts a loss in place, as a protocol without new IDs would.
func (m *Model) repair(s *state) bool {
	if n, _ := s.witnesses(0); m.has(SuccessorHasNewID) || n >= m.quorum() {
		return false
	}
	s.saved[0] = s.best(0)
	for i := range m.Nodes {
		s.shards[i].put(0, trusted, s.saved[0])
	}
	return true
}
