package rsm

import (
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// maxDraftMemory is the bytes of changes and answers at which an entry takes no more
// commands. A checkpoint can fall only between entries.
const maxDraftMemory = 1 << 20

// A Draft is the entry that a leader is making. Each command is run as it is added,
// so the state runs ahead of what is committed. Its owner must give no outcome, no
// query's answer and no snapshot to anyone until the entry is committed, and must
// close the State if it never is.
type Draft struct {
	state.Batch
	// SavesRoom has a new command refused as Overloaded, unless it makes room or ends what is under way.
	SavesRoom bool

	state    *State
	answered int // bytes
}

// Draft begins the entry at LogIndex()+1, under a version of the machine. The State
// must answer no query until the draft is closed. A draft with no commands may instead be dropped.
func (s *State) Draft(stamp int64, version uint32) Draft {
	return Draft{Batch: state.Batch{Stamp: stamp, Version: version}, state: s}
}

// OutgrownReason is why an outgrown state fails a write.
const OutgrownReason = "the group holds as much as one can, and takes only commands that retire a scope or delete a range"

// NoRoomReason marks a write that is Overloaded because the draft saves room.
const NoRoomReason = "the disks are nearly full"

// Add runs c and adds it to the entry. A command that misses, or whose outcome is
// Failed, Overloaded or Waiting, changes nothing and stays out, so the log holds only commands
// that a machine has been seen to get through. The outcome has yet to be made Complete.
func (d *Draft) Add(c state.Command) (o state.Outcome, ok bool) {
	s, name := d.state, nameOf(c)
	if !s.tree.Ready() {
		return state.Outcome{}, false
	}
	if o, refused := farOff(c, max(s.applied.At, d.Stamp)); refused {
		return o, true
	}
	if c.Is(state.Message) && !s.admits(c.Envelope, d.Version) {
		return state.Outcome{Status: state.Overloaded}, true
	}
	first := false
	s.notesStarts = true
	hold, refusal := s.attempt(s.holds[name], func(txn *lsm.Txn) {
		o, first = s.decide(txn, c, s.under(d.Batch))
		s.prefetchQuotation(o)
	})
	if hold != nil {
		s.holds.put(name, hold)
		return state.Outcome{}, false
	}
	s.forget(c)
	switch {
	case refusal != nil: // only a machine reads too much, and only with no miss before, so the write has not been saved
		return refused(refusal), true
	case o.Status == state.Failed:
		s.failed()
		return o, true
	//guard:reply-or-recheck-over-a-limit-is-not-dropped false
	case o.Status == state.OverLimit && s.tx.settling(): // it has no caller to tell, so its letter must stay
		s.tx.notePanic("it broke a limit: "+state.Breached(o.Answer).String(), nil)
		s.failed()
		return s.tx.outcome(state.Failed, []byte(s.tx.panicked.Error())), true
	case o.Status == state.Waiting:
		return o, true
	case first && o.Sent > 0 && s.backlogged():
		return state.Outcome{Status: state.Overloaded}, true
	case first && s.Outgrown() && s.tx.onlyAdds():
		return state.Outcome{Status: state.Failed, Answer: []byte(OutgrownReason)}, true
	//guard:low-disks-take-no-new-data d.SavesRoom => false
	case first && d.SavesRoom && s.tx.onlyAdds():
		return state.Outcome{Status: state.Overloaded, Answer: []byte(NoRoomReason)}, true
	case first && s.tx.cutting && s.tree.Overcut():
		return state.Outcome{Status: state.Overloaded}, true
	}
	before := s.tree.Unflushed()
	o = s.take(d.Batch, c, o, first)
	d.Commands = append(d.Commands, c)
	d.Weight += max(s.tree.Unflushed()-before, 0)
	d.NotesStarts = d.NotesStarts || len(s.tx.begun) > 0 || s.tx.movedTimer
	d.answered += len(o.Answer)
	return o, true
}

// onlyAdds reports whether a command neither makes room, nor ends what is under way.
func (t *tx) onlyAdds() bool { return !t.retiring && !t.cutting && !t.settling() }

// Full reports whether the entry should take no more commands.
func (d *Draft) Full() bool { return d.Weight+d.answered >= maxDraftMemory }

// Leap makes the entry one that takes the index to a floor. No command may be added, before or after.
func (d *Draft) Leap(floor uint64) { d.state.digest = digest(floor) }

// Close ends the entry, and returns it. The State must have loaded its snapshot, as it
// has once any command has been added or any entry replayed.
func (d *Draft) Close(term uint64) state.Batch {
	d.Digest = uint64(d.state.digest)
	d.state.finish(term, d.Batch)
	return d.Batch
}

// forget lets go of what has been fetched for a command that missed.
func (s *State) forget(c state.Command) {
	s.holds[nameOf(c)].Release()
	s.holds.remove(nameOf(c))
}
