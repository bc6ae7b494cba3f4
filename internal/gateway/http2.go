package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"sync"
)

const (
	maxStreams = 1000    // on one connection
	crowd      = 1 << 15 // goroutines
)

// An http2Server is the listener through which net/http is handed connections.
// TLS is already undone, so it takes them all for cleartext.
type http2Server struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

type connKey struct{}

func (g *Gateway) newHTTP2(addr net.Addr) *http2Server {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:                      http.HandlerFunc(g.serveHTTP2),
		DisableGeneralOptionsHandler: true,
		Protocols:                    &protocols,
		HTTP2:                        &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, WriteByteTimeout: writeTimeout},
		ReadTimeout:                  readTimeout,
		WriteTimeout:                 readTimeout + maxWait + writeTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeader,
		ErrorLog:                     slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
	}
	s := &http2Server{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
	go server.Serve(s)
	return s
}

func (s *http2Server) take(c net.Conn) {
	select {
	case s.conns <- c:
	case <-s.closed:
		c.Close()
	}
}

func (s *http2Server) Accept() (net.Conn, error) {
	select {
	case c := <-s.conns:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *http2Server) Addr() net.Addr { return s.addr }

func (s *http2Server) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (g *Gateway) serveHTTP2(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connKey{}).(*conn)
	g.connections.renew(&c.place)
	x := exchanges.Get().(*exchange)
	x.transfer = guest{socket: c.place.socket}
	x.request = request{
		method: r.Method, path: r.URL.EscapedPath(), query: r.URL.RawQuery,
		authorization: r.Header.Get("Authorization"), keys: r.Header["Idempotency-Key"],
		body: r.Body, size: r.ContentLength, gone: r.Context().Done(),
	}
	g.respond(x)
	g.sendHTTP2(w, x)
	if cap(x.json) <= smallBody {
		exchanges.Put(x)
	}
}

func (g *Gateway) sendHTTP2(w http.ResponseWriter, x *exchange) {
	h := w.Header()
	h["Content-Type"] = []string{x.contentType()}
	h["Content-Length"] = []string{strconv.Itoa(len(x.json))}
	if name, value := x.header(); name != "" {
		h.Set(name, value)
	}
	w.WriteHeader(x.status)
	// net/http sends a small answer after the handler has returned, which saves
	// a frame but hides a client that never reads. Such clients show up as a
	// crowd of goroutines, and from then on every answer is sent from the lobby.
	if len(x.json) <= smallBody && runtime.NumGoroutine() < crowd {
		w.Write(x.json)
		return
	}
	g.transfers.enter(&x.transfer, stalledCost+cap(x.json))
	defer g.transfers.leave(&x.transfer)
	w.Write(x.json)
	http.NewResponseController(w).Flush()
}
