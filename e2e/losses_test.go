package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
)

var catalogShards = []string{"store-0", "store-1", "store-2", "store-3", "store-4"}

// holdSeat opens a sailing if need be, and holds its first seat.
func (c cluster) holdSeat(ctx context.Context, route, customer string) error {
	sailing := c.client().Route(route).Sailing("noon")
	if _, err := sailing.Open(ctx, 10, client.WithKey("open")); err != nil {
		return err
	}
	_, err := sailing.Hold(ctx, client.Hold{Seats: []int{1}, Customer: customer})
	return err
}

func (c cluster) seatIsFree(route string) {
	c.t.Helper()
	check(c.t, c.holdSeat(deadline(c.t), route, "ada"))
}

func (c cluster) seatIsTaken(route string) {
	c.t.Helper()
	if err := c.holdSeat(deadline(c.t), route, "bob"); !errors.Is(err, client.Code("seat_taken")) {
		c.t.Fatalf("%s: a seat that was held got %v", route, err)
	}
}

func (c cluster) waitsForDisks(route string) {
	c.t.Helper()
	c.waitsBecause(route, "empty or damaged")
}

// waitsBecause waits until a route says why it has stopped, and checks that it has.
func (c cluster) waitsBecause(route, why string) {
	c.t.Helper()
	eventually(c.t, route+" says: "+why, func() bool {
		var r admin.Route
		return c.admin("GET", "/v1/routes/"+route, nil, &r) == nil && strings.Contains(r.Trouble, why)
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	name := strings.Replace(route, "$catalog", "route-unknown", 1)
	if err := c.holdSeat(ctx, name, "eve"); !errors.Is(err, context.DeadlineExceeded) {
		c.t.Fatalf("%s should wait, and a call got %v", route, err)
	}
}

// unmount moves shards' folders away. The function that it returns moves them back,
// in place of whatever is there by then.
func (c cluster) unmount(shards ...string) (mount func()) {
	away := c.t.TempDir()
	for _, id := range shards {
		check(c.t, os.Rename(filepath.Join(c.Dir, id), filepath.Join(away, id)))
	}
	return func() {
		for _, id := range shards {
			revive := c.keepDead(id)
			check(c.t, os.RemoveAll(filepath.Join(c.Dir, id)))
			check(c.t, os.Rename(filepath.Join(away, id), filepath.Join(c.Dir, id)))
			revive()
		}
	}
}

// wipe has running shards come back empty, together.
func (c cluster) wipe(shards ...string) { c.wipeAnd(func() {}, shards...) }

// wipeAndForget is wipe, but no worker lives to leave a saved tail of what the shards held.
func (c cluster) wipeAndForget(shards ...string) { c.wipeAnd(c.killWorkers, shards...) }

func (c cluster) killWorkers() {
	workers := c.processes(admin.KindWorker)
	for _, p := range workers {
		if p.PID > 0 {
			syscall.Kill(p.PID, syscall.SIGKILL) // it may just have left
		}
	}
	c.awaitExits(slices.DeleteFunc(workers, func(p admin.Process) bool { return p.PID <= 0 }))
}

// withoutWorkers kills every worker. None is started until the function that it returns is called.
func (c cluster) withoutWorkers() (revive func()) {
	var revivals []func()
	for _, p := range c.processes(admin.KindKeeper) {
		revivals = append(revivals, c.keepDead(p.ID))
	}
	eventually(c.t, "no worker is left", func() bool {
		c.killWorkers()
		return !slices.ContainsFunc(c.processes(admin.KindWorker), func(p admin.Process) bool { return p.PID > 0 && alive(p.PID) })
	})
	return func() {
		for _, revive := range revivals {
			revive()
		}
	}
}

func (c cluster) wipeAnd(meanwhile func(), shards ...string) {
	var revivals []func()
	for _, id := range shards {
		revivals = append(revivals, c.keepDead(id))
		check(c.t, os.RemoveAll(filepath.Join(c.Dir, id)))
	}
	meanwhile()
	for _, revive := range revivals {
		revive()
	}
}

func (c cluster) acceptLoss(args ...string) (string, error) {
	return command(c.t, nil, append([]string{"accept-loss", "--admin", c.Admin}, args...)...)
}

// mustAcceptLoss repeats the command for as long as that only shows the loss, or cannot tell yet.
func (c cluster) mustAcceptLoss(want string, args ...string) {
	c.t.Helper()
	var out string
	var err error
	eventually(c.t, "the loss has been shown", func() bool {
		var said string
		if said, err = c.acceptLoss(append(args, "--yes")...); strings.Contains(said, "loss_changed") {
			return false
		}
		out += said
		return !strings.Contains(said, "it is not yet known")
	})
	if err != nil || !strings.Contains(out, want) {
		c.t.Fatalf("accept-loss %v: %v\n%s", args, err, out)
	}
}

// replaceCatalog goes on after the catalog's loss: it restores a lone machine in place, with some flags,
// and waits until the new cluster is founded.
func (c cluster) replaceCatalog(flags ...string) {
	c.t.Helper()
	c.restoreInPlace(flags...)
	c.isNoRoute("route-unknown")
}

// listed returns a route's newest entry in the shards' copies of the catalog.
func (c cluster) listed(route string) catalog.Entry {
	shards := c.shards()
	defer shards.Close()
	entries, _ := catalog.NewCopies(shards).Load(deadline(c.t), 0)
	for _, e := range entries {
		if e.Name == route && e.Stage <= catalog.Live {
			return e
		}
	}
	return catalog.Entry{}
}

// awaitCopy waits until a shard's copy of the catalog lists a route as live.
func (c cluster) awaitCopy(shard int, route string) {
	shards := c.shards()
	defer shards.Close()
	eventually(c.t, "the shard lists "+route, func() bool {
		page, _ := store.Await(deadline(c.t), func(done func(store.Page, error)) {
			shards.Read(shard, store.Query{Partition: catalog.CopyPartition}, done)
		})
		return slices.ContainsFunc(catalog.InCopies(page.Items), func(e catalog.Entry) bool { return e.Name == route && e.Stage == catalog.Live })
	})
}

func shardsOf(r admin.Route) (shards []string) {
	for _, n := range r.Nodes {
		shards = append(shards, n.StoreShard)
	}
	return shards
}

// routeOutsideCatalog returns a route that has no record on any of the catalog's shards.
func (c cluster) routeOutsideCatalog() admin.Route {
	for _, r := range get[admin.Routes](c, "/v1/routes").Routes {
		if !slices.ContainsFunc(shardsOf(r), func(id string) bool { return slices.Contains(catalogShards, id) }) {
			return r
		}
	}
	c.t.Fatal("every route shares a shard with the catalog")
	return admin.Route{}
}

func TestAClusterWithoutItsDisksWaitsForThem(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")

	t.Log("no volume is mounted")
	c.Kill()
	mount := c.unmount(catalogShards...)
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	if status, _ := c.request("GET", c.AdminURL()+"/readyz", ""); status == http.StatusOK {
		t.Error("it is ready")
	}
	mount()
	c.seatIsTaken("route-1")

	t.Log("three are not, and the data folder has forgotten how far they had come")
	c.Kill()
	mount = c.unmount("store-0", "store-2", "store-4")
	c.forgetProgress()
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	c.waitsForDisks("route-1")
	mount()
	c.seatIsTaken("route-1")
}

func TestVolumesAreMountedOverRunningShards(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	c.Kill()
	for _, id := range catalogShards {
		check(t, os.Rename(filepath.Join(c.Dir, id), filepath.Join(c.Dir, "volume-"+id)))
	}
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	// A mount is one step. Between two renames, a shard that restarts could make its folder anew.
	for _, id := range catalogShards {
		volume, mountPoint := filepath.Join(c.Dir, "volume-"+id), filepath.Join(c.Dir, id)
		check(t, unix.Renameat2(unix.AT_FDCWD, volume, unix.AT_FDCWD, mountPoint, unix.RENAME_EXCHANGE))
	}
	c.seatIsTaken("route-1")
}

func TestARouteWaitsUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ replicas, lost int }{{1, 1}, {3, 2}, {5, 5}} {
		t.Run(fmt.Sprint(size.lost, " of ", size.replicas), func(t *testing.T) {
			t.Parallel()
			c := start(t, "--shards", fmt.Sprint(5+size.replicas), "--replicas", fmt.Sprint(size.replicas), "--routes", "0", "--store-latency", "0,0")
			var route admin.Route
			for n := 1; ; n++ { // until one falls where the catalog can bear its loss
				check(t, c.admin("PUT", fmt.Sprint("/v1/routes/route-", n), nil, &route))
				if lost := shardsOf(route)[:size.lost]; len(slices.DeleteFunc(lost, func(id string) bool { return id > "store-4" })) <= 2 {
					break
				}
			}
			name, shards := route.Route, shardsOf(route)[:size.lost]
			c.seatIsFree(name)
			c.settled(name)
			c.mustAcceptLoss("no loss to accept", "--all")

			c.wipeAndForget(shards...)
			c.waitsForDisks(name)
			if out, err := c.acceptLoss(name); err == nil || !strings.Contains(out, shards[0]+" empty") || !strings.Contains(out, "is lost") {
				t.Fatalf("without --yes: %v\n%s", err, out)
			}
			c.waitsForDisks(name)
			c.mustAcceptLoss("The loss is accepted", name)
			if size.lost == size.replicas {
				c.seatIsFree(name)
			}
			c.seatIsTaken(name)
			c.mustAcceptLoss("no loss to accept", name)

			t.Log("that excuses no later loss")
			c.settled("$catalog")
			c.wipe(shards...)
			c.waitsForDisks(name)
		})
	}
}

