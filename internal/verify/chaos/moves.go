package chaos

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/bench"
)

// The faults in this file move records between shards, and so need more than five of those.

const moveSets = "safety moves"

func moveFaults() []fault {
	return []fault{
		{"drain-shard", moveSets, "a shard is drained while zombies sleep, its disk is destroyed, and it is then used again", drainShard},
		{"drain-in-mayhem", moveSets, "a shard is drained while workers, keepers and shards are killed and paused", drainInMayhem},
		{"cut-a-drain", moveSets, "kill -9 of every process in the middle of a drain, and up again", cutADrain},
		{"back-up-a-drain", moveSets, "a backup is taken in the middle of a drain, and restored beside the cluster", backUpADrain},
		{"replace-shard", moveSets, "a shard is dead until its records have been rebuilt, and comes back with an older disk", replaceShard},
		{"outlive-shard", moveSets, "a shard hangs until its records have been rebuilt, and wakes with its zombies", outliveShard},
	}
}

// spareShard returns a shard with records that the cluster could do without.
func (t *trial) spareShard() []admin.Process {
	shards := t.disks()
	if len(shards) <= group.MaxNodes || slices.ContainsFunc(t.view, func(r admin.Route) bool { return len(r.Nodes) == 1 }) {
		t.do(func() error { return skip("it needs more than five shards, and no route of one node") })
	}
	return some(t.rng, slices.DeleteFunc(shards, func(s admin.Process) bool {
		return !slices.ContainsFunc(t.view, func(r admin.Route) bool { return recordsOn(r, []string{s.ID}) > 0 })
	}), 1)
}

// draining drains a shard while something else is done, empties its folder, and lets it be used again.
func (t *trial) draining(meanwhile func()) {
	shard := t.spareShard()
	t.do(func() error { return t.target.SetDraining(t.ctx, true, ids(shard)...) })
	meanwhile()
	t.awaitShards("the shard is empty, within", bench.AreEmpty(ids(shard)...))
	t.offline(shard, empty)
	t.kill(t.all(admin.KindWorker)) // so that only the new records can answer
	t.recovers(0)
	t.do(func() error { return t.target.SetDraining(t.ctx, false, ids(shard)...) })
	t.awaitRest()
}

func (t *trial) awaitShards(figure string, wanted func(admin.Shards) bool) {
	t.do(func() error {
		ctx, cancel := context.WithTimeout(t.ctx, rebuild)
		defer cancel()
		if err := t.target.AwaitShards(ctx, wanted); err != nil {
			return cmp.Or(t.ctx.Err(), fmt.Errorf("%w in %v: %v", errBroken, rebuild, err))
		}
		return nil
	})
	t.wait(figure, t.since(t.began), 0)
}

func (t *trial) awaitMoves() {
	t.awaitShards("records begin to move, within", func(view admin.Shards) bool { return view.Moving > 0 || view.ToMove == 0 })
}

// awaitRest waits until the shards have been evened out, since the next fault may aim at where the records are.
func (t *trial) awaitRest() { t.awaitShards("records have stopped moving, within", bench.AtRest()) }

func drainShard(t *trial) {
	t.draining(func() {
		t.pause(t.leaders())
		t.lasting(t.Outage)
		t.recovers(0)
	})
}

func drainInMayhem(t *trial) { t.draining(func() { mayhem(t) }) }

func cutADrain(t *trial) {
	t.draining(func() {
		t.awaitMoves()
		t.sleep(time.Duration(t.rng.Int64N(int64(time.Second))))
		killEverything(t)
	})
}

func backUpADrain(t *trial) {
	t.owned()
	t.draining(func() {
		t.awaitMoves()
		t.sleep(time.Duration(t.rng.Int64N(int64(2 * time.Second))))
		backUp(t)
	})
}

const soon = "--move-after=5s"

func replaceShard(t *trial) {
	shard := t.spareShard()
	t.under(soon)
	defer t.copyDisks(shard)()
	t.lasting(t.Outage / 2)
	t.offline(shard, rollBack)
	t.pause(t.leaders())
	t.returnOnceRebuilt(shard)
}

func outliveShard(t *trial) {
	shard := t.spareShard()
	t.under(soon)
	t.pause(append(ids(shard), t.majorities()...))
	t.returnOnceRebuilt(shard)
}

func (t *trial) returnOnceRebuilt(shard []admin.Process) {
	t.awaitShards("its records have been rebuilt, within", bench.AreEmpty(ids(shard)...))
	t.recovers(0)
	t.awaitRest()
	t.kill(t.all(admin.KindWorker))
	t.recovers(0)
}
