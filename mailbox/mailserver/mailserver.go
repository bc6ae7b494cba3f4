// Package mailserver is the stand-in for a cloud queue: one embedded NATS
// server, on its own, that stores nothing.
package mailserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"time"

	nats "github.com/nats-io/nats-server/v2/server"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/collector"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/mailbox"
)

// Config describes one server.
type Config struct {
	Listen   string        `json:"listen"` // host:port for mail
	Security auth.Security `json:"security"`

	// Status, if set, is the host:port for StatsPath and the profiler.
	Status         string        `json:"status,omitempty"`
	StatusSecurity auth.Security `json:"status_security"`
}

// StatsPath is where the status port answers with [Stats]. It serves as a
// health check too.
const StatsPath = "/v1/stats"

// Stats are a server's counts since it started.
type Stats struct {
	PID           int   `json:"pid"`
	StartedAt     int64 `json:"started_at"` // Unix milliseconds
	Connections   int   `json:"connections"`
	Listeners     int   `json:"listeners"`
	LettersIn     int64 `json:"letters_in"`
	LettersOut    int64 `json:"letters_out"`
	BytesIn       int64 `json:"bytes_in"`
	BytesOut      int64 `json:"bytes_out"`
	SlowListeners int64 `json:"slow_listeners"` // times that one fell too far behind
}

// heapSlack spaces out garbage collections. A busy server keeps a few megabytes, and allocates that many ten times a second.
const heapSlack = 32 << 20

// Run is the whole of a mailbox server's process. It serves until ctx is done.
func Run(ctx context.Context, cfg Config) error {
	// Passing a letter on is less work than waking a second core to do it, and more
	// mail calls for more servers.
	runtime.GOMAXPROCS(1)
	go collector.New(heapSlack).Run(ctx)
	s, err := Start(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	if cfg.Status == "" {
		<-ctx.Done()
		return nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+StatsPath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, s.Stats()) })
	return httpjson.Serve(ctx, cfg.Status, cfg.StatusSecurity, mux)
}

// A Server carries mail.
type Server struct {
	nats       *nats.Server
	stopRounds func()
}

// Start starts a server with no status port. Port 0 picks a free one.
func Start(cfg Config) (*Server, error) {
	s, err := startWithin(cfg, listener.Data())
	if err != nil {
		return nil, fmt.Errorf("mailbox server: %w", err)
	}
	return s, nil
}

func startWithin(cfg Config, limits listener.Limits) (_ *Server, err error) {
	tls, err := cfg.Security.ServerTLS()
	if err != nil {
		return nil, err
	}
	inTheClear := auth.Security{Token: cfg.Security.Token} // NATS begins TLS itself, after its greeting
	l, err := inTheClear.Listen(cfg.Listen)
	if err != nil {
		return nil, err
	}
	rounds, stopRounds := startRounds()
	defer func() {
		if err != nil {
			stopRounds()
			l.Close()
		}
	}()
	p := &port{Listener: l, security: cfg.Security, pool: listener.NewPool(limits), rounds: rounds}
	bound := l.Addr().(*net.TCPAddr)
	s, err := nats.NewServer(&nats.Options{
		ServerName: mailbox.ServerName(cfg.Security.Machine),
		Host:       bound.IP.String(), Port: bound.Port, NoSigs: true, NoSystemAccount: true,
		CustomClientAuthentication: p, TLSConfig: tls,
		TLSTimeout: listener.AuthTimeout.Seconds(), AuthTimeout: listener.AuthTimeout.Seconds(), // the port bounds their sum
		MaxConn: limits.Trusted + limits.Strangers, MaxControlLine: listener.MaxHeader,
		MaxClosedClients: 1, // NATS would otherwise remember thousands, with all that they said
		MaxPayload:       mailbox.MaxLetter,
		// A paused worker stops reading. It must cost its senders nothing, and the
		// server only so much, before it is cut off.
		NoFastProducerStall: true,
		MaxPending:          32 << 20,
		WriteDeadline:       5 * time.Second,
	})
	if err != nil {
		return nil, err
	}
	if err := p.install(s); err != nil {
		return nil, err
	}
	log := logger{fatal: make(chan error, 1), warnings: rate.NewLimiter(1, 20)}
	s.SetLogger(log, false, false)
	s.Start() // returns once it accepts, or has logged why it cannot
	select {
	case err := <-log.fatal:
		s.Shutdown()
		return nil, err
	default:
		return &Server{s, stopRounds}, nil
	}
}

// Addr returns the host:port that the server listens at.
func (s *Server) Addr() string { return s.nats.Addr().String() }

// Stats returns the server's counts.
func (s *Server) Stats() Stats {
	v, _ := s.nats.Varz(nil) // it has no error to return
	return Stats{
		PID: os.Getpid(), StartedAt: v.Start.UnixMilli(), Connections: v.Connections, Listeners: int(v.Subscriptions),
		LettersIn: v.InMsgs, LettersOut: v.OutMsgs, BytesIn: v.InBytes, BytesOut: v.OutBytes, SlowListeners: v.SlowConsumers,
	}
}

// Close ends every connection.
func (s *Server) Close() {
	s.nats.Shutdown()
	s.nats.WaitForShutdown()
	s.stopRounds()
}

// logger passes on what the NATS server has to say. Its notices are routine.
type logger struct {
	fatal    chan error
	warnings *rate.Limiter // anyone can cause one, and must not fill the disk
}

func (logger) Tracef(string, ...any)       {}
func (logger) Debugf(string, ...any)       {}
func (logger) Noticef(f string, a ...any)  { slog.Debug("nats: " + fmt.Sprintf(f, a...)) }
func (l logger) Errorf(f string, a ...any) { l.Warnf(f, a...) }

func (l logger) Warnf(f string, a ...any) {
	if l.warnings.Allow() {
		slog.Warn("nats: " + fmt.Sprintf(f, a...))
	}
}

func (l logger) Fatalf(f string, a ...any) {
	select {
	case l.fatal <- fmt.Errorf(f, a...):
	default:
	}
}