func TestRoutesDoWithoutTheCatalogsShards(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "7", "--replicas", "1", "--routes", "7", "--nodes-per-worker", "1")
	route := c.routeOutsideCatalog().Route
	c.seatIsFree(route)
	check(t, c.admin("PUT", "/v1/routes/extra", nil, nil))
	c.seatIsFree("extra")

	t.Log("a route whose records are trusted serves on without any, even by a new worker")
	for _, id := range catalogShards {
		c.keepDead(id)
	}
	c.killWorkers()
	c.seatIsTaken(route)

	t.Log("one of them does not start, and no record rejoins without the catalog")
	c.Kill()
	mount := c.unmount("store-2")
	check(t, os.WriteFile(filepath.Join(c.Dir, "store-2"), nil, 0o600))
	check(t, c.BeginAgain())
	c.waitsBecause(route, rejoin.AwaitsCatalog)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.holdSeat(ctx, "unknown", "eve"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("without the catalog, an unknown name got %v", err)
	}
	mount()
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken(route)

	t.Log("all five are lost, and only the other shards know that the cluster existed")
	before := get[admin.Routes](c, "/v1/routes").Routes
	c.Kill()
	c.unmount(catalogShards...)
	c.forgetProgress()
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	c.waitsBecause(route, rejoin.AwaitsCatalog)

	t.Log("a new catalog forgets no route, and excuses none")
	c.replaceCatalog()
	check(t, c.admin("PUT", "/v1/routes/later", nil, nil))
	c.seatIsFree("later")
	c.seatIsTaken(route)
	for _, was := range before {
		if now := c.route(was.Route); !slices.Equal(shardsOf(now), shardsOf(was)) {
			t.Errorf("%s was on %v, and is on %v", was.Route, shardsOf(was), shardsOf(now))
		}
	}
	lost := before[slices.IndexFunc(before, func(r admin.Route) bool { return r.Nodes[0].StoreShard == "store-0" })]
	c.waitsForDisks(lost.Route)
	if err := c.holdSeat(deadline(t), "unknown", "eve"); !errors.Is(err, client.Code("no_such_route")) {
		t.Errorf("an unknown name got %v", err)
	}
	c.mustAcceptLoss("Everything is lost", "--all")
	check(t, c.WaitReady(deadline(t)))
}

