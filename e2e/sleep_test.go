package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
)

// awaitSleep waits until only the catalog has workers.
func (c cluster) awaitSleep() {
	c.t.Helper()
	eventually(c.t, "every route is asleep", func() bool {
		awake := func(r admin.Route) bool { return !r.Asleep || r.Nodes[0].Role != admin.Asleep }
		return !slices.ContainsFunc(get[admin.Routes](c, "/v1/routes").Routes, awake) && len(c.processes("worker")) == 5
	})
}

// Bug YC2. There is room for two groups to be awake, and two have a TTL, which keeps them from falling asleep.
func TestStreamsWithATTLKeepNoRouteFromWaking(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--idle-after", "1s", "--nodes-per-worker", "1", "--max-workers", "15")
	paths := []string{"a", "b"}
	if streams.GroupOf(paths[0]) == streams.GroupOf(paths[1]) {
		t.Fatal("the streams share a group")
	}
	for _, path := range paths {
		c.callStream("PUT", path, "", "Stream-TTL", "3600")
	}
	eventually(t, "the route is asleep", func() bool { return c.route("route-1").Asleep })
	c.seatIsFree("route-1")
	eventually(t, "the streams' groups count their time again", func() bool {
		return !slices.ContainsFunc(paths, func(path string) bool { return c.route(streams.GroupNames()[streams.GroupOf(path)]).Leader == 0 })
	})
}

func TestRoutesSleepUnderTheirFollowers(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "3", "--idle-after", "1s", "--gateways", "2", "--nodes-per-worker", "auto")
	route := c.client().Route("route-1")
	sailing := route.Sailing("morning")
	must(sailing.Open(deadline(t), 3))
	c.appendTo("notes", "before")
	library := must(mayfly.Dial(c.Dir))
	t.Cleanup(func() { library.Close() })
	key := func(e client.Entry) string { return e.Key }
	readers := []*reader{
		startReader(t, func(ctx context.Context) iter.Seq2[client.Entry, error] { return route.Follow(ctx, 1) }, key),
		startReader(t, func(ctx context.Context) iter.Seq2[client.Entry, error] { return c.longPolls(ctx, "route-1") }, key),
		startReader(t, func(ctx context.Context) iter.Seq2[mayfly.Decision, error] { return library.Follow(ctx, "route-1", 1) },
			func(d mayfly.Decision) string { return d.ID }),
	}
	watcher := startReader(t, sailing.Watch, func(m client.SeatMap) string { return m.Map })
	c.awaitSleep()

	t.Log("a call wakes the route, and a hold expires with no call but the watcher's")
	must(sailing.Hold(deadline(t), client.Hold{Seats: []int{1}, Customer: "c", TTL: 5 * time.Second}))
	must(sailing.Hold(deadline(t), client.Hold{Seats: []int{2}, Customer: "c", TTL: time.Hour}))
	for _, r := range readers {
		eventually(t, "a follower has both holds", func() bool { return len(r.seen()) == 3 })
	}
	eventually(t, "the watcher sees the first expire", func() bool { return slices.Contains(watcher.seen(), ".H.") })
	c.streamHolds("notes", "before")
	c.awaitSleep()

	t.Log("sleepers are deleted, backed up and restored")
	deleted := c.group("route-2")
	check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
	eventually(t, "route-2 is erased", func() bool { return c.isErased(deleted) })
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", backup, "--data", c.Dir)
	succeeds(t, "", "restore", backup, "--data", dir)
	restored := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "3", "--idle-after", "1s", "--nodes-per-worker", "auto"}})
	check(t, restored.WaitReady(deadline(t)))
	if m := must(restored.client().Route("route-1").Sailing("morning").Seats(deadline(t))); m.Map != ".H." {
		t.Errorf("the restored sailing has %q", m.Map)
	}
}

// The shard finds the loss at a time of its own, and no worker is there to ask it.
func TestASleepersDamagedRecordIsRepaired(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--idle-after", "1s")
	sailing := c.client().Route("route-1").Sailing("bulky")
	must(sailing.Open(t.Context(), 500))
	for slices.Contains(c.snapshotsOf("route-1"), 0) {
		must(sailing.Hold(t.Context(), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)}))
	}
	c.awaitSleep()
	g := c.group("route-1")
	shard := fmt.Sprint("store-", g.Shard(1))
	shards := c.shards()
	defer shards.Close()
	read := func(q store.Query) (store.Page, error) {
		return store.Await(deadline(t), func(done func(store.Page, error)) { shards.Read(g.Shard(1), q, done) })
	}
	var piece store.Item
	eventually(t, "a piece of a table is read", func() bool {
		page, err := read(store.Query{Partition: g.Partition(1), From: []byte("p"), To: []byte("q")})
		if err == nil {
			piece = page.Items[len(page.Items)-1]
		}
		return err == nil
	})
	place := store.Query{Partition: g.Partition(1), From: piece.Key, To: store.After(piece.Key)}
	revive := c.keepDead(shard)
	c.flipBitInValue(shard, place, 0)
	revive()
	eventually(t, "the shard has found its loss", func() bool { return strings.Contains(c.Output(), "has lost values") })
	// A node may make the repair as it falls asleep, and leave before it can log that.
	eventually(t, "it is repaired", func() bool {
		page, err := read(place)
		return err == nil && len(page.Items) == 1 && bytes.Equal(page.Items[0].Value, piece.Value) && len(get[admin.Routes](c, "/v1/routes").ShardTroubles) == 0
	})
}
