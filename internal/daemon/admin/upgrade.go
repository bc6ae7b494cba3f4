package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
)

// StateMachines answers GET /v1/state-machines.
type StateMachines struct {
	StateMachines []StateMachine `json:"state_machines"`
}

// A StateMachine is one that some routes run.
type StateMachine struct {
	Name    string `json:"name"`
	Version uint32 `json:"version"` // at which a new route starts
	Routes  int    `json:"routes"`
	Behind  int    `json:"behind"`           // routes that are not known to have reached Version
	Asleep  int    `json:"asleep,omitempty"` // their versions are not known, and they do not count as Behind
	// Possible is the highest version that every running worker of its routes has. It is
	// 0 if one of them lacks the machine, or if a route has no worker that has said.
	// One route whose workers have all said speaks for those that sleep, and is woken if need be.
	// It is above Version only as far as every launcher's installed program has said that it can go.
	Possible uint32 `json:"possible"`
}

// An Upgrade is the body of POST /v1/state-machines/upgrade, which answers as GET does.
type Upgrade struct {
	Name    string `json:"name"`
	Version uint32 `json:"version"`
}

// A Divergence is the body of POST /v1/routes/{route}/accept-divergence.
type Divergence struct {
	Position uint64 `json:"position"` // at which the route's nodes say that the log ends
}

// upgradesAtOnce bounds the routes that are being raised, each of which takes a snapshot.
const upgradesAtOnce = 64

// programPatience is a little more than a platform gives a worker program to start.
const programPatience = 12 * time.Second

// WriteTable prints a line for each state machine.
func (v StateMachines) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "STATE MACHINE\tVERSION\tROUTES\tBEHIND\tALL WORKERS HAVE")
	for _, m := range v.StateMachines {
		fmt.Fprintf(t, "%s\t%d\t%d\t%d\t%d\n", m.Name, m.Version, m.Routes, m.Behind, m.Possible)
	}
	return t.Flush()
}

func (s *Server) stateMachines(ctx context.Context) (StateMachines, error) {
	deployments, err := s.Catalog().Deployments(ctx)
	if err != nil {
		return StateMachines{}, err
	}
	asked := make(chan programs, 1)
	go func() {
		all, complete := s.askPrograms(ctx, &rollcall.Roll{Timeout: programPatience}, (*platform.Client).AskProgram)
		if !complete {
			all = append(all, platform.Program{}) // which has no machine
		}
		asked <- all
	}()
	all := s.gatherRoutes(ctx)
	routes := append(all.groups(), all.leftOut.standIns()...)
	ofSleepers := map[string]uint32{} // by machine
	for _, r := range routes {
		if r.allHaveSaid() {
			ofSleepers[r.Machine] = r.possible()
		}
	}
	for _, r := range routes {
		if !r.Asleep {
			continue
		}
		if _, known := ofSleepers[r.Machine]; !known {
			ofSleepers[r.Machine] = s.possibleOnceAwake(ctx, r.Route)
		}
		r.Nodes[0].Newest = ofSleepers[r.Machine]
	}
	view, installed := StateMachines{StateMachines: []StateMachine{}}, <-asked
	for _, d := range deployments {
		m := summarize(d, routes)
		//guard:upgrade-asks-every-launchers-program installed.limit => installed[:0].limit
		m.Possible = installed.limit(m.Possible, d)
		view.StateMachines = append(view.StateMachines, m)
	}
	return view, nil
}

// possibleOnceAwake wakes a route, and returns the highest version that all its workers have, or 0 unless all say.
func (s *Server) possibleOnceAwake(ctx context.Context, name string) uint32 {
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	g, listed := s.Catalog().Cached(name)
	for ; listed && ctx.Err() == nil; clock.Sleep(ctx, 100*time.Millisecond) {
		s.GroupClient.Do(ctx, g, mail.Request{Verb: mail.History, From: 1, Limit: 1}) // any answer will do
		if r, err := s.findRoute(ctx, name); err == nil && r.allHaveSaid() {
			return r.possible()
		}
	}
	return 0
}

// hasSaid reports whether Newest is the word of the node's worker.
func (n Node) hasSaid() bool {
	return n.Newest != 0 || n.Role != Absent && n.Role != Asleep && n.Role != string(mail.Recovering)
}

func (r Route) allHaveSaid() bool {
	return !slices.ContainsFunc(r.Nodes, func(n Node) bool { return !n.hasSaid() })
}

func summarize(d catalog.Deployment, routes []Route) StateMachine {
	m := StateMachine{Name: d.Name, Version: d.Version}
	var possible []uint32
	for _, r := range routes {
		if r.Machine != d.Name {
			continue
		}
		if m.Routes += 1 + r.others; r.Asleep {
			m.Asleep += 1 + r.others
		} else if r.Version < d.Version {
			m.Behind += 1 + r.others
		}
		possible = append(possible, r.possible())
	}
	if len(possible) > 0 {
		m.Possible = slices.Min(possible)
	}
	return m
}

// possible returns the highest version that all the route's workers have. A node that is
// being replaced cannot say, and there is nearly always one somewhere.
func (r Route) possible() uint32 {
	var newest []uint32
	for _, n := range r.Nodes {
		if n.hasSaid() {
			newest = append(newest, n.Newest)
		}
	}
	if len(newest) == 0 {
		return 0
	}
	return slices.Min(newest)
}

