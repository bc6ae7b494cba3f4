// Package bucket is an abstract model of the fence in package store/bucket: of how one owner of a shard's log
// shuts out the last, with nothing but conditional writes. See journal/decisions/bucket.md.
//
// Each slot adds one write to those that it repeats. The window is two slots. The adversary has the rest:
//
//   - A slot that has been sent lands at any time and any number of times, even after it has been deleted.
//   - Its answer comes however late, or never.
//   - An owner's check of the head is made as early as it may be, and any owner may then pause for good or for a while.
//   - A listing may name any slot that has data, or none.
//
// It has no blobs, and no process that is resumed from an image of its memory.
package bucket

import (
	"github.com/ferrybook/mayfly/internal/verify/model/search"
)

// A Rule is one that the fence cannot do without, or a set of them.
type Rule uint16

const (
	SlotsAreCreatedOnce   Rule = 1 << iota // If-None-Match
	HeadIsCompared                         // If-Match, for a checkpoint
	SlotRepeatsTheRest                     // all that is unconfirmed
	WindowIsKept                           // no slot is sent far beyond the highest that is confirmed
	WholeWindowIsSealed                    // and not one slot fewer
	SealingGoesOnPastData                  // that it meets
	SealsAreKept                           // by the collector
	CheckpointComesFirst                   // and the deletions after it
	ReadsCheckTheHead                      // after they have come
	ReadsShowOnlyConfirmed
)

// A Violation is a broken promise.
type Violation string

const (
	LostWrite  Violation = "the owner lacks a write that was acknowledged, or shown"
	StaleRead  Violation = "a read lacks such a write"
	BrokenBase Violation = "the owner needs a slot that is not there"
)

const window, maxOwners, maxWrites, maxSlots = 2, 3, 5, maxWrites + window + 1

// A Model is a protocol, and how many slots each owner in turn may send.
type Model struct {
	Without Rule
	Writes  []uint8
}

// writes is a set of them, each named by its owner and the first slot that has it.
type writes uint16

// between returns those of an owner's slots after one, up to another.
func between(owner, after, last uint8) writes { return (1<<last - 1<<after) << (owner * maxWrites) }

type kind uint8

const (
	absent kind = iota
	data
	seal
)

type head struct {
	owner      uint8  // of the latest run
	log, slot  uint8  // where the log goes on from the checkpoint
	checkpoint writes // what that holds
}

type phase uint8

const (
	unborn phase = iota
	sealing
	replaying
	serving
)

type owner struct {
	phase phase
	head  head // that it last wrote

	last, sealed uint8 // while it takes over: the last data that it knows of, and a bit for each seal after that

	inherited       writes
	sent, confirmed uint8
	base            [maxSlots]uint8 // of each slot that it has sent
	landed          uint8           // a bit for each whose answer may yet come
}

type state struct {
	head   head
	logs   [maxOwners][maxSlots]kind
	owners [maxOwners]owner
	known  writes // to a client
	broken Violation
}

type verb string

const (
	send    verb = "sends its next slot"
	land    verb = "has a slot land"
	hear    verb = "hears that a slot has landed"
	read    verb = "answers a read"
	publish verb = "publishes a checkpoint"
	collect verb = "deletes a slot of its own"
	sweep   verb = "deletes the earlier logs"
	raise   verb = "raises the run"
	list    verb = "finds a slot in a listing"
	putSeal verb = "seals a slot"
	replay  verb = "replays the log"
	begin   verb = "publishes its first checkpoint"
)

// A Step is one thing that an owner does.
type Step struct {
	Owner uint8
	Verb  verb
	Slot  uint8
}

// Search visits every state, or stops at the first broken promise.
func (m Model) Search() (v Violation, story []Step, states int) {
	space := search.Space[state, Step]{Take: m.take, Wanted: func(s *state) bool { v = s.violation(); return v != "" }}
	space.Start.owners[0].phase = serving
	for i := range uint8(len(m.Writes)) {
		for _, verb := range []verb{send, read, publish, sweep, raise, replay, begin} {
			space.Steps = append(space.Steps, Step{i, verb, 0})
		}
		for slot := uint8(1); slot < maxSlots; slot++ {
			for _, verb := range []verb{land, hear, collect, list, putSeal} {
				space.Steps = append(space.Steps, Step{i, verb, slot})
			}
		}
	}
	story, states = space.Exhaust()
	return v, story, states
}

