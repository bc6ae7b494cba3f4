package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	maxBody         = 64 << 10
	maxKey          = 64
	defaultLogLimit = 1000
	maxLogLimit     = 10_000
	maxWait         = 10 * time.Second
)

// A call is what one request asks for.
type call struct {
	Request
	start     time.Time // when all of the request was here
	requestID string    // the caller's own, if it gave one
	timing    groupclient.Timing

	route   string
	command state.Command
	render  Renderer
	gather  Gatherer    // in the place of those
	caller  *auth.Grant // of a call that has steps

	to *route // nil until it has been looked up

	ifNoneMatch string
	shared      bool // a web page of another origin may read its answer
	watches     bool // its answer is server-sent events

	// Of a log call.
	from   uint64
	limit  int
	wait   time.Duration
	behind bool // it has been found not to be near the log's end
	whole  bool // it has come to that end since it began, so it misses no write that was acknowledged before
}

// direct reports whether the call is a write or read on a known route, as nearly all are.
// Such a call waits for the group client and for nothing else.
func (c *call) direct() bool { return c.to != nil && c.endpoint.Parse != nil && !c.watches }

func (c *call) large() bool { return len(c.command.Body) > smallCall }

// find sets the call's endpoint and route from a path that is still escaped.
//
// http.ServeMux is no use here: it answers in plain text, and redirects paths
// that it thinks unclean.
func (c *call) find(endpoints []*Endpoint, method, path string) error {
	c.escaped = path
	segments := c.segments[:0]
	for len(segments) < cap(segments) {
		end := strings.IndexByte(path, '/')
		if end < 0 {
			segments = append(segments, path)
			break
		}
		segments, path = append(segments, path[:end]), path[end+1:]
	}
	for _, e := range endpoints {
		if e.fits(segments) && (e.Method == method || method == http.MethodHead && e.public()) {
			c.endpoint = e
			return c.readRoute()
		}
	}
	var allowed []string
	for _, e := range endpoints {
		if e.fits(segments) {
			allowed = append(allowed, e.Method)
		}
	}
	if allowed == nil {
		return &Problem{Status: http.StatusNotFound, Code: "not_found", Detail: "no such path; /openapi.json lists them"}
	}
	allow := strings.Join(allowed, ", ")
	return &Problem{Status: http.StatusMethodNotAllowed, Code: "method_not_allowed", Detail: "this path takes " + allow, allow: allow}
}

var errRouteName = badRequest(errors.New("a route's name must match [A-Za-z0-9_-]{1,64}"))

func (c *call) readRoute() error {
	if c.route = c.PathValue("route"); !c.endpoint.public() && c.endpoint.Serve == nil && c.endpoint.Gathers == nil && !catalog.ValidName(c.route) {
		return errRouteName
	}
	return nil
}

var visible = text.AlphabetOf(func(c byte) bool { return '!' <= c && c <= '~' })

// readKey takes the values of the Idempotency-Key header.
func (c *call) readKey(values []string) error {
	if len(values) != 1 || values[0] == "" || len(values[0]) > maxKey || !visible.Spells(values[0]) {
		return badRequest(errors.New("a write needs one Idempotency-Key header, of 1 to 64 visible ASCII characters"))
	}
	c.Key = values[0]
	return nil
}

// readArguments completes the call from its query and body, and validates it.
// It keeps none of body.
func (c *call) readArguments(query string, body []byte) error {
	q := &c.Query
	*q, c.Body = strict.ParseQuery(query), body
	var err error
	if c.endpoint.Entry != nil {
		q.Only("from", "limit", "wait_ms")
		c.from = uint64(cmp.Or(q.Number("from"), 1))
		c.limit = int(min(cmp.Or(q.Number("limit"), defaultLogLimit), maxLogLimit))
		c.wait = time.Duration(min(q.Number("wait_ms"), maxWait.Milliseconds())) * time.Millisecond
		err = strict.NoBody(body)
	} else if q.Only(c.endpoint.Parameters...); q.Err == nil {
		c.command, c.render, err = c.endpoint.Parse(&c.Request)
	}
	c.Body = nil
	return badRequest(cmp.Or(q.Err, err))
}

// mailed returns a write or read as the group client carries it.
func (c *call) mailed() mail.Request {
	r := mail.Request{Verb: mail.Read, Command: c.command}
	if c.endpoint.writes() {
		r.Verb, r.ID = mail.Write, cmp.Or(r.ID, c.Key)
	}
	return r
}
