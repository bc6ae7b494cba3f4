package gateway

import (
	"cmp"
	_ "embed"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/base/strict"
)

//go:embed openapi.json
var openAPI []byte

// smallBody is the largest buffer that is kept for another exchange.
const smallBody = 8 << 10

// A request is the parts of an HTTP request's head that matter, whatever its version.
type request struct {
	method      string
	path, query string   // still escaped
	authorized  bool     // it bears the token
	keys        []string // the values of Idempotency-Key
}

// An exchange is a request, and what it has been found to ask for.
type exchange struct {
	request
	call
}

// understand works out the call. unread is what is wrong with the body, if it
// could not be had.
func (g *Gateway) understand(x *exchange, body []byte, unread error) error {
	wrong := x.find(x.method, x.path)
	switch public := x.endpoint != nil && x.endpoint.public; {
	case !public && !x.authorized:
		return errUnauthorized
	case wrong != nil || unread != nil:
		return cmp.Or(wrong, unread)
	case public:
		return badRequest(strict.NoBody(body))
	case x.endpoint.writes():
		if err := x.readKey(x.keys); err != nil {
			return err
		}
	}
	x.to = g.known(x.route)
	if x.direct() {
		if err := g.screen(x.to); err != nil {
			return err
		}
	}
	return x.readArguments(x.query, body)
}

// conclude makes out the refusal, if there is one, and counts the answer.
func (g *Gateway) conclude(c *call, refusal error, out *reply) {
	if refusal != nil {
		out.refuse(problemOf(refusal))
	}
	if out.status == http.StatusTooManyRequests {
		out.wait = g.retryAfter(c.to, time.Now())
	}
	g.metrics.count(c.endpoint, out.status, time.Since(c.start))
}
