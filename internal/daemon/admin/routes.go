package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/streams"
)

// catalogPatience is how long the list of routes waits for the catalog. The
// list matters most when nothing works, so it does without if it must.
const catalogPatience = 150 * time.Millisecond

func (s *Server) gatherRoutes(ctx context.Context) Routes {
	listed := make(chan *catalog.List)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		s.Catalog().Refresh(ctx)
		listed <- s.Catalog().Listed()
	}()
	var (
		view      Routes
		summaries []reply[keeper.Summary]
		aside     sync.WaitGroup
	)
	aside.Go(func() {
		summaries, _ = s.summaries.get(ctx)
		view.Avoided = s.avoided(summaries)
		for _, r := range summaries {
			view.Counts.Unchecked = max(view.Counts.Unchecked, r.value.Unchecked)
		}
	})
	aside.Go(func() { view.Moves = s.gatherShards(ctx).Moves })
	aside.Go(func() { view.ShardTroubles = s.askShards(ctx) })
	var folders []string
	aside.Go(func() { folders = s.askFolders(ctx) })
	aside.Go(func() { view.SweepTrouble = s.askSweepers(ctx) })
	asked := s.doubtsSoon(ctx)
	routes, asleep, silent := s.askKeepers(ctx, s.roll, "")
	doubts := <-asked
	for _, r := range routes {
		doubts.mark(r)
	}
	view.leftOut = leftOut{list: <-listed, asleep: asleep, sleepy: s.sleepy.Load(), doubts: doubts}
	for _, name := range streams.GroupNames() {
		if g, ok := s.Catalog().Cached(name); ok && routes[g.Number].Nodes == nil && view.leftOut.list.Get(g.Number).ID == g.ID {
			routes[g.Number] = view.leftOut.describe(g.Number)
		}
	}
	aside.Wait()
	if s.lacksAKeepersWord(summaries) {
		u, _ := s.unspoken.get(ctx)
		u.addTo(routes)
	}
	view.ShardTroubles = slices.Concat(view.ShardTroubles, folders, doubts.sleepersTroubles(view.leftOut.list, summaries))
	view.Routes, view.Unreachable = []Route{}, silent
	list, ok := routes[group.Catalog.Number]
	if !ok {
		list = unstaffed(s.cluster.Load().catalog.Group())
	}
	if view.catalog = list; !list.Serving {
		view.Trouble = "the catalog of routes is not serving: " + list.Trouble
	}
	for _, e := range s.Catalog().Listed().Unsettled() {
		view.Predecessors += len(e.Predecessors)
	}
	delete(routes, group.Catalog.Number)
	view.addAll(routes)
	return view
}

// askShards returns a sentence for each shard that says that something is wrong. It hardly
// waits, since a shard that hangs has nothing to say.
func (s *Server) askShards(ctx context.Context) (troubles []string) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	for _, state := range s.askServers(ctx, s.roll, topology.Store)[topology.Store] {
		if state.trouble != "" {
			troubles = append(troubles, state.trouble)
		}
	}
	return troubles
}

// askFolders returns one for each machine that can be no witness.
func (s *Server) askFolders(ctx context.Context) (troubles []string) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	replies, _ := askAll(ctx, s.roll, s.machines(), call[string](s.Control, http.MethodGet, witness.TroublePath, nil))
	for _, r := range replies {
		if r.value != "" {
			troubles = append(troubles, r.from+" counts as no witness: "+r.value)
		}
	}
	return troubles
}

// askKeepers describes the group with a name, or all if it is empty. Of those that sleep it gives only the numbers, unless they are in trouble.
func (s *Server) askKeepers(ctx context.Context, roll *rollcall.Roll, name string) (routes map[group.Number]Route, asleep group.Numbers, silent []string) {
	views, silent := askAll(ctx, roll, s.servers(topology.Keeper), func(ctx context.Context, addr string) (keeper.View, error) {
		return s.keepers.View(ctx, addr, name)
	})
	routes = map[group.Number]Route{}
	for _, v := range views {
		asleep.Join(v.value.Asleep)
		hosts := map[string]string{}
		for _, w := range v.value.Workers {
			hosts[w.Name] = w.Host
		}
		for _, g := range v.value.Groups {
			// Two keepers may both watch a group while one hands it to the other.
			if other, ok := routes[g.Number]; !ok || g.Term > other.Term || g.Term == other.Term && g.Serving {
				routes[g.Number] = describe(g, hosts)
			}
		}
		for _, g := range v.value.Troubled {
			if _, awake := routes[g.Number]; !awake {
				r := sleeper(g.Group)
				r.Messages = describeMessages(g.Messages)
				routes[g.Number] = r
			}
		}
	}
	return routes, asleep, silent
}

