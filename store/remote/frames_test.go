package remote

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/wire"
)

// A gated store takes no write until its gate is closed.
type gated struct {
	store.Store
	gate chan struct{}
}

func (g gated) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	<-g.gate
	return g.Store.Write(ctx, c, b)
}

func TestAFramesBodyIsSentAgainOnlyIfTheShardMayLackIt(t *testing.T) {
	c := newConn(&Client{}, 0, "", time.Now(), nil)
	defer func() { c.timer.Stop() }()
	hasBody := func(number uint64, size int) bool {
		call := wire.Call{Op: wire.WriteFrames, Frames: []wire.WriteFrame{{Number: number, Parts: 1, Body: make([]byte, size)}}}
		c.send(&call, callback{bare: func(error) {}})
		return call.Frames[0].Body != nil
	}
	if !hasBody(1, 10) || hasBody(1, 10) {
		t.Error("only the first of two calls needs it")
	}
	if c.settle(1, false); !hasBody(1, 10) {
		t.Error("it is left out though the call that had it has failed")
	}
	if !hasBody(1+wire.RecentFrames, 10) || !hasBody(1, 10) {
		t.Error("it is left out though another has pushed it out")
	}
	if hasBody(2, wire.MaxRecent+1); !hasBody(2, wire.MaxRecent+1) {
		t.Error("a large one is left out")
	}
}

func TestEveryCopyOfAFrameIsAnswered(t *testing.T) {
	st := gated{memstore.New(), make(chan struct{})}
	addr, _ := serve(t, st, shard.Config{})
	c := dial(t, Config{Shards: []string{addr}})
	claim, err := c.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	frame := &store.Frame{Writes: []store.Write{{Claim: claim, Batch: store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte("v")}}}}}}
	frame.Writes = slices.Repeat(frame.Writes, 100) // more than a call without the body has bytes
	outcomes := make(chan error, 3)
	for range cap(outcomes) {
		c.WriteFrames(0, []*store.Frame{frame}, func(v []store.Verdicts) { outcomes <- v[0].Of(0) })
	}
	close(st.gate)
	for range cap(outcomes) {
		if err := <-outcomes; err != nil {
			t.Error(err)
		}
	}
}
