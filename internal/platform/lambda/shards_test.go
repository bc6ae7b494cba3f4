package lambda

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/remote"
)

// Bug ST2.
func TestAFunctionOfARestoredClusterMaySweep(t *testing.T) {
	ctx := t.Context()
	_, url := awstest.StartStorage(t).NewStore(t)
	t.Setenv(EnvStore, url)
	shard := golden.Must(dynamo.Open(ctx, url))
	defer shard.Close()
	first := stamp.Stamp{Cluster: "first", Stores: 1}
	golden.Must(first.Apply(ctx, shard))
	boot := golden.Must(first.Of("restored").Apply(ctx, shard, first))
	shard.BelongTo(first.Cluster, 0)
	golden.Must(0, shard.TakeBucket(ctx))

	function := golden.Must(openShards(ctx, invocation.Payload{Table: boot}, remote.Config{Cluster: "restored"}))
	defer function.Close()
	table, key := function.(*everyShard).store, []byte("k")
	c := golden.Must(table.Claim(ctx, store.Bid{Partition: "p", Incarnation: 1}))
	golden.Must(0, table.Write(ctx, c, store.Batch{Puts: []store.Item{{Key: key, Value: make([]byte, 100<<10)}}}))
	golden.Must(0, table.Write(ctx, c, store.Batch{Deletes: [][]byte{key}}))
	golden.Must(table.Claim(ctx, store.Bid{Partition: "p", Incarnation: 2}))
	if err := table.Sweep(ctx, "p"); err != nil {
		t.Error(err)
	}
}
