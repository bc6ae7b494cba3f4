package gateway

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"
)

//go:embed openapi.json
var openAPI []byte

const (
	headerTimeout = 5 * time.Second
	readTimeout   = 10 * time.Second
	writeTimeout  = readTimeout + maxWait + 10*time.Second
	idleTimeout   = 2 * time.Minute
	drainTimeout  = time.Second

	maxHeader  = 16 << 10
	maxStreams = 1000
	maxDiscard = 16 << 20

	// stalledCost is about what a request takes up, besides its bodies, while it
	// waits on its client: a goroutine, headers and buffers.
	stalledCost = 16 << 10
	smallBody   = 8 << 10
	crowd       = 1 << 15 // goroutines
)

type connKey struct{}

// Serve answers HTTP/1.1 and HTTP/2 on l until ctx is done.
func (g *Gateway) Serve(ctx context.Context, l net.Listener) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	var guests sync.Map // of *guest, by net.Conn
	server := &http.Server{
		Handler:                      http.HandlerFunc(g.serveHTTP),
		DisableGeneralOptionsHandler: true,
		Protocols:                    &protocols,
		HTTP2:                        &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, WriteByteTimeout: readTimeout},
		ReadHeaderTimeout:            headerTimeout,
		ReadTimeout:                  readTimeout,
		WriteTimeout:                 writeTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeader,
		ErrorLog:                     slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			connection := &guest{conn: conn}
			guests.Store(conn, connection)
			g.connections.enter(connection, 1)
			g.metrics.connections.Inc()
			return context.WithValue(ctx, connKey{}, connection)
		},
		ConnState: func(conn net.Conn, s http.ConnState) {
			if s != http.StateClosed {
				return
			}
			if connection, ok := guests.LoadAndDelete(conn); ok {
				g.connections.leave(connection.(*guest))
				g.metrics.connections.Dec()
			}
		},
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	server.Shutdown(drain) // who is still waiting after that will retry
	return server.Close()
}

// An exchange is the working memory of one request.
type exchange struct {
	call
	reply
	in       bytes.Buffer
	transfer guest
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (g *Gateway) serveHTTP(w http.ResponseWriter, r *http.Request) {
	connection := r.Context().Value(connKey{}).(*guest)
	g.connections.renew(connection)
	x := exchanges.Get().(*exchange)
	x.call, x.transfer = call{start: time.Now()}, guest{conn: connection.conn}

	if err := g.handle(r, x); err != nil {
		x.refuse(problemOf(err))
	}
	g.metrics.count(x.endpoint, x.status, time.Since(x.start))
	g.send(w, x)

	if x.in.Cap()+cap(x.body) <= 2*smallBody {
		exchanges.Put(x)
	}
}

func (g *Gateway) handle(r *http.Request, x *exchange) error {
	path := r.URL.Path
	if r.URL.RawPath != "" || strings.Contains(path, "%") {
		path = r.URL.EscapedPath()
	}
	wrong := x.find(r.Method, path)
	public := x.endpoint != nil && x.endpoint.public
	if !public && !g.admits(r.Header.Get("Authorization")) {
		wrong = errUnauthorized
	}
	// The body is read even for a refusal. net/http would otherwise wait for it
	// after the handler, out of the lobby's sight.
	if err := g.receive(r, x); wrong == nil {
		wrong = err
	}
	switch {
	case wrong != nil:
		return wrong
	case x.endpoint == readReady:
		return g.ready(&x.reply)
	case x.endpoint == readOpenAPI:
		x.begin(http.StatusOK)
		x.body = append(x.body[:0], openAPI...)
		return nil
	case x.endpoint.writes():
		if err := x.readKey(r.Header["Idempotency-Key"]); err != nil {
			return err
		}
	}
	if err := x.readArguments(r.URL.RawQuery, x.in.Bytes()); err != nil {
		return err
	}
	return g.answer(r.Context(), &x.call, &x.reply)
}

// receive reads the request's body into x.in.
func (g *Gateway) receive(r *http.Request, x *exchange) error {
	x.in.Reset()
	size := r.ContentLength
	switch {
	case size == 0:
		return nil
	case size > maxBody && r.Header.Get("Expect") != "":
		return errTooLarge // and it will not be sent
	case size < 0 || size > maxBody:
		size = maxBody
	}
	g.transfers.enter(&x.transfer, stalledCost+int(size))
	defer g.transfers.leave(&x.transfer)
	if _, err := x.in.ReadFrom(io.LimitReader(r.Body, maxBody+1)); err != nil {
		return badRequest(errors.New("the body did not arrive whole and in time"))
	}
	if x.in.Len() > maxBody {
		// Many clients read no answer until they have sent everything.
		io.CopyN(io.Discard, r.Body, maxDiscard)
		return errTooLarge
	}
	x.start = time.Now()
	return nil
}

var (
	jsonType    = []string{"application/json"}
	problemType = []string{"application/problem+json"}
	oneSecond   = []string{"1"}
)

func (g *Gateway) send(w http.ResponseWriter, x *exchange) {
	h := w.Header()
	h["Content-Type"] = jsonType
	if x.status >= 400 {
		h["Content-Type"] = problemType
	}
	h["Content-Length"] = []string{strconv.Itoa(len(x.body))}
	switch x.status {
	case http.StatusUnauthorized:
		h.Set("WWW-Authenticate", "Bearer")
	case http.StatusMethodNotAllowed:
		h.Set("Allow", x.allow)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		h["Retry-After"] = oneSecond
	}
	w.WriteHeader(x.status)
	// net/http sends a small answer after the handler has returned, which saves
	// a frame but hides a client that never reads. Such clients show up as a
	// crowd of goroutines, and from then on every answer is sent from the lobby.
	if len(x.body) <= smallBody && runtime.NumGoroutine() < crowd {
		w.Write(x.body)
		return
	}
	g.transfers.enter(&x.transfer, stalledCost+cap(x.body))
	defer g.transfers.leave(&x.transfer)
	w.Write(x.body)
	http.NewResponseController(w).Flush()
}
