package rejoin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/quorum"
)

// This file says which records make a witness set.

func (r *rejoin) suffice(vs views) bool {
	return r.speak(vs, slices.Equal(r.spared, r.missing(vs)), r.mayNeedWarrants(vs))
}

// speak reports whether the records that have been read speak for every quorum. Streaks and warrants
// count only once the rest have been waited for.
func (r *rejoin) speak(vs views, byStreaks, byWarrants bool) bool {
	var records [group.MaxNodes]quorum.Record
	for i, n := range r.Record.Group.Nodes() {
		v, rec := vs[n], &records[i]
		*rec = quorum.Record{Boot: v.Boot, Trusted: isTrusted(v), Lost: isLost(v), Fresh: v.Fresh(), Awaits: r.awaits[n]}
		if byStreaks {
			//guard:only-record-of-sure-streak-speaks-alone .Sure) => .Whole)
			rec.Whole, rec.Sure = r.isWhole(vs, n), isWhole(v, r.streaks[n].Sure)
		}
		if byWarrants {
			rec.Warrant, rec.Old = r.warrants[r.Record.Group.Shard(n)], r.estateOf(v)
		}
	}
	return quorum.Suffice(r.Record.Group, records[:])
}

func isTrusted(v wal.View) bool {
	//guard:witnesses-are-trusted-or-all v.Trusted() => true
	//guard:rolled-back-record-is-no-witness v.Trusted() => v.Joined != 0
	return v.Boot != 0 && v.Trusted()
}

func isLost(v wal.View) bool {
	//guard:damaged-majority-stays-down v.Lost() => v.Lost() && !v.Abandoned()
	//guard:empty-majority-stays-down v.Lost() => v.Abandoned()
	return v.Boot != 0 && v.Lost()
}

func (r *rejoin) trustedMajority(vs views) bool {
	trusted := 0
	for _, v := range vs {
		if isTrusted(v) {
			trusted++
		}
	}
	return trusted >= r.Record.Group.Quorum()
}

func (r *rejoin) majorityLost(vs views) bool { return len(r.lost(vs)) >= r.Record.Group.Quorum() }

// lost lists the nodes whose records were found empty or damaged.
func (r *rejoin) lost(vs views) (nodes []group.Node) {
	for _, n := range r.Record.Group.Nodes() {
		if isLost(vs[n]) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// explain tells an operator why the group waits for its disks, if it does.
func (r *rejoin) explain(vs views) string {
	if !r.majorityLost(vs) {
		return r.gap
	}
	return r.describeLost(vs) + ", so acknowledged writes may be missing: " + advice
}

const advice = "bring the disks back, or see `mayfly accept-loss`"

func (r *rejoin) describeLost(vs views) string {
	lost := r.lost(vs)
	return fmt.Sprintf("%d of its %d records are empty or damaged, or on disks that are behind (%s)", len(lost), r.Record.Group.Size(), r.shardsOf(lost)+explainBereft(vs))
}

func (r *rejoin) shardsOf(nodes []group.Node) string {
	var shards []string
	for _, n := range nodes {
		shards = append(shards, fmt.Sprint("store-", r.Record.Group.Shard(n)))
	}
	return strings.Join(shards, ", ")
}

// sameEpochs reports whether nothing has befallen any witness since step 1, but to rejoin.
func (r *rejoin) sameEpochs(vs views) bool {
	for n, v := range vs {
		if v.Boot == 0 {
			continue // a warrant does without it
		}
		//guard:damage-changes-epoch-of-witness v.Boot != r.first[n].Boot
		if v.Epoch() != r.first[n].Epoch() {
			return false
		}
		// It has been found lost.
		//guard:damage-changes-epoch-of-witness !v.Trusted() => !v.Trusted() && !v.Abandoned()
		if v.Joined != r.first[n].Joined && !v.Trusted() {
			return false
		}
	}
	return true
}

// counts reports whether n is a member of the witness set in vs.
func (r *rejoin) counts(vs views, n group.Node) bool {
	//guard:witnesses-are-trusted-or-all (vs[n].Trusted() || !r.trustedMajority(vs)) => true
	//guard:rolled-back-record-is-no-witness vs[n].Trusted() => vs[n].Joined != 0
	return vs[n].Boot != 0 && (vs[n].Trusted() || !r.trustedMajority(vs))
}

// offersLog reports whether n is a witness whose log may be taken.
//
// A lost record's log may be from an earlier era, and only a clock says that
// its terms are lower than the group's. It is not needed: the records that are not lost
// are a majority, so one of them has held each committed entry.
//
//guard:log-of-lost-witness-is-not-taken !vs[n].Lost() => true
func (r *rejoin) offersLog(vs views, n group.Node) bool { return r.counts(vs, n) && !vs[n].Lost() }
