package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Only three records have a booking. Two are on disks that go back and are found out, under workers that
// run on. The third goes back unseen, and every other process that knew of the booking dies.
func TestTheWorkersOfDisksThatAreBehindRememberABooking(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store-latency", "0,0")
	shards, workers, copies := shardsOf(c.settled("route-1")), c.workersOf("route-1"), t.TempDir()
	behind, away := shards[:2], shards[3:]
	g, goBack := c.group("route-1"), c.remember("route-1", 3)
	for _, id := range behind {
		c.copyDisk(c.process(id), filepath.Join(copies, id))
	}
	copied := must(witness.Recall(c.Dir))
	eventually(t, "the copies are seen to be behind", func() bool {
		now := must(witness.Recall(c.Dir))
		return !slices.ContainsFunc(g.Shards[:2], func(n int) bool { return now[n].Count() < copied[n].Count()+3 })
	})

	var shardRevivals, revivals []func()
	for _, id := range away {
		shardRevivals = append(shardRevivals, c.keepDead(id))
	}
	c.seatIsFree("route-1")
	for _, p := range c.processes(admin.KindKeeper, admin.KindGateway) {
		revivals = append(revivals, c.keepDead(p.ID))
	}
	for _, id := range behind {
		shardRevivals = append(shardRevivals, c.keepDead(id))
		check(t, os.RemoveAll(filepath.Join(c.Dir, id)))
		copyAll(t, filepath.Join(copies, id), filepath.Join(c.Dir, id))
	}
	for _, p := range workers[2:] {
		c.signal(p, syscall.SIGKILL)
	}
	c.awaitExits(workers[2:])
	goBack()
	for _, revive := range shardRevivals {
		revive()
	}
	c.says("the shard's disk is behind")
	for i, p := range workers[:2] { // or a keeper on a busy machine might replace them first
		eventually(t, "a worker has stored its saved tail, or left", func() bool { return !alive(p.PID) || c.hasSavedTail(g, group.Node(i+1)) })
	}
	for _, revive := range revivals {
		revive()
	}
	c.seatIsTaken("route-1")
}

// hasSavedTail reports whether a record has a value with the sequence 0.
func (c cluster) hasSavedTail(g group.Group, n group.Node) bool {
	shards := c.shards()
	defer shards.Close()
	page, _ := store.Await(deadline(c.t), func(done func(store.Page, error)) {
		shards.Read(g.Shard(n), store.Query{Partition: g.Partition(n), From: []byte("w"), KeysOnly: true}, done)
	})
	return slices.ContainsFunc(page.Items, func(it store.Item) bool { return bytes.HasSuffix(it.Key, make([]byte, 8)) })
}

func (c cluster) awaitSavedTails(g group.Group) {
	c.t.Helper()
	eventually(c.t, "a majority of the workers have stored their saved tails", func() bool {
		return len(slices.DeleteFunc(slices.Clone(g.Nodes()), func(n group.Node) bool { return !c.hasSavedTail(g, n) })) >= g.Quorum()
	})
}

// Bug V10. Every disk of a route is wiped under workers that run on. Only their saved tails have the booking then.
// Most of those disks are the catalog's too, so the saved tails must outlast a restore.
func TestAnAcceptedLossKeepsABookingThatWorkersRemembered(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--shards", "6", "--store-latency", "0,0")
	shards, g := shardsOf(c.settled("route-1")), c.group("route-1")
	c.seatIsFree("route-1")
	for shard := range 6 {
		c.awaitCopy(shard, "route-1")
	}
	c.wipe(shards...)
	c.waitsForDisks("route-1")
	c.awaitSavedTails(g)
	c.waitsForDisks("$catalog")
	c.replaceCatalog()
	c.mustAcceptLoss("with what workers remembered", "--all")
	c.seatIsTaken("route-1")
}

// The same, but those are all the disks. No copy of the catalog names the saved tails then, and nothing may serve.
func TestAClusterThatLosesEveryDiskUnderItsWorkersSellsNoSeatAgain(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store-latency", "0,0")
	shards, g := shardsOf(c.settled("route-1")), c.group("route-1")
	c.seatIsFree("route-1")
	c.wipe(shards...)
	c.waitsForDisks("route-1")
	c.awaitSavedTails(g)
	c.waitsForDisks("$catalog")
	fails(t, "cannot be accepted", "accept-loss", "--all", "--yes", "--admin", c.Admin)
	c.restoreInPlace()
	c.says(catalog.ErrNoCopy.Error())
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.holdSeat(ctx, "route-1", "eve"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the route should wait, and a call got %v", err)
	}
}
