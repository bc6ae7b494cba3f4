package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

const (
	// Each of these has a goroutine, and may have it for days.
	maxHandlers     = 1 << 16   // calls of [Endpoint.Serve]
	maxHandlerBytes = 256 << 20 // of their bodies
	maxWatchers     = 1 << 16   // event streams
)

// handled reports whether a handler answers the exchange.
func (x *exchange) handled() bool { return x.endpoint.Serve != nil || x.watches }

// runHandler has an exchange's handler answer it, or else returns the refusal.
func (g *Gateway) runHandler(x *exchange, body []byte, w *response, r *http.Request) (refusal error) {
	if w.gateway, w.exchange = g, x; x.method == http.MethodGet || x.endpoint.Change != nil { // it may stay open for days
		ctx, cancel := x.grant.Bound(r.Context())
		defer cancel()
		if ctx != r.Context() {
			r = r.WithContext(ctx)
		}
	} else {
		g.unfinished.Add(1)
		defer g.unfinished.Add(-1)
	}
	if x.watches {
		refusal = g.watch(r.Context(), &x.call, w)
	} else {
		refusal = g.serveEndpoint(&x.call, body, w, r)
	}
	if refusal == nil {
		w.WriteHeader(http.StatusOK)
		g.metrics.counter(answerKind{x.endpoint, w.status}).Inc()
	}
	return refusal
}

// enterHandler counts a call that has a goroutine, and a body of some size, if there is room. It must then leave.
func (g *Gateway) enterHandler(c *call, size int) bool {
	if g.handlerBytes.Add(int64(size)) > maxHandlerBytes && size > 0 || !g.handlers.enter(c.endpoint.handlers) {
		g.handlerBytes.Add(-int64(size))
		return false
	}
	return true
}

func (g *Gateway) leaveHandler(c *call, size int) {
	g.handlers.leave(c.endpoint.handlers)
	g.handlerBytes.Add(-int64(size))
}

func (g *Gateway) serveEndpoint(c *call, body []byte, w *response, r *http.Request) error {
	if !g.enterHandler(c, len(body)) {
		return errOverloaded
	}
	w.bodyBytes = len(body)
	defer func() { g.leaveHandler(c, w.bodyBytes) }()
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	for _, s := range c.endpoint.segments {
		if name, ok := strings.CutPrefix(s, "{"); ok {
			name = strings.TrimRight(name, ".}")
			r.SetPathValue(name, c.PathValue(name))
		}
	}
	c.endpoint.Serve(g, w, r)
	return w.overload
}

// Refuse answers with a problem document. An error that is no [*Problem] leaves the call undecided.
func Refuse(w http.ResponseWriter, err error) {
	if r, ours := w.(*response); ours && problemOf(err).Status == http.StatusTooManyRequests {
		r.overload = err
		return
	}
	var out Reply
	out.refuse(problemOf(err))
	out.writeTo(w)
}

// A response is a handler's answer, in either version of HTTP.
type response struct {
	header http.Header
	status int
	to     sink
	// overload is a refusal that may have to wait its turn, once the handler has given up its room.
	overload error

	gateway   *Gateway
	exchange  *exchange
	conn      *conn
	bodyBytes int // that count towards maxHandlerBytes

	// These are here so as not to be allocated.
	receipt receipt
	room    [40]byte
	values  [2]string
}

// A sink takes an answer. Its Write waits for a slow client, but only so long.
type sink interface {
	io.Writer
	begin(status int, header http.Header)
	flush() error
	// tryWrite writes and flushes, if that takes no waiting. Another goroutine may call it while the handler waits.
	tryWrite([]byte) bool
}

var noStore = []string{"no-store"}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
		w.receipt.text = w.room[:0]
		w.gateway.account(&w.exchange.call, status, &w.receipt)
		for i, f := range w.receipt.appendFields(make([]h2.Field, 0, 2)) {
			w.values[i] = f.Value
		}
		w.header["X-Request-Id"], w.header["Server-Timing"] = w.values[:1:1], w.values[1:]
		if w.header["Cache-Control"] == nil {
			w.header["Cache-Control"] = noStore
		}
		if w.exchange.shared {
			for _, f := range sharing {
				w.header.Set(f.Name, f.Value)
			}
		}
		w.to.begin(status, w.header)
	}
}

// stayOpen is told by a handler that has read its body, and may now write for days at its client's pace.
func (w *response) stayOpen(r *http.Request) {
	w.gateway.handlerBytes.Add(-int64(w.bodyBytes))
	w.bodyBytes, w.exchange.Body, r.Body = 0, nil, http.NoBody
	if s, ok := w.to.(http2Sink); ok {
		s.Body = nil
	}
	if w.conn != nil && w.conn.socket != nil {
		w.conn.socket.LimitUnsent(feedWrite)
	}
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.to.Write(p)
}

