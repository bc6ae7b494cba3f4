package httpjson

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// Profile adds Go's profiler to mux, under /debug/pprof/.
func Profile(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}

// Serve serves mux, and the profiler, behind the link's token until ctx is done.
func Serve(ctx context.Context, addr string, s auth.Security, mux *http.ServeMux) error {
	Profile(mux)
	return ServeUnguarded(ctx, addr, s, Guard(s, mux))
}

// ServeFleet is Serve for a port to which every machine of a large cluster stays connected.
// Machines join by it, so a caller must name this program's protocol.
func ServeFleet(ctx context.Context, addr string, s auth.Security, h http.Handler) error {
	mux := http.NewServeMux()
	Profile(mux)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if sameProtocol(w, r) {
			h.ServeHTTP(w, r)
		}
	})
	l, err := s.Listen(addr)
	if err != nil {
		return err
	}
	guarded := Guard(s, mux)
	return serve(ctx, l, listener.Data(), s, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.RequestURI == NoticePath {
			mux.ServeHTTP(w, r)
			return
		}
		guarded.ServeHTTP(w, r)
	}))
}

// NoticePath is the one call that [ServeFleet] passes on with no token. Its body must vouch for itself.
const NoticePath = "/v1/notice"

// ServeUnguarded is Serve for a handler that calls [Guard] itself, because some
// of its paths are open to all.
func ServeUnguarded(ctx context.Context, addr string, s auth.Security, h http.Handler) error {
	l, err := s.Listen(addr)
	if err != nil {
		return err
	}
	return serve(ctx, l, listener.Control(), s, h)
}

// headerSlack is how much net/http reads beyond Server.MaxHeaderBytes.
const headerSlack = 4096

// NewServer returns a server of HTTP/1.1 that keeps to the limits on a request's head
// and time. The caller must see that each of its connections is in a [listener.Pool].
func NewServer(h http.Handler) *http.Server {
	return &http.Server{
		Handler:        h,
		MaxHeaderBytes: listener.MaxHeader - headerSlack,
		ReadTimeout:    listener.ReadTimeout,
		IdleTimeout:    listener.IdleTimeout,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// Otherwise net/http would answer "OPTIONS *" itself, past the handler's limits.
		DisableGeneralOptionsHandler: true,
	}
}

func serve(ctx context.Context, l net.Listener, limits listener.Limits, s auth.Security, h http.Handler) error {
	pool := listener.NewPool(limits)
	var tickets sync.Map // by connection
	srv := NewServer(limited(s, checked(proving(s, h))))
	srv.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		t := pool.Admit(c)
		tickets.Store(c, t)
		return context.WithValue(ctx, ticketKey{}, t)
	}
	srv.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			t, _ := tickets.LoadAndDelete(c)
			t.(*listener.Ticket).Leave()
		}
	}
	defer context.AfterFunc(ctx, func() { srv.Close() })()
	if err := srv.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

type ticketKey struct{}

// limited keeps each exchange within the port's limits. A stranger gets one
// answer for each connection, besides proofs.
func limited(s auth.Security, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		t := r.Context().Value(ticketKey{}).(*listener.Ticket)
		nameProtocol(w.Header())
		forbidCaching(w.Header())
		if Authorized(s, r) {
			t.Trust()
		} else if _, challenged := challengeOf(s, r); !challenged && !t.Trusted() {
			w.Header().Set("Connection", "close")
		}
		defer t.Hold(0)
		answer := &timedWriter{ResponseWriter: w}
		defer answer.extend() // for what is flushed after the handler
		held := *r            // net/http goes on using the request's own body
		held.Body = &heldBody{ReadCloser: r.Body, ticket: t}
		next.ServeHTTP(answer, &held)
	}
}

// forbidCaching keeps an answer out of caches, unless its handler has said otherwise.
func forbidCaching(h http.Header) { h.Set("Cache-Control", cmp.Or(h.Get("Cache-Control"), "no-store")) }

// A heldBody counts what has been read of it against its connection.
type heldBody struct {
	io.ReadCloser
	ticket *listener.Ticket
	read   int
}

func (b *heldBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.read += n
		b.ticket.Hold(b.read)
	}
	return n, err
}

// A timedWriter gives the client a limited time for each part of an answer. One
// limit on the whole would cut short a profile, or any other that is slow to make.
type timedWriter struct {
	http.ResponseWriter
	overridden bool // the handler sets deadlines of its own
}

func (w *timedWriter) WriteHeader(status int) {
	forbidCaching(w.Header()) // again, since a file server's refusal drops the header, and a proxy repeats it
	w.ResponseWriter.WriteHeader(status)
}

func (w *timedWriter) Write(p []byte) (written int, err error) {
	const part = 256 << 10
	for written < len(p) && err == nil {
		var n int
		w.extend()
		n, err = w.ResponseWriter.Write(p[written:min(written+part, len(p))])
		written += n
	}
	return written, err
}

func (w *timedWriter) extend() {
	if !w.overridden {
		http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(listener.WriteTimeout))
	}
}

// SetWriteDeadline is what a handler's [http.ResponseController] calls.
func (w *timedWriter) SetWriteDeadline(deadline time.Time) error {
	w.overridden = true
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

// Unwrap lets an [http.ResponseController] reach the connection.
func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
