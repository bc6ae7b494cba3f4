package gateway

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Finest around the 50 ms that the slowest 1% of writes should stay under.
var buckets = []float64{.002, .005, .01, .0125, .015, .02, .025, .03, .035, .04, .05, .075, .1, .15, .25, .5, 1, 2, 5, 10}

type metrics struct {
	registry      *prometheus.Registry
	requests      *prometheus.CounterVec
	counters      sync.Map // of prometheus.Counter by answerKind, since finding one by its labels is dear
	writes, reads prometheus.Observer
	connections   prometheus.Gauge
}

type answerKind struct {
	endpoint *Endpoint
	status   int
}

var unknownEndpoint = &Endpoint{Name: "unknown"}

func newMetrics(g *Gateway) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("mayfly_gateway_", m.registry))
	m.requests = add.NewCounterVec(prometheus.CounterOpts{
		Name: "requests_total", Help: "Requests answered, by op and HTTP status.",
	}, []string{"op", "status"})
	durations := add.NewHistogramVec(prometheus.HistogramOpts{
		Name: "request_duration_seconds", Help: "Time to answer the writes and reads that were put to a route.", Buckets: buckets,
	}, []string{"kind"})
	m.writes, m.reads = durations.WithLabelValues("write"), durations.WithLabelValues("read")
	m.connections = add.NewGauge(prometheus.GaugeOpts{Name: "connections", Help: "Open client connections."})
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "calls_in_flight", Help: "Writes and reads that wait on a route."},
		func() float64 { return float64(g.calls.inside.Load()) })
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "watchers", Help: "Open streams of server-sent events."},
		func() float64 { return float64(g.watchers.inside.Load()) })
	if waiting := g.backend.Waiting; waiting != nil {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: "calls_held_back", Help: "Writes and reads that wait in the gateway, because their workers are busy."},
			func() float64 { return float64(waiting()) })
	}
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "refusals_held_back", Help: "429s that wait, because the gateway is short of cores."},
		func() float64 { return float64(g.refusals.count()) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "expelled_connections_total", Help: "Idle or slow connections closed to make room."},
		func() float64 { return float64(g.connections.Expelled()) })
	return m
}

// count records an answer. e is nil if the request matched no endpoint.
func (m *metrics) count(e *Endpoint, status int, took time.Duration) {
	if e == nil {
		e = unknownEndpoint
	}
	m.counter(answerKind{e, status}).Inc()
	switch {
	case e.Parse == nil, status == 400, status == 401, status == 403, status == 413, status == 429:
		// Instant refusals would flatter the histogram, and waits for the log spoil it.
	case e.writes():
		m.writes.Observe(took.Seconds())
	default:
		m.reads.Observe(took.Seconds())
	}
}

func (m *metrics) counter(k answerKind) prometheus.Counter {
	c, ok := m.counters.Load(k)
	if !ok {
		c = m.requests.WithLabelValues(k.endpoint.Name, strconv.Itoa(k.status))
		m.counters.Store(k, c)
	}
	return c.(prometheus.Counter)
}

// Metrics returns a handler that serves the gateway's metrics to Prometheus.
func (g *Gateway) Metrics() http.Handler {
	return promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{})
}
