package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Only the older of two backups has a table, and both are past their time. The card leads to no cluster, so each new one fails.
func TestASeriesWhoseBackupsFailIsPruned(t *testing.T) {
	t.Parallel()
	b, data := newBench(t), t.TempDir()
	b.add()
	b.add(0)
	folder := golden.Must(datadir.Lock(data))
	defer folder.Unlock()
	must(t, folder.WriteCard(datadir.Card{Cluster: manifestOf("a").Cluster, LastInstance: "last", ShardHosts: []string{""}, Stores: []string{"disk"}}))

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	o, failures := Options{Every: time.Second}, 0
	must(t, Repeat(ctx, data, b.series, o, func(Manifest) { t.Fatal("a backup is taken") }, func(error) {
		if failures++; failures == 3 {
			stop()
		}
	}))
	var err error
	if b.copies(0) > 0 {
		err = errors.New("the erased table stays")
	}
	if golden.Must(Prune(t.Context(), b.series, o)); b.copies(0) > 0 {
		t.Fatal("no pruning would have removed it")
	}
	knownissue.Expect(t, "K143", "the erased table stays", err)
}
