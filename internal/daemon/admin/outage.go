package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// OutagePath answers with an Outage: of the cluster, or of the routes in the parameter "route".
const OutagePath = "/v1/outage"

// An Outage says what cannot be served, why, and what to do. It is empty if all can be.
type Outage struct {
	Down     string   `json:"down,omitempty"`
	Causes   []string `json:"causes,omitempty"`
	Remedies []string `json:"remedies,omitempty"`
}

// String returns the outage as lines for a terminal.
func (o Outage) String() string {
	text := o.Down
	for _, cause := range o.Causes {
		text += "\n  cause: " + strings.Map(printable, cause)
	}
	for _, remedy := range o.Remedies {
		text += "\n  remedy: " + remedy
	}
	return text
}

const (
	mendShards = "bring the shards back with their disks: start `mayfly up` where it is down, make room on a disk that is full, " +
		"and see that an outside --store is up, with its synchronous standby if it has one. Empty no disk to hurry it (\"A store outage\" in the runbook)"
	mendCatalog = "mend what the catalog's nodes name: mount missing disks, and set wrong clocks. If most of its disks are gone for good, " +
		"stop every machine, and see `mayfly restore --in-place`"
	mendProgram  = "install a worker program that has the state machine and the version that the nodes ask for. No disk or record needs mending for that"
	mendMail     = "see that the mailbox servers, or the NATS servers of --nats, are up, and that keepers and workers can reach them"
	awaitWorkers = "workers may only be starting. If this lasts, look at the keepers' logs and the machines' load, and " + mendMail
)

// remedies has the remedy for each cause that a keeper gives.
var remedies = map[keeper.Cause]string{
	keeper.Unheard:     mendMail,
	keeper.NoLeader:    mendMail,
	keeper.NoCommit:    mendMail,
	keeper.ShardSilent: mendShards,
	keeper.Suspect:     "suspect records catch up by themselves, once all of their route's shards and workers are up (\"A restart beside a dead or full shard\" in the runbook)",
	keeper.Trouble:     "mend what the nodes name, in the way that they say, and set any clock that they find wrong",
	keeper.Crashing:    "install a --worker program that starts, and is built from the same release as `mayfly`",
	keeper.NoWorker:    "if workers are not started within seconds, see that the launchers are up and have room, or that Lambda's concurrency limit has",
	keeper.NoPlace:     "give more routes room to be awake: add machines with launchers, or raise --nodes-per-worker or --max-workers",
	keeper.NoLauncher:  "start `mayfly up` on the machines with launchers, or see that the functions of --lambda can be invoked",
}

func (s *Server) getOutage(w http.ResponseWriter, r *http.Request) {
	asked := make(chan serverStates, 1)
	go func() {
		asked <- s.askServers(r.Context(), s.roll, topology.Store, topology.Mailbox, topology.Keeper, topology.Gateway)
	}()
	verdict := make(chan error, 1)
	go func() { verdict <- s.Ready(r.Context()) }()
	view, _ := s.routes.get(context.WithoutCancel(r.Context()))
	routes := append([]Route{view.catalog}, view.groups()...)
	if names := r.URL.Query()[repeatable]; names != nil {
		named := slices.DeleteFunc(slices.Clone(routes), func(r Route) bool { return !slices.Contains(names, r.Route) })
		for _, name := range names {
			g, listed := s.Catalog().Cached(name)
			if _, left := slices.BinarySearch(view.leftOut.numbers, g.Number); listed && left {
				named = append(named, view.leftOut.describe(g.Number))
			}
		}
		if routes = routes[:1]; len(named) > 0 { // otherwise only the catalog can say whether they exist
			routes = named
		}
	} else {
		routes = append(routes, view.leftOut.standIns()...)
	}
	servers := <-asked
	o := diagnose(routes, servers)
	if o.Down != "" { // launchers are most of a large cluster, and can only be among the causes
		maps.Copy(servers, s.askServers(r.Context(), s.roll, topology.Launcher))
		o = diagnose(routes, servers)
	}
	switch err := <-verdict; {
	case errors.Is(err, catalog.ErrUnfounded): // its group serves, and no keeper knows of a route
		o.Down = catalog.ErrUnfounded.Error()
		o.addRemedy("start every shard, and read in the log of the first shard's machine what the founding waits for")
	case err != nil && o.Down == "" && !r.URL.Query().Has(repeatable):
		o.Down = err.Error()
		o.addRemedy(awaitWorkers)
	}
	httpjson.Answer(w, o)
}

