package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// metrics returns the handler of /metrics. Machines, gateways and shards have series of
// their own. Routes, nodes and workers are only counted, so that a scrape does
// not grow with them.
func (s *Server) metrics() http.HandlerFunc {
	relayed := &view[relay]{gather: s.gatherRelay}
	counted := &view[unproven]{gather: s.gatherUnproven}
	placed := &view[Shards]{gather: s.gatherShards}
	served := &view[service]{gather: s.gatherService}
	return func(w http.ResponseWriter, r *http.Request) {
		var (
			totals    Totals
			summaries []reply[keeper.Summary]
			others    relay
			doubted   unproven
			own       service
			shards    Shards
			wg        sync.WaitGroup
		)
		wg.Go(func() { totals, _ = s.totals.get(r.Context()) })
		wg.Go(func() { summaries, _ = s.summaries.get(r.Context()) })
		wg.Go(func() { others, _ = relayed.get(r.Context()) })
		wg.Go(func() { doubted, _ = counted.get(r.Context()) })
		wg.Go(func() { own, _ = served.get(r.Context()) })
		wg.Go(func() { shards, _ = placed.get(r.Context()) })
		wg.Wait()

		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) {
			series(ch).totals(totals)
			series(ch).shards(shards)
			for id, up := range others.up {
				series(ch).add("server_up", "Whether a shard or gateway answered.", up, "process", id)
			}
			for _, a := range s.avoided(summaries) {
				series(ch).add("avoided", "Slow or failing parts that the cluster is working round.", 1, "kind", "part", a.Kind, a.Part)
			}
			series(ch).keepers(summaries, len(s.servers(topology.Keeper)), doubted, own)
		}))
		all := prometheus.Gatherers{registry, prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { return others.families, nil })}
		promhttp.HandlerFor(all, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}).ServeHTTP(w, r)
	}
}

// counterHelp describes the Counters that /metrics shows as mayfly_NAME_total.
// The store's are not among them, because each shard shows its own.
var counterHelp = map[string]string{
	MailLetters:       "Letters carried by the mailbox servers.",
	MailBytes:         "Bytes in those letters.",
	MailMessages:      "Messages sent by workers. A letter holds one or more.",
	LoggedBytes:       "Bytes added to logs, summed over nodes.",
	StoreWriteParts:   "Writes of single nodes. One store call may carry many.",
	StoreReadParts:    "Reads of single records. One store call may carry many.",
	MachinePanics:     "Commands and queries in which a state machine panicked.",
	Elections:         "Elections won.",
	WorkersStarted:    "Workers started.",
	WorkersKilled:     "Workers killed by the hard timeout, at random or by a signal.",
	WorkersCrashed:    "Workers that exited with an error.",
	WorkersSilent:     "Workers replaced for their silence.",
	WorkersMoved:      "Workers replaced because they could not reach a healthy shard, or were slower than their crew.",
	Zombies:           "Silent workers that woke, were fenced and left.",
	Moved:             "Records that have been moved to another shard.",
	MovesCancelled:    "Moves that were called off before their routes had switched.",
	MoveCopiedBytes:   "Bytes that keepers have copied for moves.",
	LaunchesThrottled: "Launches that the platform refused.",
	Sleeps:            "Times that a route has fallen asleep.",
	Wakes:             "Times that a route has been woken.",
	Reseats:           "Times that a route has gone to other workers, as those of the routes that are awake were split or merged.",
	ServerRestarts:    "Restarts of shards, mailbox servers, launchers, keepers and gateways.",
}

type series chan<- prometheus.Metric

// add adds a counter if name ends as a counter's must, and otherwise a gauge.
// label is the labels' names, and then their values.
func (ch series) add(name, help string, value float64, label ...string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	n := len(label) / 2
	ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("mayfly_"+name, help, label[:n], nil), kind, value, label[n:]...)
}

func (ch series) totals(t Totals) {
	ch.add("machines", "Machines in the cluster.", float64(t.Machines))
	ch.add("machines_unreachable", "Machines that did not answer.", float64(len(t.Unreachable)))
	for kind, u := range t.Kinds {
		ch.add("processes", "Running processes.", float64(u.Processes), "kind", kind)
		ch.add("memory_bytes", "Resident memory, with shared pages counted once a machine.", float64(u.MemoryBytes), "kind", kind)
	}
	// Counters are not summed. A sum falls when a machine restarts, and differs between admin ports while one is
	// silent. Prometheus takes any fall for a restart from zero, and counts the whole sum again as new.
	for _, m := range t.each {
		for kind, u := range m.value.Kinds {
			ch.add("cpu_seconds_total", "CPU time, that of ended processes included.", u.CPUSeconds, "kind", "machine", kind, m.from)
		}
		for name, n := range m.value.Counters {
			if help, shown := counterHelp[name]; shown {
				ch.add(name+"_total", help, float64(n), "machine", m.from)
			}
		}
	}
}

