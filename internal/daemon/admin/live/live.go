// Package live is the page that the admin port serves: every route at a glance,
// one route's nodes and seats, and in a demonstration buttons that do them harm.
//
// The page is plain files, and a client of the admin API like any other. The
// files hold no data, so they need no token. The page asks its user for one and
// sends it as a header; there is no cookie for another site to ride on.
package live

import (
	"embed"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
)

// A Pulse is all that the page asks for each second. It keeps the history
// itself, so a cluster that nobody watches keeps none.
type Pulse struct {
	At      int64 `json:"at"`       // Unix milliseconds
	StandIn bool  `json:"stand_in"` // workers can be signalled
	Demo    bool  `json:"demo"`     // the page may book seats, and offers to do harm
	Sleepy  bool  `json:"sleepy"`   // routes with no calls sleep
	// Routes has at most MostRoutes of those that are awake, and the worst off first of all. The counts are of all.
	Routes      []Route           `json:"routes"`
	Total       int               `json:"total"`
	Down        int               `json:"down"`
	Asleep      int               `json:"asleep"`
	Troubled    int               `json:"troubled"`
	StreamsDown int               `json:"streams_down"` // groups
	Machines    []Machine         `json:"machines"`
	Moving      int               `json:"moving"`            // records
	Notes       []string          `json:"notes,omitempty"`   // as `mayfly status` has them
	Trouble     string            `json:"trouble,omitempty"` // the catalog's
	Unready     string            `json:"unready,omitempty"` // why /readyz fails
	Workers     int               `json:"workers"`
	Counters    map[string]uint64 `json:"counters"` // as in GET /v1/totals
	// Gateways holds, for each gateway that answered, the times of all its
	// "write" and "read" calls since it started.
	Gateways map[string]map[string][]Bucket `json:"gateways"`
}

// MostRoutes is as many as the page draws.
const MostRoutes = 5000

// A Machine is a machine at a glance. Its State is as in GET /v1/machines.
type Machine struct {
	Host  string `json:"host"`
	Zone  string `json:"zone,omitempty"`
	State string `json:"state"`
	Disks []Disk `json:"disks,omitempty"`
}

// A Disk is a shard at a glance.
type Disk struct {
	ID       string `json:"id"`
	Records  int    `json:"records"`
	Free     *int64 `json:"free,omitempty"`   // bytes, if it answers and is no outside store
	Silent   bool   `json:"silent,omitempty"` // it does not answer now
	Draining bool   `json:"draining,omitempty"`
}

// A Route is a route at a glance.
type Route struct {
	Name string `json:"name"`
	// Roles has the initial of each node's role, or o if its report is overdue.
	Roles   string `json:"roles"`
	Serving bool   `json:"serving"`
	Commit  uint64 `json:"commit"`
	// Trouble says why the route does not serve, or what is wrong although it does.
	Trouble string `json:"trouble,omitempty"`
}

// A Bucket counts the calls that took MS milliseconds or less.
type Bucket struct {
	MS    float64 `json:"ms"`
	Calls uint64  `json:"calls"`
}

//go:embed page
var embedded embed.FS

// AddPage has mux serve the page at /, and its parts under /live/.
func AddPage(mux *http.ServeMux) {
	page, _ := fs.Sub(embedded, "page") // the name is valid
	files := http.FileServerFS(page)
	serve := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// No other site may frame the buttons, and the page loads nothing from one.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		r.Header.Del("Range") // each of thousands would be a part to write, for anyone who asks
		files.ServeHTTP(w, r)
	})
	mux.Handle("GET /{$}", serve)
	mux.Handle("GET /live/{file}", http.StripPrefix("/live", serve))
}

// DemoPrefix begins the names of the only sailings that the page may write to.
const DemoPrefix = "live-demo-"

// A Gateway is the way to the booking API.
type Gateway struct {
	Address  string // host:port
	Security auth.Security
	Demo     bool // the cluster is only for trying Mayfly, so the page may book on it
}

// AddBooking has mux pass on, under /v1/live/routes/, as much of the booking API
// as the page needs. The admin token is not the booking token: it opens seat
// maps, which name no customer, and in a demonstration the page's own sailings.
func AddBooking(mux *http.ServeMux, g Gateway) {
	tls, err := g.Security.ClientTLS()
	unavailable := func(w http.ResponseWriter, _ *http.Request, err error) {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", "the gateway does not answer: "+err.Error())
	}
	proxy := &httputil.ReverseProxy{
		Transport:    &http.Transport{TLSClientConfig: tls, MaxIdleConnsPerHost: 8, IdleConnTimeout: 30 * time.Second},
		ErrorHandler: unavailable,
		Rewrite: func(r *httputil.ProxyRequest) {
			u := r.Out.URL
			if u.Scheme, u.Host, r.Out.Host = "http", g.Address, ""; tls != nil {
				u.Scheme = "https"
			}
			u.Path, u.RawPath = "/v1"+strings.TrimPrefix(u.Path, "/v1/live"), ""
			r.Out.Header.Del("Origin") // the admin port has judged it
			r.Out.Header.Set("Authorization", "Bearer "+g.Security.Token)
		},
	}
	pass := func(w http.ResponseWriter, r *http.Request) {
		switch {
		case err != nil:
			unavailable(w, r, err)
		case r.URL.RawPath != "": // an escaped slash could lead to another call
			httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "names need no escapes")
		case r.Method != http.MethodGet && !g.Demo:
			httpjson.Refuse(w, http.StatusForbidden, "forbidden", "the admin port books seats only under `mayfly up --demo`")
		case r.Method != http.MethodGet && !strings.HasPrefix(r.PathValue("sailing"), DemoPrefix):
			httpjson.Refuse(w, http.StatusForbidden, "forbidden", "the admin port writes only to sailings named "+DemoPrefix+"*")
		default:
			proxy.ServeHTTP(w, r)
		}
	}
	const sailings = " /v1/live/routes/{route}/sailings"
	mux.HandleFunc("GET"+sailings, pass)
	mux.HandleFunc("GET"+sailings+"/{sailing}", pass)
	mux.HandleFunc("PUT"+sailings+"/{sailing}", pass)
	mux.HandleFunc("POST"+sailings+"/{sailing}/bookings", pass)
	for _, step := range []string{"sell", "refund"} { // a change could name any sailing as its leg
		mux.HandleFunc("POST"+sailings+"/{sailing}/bookings/{booking}/"+step, pass)
	}
}