func (s *Server) getStateMachines(w http.ResponseWriter, r *http.Request) {
	view, err := s.stateMachines(r.Context())
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	httpjson.Answer(w, view)
}

// postUpgrade raises a machine's version in every route. The check of the workers only
// spares the operator an outage: one that lacks the version would refuse to lead.
func (s *Server) postUpgrade(w http.ResponseWriter, r *http.Request) {
	var u Upgrade
	if !httpjson.Decode(w, r, &u) {
		return
	}
	view, err := s.stateMachines(r.Context())
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	i := slices.IndexFunc(view.StateMachines, func(m StateMachine) bool { return m.Name == u.Name })
	if i < 0 {
		httpjson.Refuse(w, http.StatusNotFound, "no_such_state_machine", fmt.Sprintf("no route runs a state machine named %.200q", u.Name))
		return
	}
	m := view.StateMachines[i]
	if u.Version < m.Version {
		httpjson.Refuse(w, http.StatusConflict, "version_too_low", fmt.Sprintf("%s is at version %d, and a version is never lowered", m.Name, m.Version))
		return
	}
	if u.Version > m.Possible {
		httpjson.Refuse(w, http.StatusConflict, "workers_too_old", fmt.Sprintf("not every worker is known to have version %d of %s: install the program on every machine, see that all are up, and wait one --lifetime", u.Version, m.Name))
		return
	}
	if err := s.upgrade(r.Context(), catalog.Deployment(u)); err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", "the upgrade is not complete, so repeat it: "+err.Error())
		return
	}
	m.Version, m.Behind = u.Version, 0
	httpjson.Answer(w, StateMachines{[]StateMachine{m}})
}

// upgrade raises the catalog's version first, so that a route which is made meanwhile is
// either in the list or new enough.
func (s *Server) upgrade(ctx context.Context, d catalog.Deployment) error {
	c := s.cluster.Load().catalog
	if err := c.Upgrade(ctx, d); err != nil {
		return err
	}
	groups, err := c.List(ctx)
	if err != nil {
		return err
	}
	groups = slices.DeleteFunc(slices.Clone(groups), func(g group.Group) bool { return g.Machine != d.Name })
	before, err := records.Inspect(ctx, s.Shards, groups...)
	if err != nil {
		return err
	}
	request := mail.Request{Verb: mail.Upgrade, From: uint64(d.Version)}
	if err := s.orderAll(ctx, groups, request); err != nil {
		return err
	}
	return s.awaitSnapshots(ctx, before, request)
}

func (s *Server) orderAll(ctx context.Context, groups []group.Group, r mail.Request) error {
	var all errgroup.Group // a route that fails does not keep the others back
	all.SetLimit(upgradesAtOnce)
	for _, g := range groups {
		all.Go(func() error { return s.order(ctx, g, r) })
	}
	return all.Wait()
}

// awaitSnapshots waits until snapshots cover all that the groups had logged before a request,
// so that the next program has none of it to run again. A new leader knows nothing of the
// request, which is therefore repeated.
func (s *Server) awaitSnapshots(ctx context.Context, before []records.Inventory, request mail.Request) error {
	const repeatEvery, limit = 3 * time.Second, time.Minute
	logged := map[group.Number]uint64{}
	var waiting []group.Group
	for _, inv := range before {
		best, _ := inv.Best()
		logged[inv.Group.Number] = best.Last
		waiting = append(waiting, inv.Group)
	}
	began, ordered := time.Now(), time.Now()
	for {
		inventories, err := records.Inspect(ctx, s.Shards, waiting...)
		if err != nil {
			return err
		}
		waiting = nil
		for _, inv := range inventories {
			if !inv.Covers(logged[inv.Group.Number]) {
				waiting = append(waiting, inv.Group)
			}
		}
		switch {
		case len(waiting) == 0:
			return nil
		case time.Since(began) > limit:
			return fmt.Errorf("%d routes, such as %s, have yet to store a snapshot on all their records", len(waiting), waiting[0].Name)
		case time.Since(ordered) > repeatEvery:
			if err := s.orderAll(ctx, waiting, request); err != nil {
				return err
			}
			ordered = time.Now()
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// order has a group carry out a request that has no answer.
func (s *Server) order(ctx context.Context, g group.Group, r mail.Request) error {
	o, err := s.GroupClient.Do(ctx, g, r)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", g.Name, err)
	case o.Status != state.Decided:
		return fmt.Errorf("%s: %s", g.Name, o.Answer)
	}
	return nil
}

// acceptDivergence lets a route go on whose log no program can replay as it was answered.
func (s *Server) acceptDivergence(w http.ResponseWriter, r *http.Request) {
	var d Divergence
	if !httpjson.Decode(w, r, &d) {
		return
	}
	if d.Position == 0 {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "give the position at which the route's nodes say that the log ends")
		return
	}
	name := r.PathValue("route")
	g, err := s.cluster.Load().catalog.Lookup(r.Context(), name)
	if errors.Is(err, catalog.ErrNotFound) {
		httpjson.Refuse(w, http.StatusNotFound, "no_such_route", fmt.Sprintf("there is no route %.80q", name))
		return
	}
	if err == nil {
		err = s.order(r.Context(), g, mail.Request{Verb: mail.AcceptDivergence, From: d.Position})
	}
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", "the route has not gone on; see that the position is the one in `mayfly status`: "+err.Error())
		return
	}
	s.getRoute(w, r)
}
