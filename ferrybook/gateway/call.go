package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/strict"
)

const (
	maxBody         = 64 << 10
	maxKey          = 64
	defaultLogLimit = 1000
	maxLogLimit     = 10_000
	maxWait         = 10 * time.Second
)

// An endpoint is one method on one shape of path.
type endpoint struct {
	name   string // in metrics, and the operationId in openapi.json
	method string
	path   string
	op     ledger.Op // if the ledger answers it
	public bool      // it needs no token

	segments []string
}

func ledgerEndpoint(op ledger.Op, method, path string) *endpoint {
	return &endpoint{name: op.String(), method: method, path: "/v1/routes/{route}/sailings" + path, op: op}
}

var (
	readLog     = &endpoint{name: "read_log", method: "GET", path: "/v1/routes/{route}/log"}
	readReady   = &endpoint{name: "ready", method: "GET", path: "/readyz", public: true}
	readOpenAPI = &endpoint{name: "openapi", method: "GET", path: "/openapi.json", public: true}

	endpoints = []*endpoint{
		ledgerEndpoint(ledger.ReadSeats, "GET", "/{sailing}"),
		ledgerEndpoint(ledger.Hold, "POST", "/{sailing}/bookings"),
		ledgerEndpoint(ledger.ReadBooking, "GET", "/{sailing}/bookings/{booking}"),
		ledgerEndpoint(ledger.Sell, "POST", "/{sailing}/bookings/{booking}/sell"),
		ledgerEndpoint(ledger.Release, "POST", "/{sailing}/bookings/{booking}/release"),
		ledgerEndpoint(ledger.Refund, "POST", "/{sailing}/bookings/{booking}/refund"),
		ledgerEndpoint(ledger.Extend, "POST", "/{sailing}/bookings/{booking}/extend"),
		ledgerEndpoint(ledger.Open, "PUT", "/{sailing}"),
		ledgerEndpoint(ledger.Retire, "DELETE", "/{sailing}"),
		ledgerEndpoint(ledger.ListSailings, "GET", ""),
		readLog, readReady, readOpenAPI,
	}
)

func init() {
	for _, e := range endpoints {
		e.segments = strings.Split(e.path, "/")
	}
}

func (e *endpoint) writes() bool { return e.method != http.MethodGet }

func (e *endpoint) fits(segments []string) bool {
	if len(segments) != len(e.segments) {
		return false
	}
	for i, want := range e.segments {
		if want != segments[i] && (!strings.HasPrefix(want, "{") || segments[i] == "") {
			return false
		}
	}
	return true
}

// A call is what one request asks for.
type call struct {
	endpoint *endpoint
	start    time.Time // when all of the request was here

	route, sailing, key string
	ledger.Command

	to  *route       // nil until it has been looked up
	via *destination // once it is in flight

	// Of a log call.
	from   uint64
	limit  int
	wait   time.Duration
	behind bool // it has been found not to be near the log's end
}

// direct reports whether the call is a write or read on a known route, as nearly all are.
// Such a call waits for the courier and for nothing else.
func (c *call) direct() bool { return c.to != nil && c.Op != 0 }

// find sets the call's endpoint and names from a path that is still escaped.
//
// http.ServeMux is no use here: it answers in plain text, and redirects paths
// that it thinks unclean.
func (c *call) find(method, path string) error {
	segments := make([]string, 0, 10)
	for s := range strings.SplitSeq(path, "/") {
		if len(segments) == cap(segments) {
			break
		}
		segments = append(segments, s)
	}
	for _, e := range endpoints {
		if e.method == method && e.fits(segments) {
			c.endpoint, c.Op, c.sailing = e, e.op, ledger.Directory
			return c.readNames(segments)
		}
	}
	var allowed []string
	for _, e := range endpoints {
		if e.fits(segments) {
			allowed = append(allowed, e.method)
		}
	}
	if allowed == nil {
		return &problem{status: http.StatusNotFound, code: "not_found", detail: "no such path; /openapi.json lists them"}
	}
	allow := strings.Join(allowed, ", ")
	return &problem{status: http.StatusMethodNotAllowed, code: "method_not_allowed", detail: "this path takes " + allow, allow: allow}
}