// The new catalog's records have been provisioned, and nothing more: none of its workers has started.
func TestTheListIsRebuiltAfterAFoundingThatWasCutShort(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--replicas", "1", "--routes", "6")
	route := c.routeOutsideCatalog().Route
	c.seatIsFree(route)
	want := c.group(route)
	c.Kill()
	c.unmount(catalogShards...)
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")

	usual, old := c.Flags, c.id()
	c.Flags = append(slices.Clone(usual), "--cold-start", "2m")
	c.restoreInPlace()
	eventually(t, "the new catalog has its records", func() bool {
		id := c.id()
		return id != "" && id != old && len(must(datadir.ReadCard(c.Dir)).Store.Shards) > 0 &&
			!slices.ContainsFunc(c.records(group.CatalogOf(id)), func(r records.Record) bool { return r.Condition != records.Intact })
	})
	c.Kill()
	c.Flags = usual
	check(t, c.BeginAgain())
	c.seatIsTaken(route)
	eventually(t, "it has the route again", func() bool { return c.admin("DELETE", "/v1/routes/"+route, nil, nil) == nil })
	if !c.isErased(want) {
		t.Errorf("the catalog has listed another group as %s", route)
	}
}

func TestAWholeClustersLossTakesAnInit(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	old := c.id()
	c.Kill()
	mountOne := c.unmount("store-0")
	c.unmount(catalogShards[1:]...)
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	fails(t, "cannot be accepted", "accept-loss", "--all", "--yes", "--admin", c.Admin)
	c.Kill()
	check(t, os.Rename(c.Dir, c.Dir+".old"))
	succeeds(t, "", "init", "--data", c.Dir)
	check(t, c.Restart(deadline(t)))
	crowd := gather(t, c.client(), "route-1")

	t.Log("a disk from before turns up, and its log loses")
	was := c.settled("route-1")
	c.settled("$catalog")
	mountOne()
	c.staysDown("store-0", old)
	c.seatIsFree("route-1")
	c.wipe("store-0")
	c.refilled("route-1", was, "store-0")
	crowd.audit()
}

