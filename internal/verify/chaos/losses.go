package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/cluster/admin"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// unmountShards starts the cluster without most of its volumes, or without any. A route
// that went on from what is left would give answers that the checker refuses.
func unmountShards(t *trial) {
	shards := t.disks()
	if t.err != nil {
		return
	}
	majority := len(shards)/2 + 1
	shards = some(t.rng, shards, majority+t.rng.IntN(len(shards)-majority+1))
	t.count("volumes missing", len(shards))
	away := func(dir string) string { return dir + ".unmounted" }
	mount := func(dir string) error {
		if _, err := os.Stat(away(dir)); err != nil {
			return nil // it is in place
		}
		return errors.Join(os.RemoveAll(dir), os.Rename(away(dir), dir))
	}
	defer func() { // the disks go back even if the run is cut short
		if t.err != nil {
			t.own.Kill()
			for _, s := range shards {
				mount(s.DataDir)
			}
		}
	}()

	down := t.load.Elapsed()
	t.own.Kill()
	for _, s := range shards {
		t.do(func() error { return os.Rename(s.DataDir, away(s.DataDir)) })
	}
	t.do(t.own.BeginAgain)
	t.struck = t.load.Elapsed()
	reported := t.until(4*promised, func(ctx context.Context) bool {
		var view admin.Losses
		return t.target.Ask(ctx, "GET", "/v1/losses", nil, &view) == nil && len(view.Unreachable) == 0 && len(view.Losses) > 0
	})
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

// stops reports whether some route has a majority of its records on the shards.
func (t *trial) stops(shards []string) bool {
	return slices.ContainsFunc(t.view, func(r admin.Route) bool {
		spared := slices.DeleteFunc(slices.Clone(r.Nodes), func(n admin.Node) bool { return slices.Contains(shards, n.StoreShard) })
		return 2*len(spared) < len(r.Nodes)
	})
}

// flipBit damages one shard, and leaves the rest to the cluster.
func flipBit(t *trial) {
	shards := some(t.rng, t.expendable(), 1)
	if t.err != nil {
		return
	}
	dir := shards[0].DataDir
	t.kill(ids(shards))
	t.settle()

	began, size := time.Now(), int64(0)
	t.offline(shards, func(dir string) (err error) {
		size, err = t.flipVitalBit(dir)
		return err
	})
	t.heal()
	t.struck = t.load.Elapsed()
	const scrubbedPerSecond = 2 << 20 // at the least
	found := t.until(4*promised+time.Duration(size/scrubbedPerSecond)*time.Second, func(context.Context) bool {
		aside := diskstore.DamagedStores(dir)
		return len(aside) > 0 && aside[len(aside)-1].Since.After(began)
	})
	if !found {
		t.fail(check.Saved, "%s has a flipped bit, and has not set its data aside", shards[0].ID)
	}
	t.wait("the shard has set its data aside, within", t.since(t.struck), 0)
	t.struck = t.load.Elapsed()
	t.recovers(0)
	t.settle()
	t.wait("every node has caught up, within", t.since(t.struck), 0)
	t.kill(t.all(admin.KindWorker))
	t.recovers(0)
}

// flipVitalBit flips one bit that a shard needs, and returns the size of all that it needs.
// That is in its checkpoint, its log, or the value that its scrub reads first: a later
// one might be deleted before anything had read it.
func (t *trial) flipVitalBit(dir string) (size int64, _ error) {
	vitals, err := diskstore.Inspect(dir)
	if err != nil {
		return 0, err
	}
	for _, e := range slices.Concat(vitals.Frames, vitals.Values) {
		size += e.Size
	}
	choices := slices.Concat(vitals.Frames, vitals.Values[:min(1, len(vitals.Values))])
	return size, t.flipBitIn(choices[t.rng.IntN(len(choices))])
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
