package e2e

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// A library client is given the card, and needs the shards only for their copies of the list of routes.
func TestALibraryClientsTokenChangesNoRecord(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	g, shards := c.group("route-1"), must(remote.Dial(must(datadir.ReadCard(c.Dir)).Store))
	defer shards.Close()
	var changed error
	for ctx, tries := deadline(t), 0; changed == nil && tries < 20; tries++ { // a new worker may outbid it
		bid := store.Bid{Partition: g.Partition(1), Incarnation: store.Incarnation(1000 * (1 + tries)), Token: 1}
		claim, err := store.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(g.Shard(1), bid, done) })
		if err != nil {
			continue
		}
		batch := store.Batch{Puts: []store.Item{{Key: []byte("stray"), Value: []byte("bytes")}}}
		if _, err := store.Await(ctx, func(done func(bool, error)) {
			shards.Write(g.Shard(1), claim, batch, func(err error) { done(true, err) })
		}); err == nil {
			changed = errors.New("it has written to the route's record")
		}
	}
	knownissue.Expect(t, "K142", "has written", changed)
}
