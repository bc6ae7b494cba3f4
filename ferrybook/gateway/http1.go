package gateway

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/ferrybook/mayfly/internal/base/listener"
)

const (
	// stalledCost is about what a request takes up, besides its bodies, while it
	// waits on its client: a goroutine, headers and buffers.
	stalledCost = 16 << 10
	maxDiscard  = 16 << 20
)

func (g *Gateway) newHTTP1() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:                      g.serveHTTP1,
		ErrorHandler:                 refuseMalformed,
		Concurrency:                  math.MaxInt32, // the pool bounds connections
		ReadBufferSize:               listener.MaxHeader,
		ReadTimeout:                  listener.ReadTimeout,
		WriteTimeout:                 listener.WriteTimeout,
		IdleTimeout:                  listener.IdleTimeout,
		StreamRequestBody:            true,
		MaxRequestBodySize:           smallBody, // read before the handler; the rest is streamed
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		SecureErrorLogMessage:        true,
		Logger:                       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
}

// A turn is the working memory of a connection that has one exchange at a time.
type turn struct {
	exchange
	in  bytes.Buffer
	out reply
}

func (g *Gateway) serveHTTP1(ctx *fasthttp.RequestCtx) {
	c, h := ctx.Conn().(*conn), &ctx.Request.Header
	if c.turn == nil {
		c.turn = new(turn)
	}
	x := c.turn

	// All of this is copied: a courier keeps names after fasthttp has reused its
	// buffers, if the call runs out of patience first.
	x.method, x.authorized = string(h.Method()), c.authorize(string(h.Peek("Authorization")))
	x.path, x.query = string(ctx.URI().PathOriginal()), string(ctx.URI().QueryString())
	for _, key := range h.PeekAll("Idempotency-Key") {
		x.keys = append(x.keys, string(key))
	}
	// The body is read even for a refusal. fasthttp would otherwise wait for it
	// afterwards, out of the pool's sight.
	var unread error
	if x.in.Reset(); ctx.RequestBodyStream() != nil {
		unread = c.receive(&x.in, ctx.RequestBodyStream(), int64(h.ContentLength()))
	}
	g.respond(&x.exchange, x.in.Bytes(), unread, &x.out)
	sendHTTP1(ctx, &x.out)
	if !c.ticket.Trusted() {
		ctx.SetConnectionClose() // a stranger gets one answer for each connection
	}

	// An idle connection must not keep much.
	if x.request = (request{}); x.in.Cap() > smallBody {
		x.in = bytes.Buffer{}
	}
	if cap(x.out.json) > smallBody {
		x.out.json = nil
	}
}

// respond waits for the answer to x.request.
func (g *Gateway) respond(x *exchange, body []byte, unread error, out *reply) {
	x.call = call{start: time.Now()}
	err := g.understand(x, body, unread)
	if err == nil {
		err = g.answer(&x.call, nil, out)
	}
	g.conclude(&x.call, err, out)
}

// receive reads a body into a buffer. Its size is negative if unknown.
func (c *conn) receive(into *bytes.Buffer, body io.Reader, size int64) error {
	if size == 0 {
		return nil
	}
	room := size
	if size < 0 || size > maxBody {
		room = maxBody
	}
	c.ticket.Hold(stalledCost + int(room))
	defer c.ticket.Hold(0)
	n, err := into.ReadFrom(io.LimitReader(body, maxBody+1))
	switch {
	case n > maxBody || size > maxBody:
		// Many clients read no answer until they have sent everything.
		c.discard(body)
		return errTooLarge
	case err != nil || n < size:
		return badRequest(errors.New("the body did not arrive whole and in time"))
	}
	return nil
}

// discard drops the rest of a body that is too large: a stranger's, slowly.
func (c *conn) discard(body io.Reader) {
	for range maxDiscard / maxBody {
		_, err := io.CopyN(io.Discard, body, maxBody)
		if err == nil && !c.ticket.Trusted() {
			err = c.ticket.Throttle()
		}
		if err != nil {
			return
		}
	}
}

func sendHTTP1(ctx *fasthttp.RequestCtx, r *reply) {
	ctx.SetStatusCode(r.status)
	ctx.SetContentType(r.contentType())
	if name, value := r.header(); name != "" {
		ctx.Response.Header.Set(name, value)
	}
	ctx.Response.SetBodyRaw(r.json)
}

// refuseMalformed answers what is not HTTP, or did not arrive in time.
func refuseMalformed(ctx *fasthttp.RequestCtx, err error) {
	p := &problem{status: http.StatusBadRequest, code: "bad_request", detail: "the request is not HTTP, or did not arrive whole and in time"}
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		p = errLongHeader
	}
	var r reply
	r.refuse(p)
	sendHTTP1(ctx, &r)
}