func describe(g keeper.GroupView, hosts map[string]string) Route {
	r := Route{Route: g.Name, ID: g.ID.String(), Machine: g.Machine, Version: g.Version, Term: g.Term, Leader: int(g.Leader), Serving: g.Serving, Trouble: routeTrouble(g), number: g.Number, cause: g.Cause, shards: g.Shards, waits: waitsForEveryShard(g)}
	r.Messages = describeMessages(g.Messages)
	for _, n := range g.Nodes {
		var trouble string
		if !g.Serving || n.Cause.Abnormal() {
			trouble = nodeTrouble(n)
		}
		r.Version = max(r.Version, n.Version)
		r.Nodes = append(r.Nodes, Node{
			Node: int(n.Node), Incarnation: uint64(n.Incarnation), Term: n.Term, Role: string(n.Role),
			Worker: n.Worker, StoreShard: topology.ID(topology.Store, n.Shard), Trouble: cmp.Or(trouble, n.LastPanic), Newest: n.Newest,
			Host: hosts[n.Worker], AgeMS: n.Age.Milliseconds(), LifeMS: n.Life.Milliseconds(), Commit: n.Commit, Overdue: n.Overdue,
			BytesWritten: n.BytesWritten, BytesLogged: n.BytesLogged, BytesToVote: n.BytesToVote, BytesToAnswer: n.BytesToAnswer,
			partition: g.Partition(n.Node), cause: n.Cause,
		})
	}
	return r
}

// describeListed describes a group that only the catalog knows of.
func describeListed(e catalog.Entry) Route {
	r := unstaffed(e.Group)
	switch {
	case e.Succeeding():
		r.Trouble = "its log is being copied to a new group, which takes a keeper, and all its shards with room for the copy. If that log has left the disks since, `mayfly accept-loss` says so"
	case e.Stage == catalog.Pending:
		r.Trouble = "it is new, and its records are being created, which takes a keeper and all its shards"
	}
	return r
}

// unstaffed describes a group that no keeper has spoken for.
func unstaffed(g group.Group) Route {
	r := Route{Route: g.Name, ID: g.ID.String(), Machine: g.Machine, Version: g.Version, Trouble: unreported, number: g.Number, shards: g.Shards}
	for _, n := range g.Nodes() {
		r.Nodes = append(r.Nodes, Node{Node: int(n), Role: Absent, StoreShard: topology.ID(topology.Store, g.Shard(n))})
	}
	return r
}

// LifePath returns the address at which a DELETE ends only the route with an ID, however late it comes.
func LifePath(name, id string) string { return "/v1/routes/" + url.PathEscape(name) + "?id=" + id }

func (s *Server) getRoute(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("route")
	asked := s.doubtsSoon(r.Context())
	switch route, err := s.findRoute(r.Context(), name); {
	case errors.Is(err, catalog.ErrNotFound):
		missing := httpjson.Problem{Status: http.StatusNotFound, Code: "no_such_route", Detail: fmt.Sprintf("there is no route %.80q", name)}
		if last, found := s.Catalog().Latest(name); found {
			missing.Instance = LifePath(name, last.ID.String())
		}
		missing.Send(w)
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		doubts := <-asked
		doubts.mark(route)
		httpjson.Answer(w, route)
	}
}

