package chaos

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// TestPromisesHoldForStreams is `mayfly chaos --streams` in brief.
func TestPromisesHoldForStreams(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	t.Parallel()
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	own, err := spawn.Start(t.Context(), spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes=1", "--shards=5", "--gateways=2"}})
	if err != nil {
		t.Fatal(err)
	}
	defer own.Stop()
	target, err := bench.Own(t.Context(), own)
	if err != nil {
		t.Fatal(err)
	}
	load := bench.StreamConfig{StreamWorkload: bench.StreamWorkload{Streams: 40, Rate: 100, Size: 256, Zipf: 1, Followers: 16}, MaxLag: time.Hour, Progress: t.Output()}
	streams, err := bench.RunStreams(t.Context(), target, load, func() {
		bookings, err := Run(t.Context(), target, own, Config{
			Workload: bench.Workload{Seed: uint64(time.Now().UnixNano()), Rate: 10, ReadsPerWrite: 1, Echoes: 0.2, Connections: 100},
			Faults:   strings.Fields("kill-leaders pause-leaders kill-gateways wipe-shards kill-everything"), Pause: 6 * time.Second, Outage: 2 * time.Second,
			History: filepath.Join(t.TempDir(), "history"), Progress: t.Output(),
		})
		if err == nil {
			err = bookings.Err()
		}
		if err != nil {
			t.Error(err, own.Output())
		}
	})
	if err != nil {
		t.Fatal(err, own.Output())
	}
	if streams.Print(t.Output()); streams.Err() != nil {
		t.Error(streams.Err(), own.Output())
	}
}
