package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// This file has losses that are accepted by mistake, while the real disks are only unmounted.

// sellSeat sells the seat that holdSeat asks for. For the same customer, it only repeats the calls.
func (c cluster) sellSeat(route, customer string) client.Booking {
	c.t.Helper()
	sailing := c.client().Route(route).Sailing("noon")
	_, err := sailing.Open(deadline(c.t), 10, client.WithKey("open"))
	check(c.t, err)
	b, err := sailing.Hold(deadline(c.t), client.Hold{Seats: []int{1}, Customer: customer}, client.WithKey("hold-"+customer))
	check(c.t, err)
	b, err = sailing.Sell(deadline(c.t), b.Name, client.WithKey("sell-"+customer))
	check(c.t, err)
	return b
}

// hasSale checks that a route remembers a sale, and goes on above the indexes of others that it no longer has.
func (c cluster) hasSale(route string, sale client.Booking, undone ...client.Booking) {
	c.t.Helper()
	c.seatIsTaken(route)
	if again := c.sellSeat(route, sale.Customer); again.Place != sale.Place || again.Name != sale.Name {
		c.t.Errorf("a sale was answered %+v, and its retry %+v", sale, again)
	}
	for _, b := range undone {
		_, err := c.client().Route(route).Sailing("noon").Refund(deadline(c.t), b.Name)
		if refusal, ok := errors.AsType[*client.Problem](err); !ok || refusal.Code != client.ErrNoSuchBooking || refusal.Index <= b.Index {
			c.t.Errorf("the refund of %+v gets %#v", b, err)
		}
	}
}

// exchangeDisks moves running shards' folders into out, together. The shards come back with their folders
// from in, or empty if it has none.
func (c cluster) exchangeDisks(out, in string, meanwhile func(), shards ...string) {
	var revivals []func()
	for _, id := range shards {
		revivals = append(revivals, c.keepDead(id))
		check(c.t, os.Rename(filepath.Join(c.Dir, id), filepath.Join(out, id)))
		if err := os.Rename(filepath.Join(in, id), filepath.Join(c.Dir, id)); !errors.Is(err, fs.ErrNotExist) {
			check(c.t, err)
		}
	}
	meanwhile()
	for _, revive := range revivals {
		revive()
	}
}

// routeThatSparesCatalog creates a route whose shards can all be lost without stopping the catalog.
func (c cluster) routeThatSparesCatalog() string {
	return c.routeWith(func(shards []string) bool {
		return len(slices.DeleteFunc(shards, func(id string) bool { return !slices.Contains(catalogShards, id) })) <= 2
	})
}

func (c cluster) predecessors(route string) []admin.Predecessor {
	return get[admin.Predecessors](c, "/v1/predecessors?route="+route).Predecessors
}

// onPredecessor returns the arguments that revert to a predecessor, or drop it.
func (c cluster) onPredecessor(verb, route, id string, flags ...string) []string {
	return append([]string{"predecessors", verb, route, id, "--admin", c.Admin}, flags...)
}

func (c cluster) awaitHealth() {
	c.t.Helper()
	eventually(c.t, "the cluster is healthy", func() bool { return c.admin("GET", "/healthz", nil, nil) == nil })
}