func (c *call) readNames(segments []string) error {
	for i, s := range c.endpoint.segments {
		var name *string
		switch s {
		case "{route}":
			name = &c.route
		case "{sailing}":
			name = &c.sailing
		case "{booking}":
			name = &c.Booking
		default:
			continue
		}
		*name, _ = url.PathUnescape(segments[i]) // empty, and so refused, if it fails
		if err := ledger.CheckName(s[1:len(s)-1], *name); err != nil {
			return badRequest(err)
		}
	}
	return nil
}

// readKey takes the values of the Idempotency-Key header.
func (c *call) readKey(values []string) error {
	invisible := func(r rune) bool { return r < '!' || r > '~' }
	if len(values) != 1 || values[0] == "" || len(values[0]) > maxKey || strings.ContainsFunc(values[0], invisible) {
		return badRequest(errors.New("a write needs one Idempotency-Key header, of 1 to 64 visible ASCII characters"))
	}
	c.key = values[0]
	return nil
}

// readArguments completes the call from its query and body, and validates it.
// It keeps none of body.
func (c *call) readArguments(query string, body []byte) error {
	err := cmp.Or(c.readQuery(query), c.readBody(body))
	if err == nil && c.endpoint != readLog {
		err = c.Validate()
	}
	return badRequest(err)
}

// readQuery ignores the parameters that a read does not know, since caches are
// often defeated with one. On a write they could only be misplaced arguments.
func (c *call) readQuery(query string) error {
	q := strict.ParseQuery(query)
	switch {
	case c.endpoint.writes():
		q.Only()
	case c.endpoint == readLog:
		c.from = uint64(cmp.Or(q.Number("from"), 1))
		c.limit = int(min(cmp.Or(q.Number("limit"), defaultLogLimit), maxLogLimit))
		c.wait = time.Duration(min(q.Number("wait_ms"), maxWait.Milliseconds())) * time.Millisecond
	case c.Op == ledger.ListSailings:
		c.From = q.Text("from")
		c.Count = int(min(cmp.Or(q.Number("limit"), ledger.MaxListed), ledger.MaxListed))
	}
	return q.Err
}

func (c *call) readBody(body []byte) error {
	switch c.Op {
	case ledger.Open:
		var b struct {
			Seats int `json:"seats"`
		}
		err := strict.Unmarshal(body, &b)
		c.Capacity = b.Seats
		return err
	case ledger.Hold:
		return c.readHold(body)
	case ledger.Extend:
		var b struct {
			TTL *int64 `json:"ttl_ms"`
		}
		err := strict.Optional(body, &b)
		c.TTL = ttlOrDefault(b.TTL)
		return err
	}
	return strict.NoBody(body)
}

func (c *call) readHold(body []byte) error {
	var b struct {
		Seats    []int  `json:"seats"`
		Count    *int   `json:"count"`
		Customer string `json:"customer"`
		TTL      *int64 `json:"ttl_ms"`
		Details  string `json:"details"`
	}
	if err := strict.Unmarshal(body, &b); err != nil {
		return err
	}
	switch {
	case (b.Seats == nil) == (b.Count == nil):
		return errors.New("give either seats or count")
	case b.Count != nil:
		c.Count = *b.Count
	case len(b.Seats) == 0:
		return errors.New("seats is empty")
	}
	c.Seats, c.Customer, c.TTL, c.Details = b.Seats, b.Customer, ttlOrDefault(b.TTL), b.Details
	return nil
}

func ttlOrDefault(ttl *int64) int64 {
	if ttl == nil {
		return ledger.DefaultTTL
	}
	return *ttl
}
