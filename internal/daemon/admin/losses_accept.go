package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

const catalogAdvice = "Bring its disks back, or stop `mayfly up` everywhere and run `mayfly restore --in-place`, which makes a new cluster of what is left"

var errCatalogLost = errors.New("the loss of " + group.Catalog.Name + ", the list of routes, cannot be accepted, nor any route's without it. " + catalogAdvice)

// losses describes the losses of the named routes, or of all.
func (s *Server) losses(ctx context.Context, names []string) (Losses, error) {
	found, err := s.inspect(ctx, names)
	if err == nil {
		for _, e := range found.entries { // a loss that has been mended covers no later one
			s.shown.forget(e.ID)
		}
		s.shown.add(found.orders())
	}
	return found.describe(), err
}

// accept gives each of the named routes that has stopped a new group, or with no names each of all. It
// waits until those are live, and so are the ones that an earlier call has ordered.
func (s *Server) accept(ctx context.Context, names []string) (Losses, error) {
	if slices.Contains(names, group.Catalog.Name) {
		return Losses{}, errCatalogLost
	}
	found, err := s.inspect(ctx, names)
	if err != nil {
		return Losses{}, err
	}
	if found.inventories[0].Stopped() {
		return Losses{}, errCatalogLost
	}
	orders := found.orders()
	//guard:only-the-loss-that-was-shown-is-accepted s.shown.check(orders) => error(nil)
	if err := s.shown.check(orders); err != nil {
		return Losses{}, err
	}
	view := found.describe()
	if err := s.succeed(ctx, orders); err != nil {
		return Losses{}, err
	}
	routes := slices.Clone(view.Accepted)
	for _, loss := range view.Losses {
		routes = append(routes, loss.Route)
	}
	if err := s.awaitSuccessors(ctx, routes); err != nil {
		return Losses{}, err
	}
	// The keeper chose after closing the records, when the disks may have been others.
	for i, o := range orders {
		if e, _ := s.cluster.Load().catalog.Entry(o.ends.Name); e.Source != nil && compareLogs(o.log, sourceLog(e)) != 0 {
			view.Losses[i].Consequence = "Its records changed during the call. " + consequence(sourceLog(e))
			slog.Warn("a route goes on from another log than was foreseen", "route", e.Name, "consequence", consequence(sourceLog(e)))
		}
	}
	return view, nil
}

// An inspection is what was read of some routes.
type inspection struct {
	entries     []catalog.Entry
	inventories []records.Inventory // of the catalog, and of the entries that are live
	stalled     []succession        // would replace those that have lost their logs
}

// orders returns those that would accept every loss but the catalog's.
func (found inspection) orders() (orders []succession) {
	for _, inv := range found.inventories {
		//guard:only-a-stopped-route-has-its-loss-accepted inv.Stopped() => true
		if inv.Stopped() && !inv.Group.IsCatalog() {
			orders = append(orders, succession{ends: inv.Group, from: inv, log: bestLog(inv)})
		}
	}
	return append(orders, found.stalled...)
}

// inspect reads the records of the named routes, or of all, and adds what their nodes have found.
func (s *Server) inspect(ctx context.Context, names []string) (inspection, error) {
	entries, err := s.entries(ctx, names)
	if err != nil {
		return inspection{}, err
	}
	groups := append([]group.Group{s.cluster.Load().catalog.Group()}, catalog.Groups(entries, catalog.Live)...)
	routes, _, _ := s.askKeepers(ctx, newRoll(), "")
	inventories, err := records.Inspect(ctx, s.Shards, groups...)
	noteForks := func() {
		for i, inv := range inventories {
			r := routes[inv.Group.Number]
			for _, n := range r.Nodes {
				if n.Trouble == mail.Forked && r.ID == inv.Group.ID.String() {
					inventories[i].NoteFork(group.Node(n.Node), store.Incarnation(n.Incarnation))
				}
			}
		}
	}
	if err == nil {
		noteForks()
		err = s.surveyStopped(ctx, inventories)
		noteForks() // a survey reads the records anew
	}
	for _, inv := range inventories {
		r := routes[inv.Group.Number]
		if r.ID == inv.Group.ID.String() && len(r.Nodes) == 1 && r.Nodes[0].Trouble == mail.SnapshotLost {
			inv.NoteLostSnapshot(1, store.Incarnation(r.Nodes[0].Incarnation))
		}
	}
	if err != nil {
		return inspection{}, err
	}
	stalled, err := s.findStalled(ctx, entries)
	return inspection{entries, inventories, stalled}, err
}

