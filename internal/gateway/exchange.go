package gateway

import (
	"bytes"
	_ "embed"
	"errors"
	"io"
	"net/http"
	"time"
)

//go:embed openapi.json
var openAPI []byte

const (
	// stalledCost is about what a request takes up, besides its bodies, while it
	// waits on its client: a goroutine, headers and buffers.
	stalledCost = 16 << 10
	smallBody   = 8 << 10
	maxDiscard  = 16 << 20
)

// A request is the parts of an HTTP request that matter, whatever its version.
type request struct {
	method        string
	path, query   string // still escaped
	authorization string
	keys          []string // the values of Idempotency-Key
	body          io.Reader
	size          int64           // of the body, or negative if unknown
	gone          <-chan struct{} // closed if the client is known to have left
}

// An exchange is the working memory of one request at a time.
type exchange struct {
	request
	call
	reply
	in       bytes.Buffer
	transfer guest
}

// respond leaves the answer to x.request in x.reply.
func (g *Gateway) respond(x *exchange) {
	x.call = call{start: time.Now()}
	if err := g.handle(x); err != nil {
		x.refuse(problemOf(err))
	}
	if x.status == http.StatusTooManyRequests {
		g.holdBack()
	}
	g.metrics.count(x.endpoint, x.status, time.Since(x.start))
	if x.request = (request{}); x.in.Cap() > smallBody {
		x.in = bytes.Buffer{}
	}
}

func (g *Gateway) handle(x *exchange) error {
	wrong := x.find(x.method, x.path)
	public := x.endpoint != nil && x.endpoint.public
	if !public && !g.admits(x.authorization) {
		wrong = errUnauthorized
	}
	// The body is read even for a refusal. The HTTP server would otherwise wait
	// for it afterwards, out of the lobby's sight.
	if err := g.receive(x); wrong == nil {
		wrong = err
	}
	switch {
	case wrong != nil:
		return wrong
	case x.endpoint == readReady:
		return g.ready(&x.reply)
	case x.endpoint == readOpenAPI:
		x.begin(http.StatusOK)
		x.json = append(x.json[:0], openAPI...)
		return nil
	case x.endpoint.writes():
		if err := x.readKey(x.keys); err != nil {
			return err
		}
	}
	if err := x.readArguments(x.query, x.in.Bytes()); err != nil {
		return err
	}
	return g.answer(&x.call, x.gone, &x.reply)
}

// receive reads the request's body into x.in.
func (g *Gateway) receive(x *exchange) error {
	x.in.Reset()
	size := x.size
	if size == 0 {
		return nil
	}
	if size < 0 || size > maxBody {
		size = maxBody
	}
	g.transfers.enter(&x.transfer, stalledCost+int(size))
	defer g.transfers.leave(&x.transfer)
	n, err := x.in.ReadFrom(io.LimitReader(x.body, maxBody+1))
	switch {
	case n > maxBody || x.size > maxBody:
		// Many clients read no answer until they have sent everything.
		io.CopyN(io.Discard, x.body, maxDiscard)
		return errTooLarge
	case err != nil || n < x.size:
		return badRequest(errors.New("the body did not arrive whole and in time"))
	}
	x.start = time.Now()
	return nil
}
