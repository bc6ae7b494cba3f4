// Package admin serves the admin API: views of the whole cluster, and the means
// to disturb it.
//
// Every machine serves it, and none is special. A view is gathered from the
// keepers or the machines when someone asks, so an unwatched cluster does no
// work for it, and whoever does not answer in time is left out and named.
package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
)

// Config is what a Server needs.
type Config struct {
	Cluster     string           // its ID
	Control     *httpjson.Client // reaches every machine's agent and every server's control port
	GroupClient catalog.GroupClient
	Shards      catalog.Shards // nil to do without
	Gateway     live.Gateway   // for the live page's seat map
	// Stores has the URLs that the shards are dealt over.
	Stores []string

	// Routes must exist before the cluster counts as ready.
	Routes   []string
	Replicas int // of a new route
	// Packing returns how the routes are to share workers, given what the catalog has stored.
	Packing    func(topology.Topology, catalog.Packing) catalog.Packing
	Packed     func() // if set, is told each time that the catalog has been given that
	MaxWorkers int    // see catalog.Config
	MaxRoutes  int    // unless routes sleep; 0 for no limit
	Restored   int64  // see datadir.Card
	Host       string // this machine's name
	Door       string // this machine's control port, unless it is a lone one

}

// A Server is safe for concurrent use.
type Server struct {
	Config
	keepers keeperserver.Client
	cluster atomic.Pointer[cluster]
	roll    *rollcall.Roll // of the views
	shown   shownLosses

	routes    view[Routes]
	processes view[Processes]
	totals    view[Totals]
	traffic   view[Traffic]
	summaries view[[]reply[keeper.Summary]]
	means     view[means]
	unspoken  view[unspoken]
	pulse     view[live.Pulse]
	ready     view[error]
	healthy   view[error]
	gateways  view[error] // this machine's

	looks singleflight.Group // see MachineReady and ServeCopies
	back  atomic.Bool        // likewise

	sleepy         atomic.Bool // see SetSleepy
	lacksLaunchers atomic.Bool // see room
	made           atomic.Bool // all of Routes have been created. A deleted one keeps its entry

	unspokenSince atomic.Pointer[time.Time] // see lacksAKeepersWord

	mu         sync.Mutex
	lastTotals map[string]Totals // by machine
}

// cluster is what changes when machines are added.
type cluster struct {
	topology.Topology
	catalog *catalog.Client

	packing  sync.Mutex
	packed   bool // see Pack
	refusals int  // likewise
}

// New returns the admin server of a cluster.
func New(cfg Config, t topology.Topology) *Server {
	s := &Server{Config: cfg, keepers: keeperserver.NewClient(cfg.Control), roll: newRoll(), lastTotals: map[string]Totals{}}
	s.routes.gather, s.processes.gather, s.totals.gather = s.gatherRoutes, s.gatherProcesses, s.gatherTotals
	s.summaries.gather, s.ready.gather, s.healthy.gather = s.gatherSummaries, s.checkReady, s.checkHealth
	s.pulse.gather, s.means.gather = s.gatherPulse, s.gatherMeans
	s.traffic.gather, s.unspoken.gather = s.gatherTraffic, s.gatherUnspoken
	s.gateways.gather = s.checkOwnGateways
	s.SetTopology(t)
	return s
}

// SetTopology tells the server that the cluster has changed.
func (s *Server) SetTopology(t topology.Topology) {
	if last := s.cluster.Load(); last != nil {
		s.cluster.Store(&cluster{Topology: t, catalog: last.catalog})
		return
	}
	cfg := catalog.Config{
		Cluster: s.Cluster, MaxWorkers: s.MaxWorkers, Placement: &t.List.Catalog,
		ShardHosts: t.Hosts(topology.Store), ShardZones: t.Zones(topology.Store), Shards: s.Shards,
		Databases: len(s.Stores), Room: s.room, Places: s.places,
	}
	s.cluster.Store(&cluster{Topology: t, catalog: catalog.NewClient(s.GroupClient, cfg)})
}

// SetSleepy tells the server whether routes with no calls now sleep.
func (s *Server) SetSleepy(sleepy bool) { s.sleepy.Store(sleepy) }

// Catalog returns the machine's client of the catalog.
func (s *Server) Catalog() *catalog.Client { return s.cluster.Load().catalog }

// Topology returns the cluster as it was last set.
func (s *Server) Topology() topology.Topology { return s.cluster.Load().Topology }

