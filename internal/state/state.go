// Package state applies a group's log to a Machine: once for each request ID,
// in one order, at logged time, over data that is fetched only when touched.
package state

import (
	"time"

	"github.com/ferrybook/mayfly/internal/snapshot"
)

// Config is what a State needs.
type Config struct {
	Shelf     *snapshot.Shelf
	Machine   Machine
	Retention time.Duration // how long the history stays readable
	// Wake is told that a fetch has ended, so a call that reported a miss may
	// now succeed. It is never called from within a method of State.
	Wake func()
	// Checkpointed is given each new snapshot, once all of it is on the shelf.
	Checkpointed func(snapshot.Root)
}

// A State is a snapshot and the entries applied since. Methods that return
// ok == false have missed: they changed nothing, and have started the fetches.
type State struct{}

// Open starts to load root's manifest, and then, in the background and within a
// few megabytes, the filters and newest pieces that first calls are likely to need.
func Open(cfg Config, root snapshot.Root) *State { return &State{} }

// Close cancels every fetch and job. No callback runs afterwards.
func (s *State) Close() {}

// Warm reports whether what Open started has been loaded.
func (s *State) Warm() bool { return false }

// Position returns the position of the last log entry that is wholly applied.
func (s *State) Position() uint64 { return 0 }

// Prefetch starts to fetch what c will need, and reports whether it is all here.
func (s *State) Prefetch(c Command) (ok bool) { return false }

// Apply applies the entry at Position()+1, calling decided with the outcome of
// each command in turn. After a miss it is called again with the same entry,
// and resumes at the command that missed. Every command takes one index, and so
// does a batch with a Stamp and no commands. The zero Batch takes none.
func (s *State) Apply(term uint64, b Batch, decided func(i int, o Outcome)) (ok bool) { return false }

// Query answers a read from the state as it is. If the answer would differ at a
// later logged time, until is the earliest such time; otherwise it is 0.
func (s *State) Query(scope string, query []byte) (o Outcome, until int64, ok bool) { return }

// History answers with an encoded Page of the decided commands from an index on.
func (s *State) History(from uint64, limit int) (o Outcome, ok bool) { return }

// Maintain starts a checkpoint, a merge step or a trim of the history if one is
// due and none is running, and carries on while more are due. Only a leader
// calls it: after applying, and about once a second. now is the group's time.
func (s *State) Maintain(now int64) {}
