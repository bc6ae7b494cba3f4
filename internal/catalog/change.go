package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file has a Client's ways to change the catalog. Each is harmless to repeat, and
// after an error it may have been done in part.

// batchSize is how many names one command creates. The longest names leave
// room in state.MaxBody for the sites of several thousand shards.
const batchSize = 256

// ErrDeleting means that a name is still held by a group that is being deleted.
var ErrDeleting = errors.New("it is being deleted, which takes a keeper and most of its shards")

// ErrFull means that new groups would need more workers than Config.MaxWorkers.
var ErrFull = errors.New("the machine cannot run the workers of more routes")

// Create makes a group of replicas nodes for each name that has none. They run the named
// state machine, or with an empty name the cluster's first. After ErrInvalid or
// ErrDeleting nothing has changed, unless a rival took one name while the others were being created.
func (c *Client) Create(ctx context.Context, machine string, names []string, replicas int) error {
	cr := creation{replicas: replicas, nodesPerWorker: c.cfg.NodesPerWorker, sites: c.cfg.sites(), names: names}
	if err := cr.check(); err != nil {
		return err
	}
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	// The catalog may have lost groups, and not yet have been given them again. Their names
	// and numbers must not go to others, or a route would start afresh and sell its seats twice.
	//guard:name-that-only-copies-know-is-not-free false
	if len(c.missing(names)) > 0 {
		if err := c.Recall(ctx); err != nil {
			return err
		}
	}
	if err := c.checkMachine(names, machine); err != nil {
		return err
	}
	missing := c.missing(names)
	if len(missing) == 0 {
		return nil
	}
	for _, g := range c.Known(Deleting) {
		if slices.Contains(missing, g.Name) {
			return fmt.Errorf("%s: %w", g.Name, ErrDeleting)
		}
	}
	if err := c.checkRoom(len(missing), replicas); err != nil {
		return err
	}

	var err error
	cr.machine, err = c.resolve(ctx, machine)
	if err != nil {
		return err
	}
	cr.after = c.lastNumber()
	c.markDown(ctx, cr.sites)
	for batch := range slices.Chunk(deal(missing, cr.after+1, cr.nodesPerWorker), batchSize) {
		cr.names, cr.seed = batch, c.cfg.Random()
		if err := c.write(ctx, cr.encode()); err != nil {
			return err
		}
	}
	if machine == "" {
		return nil
	}
	// The catalog passes over a name that a rival has taken meanwhile, perhaps for another machine.
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	return c.checkMachine(names, machine)
}

// checkRoom returns ErrFull if so many more groups would need workers beyond the limit.
func (c *Client) checkRoom(groups, replicas int) error {
	if c.cfg.MaxWorkers == 0 {
		return nil
	}
	sizes := map[group.Crew]int{group.Catalog.Crew: group.Catalog.Size()}
	for _, g := range c.Known(Pending, Live) {
		sizes[g.Crew] = max(sizes[g.Crew], g.Size())
	}
	last, needed, added := c.lastNumber(), 0, false
	for n := range group.Number(groups) {
		if crew := group.CrewOf(last+1+n, c.cfg.NodesPerWorker); sizes[crew] < replicas {
			sizes[crew], added = replicas, true
		}
	}
	for _, size := range sizes {
		needed += size
	}
	if added && needed > c.cfg.MaxWorkers {
		return fmt.Errorf("%w: they would need %d, and it can run %d", ErrFull, needed, c.cfg.MaxWorkers)
	}
	return nil
}

func (cfg Config) sites() []site {
	sites := make([]site, len(cfg.ShardHosts))
	for shard, host := range cfg.ShardHosts {
		sites[shard].host = slices.Index(cfg.ShardHosts, host)
		if shard < len(cfg.ShardZones) {
			sites[shard].zone = slices.Index(cfg.ShardZones, cfg.ShardZones[shard])
		}
	}
	return sites
}

func (c *Client) markDown(ctx context.Context, sites []site) {
	if c.cfg.Shards == nil {
		return
	}
	down := NewCopies(c.cfg.Shards).Down(ctx)
	for shard := range sites {
		sites[shard].down = slices.Contains(down, shard)
	}
}

func (c *Client) missing(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, ok := c.Cached(name)
		return ok
	})
}

func (c *Client) lastNumber() group.Number {
	entries := c.Entries()
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].Number
}

// Delete deletes the group with a name, and returns once that can answer no more. A keeper
// does the erasing, and begun is called when there is work for it. Deleting again is no
// error, but a name that no group has ever had is ErrNotFound.
func (c *Client) Delete(ctx context.Context, name string, begun func()) error {
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	g, ok := c.Latest(name)
	if !ok {
		return ErrNotFound
	}
	if err := c.Advance(ctx, Deleting, g); err != nil {
		return err
	}
	begun()
	for c.Stage(g) < Deleted {
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			return ErrDeleting
		}
		c.Refresh(ctx) // which is tried again
	}
	return nil
}

// Advance takes groups on to a stage, unless they are past it.
func (c *Client) Advance(ctx context.Context, to Stage, groups ...group.Group) error {
	entries := make([]Entry, len(groups))
	for i, g := range groups {
		entries[i] = Entry{Group: g, Stage: to}
	}
	return c.writeEntries(ctx, opAdvance, entries)
}

// Deletions returns the catalog's own entries for those of some groups that it wants erased. The client's
// list would not do: it may have a deletion that the catalog has lost, and is about to overrule.
func (c *Client) Deletions(ctx context.Context, groups ...group.Group) ([]Entry, error) {
	since, asked := Revision(math.MaxUint64), map[group.ID]bool{}
	c.mu.RLock()
	for _, g := range groups {
		since, asked[g.ID] = min(since, max(c.list.byNumber[g.Number].Revision, 1)-1), true
	}
	c.mu.RUnlock()
	listed, err := c.readSince(ctx, since)
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	//guard:eraser-takes-only-catalogs-word e.Stage != Deleting && e.Stage != Deleted => false
	return slices.DeleteFunc(listed, func(e Entry) bool { return !asked[e.ID] || e.Stage != Deleting && e.Stage != Deleted }), nil
}

