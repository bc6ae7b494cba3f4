package e2e

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A route's records all go back under shards that notice nothing, and its workers die. Only the gateway knows better.
func TestAGatewayThatKnowsOfALostBookingStopsItsRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--store-latency", "0,0")
	c.settled("route-1")
	goBack := c.remember("route-1")
	c.seatIsFree("route-1")
	c.seatIsFree("route-2")

	var revivals []func()
	for _, p := range c.processes(admin.KindKeeper) {
		revivals = append(revivals, c.keepDead(p.ID))
	}
	eventually(t, "no worker is left", func() bool {
		workers := slices.DeleteFunc(c.processes(admin.KindWorker), func(p admin.Process) bool { return p.PID <= 0 || !alive(p.PID) })
		for _, p := range workers {
			syscall.Kill(p.PID, syscall.SIGKILL)
		}
		return len(workers) == 0
	})
	goBack()
	for _, revive := range revivals {
		revive()
	}

	// The route may never be seen to settle, since the gateway's reminder can stop it as soon as it has a leader.
	ctx, cancel := context.WithCancel(t.Context())
	sold := make(chan error, 1)
	go func() { sold <- c.holdSeat(ctx, "route-1", "bob") }()
	c.waitsForDisks("route-1")
	cancel()
	if err := <-sold; !errors.Is(err, context.Canceled) {
		t.Fatalf("a seat that was held got %v", err)
	}
	c.says("a gateway has had an answer from an entry that the route's log lacks")
	c.seatIsTaken("route-2")

	c.mustAcceptLoss("The loss is accepted", "route-1")
	c.seatIsFree("route-1")
}

// remember reads the records of some of a route's nodes, or of all. The function that it returns puts them back, while their workers do not run.
func (c cluster) remember(route string, nodes ...group.Node) (goBack func()) {
	g, shards := c.group(route), c.shards()
	c.t.Cleanup(func() { shards.Close() })
	if len(nodes) == 0 {
		nodes = g.Nodes()
	}
	var undos []func()
	for _, n := range nodes {
		shard, partition := g.Shard(n), g.Partition(n)
		read := func() store.Page {
			return must(store.Await(deadline(c.t), func(done func(store.Page, error)) {
				shards.Read(shard, store.Query{Partition: partition}, done)
			}))
		}
		old := read()
		undos = append(undos, func() {
			now := read()
			claim := must(store.Await(deadline(c.t), func(done func(store.Claim, error)) {
				shards.Claim(shard, store.Bid{Partition: partition, Incarnation: now.Incarnation + 1, Token: 1}, done)
			}))
			for _, it := range now.Items {
				check(c.t, store.AwaitWrite(deadline(c.t), shards, shard, claim, store.Batch{Deletes: [][]byte{it.Key}}))
			}
			check(c.t, store.AwaitWrite(deadline(c.t), shards, shard, claim, store.Batch{Puts: old.Items}))
		})
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// The card's date is a year ahead of the clock, as after a restore by a clock that was.
func TestEachEventIsDatedAfterTheRestoreInTheCard(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1", "--store-latency", "0,0")
	c.Kill()
	card, folder := must(datadir.ReadCard(c.Dir)), must(datadir.Lock(c.Dir))
	card.Restored = time.Now().AddDate(1, 0, 0).UnixMilli()
	check(t, folder.WriteCard(card))
	folder.Unlock()
	check(t, c.Restart(deadline(t)))
	check(t, c.WaitReady(deadline(t)))

	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backup"}}
	runbook.run("Backup", 0)
	given := state.Floor(uint64(card.Restored))
	leaps := func(event, route string) {
		if next := must(c.client().Route(route).Sailing("after").Open(deadline(t), 20)).Index; next < given {
			t.Errorf("after %s the index is %d, and the restore leapt to %d", event, next, given)
		}
	}

	check(t, c.admin("PUT", "/v1/routes/isles", nil, nil))
	leaps("a new route", "isles")

	given = max(given, c.nextIndex("before")) + aMonthOfIndexes
	c.wipe(shardsOf(c.route("route-1"))...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("The loss is accepted", "route-1")
	leaps("an accepted loss", "route-1")

	c.Kill()
	runbook.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	leaps("a second restore", "route-1")
}
