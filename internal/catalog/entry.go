package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// An Entry is a group as the catalog lists it.
type Entry struct {
	group.Group
	Stage    Stage    `json:"stage"`
	Revision Revision `json:"revision,string"`
}

// A Revision numbers a change to the catalog. Of two entries that disagree, the one
// with the higher revision is right, wherever each was found.
type Revision uint64

// A Stage is how far a group has come in its life. It only rises.
type Stage uint8

const (
	Pending  Stage = iota + 1 // its records are being created, and nobody may run it
	Live                      // it may run, and an empty record is a lost one
	Deleting                  // it is not found, but holds its name while it might still answer
	Deleted                   // most of its records are erased, and its name is free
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

// A list holds the newest entry that it has been given for each number, and for each name.
type list struct {
	byNumber map[group.Number]Entry
	byName   map[string]Entry // only of those that hold their names
}

func newList() list { return list{map[group.Number]Entry{}, map[string]Entry{}} }

// listOf merges entries into a new list.
func listOf(entries []Entry) list {
	l := newList()
	for _, e := range entries {
		l.merge(e)
	}
	return l
}

// merge takes an entry in place of those that it overrules, and reports whether it was news.
func (l list) merge(e Entry) bool {
	earlier := l.byNumber[e.Number]
	if earlier.Revision >= e.Revision {
		return false
	}
	namesake, named := l.byName[e.Name]
	if e.holdsName() && namesake.Revision > e.Revision {
		return false
	}
	if earlier.holdsName() {
		delete(l.byName, earlier.Name)
	}
	if e.holdsName() {
		if named {
			delete(l.byNumber, namesake.Number)
		}
		l.byName[e.Name] = e
	}
	l.byNumber[e.Number] = e
	return true
}

// entries returns the entries in order of number.
func (l list) entries() []Entry {
	return slices.SortedFunc(maps.Values(l.byNumber), func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
}

func highestRevision(entries []Entry) (highest Revision) {
	for _, e := range entries {
		highest = max(highest, e.Revision)
	}
	return highest
}