// surveyStopped replaces the inventory of each route that has stopped with a survey, which finds its best log.
func (s *Server) surveyStopped(ctx context.Context, inventories []records.Inventory) error {
	list := s.cluster.Load().catalog.Listed()
	var groups []records.Remains
	var places []int
	for i, inv := range inventories {
		if inv.Stopped() && !inv.Group.IsCatalog() {
			groups, places = append(groups, remains(list.Get(inv.Group.Number), inv.Group)), append(places, i)
		}
	}
	surveys, err := records.SurveyRemains(ctx, s.Shards, groups...)
	for i, inv := range surveys {
		inventories[places[i]] = inv
	}
	return err
}

// entries returns the named routes, or all. If the catalog is silent, they are as its copies list them.
func (s *Server) entries(ctx context.Context, names []string) (entries []catalog.Entry, _ error) {
	list := s.cluster.Load().catalog
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	silence := list.Refresh(listing)
	if silence != nil {
		if list.AwaitsFounding(ctx) {
			return nil, catalog.ErrUnfounded
		}
		if err := list.Recall(ctx); err != nil {
			return nil, err
		}
	}
	unknown := map[string]bool{}
	for _, name := range names {
		unknown[name] = true
	}
	delete(unknown, group.Catalog.Name)
	for _, e := range list.Entries() {
		if (e.Stage == catalog.Pending || e.Stage == catalog.Live) && (len(names) == 0 || unknown[e.Name]) {
			entries = append(entries, e)
			delete(unknown, e.Name)
		}
	}
	for name := range unknown {
		if silence != nil {
			return nil, fmt.Errorf("no shard knows a route %.80q, and the catalog does not answer", name)
		}
		return nil, fmt.Errorf("%w: %.80q", catalog.ErrNotFound, name)
	}
	return entries, nil
}

func (found inspection) describe() Losses {
	view, hasPredecessors := Losses{Losses: []Loss{}}, map[group.ID]bool{}
	for _, e := range found.entries {
		if hasPredecessors[e.ID] = len(e.Predecessors) > 0; e.Succeeding() {
			view.Accepted = append(view.Accepted, e.Name)
		} else if e.Stage == catalog.Pending { // it may have run, if the list is a restored one
			view.Undecided = append(view.Undecided, e.Name)
		}
	}
	for _, inv := range found.inventories {
		loss := Loss{Route: inv.Group.Name, Records: describeRecords(inv), Consequence: consequence(bestLog(inv))}
		for _, r := range loss.Records {
			if r.Condition == records.Unreachable && !slices.Contains(view.Unreachable, r.StoreShard) {
				view.Unreachable = append(view.Unreachable, r.StoreShard)
			}
		}
		if inv.Group.IsCatalog() {
			loss.Consequence = "This loss cannot be accepted. " + catalogAdvice + "."
		} else if hasPredecessors[inv.Group.ID] {
			loss.Consequence += " A predecessor may hold more: see `mayfly predecessors`."
		}
		if inv.Stopped() {
			view.Losses = append(view.Losses, loss)
		} else if !inv.Sound() && inv.Count(records.Unreachable) > 0 {
			view.Undecided = append(view.Undecided, inv.Group.Name)
		}
	}
	for _, o := range found.stalled {
		const why = "The log that it was to go on from has left the disks. "
		view.Losses = append(view.Losses, Loss{Route: o.ends.Name, Records: describeRecords(o.from), Consequence: why + consequence(o.log)})
	}
	return view
}
