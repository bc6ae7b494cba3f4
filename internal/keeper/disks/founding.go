package disks

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
)

// A Founding describes a cluster that is to be given its catalog.
type Founding struct {
	Cluster string // its ID
	From    string // the ID of the cluster that its disks were restored from, or "" if they are empty
	After   uint64 // the latest time that is known of that cluster, in Unix milliseconds
	// Dumps says that the stores are backups, which may have been made at different times.
	Dumps bool
	// Placement is where the catalog's records have been created, if not on shards 0 to 4.
	Placement *group.Placement
}

// Found opens a new cluster's catalog, and returns the routes that have lost most of their records.
// The catalog's records must exist, and its keeper must be running.
//
// After a restore the catalog is built from every shard's copy of the origin's list. It fails with [catalog.ErrNoCopy]
// if there is none. It can be repeated after any error, and changes nothing once the catalog is open.
func Found(ctx context.Context, shards catalog.Shards, groupClient catalog.GroupClient, f Founding) (stopped []string, err error) {
	c := catalog.NewClient(groupClient, catalog.Config{Cluster: f.Cluster, Placement: f.Placement})
	origin := catalog.NewCopies(shards).Origin(ctx)
	switch {
	//guard:cluster-has-one-catalog false
	case origin.Catalogs[c.Group().ID]:
		return nil, nil
	case f.From == "":
		return nil, open(ctx, c, shards, catalog.Origin{}, 0)
	case origin.Doubt != nil:
		return nil, origin.Doubt
	}
	//guard:founding-follows-moves-that-copies-lack origin.Entries) => nil)
	if err := followRecords(ctx, shards, origin.Entries); err != nil {
		return nil, err
	}
	groups := catalog.WithRecords(origin.Entries)
	if used := shardsOf(groups); len(used) > 0 && used[len(used)-1] >= shards.Count() {
		return nil, fmt.Errorf("a route has a record on store-%d, and this cluster has only %d shards", used[len(used)-1], shards.Count())
	}
	stopped, unborn, err := findStopped(ctx, shards, origin.Entries, f.Dumps)
	if err != nil {
		return nil, err
	}
	earlier := []uint64{f.After, origin.Time()}
	for _, e := range origin.Entries {
		earlier = append(earlier, state.TimeAbove(max(e.Floor, e.Era)))
		if e.Stage == catalog.Erased && e.Floor == 0 && slices.Max(e.Shards) < shards.Count() { // as in withFloors
			groups = append(groups, e.Group)
		}
	}
	latest, err := reached(ctx, shards, groups...)
	if err != nil {
		return nil, fmt.Errorf("read how far the routes' indexes have come: %w", err)
	}
	agreed, err := c.Time(ctx)
	if err != nil {
		return nil, err
	}
	//guard:one-clock-that-is-behind-dates-no-restore agreed) => min(agreed, 0))
	now := max(task.Wall(ctx), agreed)
	return stopped, open(ctx, c, shards, origin, state.Floor(state.Date(now, append(earlier, latest)...)), unborn...)
}

// followRecords takes each live entry to the latest placement that its records show. The copies may have been
// dumped before a move, and the records after it. The new catalog would then give the group a second line of placements.
func followRecords(ctx context.Context, shards catalog.Shards, entries []catalog.Entry) error {
	for behind := true; behind; {
		var groups []group.Group
		var of []*catalog.Entry
		look := func(e *catalog.Entry, g group.Group) {
			if e.Stage == catalog.Live && slices.Max(g.Shards) < shards.Count() {
				groups, of = append(groups, g), append(of, e)
			}
		}
		for i, e := range entries {
			if look(&entries[i], e.Group); e.Coming.Node != 0 {
				look(&entries[i], e.With(e.Coming))
			}
		}
		inventories, err := records.Inspect(ctx, shards, groups...)
		if err != nil {
			return err
		}
		behind = false
		for i, inv := range inventories {
			if slices.ContainsFunc(inv.Records, func(r records.Record) bool { return r.Boot == 0 }) {
				return fmt.Errorf("%s: %w", inv.Group.Name, records.ErrUnreachable)
			}
			if p := inv.Latest(); p.Generation() > of[i].Generation() {
				*of[i], behind = of[i].Follow(p), true
			}
		}
	}
	return nil
}

// findStopped names the routes that have run, and lost most of their records. In dumps it tells those from the ones that were created meanwhile.
func findStopped(ctx context.Context, shards catalog.Shards, entries []catalog.Entry, dumps bool) (stopped []string, unborn []group.Group, _ error) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e catalog.Entry) bool { return e.Stage > catalog.Live })
	inventories, err := records.Inspect(ctx, shards, catalog.Groups(entries, catalog.Pending, catalog.Live)...)
	for i, inv := range inventories {
		e := entries[i]
		if e.Source != nil {
			inv.Source = *e.Source
		}
		if inv.Stopped() && dumps {
			if is, err := isUnborn(ctx, shards, e, inv); err != nil {
				return nil, nil, err
			} else if is {
				unborn = append(unborn, e.Group)
				continue
			}
		}
		if inv.Stopped() && (e.Stage == catalog.Live || inv.Used()) { // the copies may not have heard that it went live
			stopped = append(stopped, e.Name)
		}
	}
	return stopped, unborn, err
}

// open opens the catalog, and has the copies show that. The catalog's keeper brings them to the shards that miss this.
// Each unborn group goes on from whatever log it has.
func open(ctx context.Context, c *catalog.Client, shards catalog.Shards, origin catalog.Origin, floor uint64, unborn ...group.Group) error {
	if err := c.Found(ctx, origin, floor); err != nil {
		return err
	}
	for _, g := range unborn {
		if err := c.Advance(ctx, catalog.Live, g); err != nil { // as in findStopped
			return err
		}
		if err := c.Succeed(ctx, g, 0, catalog.LogEnd{}); err != nil && !errors.Is(err, catalog.ErrChanged) {
			return err
		}
	}
	snapshot, err := c.Snapshot(ctx)
	if err == nil {
		catalog.NewCopies(shards).Save(ctx, snapshot)
	}
	return err
}
