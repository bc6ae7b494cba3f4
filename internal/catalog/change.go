package catalog

import (
	"context"
	"errors"
	"fmt"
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

// ErrFull means that new groups would need more workers than there is room for.
var ErrFull = errors.New("the machine cannot run the workers of more routes")

// MaxRoutes is how many routes a cluster can have. Creators that race may take it past that by what each creates.
const MaxRoutes = 250_000

// ErrTooMany means that new groups would take the cluster past MaxRoutes.
var ErrTooMany = fmt.Errorf("%w: a cluster can have %d routes, so delete some or start another cluster", ErrInvalid, MaxRoutes)

// Create makes a group of replicas nodes for each name that has none. They run the named
// state machine, or with an empty name the cluster's first. After ErrInvalid or
// ErrDeleting nothing has changed, unless a rival took one name while the others were being created.
func (c *Client) Create(ctx context.Context, machine string, names []string, replicas int) error {
	return c.create(ctx, machine, creation{replicas: replicas, names: names}, "")
}

// CreateNew is Create for those of the names that no group has ever had.
func (c *Client) CreateNew(ctx context.Context, machine string, names []string, replicas int) error {
	return c.create(ctx, machine, creation{replicas: replicas, names: names, onlyNew: true}, "")
}

func (c *Client) create(ctx context.Context, machine string, cr creation, key string) error {
	for raced := false; ; raced = true {
		try := cr
		err := c.tryToCreate(ctx, machine, &try, key, raced)
		if !errors.Is(err, errRoomTaken) || raced && try.after == cr.after {
			return err
		}
		cr.after = try.after
	}
}

// tryToCreate fails with errRoomTaken if rivals have overtaken its check of the room.
func (c *Client) tryToCreate(ctx context.Context, machine string, cr *creation, key string, raced bool) error {
	cr.nodesPerWorker, cr.sites, cr.machine.Name = 1, c.sites(), machine
	if err := cr.check(); err != nil {
		return err
	}
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	names := cr.names
	if cr.onlyNew {
		//guard:deleted-route-stays-deleted skip
		names = c.Unused(names)
	}
	if err := c.checkMachine(names, machine); err != nil {
		return err
	}
	missing := c.missing(names)
	if len(missing) == 0 && key != "" {
		return c.write(ctx, once("create", names[0], key, nil))
	}
	if len(missing) == 0 {
		return nil
	}
	if !group.BuiltIn(machine) && c.Listed().Routes()+len(missing) > MaxRoutes {
		return ErrTooMany
	}
	for _, g := range c.Known(Deleting) {
		if slices.Contains(missing, g.Name) {
			return fmt.Errorf("%s: %w", g.Name, ErrDeleting)
		}
	}
	//guard:emptied-catalog-gives-out-no-name err != nil => err != nil && false
	if err := c.checkNotEmptied(ctx, missing); err != nil {
		return err
	}
	packing, err := c.Packing(ctx)
	if err != nil {
		return err
	}
	known := c.Listed()
	before, after := packing.fit(cr, known, missing)
	most, err := c.roomFor(ctx, *cr, after, after > before || raced)
	if err != nil {
		return err
	}
	if err := checkRoom(before, after, most); err != nil {
		return err
	}

	var usual Deployment
	if cr.machine, usual, err = c.resolve(ctx, machine); err != nil {
		return err
	}
	if _, err := c.Members(ctx); err != nil {
		return err
	}
	cr.after, cr.sites, cr.databases = c.Listed().last(), c.sites(), max(c.cfg.Databases, 1)
	bounded := most > 0
	if bounded {
		cr.after = known.last() // any later group is a rival's
	}
	c.markDown(ctx, cr.sites)
	if usual != (Deployment{}) { // a creation of no names only lists its machine
		if err := c.write(ctx, creation{replicas: cr.replicas, nodesPerWorker: 1, crews: 1, sites: cr.sites, databases: cr.databases, machine: usual}.encode()); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(missing, batchSize) {
		cr.names, cr.seed = batch, c.cfg.Random()
		command := cr.encode()
		if bounded { // the later batches would take the first for a rival
			command, bounded = boundOf(known, most-before).encode(*cr), false
		}
		if key != "" {
			command = once("create", names[0], key, command)
		}
		if err := c.write(ctx, command); err != nil {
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

// roomFor returns the most workers that a creation may bring the groups to, or 0 for any number.
// The routes of --routes are made while launchers may still be starting, and as many as fit then serve.
func (c *Client) roomFor(ctx context.Context, cr creation, workers int, addsWorkers bool) (int, error) {
	if c.cfg.MaxWorkers != 0 || c.cfg.Places == nil || cr.onlyNew {
		return c.cfg.MaxWorkers, nil
	}
	if !addsWorkers {
		return workers, nil // so no launcher need be asked
	}
	places, err := c.cfg.Places(ctx, workers+(workers-1)/group.MaxNodes)
	return places - places/(group.MaxNodes+1), err
}

func (c *Client) markDown(ctx context.Context, sites []site) {
	if c.cfg.Shards == nil {
		return
	}
	down := NewCopies(c.cfg.Shards).down(ctx, c.KnownMembers().Shards())
	for shard := range sites {
		sites[shard].down = slices.Contains(down, shard)
	}
}

func (c *Client) missing(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		e, ok := c.Entry(name)
		return ok && e.Stage != Deleting
	})
}

// Unused returns those of some names that no group has ever had, as far as the client knows.
func (c *Client) Unused(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, used := c.Latest(name)
		return used
	})
}

// Delete deletes the group with a name, and returns once that can answer no more. A keeper
// does the erasing, and begun is called when there is work for it. Deleting again is no
// error, but a name that no group has ever had is ErrNotFound.
func (c *Client) Delete(ctx context.Context, name string, begun func()) error {
	return c.DeleteLife(ctx, name, 0, begun)
}

// DeleteLife is Delete for the one route of a name that has an ID, or has had a group with it. So
// however late it comes, it spares a route that has been made again. It fails with ErrNotFound if none has.
// The ID 0 means the latest.
func (c *Client) DeleteLife(ctx context.Context, name string, id group.ID, begun func()) error {
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	isMeant := func(e Entry) bool {
		//guard:deletion-ends-only-the-life-that-it-names e.Name == name
		return e.Stage != 0 && e.Name == name && (id == 0 || slices.Contains(e.ids(), id))
	}
	if e := c.named(name); isMeant(e) {
		return c.delete(ctx, e.Group, begun)
	}
	for e := range c.Listed().ofKind(unsettled | tombstone) {
		if isMeant(e) {
			return c.delete(ctx, e.Group, begun)
		}
	}
	return ErrNotFound
}

func (c *Client) delete(ctx context.Context, g group.Group, begun func()) error {
	if c.numbered(g.Number).Stage < Deleting {
		if err := c.take(ctx, step{op: opDelete, number: g.Number, id: g.RouteID()}); err != nil {
			return err
		}
	}
	begun()
	for c.numbered(g.Number).Stage < Deleted {
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			return ErrDeleting
		}
		c.Refresh(ctx) // which is tried again
	}
	return nil
}

// Advance takes groups on to a stage, unless they are past it. A group's Floor, unless 0, is an index that its
// name may have reached. The catalog keeps that, and gives a group that goes live a floor above it.
func (c *Client) Advance(ctx context.Context, to Stage, groups ...group.Group) error {
	entries, op := make([]Entry, len(groups)), opAdvance
	for i, g := range groups {
		if entries[i] = (Entry{Group: g, Stage: to}); g.First != 0 {
			op = opAdvanceSuccessors
		}
	}
	return c.writeEntries(ctx, op, entries)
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
	for _, known := range refusals {
		if string(refusal) == known.Error() {
			return known
		}
	}
	if len(refusal) > 0 {
		return fmt.Errorf("the catalog refused: %s", refusal)
	}
	return nil
}