// Handler returns the API. Only /readyz, /healthz and the live page's files do
// without security's token.
func (s *Server) Handler(security auth.Security) http.Handler {
	api := http.NewServeMux()
	api.HandleFunc("GET /v1/routes", s.getRoutes)
	api.HandleFunc("GET /v1/routes/{route}", s.getRoute)
	api.HandleFunc("PUT /v1/routes/{route}", s.putRoute)
	api.HandleFunc("DELETE /v1/routes/{route}", s.deleteRoute)
	api.HandleFunc("POST /v1/routes/{route}/accept-divergence", s.acceptDivergence)
	api.HandleFunc("GET /v1/state-machines", s.getStateMachines)
	api.HandleFunc("POST /v1/state-machines/upgrade", s.postUpgrade)
	s.addLossCalls(api)
	s.addShardCalls(api)
	api.Handle("POST "+InitPath, Init(refuseInit))
	api.HandleFunc("GET "+OutagePath, s.getOutage)
	api.HandleFunc("POST "+SafetyPath, s.postSafety)
	api.HandleFunc("GET "+RefillsPath+"{target}", s.getRefill)
	api.HandleFunc("GET "+TrustPath, s.getTrust)
	api.HandleFunc("POST "+TrustPath, s.postTrust)
	api.HandleFunc("GET "+MachinesPath, s.getMachines)
	api.HandleFunc("GET "+JoinPath, s.getDoor)
	api.Handle("GET /v1/processes", &s.processes)
	api.Handle("GET /v1/totals", &s.totals)
	api.Handle("GET "+TrafficPath, &s.traffic)
	api.Handle("GET /metrics", s.metrics())

	api.HandleFunc("POST /v1/signals", s.postSignals)
	api.HandleFunc("POST /v1/processes/{id}/signal", s.postSignal)
	api.HandleFunc("PUT /v1/processes/{id}/slowdown", s.putSlowdown)
	api.HandleFunc("GET /v1/processes/{id}/debug/pprof/{profile...}", s.getProfile)
	api.HandleFunc("GET /v1/weather", s.getWeather)
	api.HandleFunc("PUT /v1/weather", s.putWeather)

	api.Handle("GET /v1/live/pulse", &s.pulse)
	live.AddBooking(api, s.Gateway)

	mux := http.NewServeMux()
	live.AddPage(mux)
	mux.Handle("GET /readyz", strictly(verdict(&s.ready, "ready", nil)))
	mux.Handle("GET /healthz", strictly(verdict(&s.healthy, "healthy", s.reasonsFor(security))))
	mux.Handle("/", guard(security, api, withProblems(api)))
	return mux
}

// InitPath is where `mayfly init` is posted. A machine that waits for it has no Server yet.
const InitPath = "/v1/init"

// Init passes a call of InitPath on, unless it has another parameter or a body, which would be ignored.
func Init(next http.HandlerFunc, parameters ...string) http.Handler {
	return strictly(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if httpjson.NoBody(w, r) {
			next(w, r)
		}
	}), parameters...)
}

func refuseInit(w http.ResponseWriter, _ *http.Request) {
	httpjson.Refuse(w, http.StatusConflict, "not_founded", "the cluster exists already")
}

// Ready returns nil if every route can be served.
func (s *Server) Ready(ctx context.Context) error {
	verdict, err := s.ready.get(ctx)
	if err != nil {
		return err
	}
	return verdict
}

// verdict answers a check. more, if not nil, adds to the detail of a failure.
func verdict(v *view[error], word string, more func(*http.Request) string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch why, err := v.get(r.Context()); {
		case err != nil: // the caller has gone
		case why != nil && more != nil:
			httpjson.Refuse(w, http.StatusServiceUnavailable, "not_"+word, why.Error()+more(r))
		case why != nil:
			httpjson.Refuse(w, http.StatusServiceUnavailable, "not_"+word, why.Error())
		default:
			httpjson.Answer(w, map[string]bool{word: true})
		}
	}
}

// withProblems refuses unknown paths and methods with problem documents.
func withProblems(mux *http.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var allowed []string
		for _, method := range []string{r.Method, "GET", "PUT", "POST", "DELETE"} {
			probe := *r
			probe.Method = method
			if _, pattern := mux.Handler(&probe); pattern != "" && method == r.Method {
				strictly(mux, parameters[pattern]...).ServeHTTP(w, r)
				return
			} else if pattern != "" {
				allowed = append(allowed, method)
			}
		}
		if allowed == nil {
			httpjson.Refuse(w, http.StatusNotFound, "not_found", "the admin API has no such path")
			return
		}
		w.Header().Set("Allow", strings.Join(allowed, ", "))
		httpjson.Refuse(w, http.StatusMethodNotAllowed, "method_not_allowed", "this path takes "+strings.Join(allowed, " or "))
	}
}

// parameters lists the query parameters of the calls that take any.
var parameters = map[string][]string{
	"GET /v1/routes":                                  {"limit"},
	"PUT /v1/routes/{route}":                          {"machine"},
	"DELETE /v1/routes/{route}":                       {"id"},
	"GET " + OutagePath:                               {repeatable},
	"GET /v1/predecessors":                            {repeatable},
	"GET /v1/losses":                                  {repeatable},
	"GET /v1/processes/{id}/debug/pprof/{profile...}": {"seconds", "debug", "gc"},
	"GET /v1/live/routes/{route}/sailings":            {"from", "limit"},
}

// repeatable is the one parameter that may be given more than once.
const repeatable = "route"

// strictly refuses a malformed query, a parameter that is not among those given,
// and a body on a call that only reads. The other calls read their own bodies,
// with httpjson.Decode or httpjson.NoBody.
func strictly(next http.Handler, parameters ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query := strict.ParseQuery(r.URL.RawQuery)
		if slices.Contains(parameters, repeatable) {
			query.Del(repeatable)
		}
		if query.Only(parameters...); query.Err != nil {
			httpjson.Refuse(w, http.StatusBadRequest, "bad_request", query.Err.Error())
			return
		}
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			if !httpjson.NoBody(w, r) {
				return
			}
			r = r.Clone(r.Context())
			r.Body, r.ContentLength = http.NoBody, 0 // in case it is passed on
		}
		next.ServeHTTP(w, r)
	}
}
