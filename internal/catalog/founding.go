package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// ErrNoCopy means that no shard has a copy of the catalog to found another from.
var ErrNoCopy = errors.New("no shard has a copy of the list of routes")

// ErrTwoHistories means that the copies are not all past states of one catalog.
var ErrTwoHistories = errors.New("the disks are from two histories of one cluster")

// An Origin is what the shards' copies hold between them.
type Origin struct {
	Entries  []Entry // the newest, in order of number
	Machines []Deployment
	Catalogs map[group.ID]bool // those of which there is a copy
	// Doubt, unless nil, is why a catalog that was founded on this might lack a route.
	Doubt error
}

// Origin reads every shard's copy.
func (c *Copies) Origin(ctx context.Context) Origin {
	o, merged, seen := Origin{Catalogs: map[group.ID]bool{}}, newMerger(), sightings{}
	for _, r := range c.readAll(ctx, 0, c.shards.Count()) {
		//guard:founding-needs-every-shard false
		if r.err != nil {
			o.Doubt = fmt.Errorf("every shard must give its copy of the list of routes: %w", r.err)
		}
		for _, it := range r.items {
			part, err := openCopyItem(it)
			if err != nil {
				continue // the other shards have it
			}
			if part.Catalog != 0 {
				o.Catalogs[part.Catalog] = true
			}
			o.raise(part.Machines...)
			for _, e := range part.Entries {
				merged.merge(e)
				if err := seen.note(r.shard, e); err != nil {
					o.Doubt = err
				}
			}
		}
	}
	o.Entries = slices.Collect(merged.list().All())
	for _, e := range o.Entries {
		o.raise(Deployment{e.Machine, e.Version})
	}
	//guard:founding-needs-some-copy false
	if o.Doubt == nil && len(o.Catalogs) == 0 {
		o.Doubt = ErrNoCopy
	}
	return o
}

// raise keeps the highest version of each machine.
func (o *Origin) raise(machines ...Deployment) {
	for _, d := range machines {
		if i := find(o.Machines, d.Name); i >= 0 {
			o.Machines[i].Version = max(o.Machines[i].Version, d.Version)
		} else {
			o.Machines = append(o.Machines, d)
		}
	}
}

// Time returns the logged time of the last change, in Unix milliseconds.
func (o Origin) Time() uint64 { return uint64(highestRevision(o.Entries)) / 1000 }

// sightings has a live entry for each number. One catalog never gives a number to two routes. But a
// stored cluster's catalog may have been replaced under the same cluster ID, and a disk may be from before.
type sightings map[group.Number]struct {
	Entry
	shard int
}

func (f sightings) note(shard int, e Entry) error {
	if e.Stage != Live || e.IsCatalog() {
		return nil
	}
	other, ok := f[e.Number]
	//guard:founding-refuses-two-histories ok => ok && false
	if ok && other.RouteID() != e.RouteID() {
		return fmt.Errorf("%w: store-%d lists %s as group %v, and store-%d has %s as group %v in its place; leave out the disks of one",
			ErrTwoHistories, other.shard, other.Name, other.ID, shard, e.Name, e.ID)
	}
	other.Entry, other.shard = e, shard
	f[e.Number] = other
	return nil
}

// AwaitsFounding reports whether the shards have copies of another catalog, and none of the client's.
func (c *Client) AwaitsFounding(ctx context.Context) bool {
	if c.cfg.Shards == nil {
		return false
	}
	copied := NewCopies(c.cfg.Shards).Origin(ctx).Catalogs
	return len(copied) > 0 && !copied[c.group.ID]
}

// ErrEmptied means that the catalog has forgotten routes, which would start afresh if they were created.
var ErrEmptied = errors.New("the shards list routes that the catalog does not: stop the cluster, and run `mayfly restore --in-place`")

// checkNotEmptied comes before some names are created. A stored catalog of version 1 may have been
// emptied by an accepted loss, and stopped before it had been given its list again.
func (c *Client) checkNotEmptied(ctx context.Context, names []string) error {
	if c.group.Version >= foundedVersion || c.cfg.Shards == nil {
		return nil
	}
	copied, _, err := NewCopies(c.cfg.Shards).LoadAll(ctx, 0)
	if err != nil {
		return fmt.Errorf("read the copies of the catalog: %w", err)
	}
	listed, err := c.Confirmed(ctx)
	if err != nil {
		return err
	}
	unused, empty := slices.Sorted(slices.Values(c.Unused(names))), listed.last() == 0
	isUnused := func(name string) bool { _, found := slices.BinarySearch(unused, name); return found }
	if slices.ContainsFunc(copied, func(e Entry) bool { return e.Stage == Live && (empty || isUnused(e.Name)) }) {
		return ErrEmptied
	}
	return nil
}

// Time returns the catalog's logged time, on which most of its clocks agree. It is for a founding.
// It imports nothing, since only a write is sure to be stamped.
func (c *Client) Time(ctx context.Context) (int64, error) {
	command := state.Command{Scope: scope, ID: strconv.FormatUint(c.cfg.Random(), 36), Body: []byte{byte(opImport)}}
	o, err := c.groupClient.Do(ctx, c.group, mail.Request{Verb: mail.Write, Command: command})
	if err == nil && o.Status != state.Decided {
		err = fmt.Errorf("unexpected status %d", o.Status)
	}
	return o.At, err
}

// Found gives a new cluster's catalog its origin's list, and then opens it. All its groups, present
// and future, begin at the floor or above. It changes nothing in a catalog that is open, however late it comes.
func (c *Client) Found(ctx context.Context, o Origin, floor uint64) error {
	entries := slices.Clone(o.Entries)
	for i := range entries {
		//guard:founding-raises-every-floor entries[i].Floor
		entries[i].Floor = max(entries[i].Floor, floor)
		//guard:restore-begins-era skip
		entries[i].Era = floor
	}
	if born := c.group.Generation(); born > 0 { // some of the origin's first five shards are gone
		entries = append(entries, Entry{Group: c.group, Stage: Live, Planned: born})
	}
	if err := c.writeEntries(ctx, opImport, entries); err != nil {
		return err
	}
	w := codec.Writer{byte(opFound)}
	w.Uint(floor)
	w.Bytes(encodeDeployments(o.Machines))
	return c.write(ctx, w)
}
