package shard

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
)

// Bug Z39. The gate writes to the table, so the bucket comes first.
func TestAShardStaysDownWhileItsBucketIsAnothers(t *testing.T) {
	storage := awstest.StartStorage(t)
	bucket, original := storage.NewStore(t)
	table, _ := storage.NewStore(t)
	comesToTheGate := func(url string, within time.Duration) (came bool) {
		cfg := Config{URL: url, Cluster: "ours", Control: "127.0.0.1:0"}
		st := mustOpen(t, cfg)
		defer st.Close()
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		serve(ctx, cfg, st, func(context.Context, store.Store) (func(context.Context, *Lease) error, error) {
			came = true
			cancel()
			return nil, errors.New("that is far enough")
		})
		return came
	}
	if !comesToTheGate(original, time.Minute) {
		t.Fatal("the first table is refused")
	}
	if comesToTheGate(strings.Replace(original, bucket, table, 1), time.Second) {
		t.Error("a second table is let in")
	}
}