// Real disks that returned one at a time were each overwritten by the emptied route, under a healthy cluster.
func TestRealDisksThatReturnAfterAMistakenAcceptanceKeepTheirSale(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--routes", "0", "--store-latency", "0,0")
	route := c.routeThatSparesCatalog()
	ada, first := c.sellSeat(route, "ada"), c.settled(route)
	firstGroup, real, standIns := c.group(route), t.TempDir(), t.TempDir()
	c.settled("$catalog")

	c.exchangeDisks(real, standIns, c.killWorkers, shardsOf(first)...)
	c.waitsForDisks(route)
	c.mustAcceptLoss("Everything is lost", "--all")
	grace, second := c.sellSeat(route, "grace"), c.settled(route)
	fails(t, "nothing to go back to", c.onPredecessor("revert", route, first.ID, "--yes")...)
	if p := c.predecessors(route); len(p) != 1 || p[0].ID != first.ID || p[0].Log != nil || p[0].Returned {
		t.Fatalf("the route was %s, and its predecessors are %+v", first.ID, p)
	}

	for _, id := range shardsOf(first) {
		c.awaitHealth()
		was := c.settled(route)
		c.exchangeDisks(standIns, real, func() {}, id)
		c.refilled(route, was, id)
	}
	c.hasSale(route, grace)
	succeeds(t, "mayfly predecessors", "status", "--admin", c.Admin)
	succeeds(t, "ITS DISKS ARE BACK", "predecessors", "--route", route, "--admin", c.Admin)
	fails(t, "nothing has been changed", c.onPredecessor("revert", route, first.ID)...)
	c.hasSale(route, grace)

	t.Log("one command goes back to the real disks, and to repeat it undoes nothing")
	succeeds(t, "goes on from that log", c.onPredecessor("revert", route, first.ID, "--yes")...)
	c.hasSale(route, ada, grace)
	crowd, third := gather(t, c.client(), route), c.settled(route)
	succeeds(t, "already", c.onPredecessor("revert", route, first.ID, "--yes")...)
	crowd.audit()

	t.Log("what was sold meanwhile is kept too, across a restart")
	c.restart()
	succeeds(t, "goes on from that log", c.onPredecessor("revert", route, second.ID, "--yes")...)
	c.hasSale(route, grace, ada)

	t.Log("only a drop erases a predecessor, and the groups that came from it do without it")
	fails(t, "nothing has been changed", c.onPredecessor("drop", route, first.ID)...)
	if c.isErased(firstGroup) {
		t.Fatal("the predecessor is erased")
	}
	succeeds(t, "is dropped", c.onPredecessor("drop", route, first.ID, "--yes")...)
	if p := c.predecessors(route); !c.isErased(firstGroup) || len(p) != 2 {
		t.Errorf("the predecessor is not erased, or is among %+v", p)
	}
	fails(t, "has been dropped", c.onPredecessor("revert", route, first.ID, "--yes")...)
	succeeds(t, "goes on from that log", c.onPredecessor("revert", route, third.ID, "--yes")...)
	c.hasSale(route, ada, grace)
	c.has(route, crowd.saved())
}

func TestRealDisksThatReturnTogetherStopTheEmptiedRouteUntilItReverts(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--replicas", "3", "--routes", "0", "--store-latency", "0,0")
	route := c.routeThatSparesCatalog()
	ada, first, real, standIns := c.sellSeat(route, "ada"), c.settled(route), t.TempDir(), t.TempDir()
	c.settled("$catalog")
	c.exchangeDisks(real, standIns, c.killWorkers, shardsOf(first)...)
	c.waitsForDisks(route)
	c.mustAcceptLoss("Everything is lost", route)
	grace := c.sellSeat(route, "grace")
	c.allSettled(route)

	c.exchangeDisks(standIns, real, c.killWorkers, shardsOf(first)...)
	c.waitsForDisks(route)
	fails(t, "A predecessor may hold more", "accept-loss", route, "--admin", c.Admin)
	succeeds(t, "goes on from that log", c.onPredecessor("revert", route, first.ID, "--yes")...)
	c.hasSale(route, ada, grace)
}

// The group that a revert ends is well. Its workers and a gateway sleep through that, and a library client is not told.
func TestAGroupThatHasEndedAnswersNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store-latency", "0,0")
	ada, first := c.sellSeat("route-1", "ada"), c.settled("route-1")
	putBack := c.hideRecords("route-1")
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("Everything is lost", "route-1")
	grace, library := c.sellSeat("route-1", "grace"), c.library()
	before := must(library.Read(deadline(t), "route-1", "noon", nil)).Index
	putBack()

	sleepers := append(c.processes(admin.KindGateway), c.workersOf("route-1")...)
	for _, p := range sleepers {
		c.signal(p, syscall.SIGSTOP)
	}
	succeeds(t, "goes on from that log", c.onPredecessor("revert", "route-1", first.ID, "--yes")...)
	for _, p := range sleepers {
		c.signal(p, syscall.SIGCONT)
	}
	// The successor's log ends with ada's sale, or a note of the time after that, until its next entry, which leaps.
	isOfSuccessor := func(index uint64) bool { return index >= ada.Index && !state.HasLeapt(index) || index > before }
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() {
		if m, err := c.client().Route("route-1").Sailing("noon").Seats(deadline(t)); err != nil || !isOfSuccessor(m.Index) {
			t.Errorf("the group ended at index %d, and a read gets %+v (%v)", before, m, err)
		}
	})
	if r, err := library.Read(deadline(t), "route-1", "noon", nil); err != nil || !isOfSuccessor(r.Index) {
		t.Errorf("the group ended at index %d, and the library reads at %d (%v)", before, r.Index, err)
	}
	c.hasSale("route-1", ada, grace)
}

