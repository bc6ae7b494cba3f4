package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// Losses answers GET /v1/losses with the routes that have stopped for want of their
// records, and POST /v1/losses/accept with those that it has let go on. Both read the
// shards themselves. The list of routes is among them as "$catalog".
type Losses struct {
	Losses []Loss `json:"losses"`
	// Unreachable names the shards that did not answer. There may be more losses there.
	Unreachable []string `json:"unreachable,omitempty"`
}

// A Loss is a route of which a majority of the records are empty, damaged or behind.
type Loss struct {
	Route   string       `json:"route"`
	Records []LossRecord `json:"records"`
	// Consequence says what accepting the loss gives up, in a sentence.
	Consequence string `json:"consequence"`
}

// A LossRecord is one node's record.
type LossRecord struct {
	Node       int                 `json:"node"`
	StoreShard string              `json:"store_shard"`
	Condition  provision.Condition `json:"condition"`
}

// An Acceptance is the body of POST /v1/losses/accept. It has one of its members.
type Acceptance struct {
	Routes []string `json:"routes,omitempty"`
	All    bool     `json:"all,omitempty"`
}

// lossTimeout is how long either call may take. Each store call in it has a limit of its own,
// and on a slow store thousands of routes need a thousand of those in a row.
const lossTimeout = time.Hour

// LossPatience is how long a caller should wait for either.
const LossPatience = lossTimeout + time.Minute

func (s *Server) getLosses(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), lossTimeout)
	defer cancel()
	inventories, err := s.inspect(ctx, r.URL.Query()["route"])
	answerLosses(w, describeLosses(inventories), err)
}

func (s *Server) acceptLosses(w http.ResponseWriter, r *http.Request) {
	var a Acceptance
	if !httpjson.Decode(w, r, &a) {
		return
	}
	if a.All == (len(a.Routes) > 0) {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", `the body must have either "routes" or "all"`)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), lossTimeout)
	defer cancel()
	inventories, err := s.inspect(ctx, a.Routes)
	if err == nil {
		err = s.accept(ctx, stopped(inventories))
	}
	answerLosses(w, describeLosses(slices.DeleteFunc(inventories, s.gone)), err)
}

// gone reports whether a route has turned out to be deleted since it was inspected.
func (s *Server) gone(inv provision.Inventory) bool {
	return !ofCatalog(inv) && s.cluster.Load().catalog.Stage(inv.Group) != catalog.Live
}

func ofCatalog(inv provision.Inventory) bool { return inv.Group.IsCatalog() }

func answerLosses(w http.ResponseWriter, losses Losses, err error) {
	switch {
	case errors.Is(err, catalog.ErrNotFound):
		httpjson.Refuse(w, http.StatusNotFound, "no_such_route", err.Error())
	case errors.Is(err, provision.ErrUnreachable):
		httpjson.Refuse(w, http.StatusConflict, "shard_unreachable", err.Error())
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		httpjson.Answer(w, losses)
	}
}

// inspect reads the records of the named groups, or of all.
func (s *Server) inspect(ctx context.Context, names []string) ([]provision.Inventory, error) {
	list := s.cluster.Load().catalog
	if err := list.Recall(ctx); err != nil {
		return nil, err
	}
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	silence := list.Refresh(listing) // the catalog may be among the losses
	groups := append([]group.Group{list.Group()}, list.Known(catalog.Live)...)
	if len(names) == 0 {
		return s.inspectGroups(ctx, groups)
	}

	unknown := map[string]bool{}
	for _, name := range names {
		unknown[name] = true
	}
	groups = slices.DeleteFunc(groups, func(g group.Group) bool { return !unknown[g.Name] })
	for _, g := range slices.Concat(groups, list.Known(catalog.Pending)) {
		delete(unknown, g.Name)
	}
	for name := range unknown {
		if silence != nil {
			return nil, fmt.Errorf("no shard knows a route %.80q, and the catalog does not answer", name)
		}
		return nil, fmt.Errorf("%w: %.80q", catalog.ErrNotFound, name)
	}
	return s.inspectGroups(ctx, groups)
}

// inspectGroups reads the groups' records, and adds what their nodes have found.
func (s *Server) inspectGroups(ctx context.Context, groups []group.Group) ([]provision.Inventory, error) {
	routes, _ := s.askKeepers(ctx, "")
	inventories, err := provision.Inspect(ctx, s.Shards, groups...)
	for _, inv := range inventories {
		r := routes[inv.Group.Number]
		if r.Route == inv.Group.Name && len(r.Nodes) == 1 && r.Nodes[0].Trouble == mail.SnapshotLost {
			inv.NoteLostSnapshot(1, store.Incarnation(r.Nodes[0].Incarnation))
		}
	}
	return inventories, err
}

func stopped(inventories []provision.Inventory) []provision.Inventory {
	return slices.DeleteFunc(slices.Clone(inventories), func(inv provision.Inventory) bool { return !inv.Stopped() })
}

// accept lets stopped groups go on. It changes none unless all their shards answer,
// since a shard that does not may hold the best log.
func (s *Server) accept(ctx context.Context, losses []provision.Inventory) error {
	defer s.routes.forget()
	for _, inv := range losses {
		if inv.Count(provision.Unreachable) > 0 {
			return fmt.Errorf("%s: %w; start it, with an empty folder if its disk is gone", inv.Group.Name, provision.ErrUnreachable)
		}
	}
	if len(losses) == 0 {
		return nil
	}
	if err := s.cluster.Load().catalog.Refresh(ctx); err != nil {
		return fmt.Errorf("no route's loss is accepted until %s serves, which takes a keeper; the call can be repeated: %w", group.Catalog.Name, err)
	}
	routes := slices.DeleteFunc(slices.Clone(losses), func(inv provision.Inventory) bool { return ofCatalog(inv) || s.gone(inv) })
	if err := s.goOnInBatches(ctx, routes); err != nil {
		return err
	}
	go s.raiseAgain(routes)
	return nil
}

// raiseAgain takes routes back to the version that the catalog has for their machine, since
// the upgrade may be among what they have lost. `mayfly upgrade` lists those for which it fails.
func (s *Server) raiseAgain(losses []provision.Inventory) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	deployments, err := s.cluster.Load().catalog.Deployments(ctx)
	for _, d := range deployments {
		var older []group.Group
		for _, inv := range losses {
			if g := inv.Group; g.Machine == d.Name && g.Version < d.Version {
				older = append(older, g)
			}
		}
		err = errors.Join(err, s.orderAll(ctx, older, mail.Request{Verb: mail.Upgrade, From: uint64(d.Version)}))
	}
	if err != nil {
		slog.Warn("a route may have lost an upgrade: see `mayfly upgrade`", "err", err)
	}
}

