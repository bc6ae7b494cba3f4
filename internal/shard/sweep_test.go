package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

// Bug S11. What the sweep deletes is for the store's own tests.
func TestTheFirstShardOfATableSweepsItsBucket(t *testing.T) {
	defer func(usual time.Duration) { sweepIdleEvery = usual }(sweepIdleEvery)
	sweepIdleEvery = 10 * time.Millisecond
	storage := awstest.StartStorage(t)
	_, url := storage.NewStore(t)
	defer mustOpen(t, Config{URL: url, Cluster: "ours", Number: 1, Stores: 2}).Close()
	for began := time.Now(); !slices.Contains(storage.Permissions(), "s3:ListBucket"); time.Sleep(sweepIdleEvery) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("nobody looks into the bucket")
		}
	}
}
