package succession

import "slices"

// A keeper is what one has in memory of the job that it is doing.
type keeper struct {
	job         job
	group       id // the successor
	ended, from id // while it closes
	log         log
}

type job uint8

const (
	idle job = iota
	closing
	proposing
	copying
)

// order is the operator's command. The catalog ends the live group, whose successor is to take
// its own log, or a predecessor's. An unfinished succession may be given another source.
func (m *Model) order(s *state, from id) bool {
	if !m.has(SuccessorHasNewID) || s.entry.stage != live && s.entry.from == from || !s.wasLive[from] || !m.hasSpareID(s) {
		return false
	}
	s.entry.begin(from)
	s.calm = true
	return true
}

// begin gives the route a successor with a new ID, and no chosen log.
func (e *entry) begin(from id) {
	*e = entry{stage: ended, current: e.current, newest: e.newest + 1, from: from}
}

func (m *Model) hasSpareID(s *state) bool { return int(s.entry.newest)+1 < m.Groups }

// abandon gives up a pending successor, as when its source has vanished. Its ID is never used again.
func (m *Model) abandon(s *state) bool {
	if s.entry.stage != pending || !m.hasSpareID(s) {
		return false
	}
	s.entry.begin(s.entry.from)
	return true
}

// forget ends a keeper's job, as its death does.
func (s *state) forget(k int) bool {
	s.keepers[k] = keeper{}
	for i := range s.shards {
		s.shards[i].done[k], s.shards[i].unchanged[k] = false, false
	}
	return true
}

func (m *Model) allDone(s *state, k int) bool {
	return !slices.ContainsFunc(s.shards[:m.Nodes], func(sh shard) bool { return !sh.done[k] })
}

func (m *Model) beginClosing(s *state, k int) bool {
	early := s.entry.stage == live && !m.has(GroupEndsFirst)
	if s.keepers[k].job != idle || s.entry.stage != ended && !early {
		return false
	}
	s.keepers[k] = keeper{job: closing, group: s.entry.newest, ended: s.entry.current, from: s.entry.from}
	if early {
		s.keepers[k].group++
	}
	if !m.has(LogIsChosenLast) {
		s.keepers[k].log = s.best(s.entry.from)
	}
	return true
}

// closeRecord makes the claim that no bid can beat, on the disk that is mounted.
func (m *Model) closeRecord(s *state, k int, sh *shard) bool {
	if s.keepers[k].job != closing || sh.done[k] {
		return false
	}
	sh.done[k] = true
	if own := s.keepers[k]; m.has(RecordsAreClosed) {
		for _, g := range [...]id{own.ended, own.from} {
			sh.mounted[g].closed, sh.mayJoin[g] = true, false
		}
	}
	return true
}

func (m *Model) choose(s *state, k int) bool {
	own := s.keepers[k]
	if own.job != closing || !m.allDone(s, k) {
		return false
	}
	if own.job = proposing; m.has(LogIsChosenLast) {
		own.log = s.best(own.from)
	}
	s.forget(k)
	s.keepers[k] = own
	return true
}

// propose has the catalog store a choice. The first to arrive wins.
func (m *Model) propose(s *state, k int) bool {
	own := s.keepers[k]
	if own.job != proposing || s.entry.stage != ended || s.entry.newest != own.group {
		return false
	}
	s.entry.stage, s.entry.chosen = pending, own.log
	return s.forget(k)
}

// beginCopying reads the successor's records and the chosen log, and hears that the successor is still pending.
func (m *Model) beginCopying(s *state, k int) bool {
	e := s.entry
	if s.keepers[k].job != idle || e.stage != pending {
		return false
	}
	if !m.has(ChoiceIsStored) {
		e.chosen = s.best(e.from)
	}
	if e.chosen != 0 && !slices.ContainsFunc(s.shards[:], func(sh shard) bool { return sh.mounted[e.from].log == e.chosen }) {
		return false
	}
	s.keepers[k] = keeper{job: copying, group: e.newest, log: e.chosen}
	for i := range m.Nodes {
		sh := &s.shards[i]
		sh.done[k] = sh.mounted[e.newest].standing != lost
		sh.unchanged[k] = !sh.done[k]
	}
	return true
}

func (m *Model) copyRecord(s *state, k int, sh *shard) bool {
	own := s.keepers[k]
	if own.job != copying || sh.done[k] || sh.mounted[own.group].closed || m.has(LateWritersAreFenced) && !sh.unchanged[k] {
		return false
	}
	sh.put(own.group, suspect, own.log)
	sh.done[k], sh.unchanged[k] = true, false
	return true
}

// fence notes the records that a step has written since keepers read them.
func (s *state) fence(before *state) {
	for k, own := range s.keepers {
		for i := range s.shards {
			if sh := &s.shards[i]; sh.mounted[own.group] != before.shards[i].mounted[own.group] {
				sh.unchanged[k] = false
			}
		}
	}
}

// activate has the catalog make the successor live.
func (m *Model) activate(s *state, k int) bool {
	own := s.keepers[k]
	if own.job != copying || !m.allDone(s, k) || s.entry.stage != pending || s.entry.newest != own.group {
		return false
	}
	for i := range s.shards {
		if r := s.shards[i].mounted[own.group]; r.standing != lost && r.log != own.log {
			s.violation |= RecordsDiffer
		}
	}
	if s.calm && s.best(s.entry.from)&^own.log != 0 {
		s.violation |= LeftBehind
	}
	s.entry = entry{current: own.group, newest: own.group}
	s.wasLive[own.group], s.saved[own.group], s.calm = true, own.log, false
	return s.forget(k)
}
