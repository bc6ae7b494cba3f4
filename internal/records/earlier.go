package records

import (
	"context"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A record that a move has left behind is no witness for its group. But once most of the
// present records are lost, it may have the best log that is left for a successor.

// Remains are a group's records, and those from before its moves that have yet to be erased.
// Nothing waits for the shard of an earlier one, which may have been dead for long.
type Remains struct {
	group.Group
	Earlier []group.Record
}

// withEach returns a group with each of some records in turn.
func withEach(g group.Group, records []group.Record) (groups []group.Group) {
	for _, r := range records {
		if r != g.Record(r.Node) {
			groups = append(groups, g.With(r))
		}
	}
	return groups
}

// SurveyRemains is [Survey], and also sets each inventory's Better.
func SurveyRemains(ctx context.Context, shards store.Shards, all ...Remains) ([]Inventory, error) {
	var groups, earlier []group.Group
	var of []int
	for i, r := range all {
		groups = append(groups, r.Group)
		for _, g := range withEach(r.Group, r.Earlier) {
			earlier, of = append(earlier, g), append(of, i)
		}
	}
	surveys, err := Survey(ctx, shards, append(groups, earlier...)...)
	if err != nil {
		return nil, err
	}
	for i, before := range surveys[len(all):] {
		surveys[of[i]].consider(before)
	}
	return surveys[:len(all)], nil
}

// consider takes in a survey of the same group with one earlier record.
func (inv *Inventory) consider(before Inventory) {
	if before.Count(Unreachable) > 0 {
		return
	}
	for i, r := range inv.Records {
		if r.New() && before.Group.Record(r.Node) != inv.Group.Record(r.Node) { // its node's promises are within reach after all
			inv.Records[i].Condition, inv.Bytes = Empty, max(inv.Bytes, before.Bytes)
		}
	}
	best, _ := inv.Offer().Best()
	if other, ok := before.Best(); ok && !best.IsUpToDate(other.Head) {
		inv.Better, inv.Bytes = &before, before.Bytes
	}
}

// Offer returns the survey whose best log a successor would begin with.
func (inv Inventory) Offer() Inventory {
	if inv.Better != nil {
		return *inv.Better
	}
	return inv
}
