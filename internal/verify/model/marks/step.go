package marks

import (
	"fmt"
	"slices"
)

// An event's name has a place for each number of its step that it uses.
type event string

const (
	readComes  event = "read %[1]d comes"
	writeComes event = "write %[1]d comes"
	runs       event = "the store carries out call %[1]d"
	leaves     event = "answer %[1]d leaves"
	homeSaves  event = "home saves"
	isTold     event = "machine %[1]d is asked about step %[2]d, and heard"
	saves      event = "machine %[1]d saves"
	delays     event = "an answer of machine %[1]d is delayed"
	arrives    event = "the late answer of machine %[1]d arrives"
	changes    event = "a commit names the second panel"
	departs    event = "machine %[1]d departs"

	crashes     event = "the shard crashes"
	powerFails  event = "the power fails"
	diskLoses   event = "the disk loses a commit"
	homeForgets event = "home forgets"
	forgets     event = "machine %[1]d forgets"
	starts      event = "the shard starts, and %[2]d machines are silent"

	resumes       event = "the machine is resumed at step %[2]d, and other clocks show it"
	resumesUnseen event = "all are resumed at step %[2]d but machine %[1]d"
	accounts      event = "the round after the absence ends"
)

// A Step is an event, with a call or a machine, and a commit.
type Step struct {
	event
	of, at uint8
}

func (st Step) String() string {
	if !slices.Contains([]byte(st.event), '%') {
		return string(st.event) + ";"
	}
	return fmt.Sprintf(string(st.event)+";", st.of, st.at)
}

func (m *Model) steps() (all []Step) {
	others, slots, commits := m.others(), 1, m.Commits+1
	add := func(wanted bool, of, at int, events ...event) {
		for _, e := range events {
			for i := range of * at {
				if wanted {
					all = append(all, Step{e, uint8(i / at), uint8(i % at)})
				}
			}
		}
	}
	if m.Overlap {
		slots = 2
	}
	add(true, slots, 1, leaves, runs, writeComes, readComes)
	add(true, 1, 1, homeSaves)
	add(true, others, commits, isTold)
	add(!m.Coarse, others, 1, saves, delays, arrives)
	add(m.Next.Machines > 0, 1, 1, changes)
	add(m.Departures, others, 1, departs)
	add(m.Restarts > 0, 1, 1, diskLoses, homeForgets, powerFails, crashes)
	add(m.Restarts > 0, others, 1, forgets)
	add(m.Restarts > 0, 1, 4, starts)
	add(m.Resumes, 1, commits, resumes)
	add(m.Resumes, others, commits, resumesUnseen)
	add(m.Resumes, 1, 1, accounts)
	return all
}

func (m *Model) take(s *state, st Step) bool {
	w := &s.others[st.of]
	switch {
	case s.stopped || s.broken != "":
		return false
	case s.down:
		return m.takeWhileDown(s, st, w)
	}
	switch st.event {
	case readComes, writeComes:
		return m.admit(s, st)
	case runs:
		return m.run(s, &s.calls[st.of])
	case leaves:
		return m.answer(s, st.of)
	case homeSaves:
		s.home = m.tellable(s)
	case isTold:
		return m.tell(s, w, st.at)
	case saves:
		w.saved = w.holds
	case delays:
		if w.gone || slices.ContainsFunc(s.others[:], func(o machine) bool { return o.lateHolds != 0 }) {
			return false
		}
		w.lateHolds, w.lateSaved = w.holds, w.saved
	case arrives:
		if w.lateHolds == 0 {
			return false
		}
		m.hear(s, w, w.lateHolds, w.lateSaved, !m.has(RoundsAreDrawn) && s.resumed)
	case changes:
		if s.changed || !m.commit(s) {
			return false
		}
		s.changed, s.changedAt = true, s.disk.step()
	case departs:
		if w.in != first || w.prompt || !s.changed {
			return false
		}
		*w = machine{holds: empty, saved: empty, in: first, gone: true}
	case crashes, powerFails:
		return m.stop(s, st.event == powerFails)
	case resumes, resumesUnseen:
		return m.resume(s, st)
	case accounts:
		return m.account(s)
	default:
		return false
	}
	return true
}

func (m *Model) admit(s *state, st Step) bool {
	if s.calls[st.of].stage != idle || int(s.begun) == m.Calls {
		return false
	}
	s.begun++
	s.calls[st.of] = call{stage: toRead, floor: s.confirmed}
	if st.event == writeComes {
		s.calls[st.of].stage = toWrite
	}
	return true
}

// free ends a call, and with it the use of its round.
func (m *Model) free(s *state, slot int) {
	s.calls[slot] = call{}
	for i := range s.others {
		if m.has(RoundFollowsCall) {
			s.others[i].fresh &^= 1 << slot
		}
	}
}

// next is the disk after one more commit.
func (m *Model) next(s *state) chain {
	if s.wentBack && m.has(TagsAreDrawn) {
		return s.disk<<1 | 1
	}
	return s.disk << 1
}

