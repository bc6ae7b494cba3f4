package catalog

import (
	"iter"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Cohort is the groups that are alike in stage, crew and shards. As a rule a crew has one.
type Cohort struct {
	Stage   Stage
	Crew    group.Crew
	BuiltIn bool // see [group.BuiltIn]
	Size    int  // of each group
	shards  [group.MaxNodes]int
}

// Shards returns those of each of its groups, by node.
func (c Cohort) Shards() []int { return c.shards[:c.Size] }

func (l *List) count(e Entry, groups int) {
	if e.Stage == 0 || e.Stage == Erased {
		return
	}
	c := Cohort{Stage: e.Stage, Crew: e.Crew, BuiltIn: group.BuiltIn(e.Name), Size: e.Size()}
	copy(c.shards[:], e.Shards)
	if l.cohorts[c] += groups; l.cohorts[c] == 0 {
		delete(l.cohorts, c)
	}
}

// Cohorts yields those at any of some stages before Erased, in no order, each with the number of its groups.
func (l *List) Cohorts(stages ...Stage) iter.Seq2[Cohort, int] {
	return func(yield func(Cohort, int) bool) {
		for c, groups := range l.cohorts {
			if slices.Contains(stages, c.Stage) && !yield(c, groups) {
				return
			}
		}
	}
}

// Count returns how many groups are at any of some stages before Erased.
func (l *List) Count(stages ...Stage) (total int) {
	for _, groups := range l.Cohorts(stages...) {
		total += groups
	}
	return total
}

// Routes returns how many routes exist. The cluster's own groups are none.
func (l *List) Routes() (total int) {
	for c, groups := range l.Cohorts(Pending, Live) {
		if !c.BuiltIn {
			total += groups
		}
	}
	return total
}

// Uncrewed returns how many stored groups at any of some stages have yet to be given a crew.
func (l *List) Uncrewed(stages ...Stage) (total int) {
	for c, groups := range l.Cohorts(stages...) {
		if c.Crew == group.Catalog.Crew {
			total += groups
		}
	}
	return total
}

// Crews returns the size of the largest group in each crew, of the groups at any of some stages. The catalog's is among them.
func (l *List) Crews(stages ...Stage) map[group.Crew]int {
	sizes := map[group.Crew]int{group.Catalog.Crew: group.Catalog.Size()}
	for c := range l.Cohorts(stages...) {
		sizes[c.Crew] = max(sizes[c.Crew], c.Size)
	}
	return sizes
}

// Needed is the function of that name, for all the routes and the catalog's own entry.
func (l *List) Needed(own Entry) map[int]int {
	counts := Needed(append(l.Unsettled(), own))
	add := func(shards []int, records int) {
		for _, shard := range shards {
			counts[shard] += records
		}
	}
	for c, groups := range l.Cohorts(Live) {
		add(c.Shards(), groups)
	}
	for _, g := range Groups(l.Unsettled(), Live) {
		add(g.Shards, -1) // it has been counted twice
	}
	return counts
}
