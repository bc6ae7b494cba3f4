package instance

import (
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A restore keeps the cluster's ID if the stores are outside, so the ID cannot tell it from a restart.
// A lineage can: it is a part of an instance's name that a restart keeps, and a restore makes anew.
// Shards name their instance only to callers of its lineage, and a machine stays in its own.
//
// Each restored folder has a random mark, and a new lineage is the marks of a majority of the seeds.
// A crash may have them make another, but two majorities share a seed, and lineages that share a mark
// are the same. So one restore cannot split. A seed that has run gives no mark, so a restore never
// has the lineage of its original.

// NewMark draws the mark of a restored folder.
func NewMark() string { return NewName()[:group.MarkSize] }

// backs reports whether a machine is of a lineage. One with a new folder, or an older program, is of any,
// except the one from which its store was copied: it may stand in for a restored machine.
func (s State) backs(lineage string) bool {
	if !s.Joined && s.Lineage == "" {
		return !s.OnCopy || !group.SameLineage(s.CopyOf, lineage)
	}
	return group.SameLineage(s.Lineage, lineage)
}

// backers returns the answers of this cluster's seeds that back a lineage.
func (p poll) backers(lineage string) (backers []State) {
	for _, a := range p.answers {
		if a != nil && a.Cluster == p.own.Cluster && a.backs(lineage) {
			backers = append(backers, *a)
		}
	}
	return backers
}

// lineage returns that of an instance which this seed would draw. One that has never joined takes
// whichever has the most backers: one in which a seed has run, or a new one, if most have yet to run.
func (p poll) lineage() (best string) {
	if p.own.Joined {
		return p.own.Lineage
	}
	var choices []string
	var marks string
	var unjoined int
	for _, a := range p.answers {
		switch {
		case a == nil || a.Cluster != p.own.Cluster:
		case a.Joined:
			choices = append(choices, a.Lineage)
		default:
			marks, unjoined = marks+a.Lineage, unjoined+1
		}
	}
	//guard:new-lineage-has-marks-of-most-seeds unjoined > 0
	if unjoined >= p.majority() {
		choices = append(choices, marks)
	}
	var most int
	for _, lineage := range choices {
		if n := len(p.backers(lineage)); n > most {
			best, most = lineage, n
		}
	}
	return best
}

var (
	errParted  = errors.New("the seeds and this machine have been parted by a restore: leave it off, or restore it as they were, or give it a new data folder")
	errLeftOut = errors.New("a seed runs that seems to have been left out of a restore, or to be of another: stop that one, or if it was restored too, start the other seeds")
)

// checkLineage returns an error if a restore may lie between this machine and the instance that it would
// be in next. To draw one takes a majority of backers, and so does joining for a seed that was restored late.
func (p poll) checkLineage(next State, draws bool) error {
	lineage := group.LineageOf(next.Instance)
	backed := len(p.backers(lineage)) >= p.majority()
	switch {
	//guard:seed-draws-only-in-lineage-that-most-back (backed || !draws) => true
	case next.Instance == "", p.own.backs(lineage) && (backed || !draws), !p.own.Joined && backed, p.mayFollow(lineage):
		return nil
	case p.own.Joined && (backed || p.isOutvoted()):
		return errParted
	}
	return errLeftOut
}

// mayFollow reports whether a machine without shards may follow the seeds into or out of the empty lineage.
// On disks a restore has a new ID, so no original lies that way: an older program has dropped the lineage.
// The seeds must say what they run on, since this machine need not have been given their --store.
func (p poll) mayFollow(lineage string) bool {
	if p.hasShards || !p.own.OwnDisks || lineage != "" && p.own.Lineage != "" {
		return false
	}
	joined := slices.DeleteFunc(p.backers(lineage), func(s State) bool { return !s.Joined })
	return len(joined) > 0 && !slices.ContainsFunc(joined, func(s State) bool { return !s.OwnDisks })
}

// isOutvoted reports whether most of the seeds have answered, and do not back this machine's lineage.
func (p poll) isOutvoted() bool {
	return p.answered()-len(p.backers(p.own.Lineage)) >= p.majority()
}

// restored returns the latest restore that this machine or a backer of a lineage knows of.
func (p poll) restored(lineage string) int64 {
	latest := p.own.Restored
	for _, a := range p.backers(lineage) {
		latest = max(latest, a.Restored)
	}
	return latest
}
