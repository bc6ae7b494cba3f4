package rsm

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A timer whose command hangs, or ends the process, would take each new leader in turn, and leave no word of itself.
// So a leader that finds a timer overdue first commits an entry without it. A later leader can then count, in its replay,
// those that came so far and fired nothing. After two it fires one timer an entry, and after three it puts the first off, as if it had panicked.

const suspectAfter = 2

// A vigil is the last entry with a stamp that a term has logged.
type vigil struct {
	term uint64
	at   int64
}

// noteVigil is told of each entry that is replayed.
func (s *State) noteVigil(term uint64, b state.Batch) {
	for _, c := range b.Commands {
		// One that has fired by itself, and done no harm, leaves the suspicion to the next.
		if c.Due != 0 && (len(c.Body) > 0 || s.lostSince(c.Due) < suspectAfter) {
			s.vigils = nil
		}
	}
	if b.Stamp != 0 && s.applied.Timer != 0 {
		s.vigils = slices.DeleteFunc(s.vigils, func(v vigil) bool { return v.term == term })
		s.vigils = append(s.vigils[max(len(s.vigils)-suspectAfter, 0):], vigil{term, s.applied.At})
	}
}

// lostSince returns how many leaders have come as far as a time, and gone.
func (s *State) lostSince(due int64) (lost int) {
	for _, v := range s.vigils {
		if v.at >= due {
			lost++
		}
	}
	return lost
}

// FirstDue returns the time of the first timer that NeedsEntry has found, or 0.
func (s *State) FirstDue() int64 {
	if len(s.firing) == 0 {
		return 0
	}
	return s.firing[0].Due
}

// FiredSingly returns the log index of the last timer that had to be fired by itself, or 0. That must be committed before the next is fired.
func (s *State) FiredSingly() uint64 { return s.firedSingly }

// suspectFirst decides what becomes of the first timer that is due.
func (s *State) suspectFirst() {
	first := &s.firing[0]
	lost := s.lostSince(first.Due)
	s.singly = s.singly || lost >= suspectAfter
	if lost > suspectAfter || lost == suspectAfter && len(s.firing) == 1 {
		first.Body = putOff
	}
	s.vigils = nil
}
