package gateway

import (
	"errors"
	"log/slog"
	"math"
	"net/http"

	"github.com/valyala/fasthttp"
)

func (g *Gateway) newHTTP1() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:                      g.serveHTTP1,
		ErrorHandler:                 refuseMalformed,
		Concurrency:                  math.MaxInt32, // the lobby bounds connections
		ReadBufferSize:               maxHeader,
		ReadTimeout:                  readTimeout,
		WriteTimeout:                 writeTimeout,
		IdleTimeout:                  idleTimeout,
		StreamRequestBody:            true,
		MaxRequestBodySize:           smallBody, // read before the handler; the rest is streamed
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		SecureErrorLogMessage:        true,
		Logger:                       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
}

func (g *Gateway) serveHTTP1(ctx *fasthttp.RequestCtx) {
	c, h := ctx.Conn().(*conn), &ctx.Request.Header
	g.connections.renew(&c.place)
	if c.exchange == nil {
		c.exchange = &exchange{transfer: guest{socket: c.place.socket}}
	}
	x := c.exchange

	// All of this is copied: a courier keeps names after fasthttp has reused its
	// buffers, if the call runs out of patience first.
	x.method, x.authorization = string(h.Method()), string(h.Peek("Authorization"))
	x.path, x.query = string(ctx.URI().PathOriginal()), string(ctx.URI().QueryString())
	for _, key := range h.PeekAll("Idempotency-Key") {
		x.keys = append(x.keys, string(key))
	}
	if x.body = ctx.RequestBodyStream(); x.body != nil {
		x.size = int64(h.ContentLength())
	}
	g.respond(x)

	sendHTTP1(ctx, &x.reply)
	if cap(x.json) > smallBody {
		x.json = nil // an idle connection must not keep it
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
		p.detail = "the request's line and headers are over 8 KiB"
	}
	var r reply
	r.refuse(p)
	sendHTTP1(ctx, &r)
}
