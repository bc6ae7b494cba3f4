// Package witness says which of a group's records are enough to know all that it has done, and how
// an operator's warrant changes that. A rejoin goes by it, and so does whoever gives the warrants.
package witness

import (
	"math/bits"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Record is what a read has shown of one.
type Record struct {
	Boot    store.Boot // of its shard; 0 if the record is missing, and then the rest means nothing
	Trusted bool       // it has rejoined since it could last have lost anything
	Lost    bool       // it is known to be empty, damaged or behind
	Fresh   bool       // it has never rejoined
	Warrant Warrant    // of its shard
}

// Suffice reports whether a group's records, in order of node, speak for each of its quorums. Any
// of those may have committed an entry, or elected a leader, that no other record knows of.
func Suffice(g group.Group, records []Record) bool {
	for quorum := range uint(1) << g.Size() {
		if bits.OnesCount(quorum) == g.Quorum() && !speakFor(g, records, quorum) {
			return false
		}
	}
	return true
}

// speakFor is Suffice for one quorum, which has a bit for each of its nodes.
func speakFor(g group.Group, records []Record, quorum uint) bool {
	whole, without := make([]Record, 0, group.MaxNodes), make([]int, 0, group.MaxNodes)
	for i, shard := range g.Shards {
		switch r := records[i]; {
		case quorum&(1<<i) == 0:
		case r.Boot == 0:
			without = append(without, shard)
		case r.Trusted:
			return true
		// A move's new record has inherited its log from another disk, under a boot that nobody has vouched for.
		//guard:warrant-does-not-cover-inherited-log false
		case r.Fresh && g.Record(group.Node(i+1)).Born != 0:
			whole = append(whole, Record{Boot: r.Boot})
		//guard:warrant-does-not-cover-lost-record true
		case !r.Lost:
			whole = append(whole, r)
		}
	}
	if len(without) == 0 {
		return len(whole) > 0 // they cannot all have lost something
	}
	var trust Trust
	for _, r := range whole {
		trust += r.Warrant.InPlaceOf(r.Boot, without...)
	}
	//guard:wait-needs-two-witnesses-of-every-quorum Alone => InPairs
	return trust >= Alone
}
