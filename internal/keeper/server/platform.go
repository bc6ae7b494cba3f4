package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

// An Invoker is a [keeper.Platform] for goroutines: its methods wait for the answer.
// It is safe for concurrent use.
type Invoker interface {
	Launch(ctx context.Context, launcher string, p invocation.Payload) error
	ListWorkers(ctx context.Context, launcher string) (workers []platform.Process, err error)
}

const (
	launchTimeout      = 1500 * time.Millisecond
	listWorkersTimeout = 500 * time.Millisecond
)

// A loopPlatform puts an Invoker on a loop.
type loopPlatform struct {
	ctx     context.Context
	runner  *loop.Runner
	invoker Invoker
	payload *atomic.Pointer[invocation.Payload] // all but the orders and the spares
	post    *natsbox.Post
}

func (p loopPlatform) Launch(launcher string, o invocation.Orders, done func(error)) {
	payload := *p.payload.Load()
	payload.Orders, payload.Spares = o, p.post.Spares(o.Slot.Crew.Lane())
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, launchTimeout)
		defer cancel()
		err := p.invoker.Launch(ctx, launcher, payload)
		p.runner.Post(func() { done(err) })
	}()
}

func (p loopPlatform) ListWorkers(launcher string, done func([]platform.Process, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, listWorkersTimeout)
		defer cancel()
		workers, err := p.invoker.ListWorkers(ctx, launcher)
		p.runner.Post(func() { done(workers, err) })
	}()
}

// standIn is the Invoker for package launcher's servers.
type standIn struct {
	security auth.Security
	mu       sync.Mutex
	lines    map[string]line // by address
}

// A line keeps a storm's launches to a few connections.
type line struct {
	*platform.Client
	turns chan struct{}
}

const connections = 16

func newStandIn(s auth.Security) *standIn { return &standIn{security: s, lines: map[string]line{}} }

func (s *standIn) line(addr string) (line, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l, ok := s.lines[addr]; ok {
		return l, nil
	}
	c, err := platform.NewClient(addr, s.security)
	if err != nil {
		return line{}, err
	}
	s.lines[addr] = line{c, make(chan struct{}, connections)}
	return s.lines[addr], nil
}

func (s *standIn) Launch(ctx context.Context, addr string, p invocation.Payload) error {
	l, err := s.line(addr)
	if err != nil {
		return err
	}
	select {
	case l.turns <- struct{}{}:
		defer func() { <-l.turns }()
		return l.Invoke(ctx, p)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *standIn) ListWorkers(ctx context.Context, addr string) ([]platform.Process, error) {
	l, err := s.line(addr)
	if err != nil {
		return nil, err
	}
	return l.Processes(ctx)
}
