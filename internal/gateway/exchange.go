package gateway

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/strict"
)

// smallBody is the largest buffer that is kept for another exchange.
const smallBody = 8 << 10

// A head is the parts of an HTTP request's head that matter, whatever its version.
type head struct {
	method      string
	path, query string      // still escaped
	grant       *auth.Grant // nil unless it bears a token
	source      auth.Source
	keys        []string // the values of Idempotency-Key
	conditional bool     // see isCondition
	events      bool     // see acceptsEvents
	lastEventID string
	tags        string // the values of If-None-Match
	id          string // X-Request-Id
}

// isCondition reports whether a header makes a request depend on a state that no endpoint checks. To ignore
// it would do what its sender has ruled out. A read's If-None-Match only offers to do without the body.
func isCondition(method, name string) bool {
	is := func(known string) bool { return len(name) == len(known) && strings.EqualFold(name, known) }
	return is("If-Match") || is("If-Unmodified-Since") || is("If-None-Match") && method != http.MethodGet
}

// An exchange is a request, and what it has been found to ask for.
type exchange struct {
	head
	call
	intake      *intake // unless it came by HTTP/1.1
	misdirected error   // why it has no endpoint or route, if so
}

// locate finds the endpoint, from the head alone.
func (g *Gateway) locate(x *exchange) {
	x.call = call{}
	x.misdirected = x.find(g.endpoints, x.method, x.path)
}

// maxBody returns the limit on the body of an exchange that has been located.
func (x *exchange) maxBody() int {
	if x.endpoint == nil || x.grant == nil {
		return maxBody
	}
	return x.endpoint.MaxBody
}

// vet returns what is wrong with the head of an exchange that has been located. unread is what is wrong with the body, if it
// could not be had.
func (g *Gateway) vet(x *exchange, unread error) error {
	// A browser never adds a token by itself, so where one is needed any page may call.
	wrong, foreign := x.misdirected, !g.guarded() && !x.source.Local()
	x.requestID, x.shared = x.id, x.endpoint != nil && x.endpoint.ForPages && x.source.Origin != "" && !foreign
	public := x.endpoint != nil && x.endpoint.public()
	switch open := public || x.endpoint != nil && x.endpoint.Open; {
	case !open && !x.grant.Valid(): // it may have been revoked while the body came
		return errUnauthorized
	case !open && foreign:
		return errForeign
	case wrong != nil || unread != nil:
		return cmp.Or(wrong, unread)
	case g.stopping.Load():
		return errStopping
	case public:
	//guard:call-needs-its-right false
	case !x.permitted():
		return Forbidden(x.grant, cmp.Or(x.endpoint.Needs, auth.All), "this call")
	case x.endpoint.Serve != nil:
	case x.conditional:
		return errConditional
	case x.endpoint.Gathers == nil && x.endpoint.writes():
		return x.readKey(x.keys)
	}
	return nil
}

// understand works out the call of an exchange that has been located.
func (g *Gateway) understand(x *exchange, body []byte, unread error) error {
	x.start = time.Now()
	switch err := g.vet(x, unread); {
	case err != nil:
		return err
	case x.endpoint.public():
		return badRequest(strict.NoBody(body))
	case x.endpoint.Serve != nil:
		if x.endpoint.Waits != "" && strings.Contains(x.query, x.endpoint.Waits) {
			x.wait = maxWait
		}
		g.others.pace()
		return nil
	case x.endpoint.Gathers != nil:
		g.others.pace()
		return x.readGathering(body)
	}
	if x.endpoint.Steps != nil {
		g.others.pace()
		return x.readSteps(body)
	}
	x.to, x.watches = g.known(x.route, x.endpoint.Machine), x.events && (x.endpoint.Entry != nil || x.endpoint.Watched)
	x.ifNoneMatch = x.tags
	if x.direct() {
		if err := g.screen(x.to, cmp.Or(x.intake, g.intake)); err != nil {
			return err
		}
	} else if x.endpoint.Entry != nil || x.watches {
		g.others.pace()
	}
	if err := x.readArguments(x.query, body); err != nil || !x.watches || x.endpoint.Entry == nil {
		return err
	}
	return x.resume(x.lastEventID)
}

// sharing is the headers that let a web page read an answer.
var sharing = []h2.Field{{Name: "access-control-allow-origin", Value: "*"}, {Name: "access-control-expose-headers", Value: "*"}}

// conclude makes out the refusal, if there is one, and counts the answer.
func (g *Gateway) conclude(c *call, refusal error, out *Reply) {
	if refusal != nil {
		out.refuse(problemOf(refusal))
	}
	if c.shared {
		out.extra = append(out.extra, sharing...)
	}
	g.metrics.count(c.endpoint, out.status, g.account(c, out.status, &out.receipt))
}
