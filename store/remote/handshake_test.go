package remote

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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
	cfg := shard.Config{Security: withTLS(t)}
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

// Bug DD4.
func TestAHandshakeThatAProxySwallowsIsGivenUp(t *testing.T) {
	if err := redialPastProxy(t, auth.Security{Token: "token"}); err != nil {
		t.Error(err)
	}
}

func TestAHandshakeOfTLSThatAProxySwallowsIsGivenUp(t *testing.T) {
	knownissue.Expect(t, "DD4", "dialled again after", redialPastProxy(t, withTLS(t).Client()))
}

// redialPastProxy calls a shard through a proxy that keeps connections open, though the machine that took
// their bytes has been reset. It returns an error unless a second one is tried in the time that a call has.
func redialPastProxy(t *testing.T, link auth.Security) (late error) {
	synctest.Test(t, func(t *testing.T) {
		s := dial(t, Config{Shards: []string{"shard:1"}, Security: link})
		dialled := make(chan time.Time, 2)
		s.Client.dial = func(context.Context, string, ...string) (net.Conn, error) {
			dialled <- time.Now()
			conn, proxy := net.Pipe()
			t.Cleanup(func() { proxy.Close() })
			go io.Copy(io.Discard, proxy)
			return conn, nil
		}
		for len(dialled) < 2 {
			s.Read(t.Context(), store.Query{Partition: "p"})
		}
		synctest.Wait()
		first, second := <-dialled, <-dialled
		if took := second.Sub(first); took > store.Timeout+store.Grace {
			late = fmt.Errorf("dialled again after %v", took)
		}
	})
	return late
}
