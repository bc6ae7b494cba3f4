package remote

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/linktest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Bug K134.
func TestALinkThatIsCutAsItOpensIsSoonDialledAgain(t *testing.T) {
	t.Parallel()
	linktest.Run(t, func(network *linktest.Network) {
		cfg := shard.Config{Security: withTLS(t)}
		l, err := cfg.Security.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var serving sync.WaitGroup
		serving.Go(func() { shard.NewServer(memstore.New(), cfg).Serve(ctx, l) })
		defer serving.Wait()
		defer cancel()

		s := dial(t, Config{Shards: []string{network.CutFirst(l.Addr().String(), true)}, Security: cfg.Security.Client()})
		began := time.Now()
		for ctx.Err() == nil {
			if _, err := s.Read(ctx, store.Query{Partition: "p"}); err == nil {
				break
			}
		}
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("a call is answered after %v", took)
		}
	})
}