// findRoute describes the catalog too, under its name.
func (s *Server) findRoute(ctx context.Context, name string) (Route, error) {
	routes, asleep, _ := s.askKeepers(ctx, s.roll, name)
	for _, route := range routes {
		return route, nil
	}
	if name == group.Catalog.Name { // which it does not list
		return unstaffed(s.cluster.Load().catalog.Group()), nil
	}
	list := s.cluster.Load().catalog
	listing, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	list.Refresh(listing) // in case it has been deleted through another machine
	g, err := list.Lookup(ctx, name)
	if err != nil {
		return Route{}, err
	}
	return leftOut{list: list.Listed(), asleep: asleep, sleepy: s.sleepy.Load()}.describe(g.Number), nil
}

// Entries returns the catalog's entries as of now.
func (s *Server) Entries(ctx context.Context) ([]catalog.Entry, error) {
	list := s.cluster.Load().catalog
	err := list.Refresh(ctx)
	return list.Entries(), err
}

// ServeCopies answers with the entries in the shards' copies of the catalog, since a
// revision. It is for gateways, which have no right to the shards.
func (s *Server) ServeCopies(w http.ResponseWriter, r *http.Request) {
	since, err := strconv.ParseUint(r.FormValue("since"), 10, 64)
	if err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "since must be a revision")
		return
	}
	// After a restart all the machine's gateways ask at once.
	list, err, _ := s.looks.Do(fmt.Sprint("copies since ", since), func() (any, error) {
		return catalog.NewCopies(s.Shards).Since(context.WithoutCancel(r.Context()), catalog.Revision(since))
	})
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	httpjson.Answer(w, list)
}

// maxKey is in bytes.
const maxKey = 255

// keyOf returns a call's Idempotency-Key, if it has one. It refuses a call with a bad one.
func keyOf(w http.ResponseWriter, r *http.Request) (key string, ok bool) {
	keys := r.Header.Values("Idempotency-Key")
	if len(keys) == 0 {
		return "", true
	}
	if ok = len(keys) == 1 && keys[0] != "" && len(keys[0]) <= maxKey; !ok {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", fmt.Sprintf("Idempotency-Key may be given once, with 1 to %d bytes", maxKey))
	}
	return keys[0], ok
}

func (s *Server) putRoute(w http.ResponseWriter, r *http.Request) {
	key, ok := keyOf(w, r)
	if !ok || !httpjson.NoBody(w, r) {
		return
	}
	var route Route
	name := r.PathValue("route")
	err := s.createOnce(r.Context(), r.URL.Query().Get("machine"), name, key)
	if err == nil {
		route, err = s.findRoute(r.Context(), name)
	}
	switch {
	case errors.Is(err, catalog.ErrNotFound):
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", name+" has been deleted meanwhile; the call can be repeated")
	case errors.Is(err, catalog.ErrEnded):
		httpjson.Refuse(w, http.StatusGone, "route_deleted", err.Error()+"; a new one takes a new Idempotency-Key")
	case errors.Is(err, catalog.ErrTooMany):
		httpjson.Refuse(w, http.StatusConflict, "too_many_routes", err.Error())
	case errors.Is(err, catalog.ErrInvalid):
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
	case errors.As(err, new(TooManyRoutes)):
		httpjson.Refuse(w, http.StatusConflict, "too_many_workers", err.Error())
	case errors.Is(err, catalog.ErrFull):
		httpjson.Refuse(w, http.StatusConflict, "too_many_workers", err.Error()+": start `mayfly up` with a higher --nodes-per-worker, or see --max-workers")
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		httpjson.Answer(w, route)
	}
}

// deleteTimeout is how long a call waits for a deletion, which goes on without it.
const deleteTimeout = 10 * time.Second

func (s *Server) deleteRoute(w http.ResponseWriter, r *http.Request) {
	key, ok := keyOf(w, r)
	if !ok || !httpjson.NoBody(w, r) {
		return
	}
	name := r.PathValue("route")
	if name == group.Catalog.Name {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", name+" is the list of routes, and cannot be deleted")
		return
	}
	if !catalog.ValidName(name) {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", fmt.Sprintf("the name %.80q is not 1 to 64 letters, digits, _ or -", name))
		return
	}
	query := r.URL.Query()
	id, err := strconv.ParseUint(query.Get("id"), 36, 64)
	if query.Has("id") && (err != nil || id == 0) {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "id must be the route's, as GET gives it")
		return
	}
	switch err := s.delete(r.Context(), name, group.ID(id), key); {
	case errors.Is(err, catalog.ErrNotFound) && id != 0:
		httpjson.Refuse(w, http.StatusNotFound, "no_such_route", fmt.Sprintf("no route %q has had the id %v", name, group.ID(id)))
	case errors.Is(err, catalog.ErrNotFound):
		httpjson.Refuse(w, http.StatusNotFound, "no_such_route", fmt.Sprintf("there has never been a route %q", name))
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("%s: %v; the call can be repeated", name, err))
	default:
		httpjson.Answer(w, map[string]bool{"deleted": true})
	}
}

