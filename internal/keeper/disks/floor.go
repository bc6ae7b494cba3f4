package disks

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// This file finds out how far a name's indexes may have come. The catalog sets a floor by its logged time,
// which is enough unless a clock has been wrong. What is found here keeps the floor rising even then.

// floorAfter returns the floor of a date, or with no date the least that still asks the catalog for a leap.
func floorAfter(date uint64) uint64 { return max(state.Floor(date), 1) }

// reached returns the latest date that the records of some groups show. With an error, it is the latest of those that answered.
//
// A record's newest value can be its whole log, and a shard hangs up on a caller that asks for too many of those at once.
// Most are short, so it begins with many, and reads those that have failed again a few at a time.
func reached(ctx context.Context, shards store.Shards, groups ...group.Group) (latest uint64, _ error) {
	const many, few = 512, 32
	read := func(ctx context.Context, _ int, g group.Group) error {
		return cmp.Or(task.Each(ctx, 0, g.Nodes(), func(ctx context.Context, _ int, n group.Node) error {
			date, _, err := records.RecordReached(ctx, shards, g.Shard(n), g.Partition(n))
			latest = max(latest, date)
			return err
		})...)
	}
	if len(groups) > many {
		var failed []group.Group
		for i, err := range task.Each(ctx, many, groups, read) {
			if err != nil {
				failed = append(failed, groups[i])
			}
		}
		groups = failed
	}
	errs := task.Each(ctx, few, groups, read)
	return latest, cmp.Or(errs...)
}

// withFloors returns pending groups, each with an index that its name may have reached as its Floor.
// It waits for no shard beyond one timeout. restored is as in Options.
func withFloors(ctx context.Context, c *catalog.Client, shards store.Shards, restored int64, pending []group.Group) []group.Group {
	floors, unread := map[string]uint64{}, map[string][]group.Group{}
	for _, g := range pending {
		floors[g.Name] = state.Floor(uint64(restored))
		if c.HasLeapt() {
			floors[g.Name] = floorAfter(uint64(restored))
		}
	}
	var all []group.Group
	list := c.Listed()
	for _, e := range slices.AppendSeq(list.Unsettled(), list.Tombstones()) {
		floor, wanted := floors[e.Name]
		var earlier []group.Group
		switch {
		case !wanted:
			continue
		case e.Succeeding():
			for _, p := range e.Predecessors {
				if !p.Dropped {
					earlier = append(earlier, p.Group)
				}
			}
		case e.Stage >= catalog.Deleted && e.Floor == 0: // a stored deletion that left its date in its records
			earlier = []group.Group{e.Group}
		}
		floors[e.Name], unread[e.Name], all = max(floor, e.Floor), append(unread[e.Name], earlier...), append(all, earlier...)
	}
	seen, dated := seeShards(ctx, shards, shardsOf(all)), slices.Clone(pending)
	task.Each(ctx, 16, pending, func(ctx context.Context, i int, g group.Group) error {
		if dated[i].Floor = floors[g.Name]; len(unread[g.Name]) > 0 {
			date, _ := reached(ctx, seen, unread[g.Name]...) // what cannot be read may be lost for good
			dated[i].Floor = max(dated[i].Floor, floorAfter(date))
		}
		return nil
	})
	return dated
}