// FlushError is what [http.ResponseController.Flush] calls. It fails once the token is revoked, which ends
// an answer in parts even if that never has to wait, and so never looks at its context.
func (w *response) FlushError() error {
	w.WriteHeader(http.StatusOK)
	if err := w.to.flush(); err != nil || w.exchange.grant.Valid() {
		return err
	}
	return errUnauthorized
}

// An http1Sink keeps net/http's answers within the port's limits.
type http1Sink struct {
	http.ResponseWriter
	conn *conn
}

func (s http1Sink) begin(status int, h http.Header) {
	s.conn.gateway.dismiss(h)
	s.WriteHeader(status)
}

func (s http1Sink) Write(p []byte) (int, error) {
	defer s.conn.holdAnswer(len(p))()
	s.extend()
	return s.ResponseWriter.Write(p)
}

func (s http1Sink) flush() error {
	s.extend()
	return http.NewResponseController(s.ResponseWriter).Flush()
}

func (http1Sink) tryWrite([]byte) bool { return false }

func (s http1Sink) extend() { s.conn.SetWriteDeadline(time.Now().Add(listener.WriteTimeout)) }

func (g *Gateway) handleHTTP1(x *exchange, body []byte, c *conn, w http.ResponseWriter, r *http.Request) error {
	to := http1Sink{w, c}
	defer to.extend() // for what net/http sends after the handler
	r = r.WithContext(r.Context())
	r.TLS = c.tlsState()
	return g.runHandler(x, body, &response{header: w.Header(), to: to, conn: c}, r)
}

// An http2Sink sends each write at once.
type http2Sink struct {
	*h2.Stream
	headOnly bool
}

func (s http2Sink) begin(status int, header http.Header) {
	fields := make([]h2.Field, 0, 8)
	for name, values := range header {
		switch name = strings.ToLower(name); name {
		case "connection", "keep-alive", "transfer-encoding": // HTTP/2 forbids them
		default:
			for _, value := range values {
				numbered := value != "" && '0' <= value[0] && value[0] <= '9' // and so unlikely to repeat
				fields = append(fields, h2.Field{Name: name, Value: value, Sensitive: numbered})
			}
		}
	}
	s.Begin(status, fields)
}

func (s http2Sink) Write(p []byte) (int, error) {
	if s.headOnly {
		return len(p), nil
	}
	return s.Stream.Write(p)
}

func (http2Sink) flush() error { return nil }

func (s http2Sink) tryWrite(p []byte) bool { return !s.headOnly && s.TryWrite(p) }

// handle runs on a goroutine of its own.
func (x *streamed) handle() {
	s := x.stream
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.OnGone(cancel)
	w := &response{header: http.Header{}, to: http2Sink{s, x.method == http.MethodHead}, conn: x.conn}
	var refusal error = errInternal // unless the handler returns
	defer func() {
		if v := recover(); v != nil && v != http.ErrAbortHandler {
			slog.Error("panic while serving a client", "panic", v, "stack", string(debug.Stack()))
		}
		if w.status == 0 {
			x.finish(func(*Reply) error { return refusal })
		} else {
			s.End(refusal == nil)
		}
	}()
	if r, err := x.request(); err != nil {
		refusal = badRequest(err)
	} else {
		refusal = x.gateway.runHandler(&x.exchange, s.Body, w, r.WithContext(ctx))
	}
}

// growStack has the runtime give a new goroutine the stack that a handler needs, while there is next
// to nothing on it. It would otherwise be moved twice from deep within, at a tenth of the gateway's time.
//
//go:noinline
func growStack(i int) byte {
	var frame [4 << 10]byte
	return frame[i]
}

// request returns the exchange as net/http would have it, but for its body.
func (x *streamed) request() (*http.Request, error) {
	s := x.stream
	r := &http.Request{
		Method: x.method, Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, RequestURI: s.Get(":path"),
		Host: cmp.Or(s.Get(":authority"), s.Get("host")), RemoteAddr: x.conn.RemoteAddr().String(), TLS: x.conn.tlsState(),
	}
	for _, f := range s.Header {
		if !f.IsPseudo() {
			r.Header.Add(f.Name, f.Value)
		}
	}
	if len(s.Body) > 0 {
		r.Header.Set("Content-Length", strconv.Itoa(len(s.Body)))
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return r, err
}

func (c *conn) tlsState() *tls.ConnectionState {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		return new(secure.ConnectionState())
	}
	return nil
}