// delete deletes a route, which must be the one with id unless that is 0, and gives the gateways time to notice. One that has not would
// keep calls waiting on the old route, but could get no answer from it.
func (s *Server) delete(ctx context.Context, route string, id group.ID, key string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	if list := s.cluster.Load().catalog; id == 0 && key != "" {
		err = list.DeleteOnce(ctx, route, key, s.catalogChanged)
	} else {
		err = list.DeleteLife(ctx, route, id, s.catalogChanged)
	}
	if err != nil {
		return err
	}
	time.Sleep(catalog.Noticed)
	return nil
}

// publishTimeout is how long a creation waits for the shards' copies of the list.
const publishTimeout = 10 * time.Second

// Create creates those of the routes that are missing, for a state machine or else for
// the cluster's first. It does not wait for their workers. After an error, call it again.
func (s *Server) Create(ctx context.Context, machine string, routes ...string) error {
	if err := s.checkRouteCount(ctx, routes); err != nil {
		return err
	}
	if err := s.create(ctx, s.cluster.Load().catalog.Create, machine, routes); err != nil {
		return err
	}
	return s.publish(ctx)
}

func (s *Server) publish(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	return s.Catalog().Publish(ctx)
}

// createOnce is Create for one route, under a key unless that is empty.
func (s *Server) createOnce(ctx context.Context, machine, route, key string) error {
	if err := s.checkRouteCount(ctx, []string{route}); err != nil {
		return err
	}
	if err := s.cluster.Load().catalog.CreateOnce(ctx, machine, route, key, s.Replicas); err != nil {
		return err
	}
	s.catalogChanged()
	return s.publish(ctx)
}

// CreateNew is Create, but leaves out the routes that have been deleted.
func (s *Server) CreateNew(ctx context.Context, machine string, routes ...string) error {
	return s.create(ctx, s.cluster.Load().catalog.CreateNew, machine, routes)
}

func (s *Server) create(ctx context.Context, create func(context.Context, string, []string, int) error, machine string, routes []string) error {
	if err := create(ctx, machine, routes, s.Replicas); err != nil {
		return err
	}
	s.catalogChanged()
	return nil
}

// TooManyRoutes is the error for more routes than the number that it holds.
type TooManyRoutes int

func (most TooManyRoutes) Error() string {
	return fmt.Sprintf("the cores and memory can keep at most %d routes going: let them sleep with --idle-after, raise --nodes-per-worker, use more or larger machines, or overrule this estimate with --max-workers", int(most))
}

// checkRouteCount refuses to add routes beyond MaxRoutes.
func (s *Server) checkRouteCount(ctx context.Context, routes []string) error {
	if s.MaxRoutes == 0 || s.sleepy.Load() {
		return nil
	}
	list := s.cluster.Load().catalog
	err := list.Refresh(ctx)
	added := slices.DeleteFunc(slices.Clone(routes), func(name string) bool { _, exists := list.Cached(name); return exists })
	if err == nil && len(added) > 0 && list.Listed().Count(catalog.Pending, catalog.Live)+len(added) > s.MaxRoutes {
		return TooManyRoutes(s.MaxRoutes)
	}
	return err
}

// catalogChanged drops the views that list routes, and tells the keepers.
func (s *Server) catalogChanged() {
	s.routes.forget()
	s.ready.forget()
	for _, k := range s.servers(topology.Keeper) {
		go func() { // a keeper that misses this looks for itself within a second
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			s.keepers.Poke(ctx, k.addr)
		}()
	}
}