func (m *Model) commit(s *state) bool {
	if int(s.commits) == m.Commits {
		return false
	}
	s.commits, s.disk = s.commits+1, m.next(s)
	return true
}

func (m *Model) run(s *state, c *call) bool {
	switch {
	case c.stage == toRead:
		c.stage, c.shows = hasRead, s.disk
	case c.stage == toWrite && m.commit(s):
		c.stage, c.shows = hasWritten, s.disk
	default:
		return false
	}
	return true
}

// tellable is the last mark of which a machine may hear.
func (m *Model) tellable(s *state) chain {
	if !m.has(ToldOnceDurable) && s.calls[0].stage == toWrite {
		return m.next(s)
	}
	return s.disk
}

func (m *Model) tell(s *state, w *machine, step uint8) bool {
	last := m.tellable(s)
	if w.gone || step > last.step() {
		return false
	}
	if mark := last.upTo(step); step > w.holds.step() && (m.knows(mark, w.holds) || !m.has(MarkIsKept)) {
		w.holds = mark
	}
	if m.Coarse {
		w.saved = w.holds
	}
	m.hear(s, w, w.holds, w.saved, true)
	return true
}

// hear takes a machine's answer. It is fresh if the shard takes it for that to a question which it has just asked.
func (m *Model) hear(s *state, w *machine, holds, saved chain, fresh bool) {
	if !m.knows(m.tellable(s), holds) {
		m.findBehind(s)
		return
	}
	if !m.has(WitnessSyncs) {
		saved = holds
	}
	if w.acked = max(w.acked, saved.step()); fresh && m.Resumes && (s.resumed || !m.has(RoundFollowsCall)) {
		w.fresh = s.awaited(m)
	}
}

// awaited has a bit for each call that has come, and one for the absence.
func (s *state) awaited(m *Model) (bits uint8) {
	for i, c := range s.calls {
		if c.stage != idle || !m.has(RoundFollowsCall) {
			bits |= 1 << i
		}
	}
	if s.absent {
		bits |= sinceAbsence
	}
	return bits
}

func (m *Model) findBehind(s *state) {
	if s.stopped = true; !s.wentBack {
		s.broken = Condemned
	}
}

// isSaved reports whether a panel has saved a step. A machine that has departed will never be counted in a proof, so none waits for it.
func (m *Model) isSaved(s *state, p Panel, which, step uint8) bool {
	need := p.Saves - 1
	if !m.has(SavedByEnough) {
		need--
	}
	for _, w := range s.others {
		if w.in&which != 0 && (w.acked >= step || w.gone) {
			need--
		}
	}
	return step <= s.cleared || need <= 0 && (s.home.step() >= step || !m.has(SavedAtHome))
}

func (m *Model) isWitnessed(s *state, step uint8) bool {
	if s.changedAt == 0 || step < s.changedAt {
		return m.isSaved(s, m.Panel, first, step)
	}
	handedOver := m.isSaved(s, m.Panel, first, s.changedAt) || s.forgave || !m.has(OldPanelHandsOver)
	if !m.has(NewPanelSaves) {
		return m.isSaved(s, m.Panel, first, step)
	}
	return handedOver && m.isSaved(s, m.Next, second, step)
}

// isFresh reports whether a call's round is over. Any machine's time may run out, but for one that is prompt.
// Rounds matter only once memory has gone back.
func (m *Model) isFresh(s *state, slot uint8) bool {
	heard := func(w machine) bool { return w.fresh&(1<<slot) != 0 }
	awaited := func(w machine) bool { return w.prompt && !heard(w) }
	return !s.resumed || slices.ContainsFunc(s.others[:], heard) && !slices.ContainsFunc(s.others[:], awaited)
}

func (m *Model) answer(s *state, slot uint8) bool {
	c := &s.calls[slot]
	waits := c.stage == hasWritten || m.has(ReadsWait)
	if c.stage < hasRead || s.absent || !m.isFresh(s, slot) || waits && !m.isWitnessed(s, c.shows.step()) {
		return false
	}
	if !c.shows.has(c.floor) {
		s.broken = LostWrite
	}
	if c.shows.has(s.confirmed) {
		s.confirmed = c.shows
	}
	m.free(s, int(slot))
	s.served = s.proved
	return true
}

// forgetAnswers is the end of what the shard has in memory.
func (s *state) forgetAnswers() {
	s.calls, s.cleared, s.absent = [2]call{}, 0, false
	for i := range s.others {
		s.others[i].acked, s.others[i].fresh = 0, 0
	}
}

func (m *Model) stop(s *state, power bool) bool {
	if s.restarts == m.Restarts {
		return false
	}
	s.restarts, s.down = s.restarts+1, true
	s.forgetAnswers()
	for i := range s.others {
		if w := &s.others[i]; power {
			w.holds, w.lateHolds, w.lateSaved = w.saved, 0, 0
		}
	}
	return true
}

