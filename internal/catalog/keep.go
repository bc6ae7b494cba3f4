package catalog

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// This file is the one rule for all that delete records or give up disks: the eraser, the sweep, a damaged shard, a
// drain and `safe-to destroy`. A record is kept while its route's group, a move or a predecessor may need it. It goes
// only on the catalog's own word that it has been given up, and never for want of an answer. See docs/internals/deleters.md.

// A Use is what a record is kept for.
type Use uint8

const (
	ForGroup       Use = iota + 1 // the route's present one, which may be pending
	ForMove                       // it is coming, or the record that replaces it has yet to rejoin
	ForPredecessor                // it may have a log that no other has, and is never refilled
)

// A Kept record is one whose loss would cost something.
type Kept struct {
	Group group.ID
	group.Record
	For Use
}

// Kept lists the records that a route may need.
func (e Entry) Kept() (kept []Kept) {
	if !e.holdsName() {
		return nil
	}
	add := func(g group.Group, use Use) {
		for _, n := range g.Nodes() {
			kept = append(kept, Kept{g.ID, g.Record(n), use})
		}
	}
	if add(e.Group, ForGroup); e.Coming.Node != 0 {
		kept = append(kept, Kept{e.ID, e.Coming, ForMove})
	}
	for _, p := range e.Predecessors {
		if !p.Dropped {
			add(p.Group, ForPredecessor)
		}
	}
	for _, l := range e.Leftovers {
		switch {
		//guard:shard-is-not-empty-until-its-moves-have-finished false
		case e.mayInherit(l):
			kept = append(kept, Kept{l.Group, l.Record, ForMove})
		case e.mayHaveLog(l):
			kept = append(kept, Kept{l.Group, l.Record, ForPredecessor})
		}
	}
	return kept
}

// mayInherit reports whether the joining record may yet need a leftover. One from before its node's last finished move could have been erased since.
func (e Entry) mayInherit(l Leftover) bool {
	return l.Group == e.ID && l.Node == e.Joining && l.Born >= e.Rejoined
}

// mayHaveLog reports whether a leftover was once a record of a predecessor that is kept. That has lost most of its later ones.
func (e Entry) mayHaveLog(l Leftover) bool {
	p, ok := e.Predecessor(l.Group)
	//guard:predecessor-keeps-what-its-moves-left !p.Dropped => false
	return ok && !p.Dropped && l.Born < p.Born[l.Node-1]
}

// Earlier returns the records that one of a route's groups had before its moves, and that have yet to be erased.
func (e Entry) Earlier(g group.Group) (records []group.Record) {
	for _, l := range e.Leftovers {
		if l.Group == g.ID && l.Born < g.Born[l.Node-1] {
			records = append(records, l.Record)
		}
	}
	return records
}

// PredecessorOn returns a predecessor that would lose a record with a shard's disk, or 0. A route that is being deleted has none.
func (e Entry) PredecessorOn(shard int) group.ID {
	for _, k := range e.Kept() {
		if k.For == ForPredecessor && k.Shard == shard && e.Stage <= Live {
			return k.Group
		}
	}
	return 0
}

// Erasable returns the leftovers that nothing needs, as far as the catalog can tell. Those of a live
// group must also wait while that lacks most of its records, since they may then have its last log.
func (e Entry) Erasable() []Leftover {
	return slices.DeleteFunc(slices.Clone(e.forgettable()), func(l Leftover) bool { return e.Stage == Live && e.mayHaveLog(l) })
}

// forgettable returns the leftovers that opForget takes, which can never change. Until a new record has rejoined, it may need
// the old one. So may a successor. And until a group is live, the copies may still list the one that it was placed instead of.
func (e Entry) forgettable() []Leftover {
	//guard:old-record-is-kept-until-new-one-has-rejoined false
	if e.Stage == Live && e.Joining != 0 || e.Stage == Pending {
		return nil
	}
	return e.Leftovers
}

// Needed counts the records on each shard that are kept. Those that only wait to be erased are left out.
func Needed(entries []Entry) map[int]int {
	counts := map[int]int{}
	for _, e := range entries {
		for _, k := range e.Kept() {
			counts[k.Shard]++
		}
	}
	return counts
}

// HasGivenUp reports whether the entry says that a record, which it may list no more, is never needed again. That
// it lacks the record is not enough: restored disks may be later than the restored list. As with Erasable, a live group has a say too.
func (e Entry) HasGivenUp(id group.ID, r group.Record) bool {
	_, isPredecessor := e.Predecessor(id)
	switch {
	case !slices.Contains(e.ids(), id):
		return false
	case e.Stage != Live || isPredecessor:
		return e.Stage >= Deleted
	case id == e.ID:
		return e.Joining == 0 && r.Born < e.Born[r.Node-1]
	}
	return true
}

// ids returns those of all the groups that the route is known to have had.
func (e Entry) ids() []group.ID {
	ids := append([]group.ID{e.ID, e.RouteID()}, e.Former...)
	for _, p := range e.Predecessors {
		ids = append(ids, p.ID)
	}
	return ids
}

// maxFormer bounds an entry's size. Beyond it the oldest is forgotten.
const maxFormer = 2 * MaxPredecessors

// giveUp notes a predecessor that is to be listed no more.
func (e *Entry) giveUp(id group.ID) {
	if id != e.RouteID() {
		e.Former = append(e.Former[max(len(e.Former)+1-maxFormer, 0):], id)
	}
}

// RoutesByID decodes every entry, and returns the number of each group's route.
func (l *List) RoutesByID() map[group.ID]group.Number {
	routes := map[group.ID]group.Number{}
	for e := range l.All() {
		for _, id := range e.ids() {
			routes[id] = e.Number
		}
	}
	return routes
}
