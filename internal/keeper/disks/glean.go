package disks

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// A Gleaner erases what the eraser and the sweep have missed. Those empty whichever disk is mounted, and the catalog
// then lists the record no more. So each time that a shard has a new boot, its partitions are compared with the catalog.
//
// That takes a look at every entry, so it runs in `up`, and not on a keeper's loop. Any number can run at once.
type Gleaner struct {
	Catalog *catalog.Client
	Shards  catalog.Shards
	// Partitions names all that have been claimed on a shard.
	Partitions func(ctx context.Context, shard int) ([]string, error)

	disks map[int]*gleanedDisk // by shard
}

type gleanedDisk struct {
	boot   store.Boot
	strays []stray
}

// A stray is a record of a route's that the catalog did not keep when its disk was listed. It may be given up later.
type stray struct {
	partition string
	route     group.Number
	id        group.ID
	group.Record
}

// Step lists the disks that are new to it, and erases their strays that the catalog has given up.
func (g *Gleaner) Step(ctx context.Context) (failure error) {
	if g.disks == nil {
		g.disks = map[int]*gleanedDisk{}
	}
	seen := seeShards(ctx, g.Shards, allOf(g.Shards)) // as in erase
	var routes map[group.ID]group.Number
	for _, shard := range slices.Sorted(maps.Keys(seen.boots)) {
		if d := g.disks[shard]; d == nil || d.boot != seen.boots[shard] {
			if routes == nil { // it knows of every record from before those boots
				list, err := g.Catalog.Confirmed(ctx)
				if err != nil {
					return err
				}
				routes = list.RoutesByID()
			}
			partitions, err := g.Partitions(ctx, shard)
			if err != nil {
				failure = err
				continue
			}
			g.disks[shard] = &gleanedDisk{seen.boots[shard], g.straysAmong(partitions, shard, routes)}
		}
		failure = cmp.Or(failure, g.glean(ctx, seen, shard))
	}
	return failure
}

func (g *Gleaner) straysAmong(partitions []string, shard int, routes map[group.ID]group.Number) (strays []stray) {
	list := g.Catalog.Listed()
	for _, p := range partitions {
		s := stray{partition: p, id: group.IDOfPartition(p), Record: group.RecordOfPartition(p, shard)}
		s.route = routes[s.id]
		isIt := func(k catalog.Kept) bool { return k.Group == s.id && k.Record == s.Record }
		if e := list.Get(s.route); s.route != 0 && e.Has(s.Node) && e.PartitionOf(catalog.Leftover{Group: s.id, Record: s.Record}) == p && !slices.ContainsFunc(e.Kept(), isIt) {
			strays = append(strays, s)
		}
	}
	return strays
}

func (g *Gleaner) glean(ctx context.Context, seen seenShards, shard int) error {
	d := g.disks[shard]
	if err := d.dropIf(ctx, func(ctx context.Context, s stray) (bool, error) { // most have been erased long ago
		q := store.Query{Partition: s.partition, KeysOnly: true, MaxBytes: 1}
		page, err := task.Await(ctx, func(done func(store.Page, error)) { seen.Read(shard, q, done) })
		return len(page.Items) == 0, err
	}); err != nil || len(d.strays) == 0 {
		return err
	}
	snapshot, err := g.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	catalog.SaveOn(ctx, seen, snapshot, []int{shard}) // as in erase
	return d.dropIf(ctx, func(ctx context.Context, s stray) (bool, error) {
		e := snapshot.List.Get(s.route)
		//guard:only-what-was-given-up-is-gleaned false
		if !e.HasGivenUp(s.id, s.Record) {
			return false, nil
		}
		if e.ID == s.id && e.Stage == catalog.Live { // as in sweep
			//guard:stopped-route-keeps-a-record-that-returns !found[0].Sound() => len(found) == 0
			if found, err := records.Inspect(ctx, g.Shards, e.Group); err != nil || !found[0].Sound() {
				return false, err
			}
		}
		// A stored deletion may have left its date in its records: see withFloors.
		_, err := eraseRecord(ctx, seen, shard, s.partition, e.Stage >= catalog.Deleted && e.Floor == 0)
		return true, err
	})
}

// dropIf forgets the strays that a step is done with.
func (d *gleanedDisk) dropIf(ctx context.Context, step func(context.Context, stray) (done bool, _ error)) error {
	done := map[string]bool{}
	err := cmp.Or(task.Each(ctx, copiesAtOnce, d.strays, func(ctx context.Context, _ int, s stray) error {
		ok, err := step(ctx, s)
		done[s.partition] = ok && err == nil
		return err
	})...)
	d.strays = slices.DeleteFunc(d.strays, func(s stray) bool { return done[s.partition] })
	return err
}