// diagnose joins the keepers' word on the routes to the servers' word on themselves. Either may be
// alone in knowing: an idle route does not notice full disks, nor a keeper that the gateways are down.
func diagnose(routes []Route, servers serverStates) (o Outage) {
	down := slices.DeleteFunc(slices.Clone(routes), func(r Route) bool { return r.Serving && servers.canStore(r.shards) })
	var lacks []string
	for _, k := range servers.lacking() {
		lacks = append(lacks, fmt.Sprintf("no %s works", k))
		o.addRemedy(fmt.Sprintf("start or resume `mayfly up` on a machine with a %s, such as %s", k, servers[k][0].Host))
	}
	if o.Down = strings.Join(append(countDown(down, routes), lacks...), ", and "); o.Down == "" {
		return o
	}
	o.blameAwaited(down, servers)
	for _, k := range topology.Kinds {
		o.blameServers(servers[k])
	}
	told := map[[2]string]bool{} // one route stands for all with its cause and remedy
	for _, r := range down {
		if kind := [2]string{string(r.cause), r.remedy()}; !r.Serving && !told[kind] {
			told[kind], o.Causes = true, append(o.Causes, r.troubleLine())
		}
		if !servers.canStore(r.shards) {
			o.addRemedy(mendShards)
		}
		if last := slices.Max(r.shards); last >= len(servers[topology.Store]) {
			o.addRemedy(servers.whyNot(last) + ": see that this machine reaches the seeds")
		}
		o.addRemedy(r.remedy())
	}
	if o.Remedies == nil {
		o.addRemedy(awaitWorkers)
	}
	return o
}

// remedy says what to do about a route that is down.
func (r Route) remedy() string {
	switch {
	case r.cause != keeper.Trouble:
	case slices.ContainsFunc(r.Nodes, func(n Node) bool { return strings.Contains(n.Trouble, state.Lacking) }):
		return mendProgram
	case r.Route == group.Catalog.Name:
		return mendCatalog
	}
	return remedies[r.cause]
}

// countDown returns a clause for the catalog and one for the routes, if they are down.
func countDown(down, all []Route) (clauses []string) {
	isCatalog := func(routes []Route) bool { return len(routes) > 0 && routes[0].Route == group.Catalog.Name }
	count := func(routes []Route) (n int) {
		for _, r := range routes {
			n += 1 + r.others
		}
		return n
	}
	if isCatalog(all) {
		all = all[1:]
	}
	if isCatalog(down) {
		down, clauses = down[1:], append(clauses, "the catalog of routes cannot be served")
	}
	if len(down) > 0 {
		clauses = append(clauses, fmt.Sprintf("%d of %d routes cannot be served", count(down), count(all)))
	}
	return clauses
}

// blameServers adds what is wrong with the servers of one kind.
func (o *Outage) blameServers(servers []serverState) {
	var silent []string
	for _, s := range servers {
		if !s.answered {
			silent = append(silent, s.ID()+" on "+s.Host)
		} else if s.trouble != "" {
			o.Causes = append(o.Causes, s.trouble)
			o.addRemedy(s.remedy)
		}
	}
	if silent != nil {
		o.Causes = append(o.Causes, "no answer from "+strings.Join(silent, ", "))
		o.addRemedy("where a server does not answer, start `mayfly up`, or read in its log why the server keeps ending")
	}
}

func (o *Outage) addRemedy(remedy string) {
	if remedy != "" && !slices.Contains(o.Remedies, remedy) {
		o.Remedies = append(o.Remedies, remedy)
	}
}
