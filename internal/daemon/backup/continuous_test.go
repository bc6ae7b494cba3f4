package backup

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func secretFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(path, []byte(strings.Repeat("s", 64)), 0o600))
	return path
}

// dataOfNoCluster returns a data folder whose card leads to no cluster, so that each backup fails.
func dataOfNoCluster(t *testing.T) string {
	data := t.TempDir()
	folder := golden.Must(datadir.Lock(data))
	defer folder.Unlock()
	must(t, folder.WriteCard(datadir.Card{Cluster: manifestOf("a").Cluster, LastInstance: "last", SecretFile: secretFile(t), ShardHosts: []string{""}, Stores: []string{"disk"}}))
	return data
}

// Bug K143. Only the older of two backups has a table, and both are past their time.
func TestASeriesWhoseBackupsFailIsPruned(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.add()
	b.add(0)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	must(t, Repeat(ctx, dataOfNoCluster(t), b.series, Options{Every: time.Second}, func(Manifest) { t.Error("a backup is taken") }, func(error) {
		first, _ := os.Stat(b.dir(0))
		if work, _ := os.Stat(filepath.Join(b.files, pruningDir)); first == nil && work == nil {
			stop()
		}
	}))
	if must(t, b.read(1)); b.copies(0) > 0 {
		t.Error("the erased table stays")
	}
}

// Bug CD4. A try has failed before it has looked at the series.
func TestAnotherClustersSeriesIsNotPruned(t *testing.T) {
	t.Parallel()
	b, data := newBench(t), t.TempDir()
	b.add()
	b.add(0)
	folder := golden.Must(datadir.Lock(data))
	defer folder.Unlock()
	must(t, folder.WriteCard(datadir.Card{Cluster: "another"}))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	tried := make(chan time.Time)
	go func() {
		defer stop()
		tried <- time.Now()
		tried <- time.Now() // which is taken once the first has been dealt with
	}()
	keepPruning(ctx, data, golden.Must(locate(ctx, b.series)), Options{}, tried, func(err error) { t.Error(err) })
	if _, err := os.Stat(b.dir(0)); err != nil {
		t.Errorf("its first backup is gone: %v", err)
	}
}

func TestAnOutageThatIsWatchedAgesTheBackups(t *testing.T) {
	const day = 24 * time.Hour
	c := calendar{keep: 7 * day, now: time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)}
	c.add(5*24, time.Hour)
	for watched, want := range map[time.Duration]int{0: 0, day: 0, 3 * day: 1, 8 * day: len(c.all) - 1} {
		if doomed := outdated(c.all, c.keep, c.now.Add(1000*day), watched, func(Listed) bool { return true }); len(doomed) != want {
			t.Errorf("after a leap, and %v of failures, %d of %d go", watched, len(doomed), len(c.all))
		}
	}
}

// Bug K244.
func TestBackupsOutlastABucketThatFailsAsTheyStart(t *testing.T) {
	t.Parallel()
	b, data := newBucketBench(t), dataOfNoCluster(t)
	b.server.Meddle(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		refuse(w, http.StatusServiceUnavailable, "SlowDown")
	})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	must(t, Repeat(ctx, data, b.series, Options{Every: time.Second}, nil, func(err error) {
		if b.server.Meddle(nil); !hasCode(err, "SlowDown") {
			stop() // it has come to the cluster
		}
	}))
	if err := Repeat(t.Context(), data, "s3://absent/series?endpoint="+b.server.Endpoint, Options{Every: time.Second}, nil, nil); !hasCode(err, "NoSuchBucket") {
		t.Errorf("with a bucket that does not exist, it ends with %v", err)
	}
}

// Bug BF2. The one shard's control port hangs, and meanwhile the machine joins another instance.
func TestABackupGivesUpOnceTheClusterHasRestarted(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	folder := golden.Must(datadir.Lock(data))
	defer folder.Unlock()
	control := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer control.Close()
	card := datadir.Card{Cluster: "ours", LastInstance: "old", SecretFile: secretFile(t), ShardHosts: []string{"a"}, Stores: []string{"disk"}, ShardControls: []string{control.Addr().String()}}
	card.Store.Instance, card.Store.Shards = "old", card.ShardControls
	must(t, folder.WriteCard(card))
	ended := make(chan error)
	go func() {
		_, err := Take(t.Context(), data, filepath.Join(t.TempDir(), "backup"), Options{})
		control.Close()
		ended <- err
	}()
	if call, err := control.Accept(); err == nil {
		defer call.Close()
	}
	card.Store.Instance = "new"
	must(t, folder.WriteCard(card))
	if err := <-ended; err != errRestarted {
		t.Errorf("it ends with %v", err)
	}
}
