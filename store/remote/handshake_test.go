package remote

import (
	"context"
	"fmt"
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

// The first connection is accepted, and then carries nothing. Any later one would be answered at once.
func TestALinkThatIsCutAsItOpensIsSoonDialledAgain(t *testing.T) {
	story := func(security auth.Security) (err error) {
		synctest.Test(t, func(t *testing.T) {
			var links sync.WaitGroup
			defer links.Wait()
			s := dial(t, Config{Shards: []string{"shard"}, Security: security})
			defer s.Close()
			var dials atomic.Int32
			s.dial = func(ctx context.Context, _ string, _ ...string) (net.Conn, error) {
				near, far := net.Pipe()
				if dials.Add(1) > 1 {
					links.Go(func() { serveSlowly(far, 0) })
				} else if security.CA != "" { // a dial includes the handshake
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return near, nil
			}
			began := time.Now()
			for s.Write(t.Context(), store.Claim{Partition: "p", Boot: 1, Incarnation: 1}, store.Batch{}) != nil {
				if time.Sleep(100 * time.Millisecond); time.Since(began) > time.Minute {
					t.Fatal("no call is ever answered")
				}
			}
			if took := time.Since(began); took > 5*time.Second {
				err = fmt.Errorf("dial %d is answered after %v", dials.Load(), took.Truncate(time.Second))
			}
		})
		return err
	}
	if err := story(auth.Security{}); err != nil {
		t.Fatal("in the clear, ", err)
	}
	knownissue.Expect(t, "K134", "dial 2 is answered after 10s", story(withTLS(t).Client()))
}
