package rsm

import (
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// ErrDiverged means that a machine did not do with an entry what the leader that
// logged it did.
var ErrDiverged = errors.New("the state machine works out other results than were given")

// Replay runs the entry at LogIndex()+1 again, calling decided with the outcome of
// each command in turn. After a miss it returns false, is called again with the same
// entry, and resumes at the command that missed.
//
// The outcomes hold only once it has returned true. After an error the State is no
// longer the group's, and must be closed.
func (s *State) Replay(term uint64, b state.Batch, decided func(state.Outcome)) (done bool, err error) {
	if !s.tree.Ready() {
		return false, nil
	}
	if b.Stamp != 0 {
		if err := s.cfg.Release.Supports(b.Version); err != nil {
			return false, err
		}
	}
	mayDiverge := s.applied.LogIndex < s.mayDiverge
	s.notesStarts = b.NotesStarts
	for s.next < len(b.Commands) {
		if s.cfg.MayReplay != nil && !s.cfg.MayReplay() {
			return false, nil
		}
		c := b.Commands[s.next]
		if hold := s.holds[nameOf(c)]; hold != nil && hold.Waiting() && hold.Long() {
			return false, nil
		}
		o, first := s.try(c, s.under(b))
		if s.tx.txn.Missed() {
			return false, nil
		}
		s.forget(c)
		if o.Status == state.Waiting {
			o.Status, o.Answer = state.Failed, []byte("a command that was carried out now waits")
		}
		if o.Status == state.Failed {
			s.failed()
			if !mayDiverge {
				return false, fmt.Errorf("%w: %s", ErrDiverged, o.Answer)
			}
			first = false // it takes its index, and leaves nothing
		}
		decided(s.take(b, c, o, first))
		s.noteAttempts(c)
	}
	//guard:replay-must-match-digest false
	if len(b.Commands) > 0 && uint64(s.digest) != b.Digest && !mayDiverge {
		return false, s.divergence(b)
	} else if len(b.Commands) > 0 && uint64(s.digest) != b.Digest {
		s.noteDivergence(b)
	}
	if b.Stamp == 0 {
		for _, hold := range s.holds { // a new term may have overwritten what was anticipated
			hold.Release()
		}
		s.holds = nil
	}
	s.finish(term, b)
	s.noteVigil(term, b)
	return true, nil
}

// noteDivergence leaves word in the state that the decisions of the entry b, which has just been run, may have been
// undone: see Contradicts. No other can have been. A command takes one index whatever it does, and every other entry has matched its digest.
func (s *State) noteDivergence(b state.Batch) {
	s.diverged = true
	txn := s.tree.Begin(nil)
	for i := range uint64(len(b.Commands)) {
		txn.Put(divergedKey(s.applied.Index-i), []byte{1})
	}
	txn.Commit()
}

// divergence describes the entry b, all of whose commands have been run.
func (s *State) divergence(b state.Batch) error {
	n := len(b.Commands)
	first := state.DescribeCall(b.Commands[0].Scope, b.Commands[0].ID, s.applied.Index+1-uint64(n))
	if n == 1 {
		return fmt.Errorf("%w, for %s", ErrDiverged, first)
	}
	return fmt.Errorf("%w, for %s, or for one of the %d after it", ErrDiverged, first, n-1)
}

// AcceptDivergence has Replay take the entries up to a log index as this machine works them out,
// whatever was answered before. That breaks the promises, so only an operator may ask
// for it.
func (s *State) AcceptDivergence(logIndex uint64) {
	s.mayDiverge = logIndex
	s.Cover(logIndex)
}
