// Package quorum says which of a group's records are enough to know all that it has done, and how
// an operator's warrant changes that. A rejoin goes by it, and so does whoever gives the warrants.
package quorum

import (
	"math/bits"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A Record is what a read has shown of one.
type Record struct {
	Boot    store.Boot // of its shard; 0 if the record is missing, and then only Awaits means anything
	Trusted bool       // it has rejoined since it could last have lost anything
	Lost    bool       // it is known to be empty, damaged or behind
	Fresh   bool       // it has never rejoined
	Whole   bool       // it was trusted under an earlier boot of its shard's Streak
	Sure    bool       // and of its sure one: see Streaks
	Warrant Warrant    // of its shard

	// These are for a move's new record. Awaits is the old one, if it is missing because it has yet to inherit from that.
	// Old is what a read of the old one has shown, if it has inherited all of that.
	Awaits *group.Record
	Old    *Record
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
	whole, without := make([]group.Node, 0, group.MaxNodes), make([]group.Node, 0, group.MaxNodes)
	for i, n := range g.Nodes() {
		switch r := records[i]; {
		case quorum&(1<<i) == 0:
		case r.Boot == 0:
			without = append(without, n)
		case r.Trusted:
			return true
		//guard:warrant-does-not-cover-lost-record true
		case !r.Lost:
			whole = append(whole, n)
		}
	}
	if len(without) == 0 {
		return len(whole) > 0 // they cannot all have lost something
	}
	var sum Trust
	for _, n := range whole {
		r, trust := &records[n-1], Alone
		for _, absent := range without {
			trust = min(trust, r.inPlaceOf(g.Shard(absent), records[absent-1]))
			// A move's new record has its log from another disk, which must not have gone back either.
			//guard:warrant-does-not-cover-inherited-log false
			if r.Fresh && g.Record(n).Born != 0 {
				trust = min(trust, r.Old.inPlaceOf(g.Shard(absent), records[absent-1]))
			}
		}
		// One would do if a step showed every kind of loss. But two records may be lost in any way, so this leaves a margin.
		if r.Whole {
			//guard:whole-record-speaks-only-in-pairs InPairs => Alone
			trust = max(trust, InPairs)
		}
		if r.Sure {
			trust = Alone
		}
		sum += trust
	}
	//guard:wait-needs-two-witnesses-of-every-quorum Alone => InPairs
	return sum >= Alone
}

// inPlaceOf returns how far r's disk is trusted in place of a missing record on a shard. r may be nil.
func (r *Record) inPlaceOf(shard int, missing Record) Trust {
	if r == nil {
		return 0
	}
	trust := r.Warrant.InPlaceOf(r.Boot, shard)
	if missing.Awaits != nil {
		trust = max(trust, r.Warrant.InPlaceOf(r.Boot, missing.Awaits.Shard))
	}
	return trust
}
