package chaos

import (
	"context"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// TestPromisesHoldOnRealProcesses is `mayfly chaos` in brief. The full run takes
// ten minutes, so the faults are shared among small clusters that run together.
func TestPromisesHoldOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts clusters")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	// A cluster and its generator take about a core, and more while they recover. With no core to spare, the
	// generators fall behind, and the runs are invalid. See journal/decisions/real-day.md.
	room := make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
	for _, c := range []struct{ name, flags, faults string }{
		{"workers", "", "kill-leaders pause-leaders storm kill-majorities kill-everything"},
		{"stale reads", "", "stale-leaders"},
		{"servers", "", "kill-store kill-mailboxes kill-gateways kill-keepers kill-launchers"},
		{"disks", "", "wipe-shards roll-back-shards full-disk"},
		{"shared workers", "--nodes-per-worker=2", "storm pause-leaders wipe-shards"},
		{"the operator", "", "swap-shards run-a-copy back-up"},
		{"lost disks", "", "unmount-shards flip-bit"},
		{"accepted losses", "--shards=7 --replicas=3", "accepted-loss mistaken-loss"},
		{"programs", "", "wrong-worker changed-worker"},
		{"slow parts", "--gateways=2", "stutter-mailbox stutter-leaders stutter-gateway"},
		{"slow parts of shared workers", "--nodes-per-worker=2", "stutter-leaders stutter-shard stutter-all"},
		{"everything at once", "", "mayhem"},
		{"everything at once, on the default workers", "--nodes-per-worker=auto", "mayhem"},
		{"sleep", "--nodes-per-worker=auto", "naps"},
		{"bucket", "", "kill-store pause-shard storm kill-everything"},
		{"postgres", "", "kill-leaders crash-database storm"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			room <- struct{}{}
			defer func() { <-room }()
			keepsPromisesAlone(t, program, c.name, c.flags, c.faults)
		})
	}
}

// Bug K284. Each has two clusters and their stores' servers, and so does not run beside the others.
func TestABackupOfAnOutsideStoreRunsBesideIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts clusters")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"bucket", "postgres"} {
		t.Run(name, func(t *testing.T) { keepsPromisesAlone(t, program, name, "", "back-up") })
	}
}

// keepsPromisesAlone tries a lone machine. It has an outside store if that is its name.
func keepsPromisesAlone(t *testing.T, program, name, moreFlags, faults string) {
	flags := strings.Fields("--routes=4 --shards=5 --nodes-per-worker=1 " + moreFlags)
	var outside Config
	switch name {
	case "postgres":
		db := pgtest.New(t)
		flags = append(flags, "--store="+db.URL)
		outside.CrashDatabase = func(context.Context) error { db.Crash(); return nil }
		if faults == "back-up" {
			outside.EmptyStore = pgtest.New(t).URL // one server has too few connections for two clusters
		}
	case "bucket":
		endpoint := awstest.StartS3(t).Direct
		flags = append(flags, "--store=s3://"+awstest.Bucket+"/p?endpoint="+endpoint)
		outside.EmptyStore = "s3://" + awstest.Bucket + "/restored?endpoint=" + endpoint
	}
	own, err := spawn.Start(t.Context(), spawn.Options{Program: program, Dir: t.TempDir(), Flags: flags, Env: awstest.Environment()})
	if err != nil {
		t.Fatal(err)
	}
	defer own.Stop()
	target, err := bench.Own(t.Context(), own)
	if err != nil {
		t.Fatal(err)
	}
	keepsPromises(t, target, own, own.Output, faults, outside)
}

func TestPromisesHoldOnManyMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts clusters")
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, faults := range map[string]string{
		"silence": "kill-machines freeze-machines pause-seed hiccups",
		"losses":  "wipe-machines roll-back-machines kill-everything",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes=4"}, Env: []string{"GOMAXPROCS=2"}}
			fleet, err := spawn.StartFleet(t.Context(), spawn.Layout{Machines: 16, Shards: 6}, options)
			if err != nil {
				t.Fatal(err)
			}
			defer fleet.Stop()
			target, err := bench.OwnFleet(t.Context(), fleet)
			if err != nil {
				t.Fatal(err)
			}
			keepsPromises(t, target, nil, fleet.Front().Output, faults, Config{})
		})
	}
}

// keepsPromises takes from outside what reaches the shards' outside store, if they have one.
func keepsPromises(t *testing.T, target *bench.Target, own *spawn.Cluster, output func() string, faults string, outside Config) {
	result, err := Run(t.Context(), target, own, Config{
		Workload: bench.Workload{Seed: uint64(time.Now().UnixNano()), Rate: 40, ReadsPerWrite: 1, Zipf: 1, Echoes: 0.2, Follow: true, Connections: 1000, Orders: 10, Rough: true},
		Faults:   strings.Fields(faults), Pause: 6 * time.Second, Outage: 2 * time.Second, Watch: time.Second,
		CrashDatabase: outside.CrashDatabase, EmptyStore: outside.EmptyStore, History: filepath.Join(t.TempDir(), "history"), Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err, output())
	}
	if result.Print(t.Output()); result.Err() != nil {
		t.Error(result.Err(), output())
	}
	for _, trial := range result.Trials {
		if trial.Skipped != "" {
			t.Errorf("%s was skipped: %s", trial.Fault, trial.Skipped)
		}
	}
}
