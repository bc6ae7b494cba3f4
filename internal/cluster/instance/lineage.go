package instance

import (
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A restore keeps the cluster's ID if the stores are outside, so the ID cannot tell it from a restart.
// A lineage can: it is a part of an instance's name that a restart keeps, and a restore draws anew.
// Shards name their instance only to callers of its lineage, and a machine stays in its own.

// newLineage returns a lineage that sorts after those of earlier restores.
func newLineage(restored int64) string { return fmt.Sprintf("%012x%s", restored, NewName()[:8]) }

// lineage returns that of an instance which this seed draws. One that has never joined goes by the others.
// It takes the latest restore's, unless more of them have run than are newly restored: then those are late.
func (p poll) lineage() string {
	if p.own.Joined {
		return p.own.Lineage
	}
	var old, restored string
	var lead int
	for _, a := range p.answers {
		switch {
		case a == nil || a.Cluster != p.own.Cluster:
		case a.Joined:
			old, lead = max(old, a.Lineage), lead+1
		case a.Lineage != "":
			restored, lead = max(restored, a.Lineage), lead-1
		}
	}
	if lead > 0 {
		return old
	}
	return max(old, restored)
}

var (
	errParted  = errors.New("the seeds and this machine have been parted by a restore: leave it off, or restore it as they were, or give it a new data folder")
	errLeftOut = errors.New("this machine has been restored, and a seed runs that seems to have been left out: stop that one, or if it was restored too, start the other seeds")
)

// checkLineage returns an error if a restore lies between this machine and the instance that it would be in next.
func (p poll) checkLineage(next State) error {
	lineage := group.LineageOf(next.Instance)
	switch {
	case next.Instance == "" || lineage == p.own.Lineage:
		return nil
	case p.rank >= 0 && p.own.Instance != "": // seeds that drew at once must still settle on one
		return nil
	case p.own.Joined && lineage == "" && next.Restored != 0: // an older program drew it
		return nil
	case p.own.Joined:
		return errParted
	case lineage > p.own.Lineage:
		return nil
	}
	// Each machine has its own date. But an instance of this restore was drawn with the latest
	// lineage of a majority, while one from before it is older than all that were restored.
	var backers int
	for _, a := range p.answers {
		if a != nil && a.Cluster == p.own.Cluster && a.Lineage <= lineage {
			backers++
		}
	}
	if backers < p.majority() {
		return errLeftOut
	}
	return nil
}
