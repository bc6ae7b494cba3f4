package chaos

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// disks returns the shards, if their records are in folders within reach.
func (t *trial) disks() []admin.Process {
	t.started()
	shards := t.processes(admin.KindStore)
	for _, s := range shards {
		if files, _ := os.ReadDir(s.DataDir); len(files) == 0 {
			t.do(func() error { return skip("the shards keep their records in an outside store") })
		}
	}
	return shards
}

// expendable returns as many shards as may lose data together: a minority of any
// route's. Each trial begins with every node caught up, so this is all that is behind.
func (t *trial) expendable() []admin.Process {
	shards, n := t.disks(), 2 // the catalog has five nodes
	for _, r := range t.view {
		n = min(n, (len(r.Nodes)-1)/2)
	}
	if n == 0 {
		t.do(func() error { return skip("a route with one node cannot lose a disk") })
	}
	chosen := some(t.rng, shards, n)
	t.do(func() error { return t.safeToDestroy(ids(chosen)) })
	return chosen
}

// safeToDestroy waits for the word that an operator would, so that the trial tests that too.
func (t *trial) safeToDestroy(shards []string) error {
	ctx, cancel := context.WithTimeout(t.ctx, rebuild)
	defer cancel()
	var last admin.Safety
	for ; ctx.Err() == nil; bench.Sleep(ctx, time.Second) {
		if answer, err := t.target.Safety(ctx, admin.Question{Action: admin.Destroy, Targets: shards}); answer.Safe {
			return nil
		} else if err == nil {
			last = answer
		}
	}
	return cmp.Or(t.ctx.Err(), fmt.Errorf("%w in %v: %s", errBroken, rebuild, last.Reason))
}

// offline kills the shards, and changes each one's folder while they stay dead.
func (t *trial) offline(shards []admin.Process, change func(dir string) error) {
	t.down(ids(shards))
	for _, s := range shards {
		for t.err == nil && slices.Contains(t.all(admin.KindStore), s.ID) {
			t.sleep(20 * time.Millisecond)
		}
		t.do(func() error { return change(s.DataDir) })
	}
}

func empty(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Mkdir(dir, 0o700)
}

// forget has the shards come back changed. Meanwhile some leaders sleep and are
// replaced, and they wake to a shard that no longer knows that.
func (t *trial) forget(shards []admin.Process, change func(dir string) error) {
	t.forgetBy(func() {
		t.offline(shards, change)
		t.do(func() error { return t.resume(t.ctx, ids(shards)) })
	})
}

func (t *trial) forgetBy(loseData func()) {
	t.pause(t.leaders())
	t.lasting(t.Outage)
	loseData()
	t.sleep(time.Duration(t.rng.Int64N(int64(500 * time.Millisecond))))
	t.recovers(0)
	t.settle()
	t.wait("every node has caught up, within", t.since(t.struck), 0)
	// The survivors have caught up the rest. Do they hold everything?
	t.kill(t.all(admin.KindWorker))
	t.recovers(0)
}

func wipeShards(t *trial) { t.forget(t.expendable(), empty) }

func rollBackShards(t *trial) {
	shards := t.expendable()
	defer t.copyDisks(shards)()
	t.forget(shards, rollBack)
}

// copyDisks makes the copies that rollBack goes back to, and returns what removes any that it has not.
func (t *trial) copyDisks(shards []admin.Process) (remove func()) {
	var copies []string
	t.pause(ids(shards))
	t.sleep(200 * time.Millisecond) // for system calls to finish
	for _, s := range shards {
		t.do(func() error {
			copies = append(copies, older(s.DataDir))
			return os.CopyFS(older(s.DataDir), os.DirFS(s.DataDir))
		})
	}
	t.heal()
	return func() {
		for _, dir := range copies {
			os.RemoveAll(dir)
		}
	}
}

func older(dir string) string { return dir + ".older" }

func rollBack(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Rename(older(dir), dir)
}

// damageShard lets the shard refuse to start, or refuse reads: either is loud.
// What it may not do is serve damaged bytes, and every worker is made to read.
func damageShard(t *trial) {
	shards := some(t.rng, t.expendable(), 1)
	t.offline(shards, t.damage)
	t.heal()
	t.sleep(time.Second)
	t.kill(t.all(admin.KindWorker))
	t.probe("every route writes, during the fault", 0, nil)
	t.lasting(t.Outage)
	t.count("times that the shard gave up", max(0, int(t.counted(admin.ServerRestarts))-1))
	t.offline(shards, empty)
	t.recovers(0)
}

// damage flips a bit in each live value that a restart does not read, and then some more at
// random. If there is no such value it may damage the checkpoint, but not always: the shard
// then does not start, which hides what damage to the log alone would do.
func (t *trial) damage(dir string) error {
	vitals, err := diskstore.Inspect(dir)
	if err != nil {
		return err
	}
	extents := vitals.Values
	if len(extents) == 0 && t.rng.IntN(2) == 0 {
		extents = vitals.Frames[:1]
	}
	for _, extent := range extents {
		if err := t.flipBitIn(extent); err != nil {
			return err
		}
	}
	return t.damageAtRandom(dir)
}

// damageAtRandom flips a few bits in each of about half of the large files.
func (t *trial) damageAtRandom(dir string) error {
	return filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || t.rng.IntN(2) == 0 {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) < 16<<10 {
			return err
		}
		for range 3 {
			data[t.rng.IntN(len(data))] ^= 1 << t.rng.IntN(8)
		}
		return os.WriteFile(path, data, 0o600)
	})
}

// fullDisk sets a limit of zero on the size of each shard's files, which makes
// every write to one fail, and sets it again whenever a shard is restarted. Unlike
// filling a file system, this needs no privilege and harms no other program.
func fullDisk(t *trial) {
	t.disks()
	limited := map[int]unix.Rlimit{}
	t.later(func(ctx context.Context) error {
		shards, err := t.target.Processes(ctx, admin.KindStore)
		for _, s := range shards {
			if usual, ok := limited[s.PID]; ok {
				unix.Prlimit(s.PID, unix.RLIMIT_FSIZE, &usual, nil) // it may just have died
			}
		}
		return err
	})
	for t.err == nil && t.load.Elapsed() < t.began+t.Outage {
		for _, s := range t.processes(admin.KindStore) {
			var usual unix.Rlimit
			if _, ok := limited[s.PID]; !ok && unix.Prlimit(s.PID, unix.RLIMIT_FSIZE, nil, &usual) == nil {
				limited[s.PID] = usual
				unix.Prlimit(s.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil)
			}
		}
		t.sleep(20 * time.Millisecond)
	}
	t.count("times that a shard gave up", int(t.counted(admin.ServerRestarts)))
	t.recovers(0)
}