// The operator restores in place while no volume is mounted.
func TestARestoreOnEmptyDisksFoundsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	ada, original, real := c.sellSeat("route-1", "ada"), c.id(), t.TempDir()
	c.exchangeDisks(real, t.TempDir(), c.killWorkers, catalogShards...)
	c.waitsForDisks("$catalog")
	c.restoreInPlace()
	c.says(catalog.ErrNoCopy.Error())
	c.tellsOutage(catalog.ErrUnfounded.Error())

	c.Kill()
	for _, id := range catalogShards {
		mountOver(t, filepath.Join(c.Dir, id), filepath.Join(real, id), filepath.Join(t.TempDir(), id))
	}
	c.replaceCatalog("--cluster-id", original)
	c.mustAcceptLoss("", "--all") // the real disks may count as behind the empty ones by now
	c.hasSale("route-1", ada)
}

func TestANewRouteWaitsOnlyIfItCannotDoWithoutAShard(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--routes", "0")
	reviveOne := c.keepDead("store-5")
	for _, name := range []string{"route-1", "route-2"} { // evenly placed, one of two would be there
		check(t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
		c.seatIsFree(name)
	}

	c.settled("$catalog")
	reviveOther := c.keepDead("store-4")
	var waiting admin.Route
	check(t, c.admin("PUT", "/v1/routes/waiting", nil, &waiting))
	if trouble := c.route(waiting.Route).Trouble; !strings.Contains(trouble, "it is new") {
		t.Errorf("%s says %q", waiting.Route, trouble)
	}

	t.Log("it holds up no route that comes after it")
	reviveNeeded, reviveSpare := reviveOne, reviveOther
	if slices.Contains(shardsOf(waiting), "store-4") {
		reviveNeeded, reviveSpare = reviveSpare, reviveNeeded
	}
	reviveSpare()
	check(t, c.admin("PUT", "/v1/routes/later", nil, nil))
	c.seatIsFree("later")
	reviveNeeded()
	c.seatIsFree(waiting.Route)
}

// Each start is killed a little later than the one before, until one gets through.
func TestACrashedFoundingCompletes(t *testing.T) {
	t.Parallel()
	c := begin(t, spawn.Options{Flags: []string{"--routes", "30", "--nodes-per-worker", "30", "--shards", "6", "--random-kills", "0"}})
	for life := 20 * time.Millisecond; ; life += life / 3 {
		ctx, cancel := context.WithTimeout(t.Context(), life)
		err := c.WaitReady(ctx)
		cancel()
		if err == nil {
			break
		}
		if life > patience {
			t.Fatal(err)
		}
		c.Kill()
		check(t, c.BeginAgain())
	}
	c.seatIsFree("route-30")
}

// The keepers' machines are new, and no other has its shard's volume.
func TestNewMachinesDoNotFoundTheirClusterAgain(t *testing.T) {
	t.Parallel()
	machines := startFleet(t).machines
	c := machines[0]
	c.seatIsFree("route-1")

	var mounts []func()
	for _, m := range machines {
		m.Kill()
		var shards []string
		for _, dir := range must(filepath.Glob(filepath.Join(m.Dir, "store-*"))) {
			shards = append(shards, filepath.Base(dir))
		}
		mounts = append(mounts, m.unmount(shards...))
	}
	check(t, os.RemoveAll(machines[0].Dir))
	check(t, os.RemoveAll(machines[1].Dir))
	for _, m := range machines {
		check(t, m.BeginAgain())
	}
	c.waitsForDisks("$catalog")
	for _, mount := range mounts {
		mount()
	}
	c.seatIsTaken("route-1")
}
