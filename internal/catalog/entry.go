package catalog

import (
	"cmp"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// An Entry is a route as the catalog lists it: its present group, and those that it has had before.
type Entry struct {
	group.Group
	Stage    Stage    `json:"stage"`
	Revision Revision `json:"revision,string"`

	// From is the predecessor whose log the group begins with, or 0 if it is the route's first.
	From group.ID `json:"from,string,omitzero"`
	// Least is where that log ended when an operator agreed to it. No log that ends earlier is chosen.
	Least LogEnd `json:"least,omitzero"`
	// Source is that log. It is nil until the predecessor's records are closed, and then never changes.
	Source       *group.Source `json:"source,omitempty"`
	Predecessors []Predecessor `json:"predecessors,omitempty"` // oldest first
	// Former has the IDs of predecessors that have been given up, but for First. A disk that was away may still have their records.
	Former []group.ID `json:"former,omitempty"`

	// These are about moves of its records: see move.go.
	Planned   group.Generation `json:"planned,omitempty"`   // the highest that a move has been given
	Coming    group.Record     `json:"coming,omitzero"`     // is being prepared, and is no part of the group yet
	Joining   group.Node       `json:"joining,omitempty"`   // has a new record, which may have yet to rejoin
	Rejoined  group.Generation `json:"rejoined,omitempty"`  // that node needs no record that was born before this
	Leftovers []Leftover       `json:"leftovers,omitempty"` // oldest first
}

// A LogEnd is the last entry of a log. An empty log has the zero LogEnd.
type LogEnd struct {
	Term     uint64 `json:"term"`
	Position uint64 `json:"position"`
}

// EndOf returns where a source ends.
func EndOf(s group.Source) LogEnd { return LogEnd{s.LastTerm, s.Last} }

// Compare orders two logs of one group by how up to date they are.
func (a LogEnd) Compare(b LogEnd) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Position, b.Position))
}

// A Predecessor is a group that has ended. It never serves again, and its records stay until it is dropped.
type Predecessor struct {
	group.Group
	EndedAt int64 `json:"ended_at"`          // in Unix milliseconds
	Dropped bool  `json:"dropped,omitempty"` // its records are being erased
}

// Succeeding reports whether the route is between two groups.
func (e Entry) Succeeding() bool { return e.Stage == Pending && e.From != 0 }

// Predecessor returns the predecessor with an ID.
func (e Entry) Predecessor(id group.ID) (Predecessor, bool) {
	for _, p := range e.Predecessors {
		if p.ID == id {
			return p, true
		}
	}
	return Predecessor{}, false
}

// Ended returns the latest predecessor that is not dropped. While the route is Succeeding, that is the last to have served,
// or a successor that was replaced after the records of that one had been closed.
func (e Entry) Ended() group.Group {
	for _, p := range slices.Backward(e.Predecessors) {
		if !p.Dropped {
			return p.Group
		}
	}
	return group.Group{}
}

// WithRecords returns every group of some entries that may have records: predecessors too, and those that are being erased.
func WithRecords(entries []Entry) (groups []group.Group) {
	for _, e := range entries {
		if e.Stage != Erased {
			groups = append(groups, e.Group)
		}
		for _, p := range e.Predecessors {
			groups = append(groups, p.Group)
		}
	}
	return groups
}

// A Revision numbers a change to the catalog. Of two entries that disagree, the one
// with the higher revision is right, wherever each was found.
type Revision uint64

// A Stage is how far a group has come in its life. It only rises, and a successor starts again at Pending.
type Stage uint8

const (
	Pending  Stage = iota + 1 // its records are being created, and nobody may run it
	Live                      // it may run, and an empty record is a lost one
	Deleting                  // it is not found, but holds its name while it might still answer
	Deleted                   // most of its records are closed, and its name is free
	Erased                    // only the entry is left, to overrule older ones
)

// holdsName reports whether the entry keeps its name from other groups.
func (e Entry) holdsName() bool { return e.Stage >= Pending && e.Stage <= Deleting }

// Groups returns the groups of those entries that are at any of the stages.
func Groups(entries []Entry, stages ...Stage) (groups []group.Group) {
	for _, e := range entries {
		if slices.Contains(stages, e.Stage) {
			groups = append(groups, e.Group)
		}
	}
	return groups
}

func highestRevision(entries []Entry) (highest Revision) {
	for _, e := range entries {
		highest = max(highest, e.Revision)
	}
	return highest
}
