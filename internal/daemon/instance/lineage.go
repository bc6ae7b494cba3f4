package instance

import "github.com/ferrybook/mayfly/internal/proto/group"

// isPartedFrom reports whether a restore that kept the cluster's ID lies between a machine and an instance.
func (s State) isPartedFrom(instance string) bool {
	//guard:stored-lineage-keeps-left-out-machine-out false
	return s.Last != "" && !group.SameLineage(group.LineageOf(s.Last), group.LineageOf(instance))
}

// last returns the instance whose lineage this machine has: its own last one or, for
// a new folder, the one from which the fewest seeds are parted.
func (p poll) last() string {
	best, fewest := p.own.Last, len(p.answers)
	for _, a := range p.answers {
		if p.own.Last != "" || a == nil || a.Last == "" || a.Cluster != p.own.Cluster {
			continue
		}
		var parted int
		for _, other := range p.answers {
			if other != nil && other.isPartedFrom(a.Last) {
				parted++
			}
		}
		if parted < fewest {
			best, fewest = a.Last, parted
		}
	}
	return best
}
