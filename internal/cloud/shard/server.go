package shard

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/link"
	"github.com/ferrybook/mayfly/store"
)

// A Server answers store calls.
type Server struct {
	store    starter
	security link.Security
	delays   *delays
	agenda   *agenda
	budget   budget
	meter    meter
	calls    sync.Pool
}

// NewServer returns a server of st. It uses cfg's Security, Latency and
// SlowSpells.
func NewServer(st store.Store, cfg Config) *Server {
	s := &Server{security: cfg.Security, delays: newDelays(cfg.Latency, cfg.SlowSpells)}
	s.agenda = newAgenda(min(cfg.Latency.P50/20, 500*time.Microsecond))
	s.calls.New = func() any { return newCall(s) }
	s.budget.limit = 256 << 20
	var ok bool
	if s.store, ok = st.(starter); !ok {
		s.store = blocking{st}
	}
	return s
}

// Serve accepts connections until ctx is done, and then closes them and l.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })
	running.Go(func() { s.agenda.run(ctx) })
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			running.Go(func() { newConn(s, socket).serve(ctx) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // most likely out of file descriptors, which passes
			slog.Warn("shard cannot accept a connection", "err", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// A starter is a store that needs no goroutine to wait in.
type starter interface {
	StartClaim(store.Bid, func(store.Claim, error))
	StartWrite(store.Claim, store.Batch, func(error))
	StartRead(store.Query, func(store.Page, error))
}

// blocking makes a starter of any store.
type blocking struct{ store.Store }

// start gives a call until well after its caller has stopped waiting.
func (blocking) start(call func(context.Context)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*store.Timeout)
		defer cancel()
		call(ctx)
	}()
}

func (s blocking) StartClaim(b store.Bid, done func(store.Claim, error)) {
	s.start(func(ctx context.Context) { done(s.Claim(ctx, b)) })
}

func (s blocking) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	s.start(func(ctx context.Context) { done(s.Write(ctx, c, b)) })
}

func (s blocking) StartRead(q store.Query, done func(store.Page, error)) {
	s.start(func(ctx context.Context) { done(s.Read(ctx, q)) })
}

var errBusy = errors.New("shard is overloaded")

// A budget bounds the bytes that calls and unsent answers hold. What does not
// fit is refused with errBusy, and callers try again.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take reserves n bytes if they fit. Large transfers leave a quarter of the
// budget alone, so that a flood of tables cannot shut out votes and appends.
func (b *budget) take(n int) bool {
	limit := b.limit
	if n > 64<<10 {
		limit -= limit / 4
	}
	if b.used.Add(int64(n)) > limit {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) force(n int) { b.used.Add(int64(n)) }
func (b *budget) give(n int)  { b.used.Add(-int64(n)) }