// The real disks are the catalog's too. The running servers remember the list of routes, and must not write it back.
func TestNoLossIsAcceptedWhileTheCatalogsDisksAreAwayToo(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	ada, real, standIns := c.sellSeat("route-1", "ada"), t.TempDir(), t.TempDir()
	c.exchangeDisks(real, standIns, c.killWorkers, catalogShards...)
	c.waitsForDisks("route-1")
	c.waitsForDisks("$catalog")
	for _, which := range []string{"--all", "route-1", "$catalog"} {
		fails(t, "mayfly restore --in-place", "accept-loss", which, "--admin", c.Admin)
		fails(t, "mayfly restore --in-place", "accept-loss", which, "--admin", c.Admin, "--yes")
	}
	for _, id := range catalogShards {
		c.exchangeDisks(standIns, real, func() {}, id)
		c.awaitShards()
	}
	c.hasSale("route-1", ada)
}

// awaitShards waits until the shards of the catalog and of every route answer.
func (c cluster) awaitShards() {
	c.t.Helper()
	eventually(c.t, "every shard answers", func() bool {
		var view admin.Losses
		return c.admin("GET", "/v1/losses", nil, &view) == nil && len(view.Unreachable) == 0
	})
}

// awaitLoss waits until every shard has answered, and a route is seen to have a loss.
func (c cluster) awaitLoss(route string) {
	c.t.Helper()
	eventually(c.t, route+" has a loss", func() bool {
		var view admin.Losses
		return c.admin("GET", "/v1/losses", nil, &view) == nil && len(view.Unreachable) == 0 &&
			slices.ContainsFunc(view.Losses, func(l admin.Loss) bool { return l.Route == route })
	})
}

// awaitWhole waits until a lone machine has saved that some shards' present disks have all their records.
func (c cluster) awaitWhole(shards ...int) {
	c.t.Helper()
	eventually(c.t, "the disks are known to be whole", func() bool {
		saved := must(witness.Recall(c.Dir))
		return !slices.ContainsFunc(shards, func(n int) bool {
			runs := saved[n]
			return len(runs) == 0 || runs[len(runs)-1].Partial || runs[len(runs)-1].Count == 0
		})
	})
}

// Bug Z49. The catalog's disks are away, and the operator goes on from the one disk that is left.
func TestRealDisksThatReturnToANewClusterAreRefusedAndKeepTheirSale(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--replicas", "3", "--routes", "0", "--store-latency", "0,0")
	route := c.routeWith(func(shards []string) bool { return !slices.Contains(shards, "store-5") })
	ada, original, real, standIns := c.sellSeat(route, "ada"), c.id(), t.TempDir(), t.TempDir()
	c.awaitCopy(5, route)
	c.exchangeDisks(real, standIns, c.killWorkers, catalogShards...)
	c.waitsForDisks("$catalog")
	c.replaceCatalog()
	c.awaitLoss(route)
	c.mustAcceptLoss("Everything is lost", "--all")
	grace := c.sellSeat(route, "grace")
	c.awaitWhole(0, 1, 2, 3, 4) // until then, a stand-in supersedes only the records that it has refilled

	for _, id := range catalogShards {
		var before map[string][32]byte
		c.exchangeDisks(standIns, real, func() { before = contents(t, filepath.Join(c.Dir, id)) }, id)
		c.staysDown(id, original)
		if !maps.Equal(before, contents(t, filepath.Join(c.Dir, id))) {
			t.Errorf("the real disk of %s has been changed", id)
		}
	}

	t.Log("the real disks alone make a third cluster")
	c.Kill()
	c.unmount("store-5")
	c.replaceCatalog("--cluster-id", original)
	c.awaitLoss(route)
	c.mustAcceptLoss("It goes on from the log on", route) // they count as behind those that stood in for them
	c.hasSale(route, ada, grace)
}