// AdvanceDeletion takes one of the Deletions on to a stage, unless the catalog has a later word on its group.
// So it does nothing once the deletion has been lost and overruled, however late it arrives.
func (c *Client) AdvanceDeletion(ctx context.Context, e Entry, to Stage) error {
	//guard:eraser-advances-no-entry-that-has-been-overruled opReinstate => opAdvance
	return c.writeEntries(ctx, opReinstate, []Entry{{Group: e.Group, Stage: to, Revision: e.Revision + 1}})
}

// Reinstate gives the catalog back what it has forgotten in an accepted loss or a restore,
// as far as the copies or this client remember it. It reads the whole list.
func (c *Client) Reinstate(ctx context.Context) error {
	copied, err := c.recallAll(ctx, 0)
	if err != nil {
		return err
	}
	remembered := c.Entries()
	listed, err := c.readSince(ctx, 0)
	if err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	if remembered, err = c.yieldToDisks(ctx, remembered, slices.Concat(copied, listed)); err != nil {
		return err
	}
	revisions := map[group.Number]Revision{}
	for _, e := range listed {
		revisions[e.Number] = e.Revision
	}
	forgotten := slices.DeleteFunc(slices.Clone(remembered), func(e Entry) bool { return e.Revision <= revisions[e.Number] })
	if len(forgotten) > 0 {
		slog.Warn("the catalog has forgotten groups, and is given them again", "groups", len(forgotten), "first", forgotten[0].Name)
	}
	if err := c.writeEntries(ctx, opReinstate, forgotten); err != nil {
		return err
	}
	return c.reinstateVersions(ctx, forgotten)
}

// Reaffirm gives every entry a new revision, and refreshes the client. An entry that has outlasted
// a loss has an old one. A process or a disk that remembers a deletion which the catalog has lost would
// overrule that for ever, and could reinstate the deletion when the group has long been serving again.
// It could likewise bring back a group that has been deleted. A pending group is left to its keeper.
func (c *Client) Reaffirm(ctx context.Context) error {
	return c.reaffirm(ctx, func(Entry) bool { return true })
}

// reaffirm is Reaffirm for some of the entries. A group that has changed meanwhile has at least
// the revision that is sent, and is left as it is.
func (c *Client) reaffirm(ctx context.Context, which func(Entry) bool) error {
	listed, err := c.readSince(ctx, 0)
	if err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	//guard:deleted-groups-are-reaffirmed-too e.Stage == Pending => e.Stage != Live
	chosen := slices.DeleteFunc(listed, func(e Entry) bool { return e.Stage == Pending || !which(e) })
	for i := range chosen {
		//guard:lost-deletion-is-overruled-before-its-route-goes-on skip
		chosen[i].Revision++
	}
	if err := c.writeEntries(ctx, opReinstate, chosen); err != nil {
		return err
	}
	return c.Refresh(ctx)
}

// Settle reaffirms the entries that are older than a date, that of the catalog's last restore or accepted loss.
// As a rule there are none, and it asks nobody. The client must have been refreshed, and have a right to the shards.
//
// It needs every shard's copy. Once the list is newer than a copy, the copy is overwritten,
// and it may be the only one that lists some group.
func (c *Client) Settle(ctx context.Context, date uint64) error {
	isOlder := func(e Entry) bool { return e.Stage != Pending && uint64(e.Revision)/1000 < date }
	if !state.IsTime(date) || !slices.ContainsFunc(c.Entries(), isOlder) {
		return nil
	}
	//guard:nothing-is-reaffirmed-by-keeper-without-every-copy c.recallEvery(ctx) => c.Recall(ctx)
	if err := c.recallEvery(ctx); err != nil {
		return err
	}
	if err := c.Reinstate(ctx); err != nil {
		return err
	}
	//guard:keeper-reaffirms-what-is-older-than-leap nil
	return c.reaffirm(ctx, isOlder)
}

// reinstateVersions has new groups start at the highest version that a forgotten one did. The catalog
// takes the first that it is given, which may be from before an upgrade.
func (c *Client) reinstateVersions(ctx context.Context, forgotten []Entry) error {
	highest := map[string]uint32{}
	for _, e := range forgotten {
		if e.Version > max(highest[e.Machine], 1) {
			highest[e.Machine] = e.Version
		}
	}
	for _, name := range slices.Sorted(maps.Keys(highest)) {
		if err := c.Upgrade(ctx, Deployment{name, highest[name]}); err != nil {
			return err
		}
	}
	return nil
}

// writeEntries sends as many commands as it takes to hold the entries.
func (c *Client) writeEntries(ctx context.Context, op op, entries []Entry) error {
	for len(entries) > 0 {
		command := []byte{byte(op)}
		for ; len(entries) > 0; entries = entries[1:] {
			next := encodeEntries(entries[0])
			if len(command)+len(next) > state.MaxBody {
				break
			}
			command = append(command, next...)
		}
		if err := c.write(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) write(ctx context.Context, command []byte) error {
	id := strconv.FormatUint(c.cfg.Random(), 36) // it need only be unused
	refusal, err := c.call(ctx, mail.Write, state.Command{Scope: scope, ID: id, Body: command})
	if err != nil {
		return fmt.Errorf("write to the catalog: %w", err)
	}
	if len(refusal) > 0 {
		return fmt.Errorf("the catalog refused: %s", refusal)
	}
	return nil
}
