package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// unmountShards starts the cluster without most of its volumes, or without any. A route
// that went on from what is left would give answers that the checker refuses.
func unmountShards(t *trial) {
	t.owned()
	shards := t.disks()
	if t.err != nil {
		return
	}
	majority := len(shards)/2 + 1
	shards = some(t.rng, shards, majority+t.rng.IntN(len(shards)-majority+1))
	t.count("volumes missing", len(shards))
	defer t.mountIfCutShort(shards)

	down := t.load.Elapsed()
	t.own.Kill()
	for _, s := range shards {
		t.do(func() error { return unmount(s.DataDir) })
	}
	t.do(t.own.BeginAgain)
	t.struck = t.load.Elapsed()
	reported := t.lossIsReported()
	if !reported && t.stops(ids(shards)) {
		t.fail(check.Saved, "%v are empty, and no loss is reported", ids(shards))
	}
	t.load.Mark("restart", down)
	t.do(func() error { return t.load.Rediscover(t.ctx) })
	t.struck = t.load.Elapsed()
	t.lasting(t.Outage + promised) // time enough for a route to be born again

	t.offline(shards, mount)
	t.recovers(0)
}

func unmounted(dir string) string { return dir + ".unmounted" }

func unmount(dir string) error { return os.Rename(dir, unmounted(dir)) }

func mount(dir string) error {
	if _, err := os.Stat(unmounted(dir)); err != nil {
		return nil // it is in place
	}
	return errors.Join(os.RemoveAll(dir), os.Rename(unmounted(dir), dir))
}

// mountIfCutShort puts the disks back after a trial that has failed.
func (t *trial) mountIfCutShort(shards []admin.Process) {
	if cluster, _ := t.started(); t.err != nil {
		cluster.Kill()
		for _, s := range shards {
			mount(s.DataDir)
		}
	}
}

// staleVolumes runs every shard on a copy of its disk from some seconds before. A route that
// went on from those would give answers that the checker refuses.
func staleVolumes(t *trial) {
	shards := t.disks()
	if t.err != nil {
		return
	}
	other := func(dir string) string { return dir + ".other" }
	stale := map[string]bool{}
	exchange := func(dir string) error {
		stale[dir] = !stale[dir]
		return errors.Join(os.Rename(dir, dir+".swap"), os.Rename(other(dir), dir), os.Rename(dir+".swap", other(dir)))
	}
	defer func() { // the disks go back even if the run is cut short
		for _, s := range shards {
			if stale[s.DataDir] {
				cluster, _ := t.started()
				cluster.Kill()
				exchange(s.DataDir)
			}
			os.RemoveAll(other(s.DataDir))
		}
	}()

	for _, s := range shards {
		t.pause([]string{s.ID})
		t.sleep(100 * time.Millisecond) // for system calls to finish
		t.do(func() error { return os.CopyFS(other(s.DataDir), os.DirFS(s.DataDir)) })
		t.heal()
	}
	t.sleep(3 * witness.CountEvery) // less than that cannot be told

	t.offline(shards, exchange)
	t.heal()
	if !t.lossIsReported() {
		t.fail(check.Saved, "every disk is an old one, and no loss is reported")
	}
	t.struck = t.load.Elapsed()
	t.lasting(t.Outage)
	t.offline(shards, exchange)
	t.recovers(0)
}

// lossIsReported waits until the cluster says that some route has stopped for its disks.
func (t *trial) lossIsReported() bool {
	return t.until(4*promised, func(ctx context.Context) bool {
		var view admin.Losses
		return t.target.Ask(ctx, "GET", "/v1/losses", nil, &view) == nil && len(view.Unreachable) == 0 && len(view.Losses) > 0
	})
}

// stops reports whether some route has a majority of its records on the shards.
func (t *trial) stops(shards []string) bool {
	return slices.ContainsFunc(t.view, func(r admin.Route) bool { return isStopped(r, shards) })
}

func isStopped(r admin.Route, lost []string) bool { return 2*recordsOn(r, lost) > len(r.Nodes) }

func recordsOn(r admin.Route, shards []string) int {
	return len(slices.DeleteFunc(slices.Clone(r.Nodes), func(n admin.Node) bool { return !slices.Contains(shards, n.StoreShard) }))
}

// flipBit damages one shard, and leaves the rest to the cluster.
func flipBit(t *trial) {
	t.owned()
	shards := some(t.rng, t.expendable(), 1)
	if t.err != nil {
		return
	}
	dir := shards[0].DataDir
	t.kill(ids(shards))
	t.settle()

	const lossReport = "disk has lost values"
	began, reports := time.Now(), strings.Count(t.own.Output(), lossReport)
	inValue := false
	t.offline(shards, func(dir string) (err error) {
		inValue, err = t.flipVitalBit(dir)
		return err
	})
	t.heal()
	t.struck = t.load.Elapsed()
	isAside := func(context.Context) bool {
		aside := diskstore.DamagedStores(dir)
		return len(aside) > 0 && aside[len(aside)-1].Since.After(began)
	}
	isRepaired := func(ctx context.Context) bool {
		var view admin.Routes
		reported := strings.Count(t.own.Output(), lossReport) > reports
		return reported && t.target.Ask(ctx, "GET", "/v1/routes", nil, &view) == nil && len(view.ShardTroubles) == 0
	}
	switch id := shards[0].ID; {
	case !inValue && !t.until(4*promised, isAside):
		t.fail(check.Saved, "%s has a flipped bit in a frame, and has not set its data aside", id)
	case inValue && (!t.until(4*promised, isRepaired) || isAside(t.ctx)):
		t.fail(check.Saved, "%s has a flipped bit in a value, which has not been repaired in place", id)
	}
	t.wait("the damage is dealt with, within", t.since(t.struck), 0)
	t.struck = t.load.Elapsed()
	t.recovers(0)
	t.settle()
	t.wait("every node has caught up, within", t.since(t.struck), 0)
	t.kill(t.all(admin.KindWorker))
	t.recovers(0)
}

// flipVitalBit flips one bit that a shard needs. That is in its checkpoint, its log, or the value
// that its scrub reads first: a later one might be deleted before anything had read it.
func (t *trial) flipVitalBit(dir string) (inValue bool, _ error) {
	vitals, err := diskstore.Inspect(dir)
	if err != nil {
		return false, err
	}
	choices := slices.Concat(vitals.Frames, vitals.Values[:min(1, len(vitals.Values))])
	i := t.rng.IntN(len(choices))
	return i >= len(vitals.Frames), t.flipBitIn(choices[i])
}

func (t *trial) flipBitIn(extent diskstore.Extent) error {
	f, err := os.OpenFile(extent.Path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	b, at := make([]byte, 1), extent.Offset+t.rng.Int64N(extent.Size)
	if _, err := f.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << t.rng.IntN(8)
	_, err = f.WriteAt(b, at)
	return err
}

// until waits for something, and reports whether it came about within a limit.
func (t *trial) until(limit time.Duration, done func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(t.ctx, limit)
	defer cancel()
	for t.err == nil && ctx.Err() == nil {
		if done(ctx) {
			return true
		}
		t.sleep(100 * time.Millisecond)
	}
	return false
}