func TestAPredecessorOutlivesABackupAndGoesWithItsRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1", "--store-latency", "0,0")
	ada, first, real, standIns := c.sellSeat("route-1", "ada"), c.settled("route-1"), t.TempDir(), t.TempDir()
	firstGroup := c.group("route-1")
	c.settled("$catalog")
	c.exchangeDisks(real, standIns, c.killWorkers, shardsOf(first)...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("Everything is lost", "route-1")
	c.allSettled("route-1")
	c.exchangeDisks(standIns, real, c.killWorkers, shardsOf(first)...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("A predecessor may hold more", "route-1")
	grace := c.sellSeat("route-1", "grace")
	c.allSettled("route-1")

	c.restoreFromBackup()
	c.hasSale("route-1", grace)
	succeeds(t, "goes on from that log", c.onPredecessor("revert", "route-1", first.ID, "--yes")...)
	c.hasSale("route-1", ada, grace)

	check(t, c.admin("DELETE", "/v1/routes/route-1", nil, nil))
	eventually(t, "its predecessor is erased", func() bool { return c.isErased(firstGroup) })
}

// Such a backup was called whole, and the cluster that was restored from it served the route empty.
func TestNoBackupIsWholeWithoutAShardOfASuccession(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1", "--store-latency", "0,0")
	ada, first, real, standIns := c.sellSeat("route-1", "ada"), c.settled("route-1"), t.TempDir(), t.TempDir()
	c.settled("$catalog")
	c.exchangeDisks(real, standIns, c.killWorkers, shardsOf(first)...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("Everything is lost", "route-1")
	c.exchangeDisks(standIns, real, func() {}, shardsOf(first)...)
	c.awaitShards()
	c.settled("$catalog")

	reviveKeeper := c.keepDead("keeper-0")
	var revert sync.WaitGroup
	defer revert.Wait()
	revert.Go(func() { command(t, nil, c.onPredecessor("revert", "route-1", first.ID, "--yes")...) })
	eventually(t, "the second group has ended", func() bool { return len(c.predecessors("route-1")) == 2 })
	reviveShard := c.keepDead(shardsOf(first)[0])
	reviveKeeper()
	eventually(t, "the copies show the succession", func() bool { return c.listed("route-1").Succeeding() })
	if out, err := command(t, nil, "backup", t.TempDir(), "--data", c.Dir); err == nil || !strings.Contains(out, "records of route-1") {
		t.Errorf("a backup without the route's only shard is not refused: %s", out)
	}

	t.Log("with that shard it is whole, and the restored cluster finishes the succession")
	reviveKeeper = c.keepDead("keeper-0")
	reviveShard()
	c.awaitShards()
	backup, dir := t.TempDir(), t.TempDir()
	succeeds(t, "Backed up", "backup", backup, "--data", c.Dir)
	reviveKeeper()
	succeeds(t, "Restored", "restore", backup, "--data", dir)
	restored := beginIn(t, dir, spawn.Options{Flags: c.Flags})
	check(t, restored.WaitReady(deadline(t)))
	restored.hasSale("route-1", ada)
}

// restoreFromBackup backs a lone machine up, and restores that in a new folder at the same path.
func (c cluster) restoreFromBackup() {
	c.t.Helper()
	backup := filepath.Join(c.t.TempDir(), "backup")
	succeeds(c.t, "Backed up", "backup", backup, "--data", c.Dir)
	c.Kill()
	check(c.t, os.Rename(c.Dir, filepath.Join(c.t.TempDir(), "old")))
	succeeds(c.t, "", "restore", backup, "--data", c.Dir)
	check(c.t, c.Restart(deadline(c.t)))
}

func TestBadCallsOnPredecessorsChangeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	ada, id := c.sellSeat("route-1", "ada"), c.settled("route-1").ID
	for _, tc := range []struct {
		method, path, body string
		status             int
		says               string
	}{
		{"GET", "predecessors?route=route-2", "", http.StatusNotFound, "no_such_route"},
		{"GET", "predecessors?routes=route-1", "", http.StatusBadRequest, "routes"},
		{"GET", "routes/route-1/predecessors/0", "", http.StatusNotFound, "no_such_predecessor"},
		{"DELETE", "routes/route-1/predecessors/" + id, "", http.StatusNotFound, "no_such_predecessor"},
		{"DELETE", "routes/$catalog/predecessors/" + id, "", http.StatusNotFound, "no_such_route"},
		{"POST", "routes/route-1/predecessors/" + id + "/revert", "", http.StatusNotFound, "no_such_predecessor"},
		{"POST", "routes/route-1/predecessors/" + id + "/revert", `{"force":true}`, http.StatusBadRequest, "bad_request"},
	} {
		if status, answer := c.request(tc.method, fmt.Sprint(c.AdminURL(), "/v1/", tc.path), tc.body); status != tc.status || !strings.Contains(answer, tc.says) {
			t.Errorf("%s %s: %d %s", tc.method, tc.path, status, answer)
		}
	}
	succeeds(t, "no predecessor", "predecessors", "--admin", c.Admin)
	c.hasSale("route-1", ada)
}