// tries is how often a write is tried. Its claim can lose to a worker that is just starting, or to another call.
const tries = 5

// lossBatch is how many losses are accepted at a time.
const lossBatch = 64

// goOnInBatches inspects each batch again when its turn comes, so that none is accepted on old news, however
// long the whole takes. A route that fails holds up no other, but every batch would wait for a silent shard.
func (s *Server) goOnInBatches(ctx context.Context, losses []provision.Inventory) (failure error) {
	//guard:many-losses-are-inspected-again-and-accepted-in-batches lossBatch => lossBatch<<10
	for batch := range slices.Chunk(losses, lossBatch) {
		var groups []group.Group
		for _, inv := range batch {
			groups = append(groups, inv.Group)
		}
		fresh, err := s.inspectGroups(ctx, groups)
		if err != nil {
			return err
		}
		// A route does not count as stopped if its lost records do not answer.
		if slices.ContainsFunc(fresh, func(inv provision.Inventory) bool { return inv.Count(provision.Unreachable) > 0 }) {
			return fmt.Errorf("%s or a route after it: %w; those before may be accepted, and the call can be repeated", groups[0].Name, provision.ErrUnreachable)
		}
		failure = cmp.Or(failure, s.goOn(ctx, stopped(fresh)))
	}
	return failure
}

// goOn provisions the records that the groups have lost.
func (s *Server) goOn(ctx context.Context, losses []provision.Inventory) error {
	for _, inv := range losses {
		slog.Warn("an operator accepts a loss", "route", inv.Group.Name, "consequence", consequence(inv))
	}
	for try := 1; ; try++ {
		for i := range losses {
			losses[i].Restored = s.Restored
		}
		errs, err := provision.AcceptLoss(ctx, s.Shards, losses...)
		if err != nil {
			return err
		}
		var failed []group.Group
		for i, inv := range losses {
			if errs[i] != nil {
				failed, err = append(failed, inv.Group), fmt.Errorf("%s: %w; the call can be repeated", inv.Group.Name, errs[i])
			}
		}
		// A worker that loses some nodes is replaced, and its successor claims all the others too. On a slow store
		// each try may thus get only a few routes through. It counts only if it gets none, so the tries do end.
		if len(failed) < len(losses) {
			try = 0
		}
		// Another try would take a log that has just been misread for one that is gone.
		misread := slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, provision.ErrMisread) })
		if len(failed) == 0 || misread || try == tries {
			return err
		}
		if losses, err = provision.Inspect(ctx, s.Shards, failed...); err != nil {
			return err
		}
	}
}

func describeLosses(inventories []provision.Inventory) Losses {
	view := Losses{Losses: []Loss{}}
	for _, inv := range inventories {
		loss := Loss{Route: inv.Group.Name}
		for _, r := range inv.Records {
			shard := topology.ID(topology.Store, inv.Group.Shard(r.Node))
			loss.Records = append(loss.Records, LossRecord{Node: int(r.Node), StoreShard: shard, Condition: r.Condition})
			if r.Condition == provision.Unreachable && !slices.Contains(view.Unreachable, shard) {
				view.Unreachable = append(view.Unreachable, shard)
			}
		}
		if inv.Stopped() {
			loss.Consequence = consequence(inv)
			view.Losses = append(view.Losses, loss)
		}
	}
	return view
}

func consequence(inv provision.Inventory) string {
	best, survives := inv.Best()
	switch {
	case inv.Group.Name == group.Catalog.Name:
		return "The list of routes is rebuilt from what is left of it, the shards' copies and the servers' memory. " +
			"A route that is in none of those is forgotten."
	case !survives:
		return "Everything is lost. It starts again empty, and whatever was sold can be sold again."
	}
	source := topology.ID(topology.Store, inv.Group.Shard(best.Node))
	if best.Remembered() {
		source += " with what workers remembered"
	}
	return fmt.Sprintf("It goes on from the log on %s, which ends at entry %d of term %d. Any acknowledged write that had not reached that log is lost.",
		source, best.Last, best.LastTerm)
}

// WriteTable writes the losses for people.
func (l Losses) WriteTable(w io.Writer) error {
	var b strings.Builder
	for _, loss := range l.Losses {
		var records []string
		for _, r := range loss.Records {
			records = append(records, fmt.Sprint(r.StoreShard, " ", r.Condition))
		}
		fmt.Fprintf(&b, "%s: %s\n    %s\n", loss.Route, strings.Join(records, ", "), loss.Consequence)
	}
	if len(l.Unreachable) > 0 {
		fmt.Fprintf(&b, "No answer from %s, so there may be more.\n", strings.Join(l.Unreachable, ", "))
	}
	_, err := io.WriteString(w, b.String())
	return err
}