func (s *state) goBackTo(step uint8) {
	if s.disk, s.wentBack = s.disk.upTo(step), true; step < s.changedAt {
		s.changedAt = 0
	}
}

func (m *Model) takeWhileDown(s *state, st Step, w *machine) bool {
	mayForget := s.forgot < m.Forget
	switch {
	case st.event == diskLoses && s.disk != empty && !s.resumed:
		s.goBackTo(s.disk.step() - 1)
	case st.event == homeForgets && mayForget && s.home != empty:
		s.home, s.forgot, s.homeForgot = empty, s.forgot+1, true
	case st.event == forgets && mayForget && w.holds != empty:
		w.holds, w.saved, w.wavered, s.forgot = empty, empty, m.Resumes, s.forgot+1
	case st.event == starts:
		m.judge(s, int(st.at))
	default:
		return false
	}
	return true
}

// judges returns the panel by which the disk is judged. Its machine's list may have gone back with its folder.
func (m *Model) judges(s *state) (Panel, uint8) {
	if s.changedAt == 0 || s.homeForgot && !m.has(DiskNamesItsPanel) {
		return m.Panel, first
	}
	return m.Next, second
}

// judge asks only the panel, of which those that would object are the first to be silent.
// A real shard asks every machine, which can only find it behind more often.
func (m *Model) judge(s *state, silent int) {
	p, which := m.judges(s)
	objectors := 0
	for _, w := range s.others {
		if w.in&which != 0 && !m.knows(s.disk, w.holds) {
			objectors++
		}
	}
	behind := objectors > silent || !m.knows(s.disk, s.home)
	for _, w := range s.others {
		if w.in&which != 0 && w.gone && m.has(DepartedCountsSilent) {
			silent++
		}
	}
	spare := m.spare(p)
	if !m.has(FewAreSilent) {
		spare++
	}
	switch s.down, s.homeForgot = false, s.homeForgot && !m.has(DiskNamesItsPanel); {
	case behind:
		m.findBehind(s)
	case silent <= spare && int(s.forgot) <= m.forgetful():
		s.proved = silent == m.beside-1
	case silent == 0 && int(s.forgot) < p.Saves && !s.disk.has(s.confirmed):
		s.broken = Unseen
	default:
		s.rejoin()
	}
	if !m.has(StartWaits) {
		s.cleared = s.disk.step()
	}
	s.forgave = !m.has(DebtOutlivesRestart) && s.changedAt != 0
}

// rejoin ends the boot with no proof. The records then take what they may have lost from the other shards.
func (s *state) rejoin() { s.confirmed = s.confirmed.common(s.disk) }

// resume keeps the calls that the snapshot can have had, and all that the shard can have heard by then.
func (m *Model) resume(s *state, st Step) bool {
	if s.wentBack || st.at > s.disk.step() || s.others[st.of].gone {
		return false
	}
	s.goBackTo(st.at)
	s.home, s.resumed, s.cleared = s.home.upTo(st.at), true, min(s.cleared, st.at)
	for i, c := range s.calls {
		if c.stage != idle && (!s.disk.has(c.floor) || c.stage >= hasRead && !s.disk.has(c.shows)) {
			m.free(s, i)
		}
	}
	for i := range s.others {
		w := &s.others[i]
		switch w.acked, w.fresh = min(w.acked, st.at), w.fresh&^sinceAbsence; {
		case st.event == resumes || w.in == 0:
		case i == int(st.of): // nothing can keep a write of which it has not heard
			w.prompt, s.confirmed = true, s.confirmed.common(w.holds)
		default:
			w.holds, w.saved = w.holds.upTo(st.at), w.saved.upTo(st.at)
		}
	}
	s.forgot, s.absentFrom = s.forgot+1, s.changedAt
	if s.absent = st.event == resumes && m.has(AbsenceIsRestart); st.event == resumesUnseen {
		s.restarts = m.Restarts // so many have gone back that no disk could be proved whole
	}
	return true
}

func (m *Model) account(s *state) bool {
	if !s.absent {
		return false
	}
	p, which := m.judges(s)
	if s.absentFrom == 0 && m.has(AbsenceKeepsItsPanel) {
		p, which = m.Panel, first
	}
	silent, wavered := 0, 0
	for _, w := range s.others {
		switch {
		case w.in&which == 0:
		case w.fresh&sinceAbsence == 0:
			silent++
		case w.wavered && m.has(OnlyThoseThatRanOn):
			wavered++
		}
	}
	excused := silent
	if !m.has(FewAreSilent) {
		excused--
	}
	ranOn := excused+wavered < p.Saves-1
	hasRoom := excused <= max(m.spare(p), 0) && int(s.forgot) <= min(m.forgetful(), p.Saves-1) // beyond that, nothing is promised
	if s.absent = false; ranOn || hasRoom {
		s.proved = silent == m.beside-1
	} else {
		s.forgetAnswers()
		s.rejoin()
	}
	return true
}
