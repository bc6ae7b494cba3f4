package remote

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A gatedListener accepts nothing until it is opened, as a starved server does. The kernel still completes connections.
type gatedListener struct {
	net.Listener
	open     chan struct{}
	accepted atomic.Int32
}

func (l *gatedListener) Accept() (net.Conn, error) {
	<-l.open
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted.Add(1)
	}
	return c, err
}

func TestAStarvedShardIsAskedForOneHandshake(t *testing.T) {
	t.Parallel()
	t.Run("TLS", func(t *testing.T) { starveShard(t, withTLS(t)) })
	t.Run("a proof", func(t *testing.T) { starveShard(t, auth.Security{Token: "token", Own: true}) }) // bug QO4
}

func starveShard(t *testing.T, link auth.Security) {
	t.Parallel()
	cfg := shard.Config{Security: link}
	l, err := cfg.Security.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	gate := &gatedListener{Listener: l, open: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { shard.NewServer(memstore.New(), cfg).Serve(ctx, gate) })
	defer serving.Wait()
	defer cancel()

	s := dial(t, Config{Shards: []string{l.Addr().String()}, Security: cfg.Security.Client()})
	began := time.Now()
	for range 2 {
		if _, err := s.Read(ctx, store.Query{Partition: "p"}); err == nil {
			t.Error("a call was answered")
		}
	}
	waited := time.Since(began)
	close(gate.open)
	if waited > 5*store.Timeout {
		t.Errorf("two calls took %v to fail", waited)
	}
	if _, err := s.Read(ctx, store.Query{Partition: "p"}); err != nil || gate.accepted.Load() != 1 {
		t.Errorf("%d connections: %v", gate.accepted.Load(), err)
	}
}