func (s *state) violation() Violation {
	o := &s.owners[s.head.log]
	if s.broken == "" && s.known&^(o.inherited|between(s.head.log, 0, o.sent)) != 0 {
		return LostWrite
	}
	return s.broken
}

func (m Model) keeps(r Rule) bool { return m.Without&r == 0 }

func (m Model) take(s *state, st Step) bool {
	if s.owners[st.Owner].phase == serving {
		return m.serve(s, st.Owner, st.Verb, st.Slot)
	}
	return m.takeOver(s, st.Owner, st.Verb, st.Slot)
}

func (m Model) serve(s *state, i uint8, v verb, slot uint8) bool {
	o := &s.owners[i]
	switch stored := &s.logs[i][slot]; {
	case v == send && s.head == o.head && o.sent < m.Writes[i] && (o.sent < o.confirmed+window || !m.keeps(WindowIsKept)):
		o.sent++
		o.base[o.sent] = o.confirmed
	case v == land && slot <= o.sent && (*stored != seal || !m.keeps(SlotsAreCreatedOnce)):
		if *stored = data; slot > o.confirmed {
			o.landed |= 1 << slot
		}
	case v == hear && o.landed&(1<<slot) != 0:
		o.confirmed, o.landed = slot, o.landed&^(2<<slot-1)
		s.known |= between(i, 0, slot)
	case v == read && (s.head == o.head || !m.keeps(ReadsCheckTheHead)):
		shown := o.inherited | between(i, 0, o.confirmed)
		if !m.keeps(ReadsShowOnlyConfirmed) {
			shown |= between(i, 0, o.sent)
		}
		if s.known&^shown != 0 {
			s.broken = StaleRead
		}
		s.known |= shown
	case v == publish:
		return m.publish(s, i)
	case v == collect && (*stored == data || !m.keeps(SealsAreKept)) && (slot <= o.head.slot || slot <= o.confirmed && !m.keeps(CheckpointComesFirst)):
		*stored = absent
	case v == sweep:
		for earlier := range i {
			for slot, stored := range s.logs[earlier] {
				if stored == data || !m.keeps(SealsAreKept) {
					s.logs[earlier][slot] = absent
				}
			}
		}
	default:
		return false
	}
	return true
}

func (m Model) publish(s *state, i uint8) bool {
	o := &s.owners[i]
	if s.head != o.head && m.keeps(HeadIsCompared) {
		return false
	}
	o.head = head{i, i, o.confirmed, o.inherited | between(i, 0, o.confirmed)}
	s.head = o.head
	return true
}

func (m Model) takeOver(s *state, i uint8, v verb, slot uint8) bool {
	o := &s.owners[i]
	log, seals := &s.logs[o.head.log], uint8(window)
	if !m.keeps(WholeWindowIsSealed) {
		seals--
	}
	switch {
	case v == raise && o.phase == unborn && s.head.owner == i-1:
		s.head.owner = i
		o.phase, o.head, o.last = sealing, s.head, s.head.slot
	case v == list && o.phase == sealing && o.sealed == 0 && slot > o.last && log[slot] == data:
		o.last = slot
	case v == putSeal && o.phase == sealing && slot > o.last && slot <= o.last+seals:
		if log[slot] == data && m.keeps(SealingGoesOnPastData) {
			o.last, o.sealed = slot, 0
			break
		}
		if o.sealed |= 1 << (slot - o.last - 1); log[slot] == absent {
			log[slot] = seal
		}
	case v == replay && o.phase == sealing && o.sealed == 1<<seals-1:
		return m.replay(s, o)
	case v == begin && o.phase == replaying && m.publish(s, i):
		o.phase = serving
	default:
		return false
	}
	return true
}

// replay follows the bases from the last data to the checkpoint.
func (m Model) replay(s *state, o *owner) bool {
	log, found := o.head.log, o.head.checkpoint
	for slot := o.last; slot > o.head.slot; slot = s.owners[log].base[slot] {
		if s.logs[log][slot] != data {
			if s.head != o.head {
				return false // a later owner has deleted it
			}
			s.broken = BrokenBase
		}
		if found |= between(log, slot-1, slot); m.keeps(SlotRepeatsTheRest) {
			found |= between(log, s.owners[log].base[slot], slot)
		}
	}
	o.phase, o.inherited, o.last, o.sealed = replaying, found, 0, 0
	return true
}