func (ch series) keepers(summaries []reply[keeper.Summary], keepers int, doubted unproven, own service) {
	var sum keeper.Summary
	nodes, down, troubled := map[mail.Role]int{}, map[keeper.Cause]int{}, map[keeper.Cause]int{}
	for _, r := range summaries {
		k := r.value
		sum.Listed, sum.FailingLaunchers = max(sum.Listed, k.Listed), max(sum.FailingLaunchers, k.FailingLaunchers)
		sum.Serving, sum.Starting, sum.Queued = sum.Serving+k.Serving, sum.Starting+k.Starting, sum.Queued+k.Queued
		sum.Groups, sum.CatalogWell = sum.Groups+k.Groups, max(sum.CatalogWell, k.CatalogWell)
		sum.Asleep, sum.Unchecked = max(sum.Asleep, k.Asleep), max(sum.Unchecked, k.Unchecked)
		sum.MessagesOwed, sum.MessagesOverdue = sum.MessagesOwed+k.MessagesOwed, sum.MessagesOverdue+k.MessagesOverdue
		sum.Alarms += k.Alarms
		for role, n := range k.Nodes {
			nodes[role] += n
		}
		for _, cause := range keeper.Causes {
			down[cause] += k.Down[cause]
			troubled[cause] += k.Troubled[cause]
		}
	}
	sum.Listed = max(sum.Listed, own.routes)
	// A keeper that holds no buckets has nothing bad to say, so what no keeper speaks for must count too.
	down[keeper.Unheard] += max(sum.Listed-sum.Groups, 0)
	// A node is recovering until its disk is known to hold its record. The keepers may have counted the same ones.
	if more := doubted.ofRoutes - nodes[mail.Recovering]; more > 0 {
		//guard:disk-in-doubt-its-nodes-count-as-recovering skip
		nodes[mail.Recovering] += more
		nodes[mail.Follower] = max(nodes[mail.Follower]-more, 0)
	}
	sum.CatalogWell = min(sum.CatalogWell, group.Catalog.Size()-doubted.ofCatalog)
	ch.add("catalog_nodes_unwell", "Nodes of the catalog that no keeper knows to be well.", float64(group.Catalog.Size()-sum.CatalogWell))
	ch.add("catalog_serving", "Whether the catalog answered a read, and most of its shards take writes.", own.catalog)
	ch.add("keepers", "Keepers in the cluster.", float64(keepers))
	ch.add("keepers_unreachable", "Keepers that did not answer.", float64(keepers-len(summaries)))
	ch.add("launchers_failing", "Launchers that a keeper cannot use.", float64(sum.FailingLaunchers))
	ch.add("routes", "Routes in the catalog.", float64(sum.Listed))
	ch.add("routes_serving", "Routes with a leader whose writes commit.", float64(min(sum.Serving, sum.Listed-own.unstorable)))
	ch.add("routes_asleep", "Routes with no worker until their next call. They count as serving.", float64(sum.Asleep))
	ch.add("routes_unchecked", "Sleeping routes whose records have yet to be checked, or to catch up.", float64(sum.Unchecked))
	ch.add("messages_owed", "Messages between routes that have no reply yet, and rechecks that have yet to run.", float64(sum.MessagesOwed))
	ch.add("messages_overdue", "Those of them that are over 10 s old.", float64(sum.MessagesOverdue))
	ch.add("alarms", "Things that state machines say need an operator. For Ferrybook they are broken journeys.", float64(sum.Alarms))
	ch.add("workers_starting", "Workers launched and not yet heard from.", float64(sum.Starting))
	ch.add("workers_queued", "Workers wanted and not yet launched.", float64(sum.Queued))
	for role, n := range nodes {
		ch.add("nodes", "Nodes of routes.", float64(n), "role", string(role))
	}
	for _, cause := range keeper.Causes {
		ch.add("routes_down", "Routes that a keeper knows not to be serving, by the chief reason.", float64(down[cause]), "cause", string(cause))
		if cause.Abnormal() {
			ch.add("nodes_troubled", "Nodes with something wrong, whether or not their routes serve.", float64(troubled[cause]), "cause", string(cause))
		}
	}
}

// A service is what this machine finds for itself, since keepers that know of no route report none down.
type service struct {
	catalog    float64 // 1 if it serves
	routes     int
	unstorable int // routes most of whose shards take no writes, which an idle one does not notice
}

func (s *Server) gatherService(ctx context.Context) (own service) {
	asked := make(chan serverStates)
	go func() { asked <- s.askServers(ctx, s.roll, topology.Store) }()
	list := s.cluster.Load().catalog
	err, shards := list.Refresh(ctx), <-asked
	if err == nil && shards.canStore(list.Group().Shards) {
		own.catalog = 1
	}
	for c, groups := range list.Listed().Cohorts(catalog.Pending, catalog.Live) {
		if own.routes += groups; !shards.canStore(c.Shards()) {
			own.unstorable += groups
		}
	}
	return own
}

// A relay is Mayfly's metrics from every gateway and shard, labelled with the
// process that they came from.
type relay struct {
	families []*dto.MetricFamily
	up       map[string]float64 // 1 or 0, by process
}

func (s *Server) gatherRelay(ctx context.Context) relay {
	replies, silent := askAll(ctx, s.roll, s.servers(topology.Gateway, topology.Store), s.scrape)
	all := relay{up: map[string]float64{}}
	for _, id := range silent {
		all.up[id] = 0
	}
	for _, r := range replies {
		all.up[r.from] = 1
		for _, name := range slices.Sorted(maps.Keys(r.value)) {
			if !strings.HasPrefix(name, "mayfly_") {
				continue
			}
			for _, m := range r.value[name].Metric {
				m.Label = append(m.Label, &dto.LabelPair{Name: new("process"), Value: &r.from})
				slices.SortFunc(m.Label, func(a, b *dto.LabelPair) int { return strings.Compare(a.GetName(), b.GetName()) })
			}
			all.families = append(all.families, r.value[name])
		}
	}
	return all
}

func (s *Server) scrape(ctx context.Context, addr string) (map[string]*dto.MetricFamily, error) {
	resp, err := s.Control.Open(ctx, http.MethodGet, addr, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("scrape %s: %s", addr, resp.Status)
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	return parser.TextToMetricFamilies(resp.Body)
}
