package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// isErased reports whether every one of a group's partitions is empty.
func (c cluster) isErased(g group.Group) bool {
	shards := c.shards()
	defer shards.Close()
	return !slices.ContainsFunc(g.Nodes(), func(n group.Node) bool {
		page, err := store.Await(c.t.Context(), func(done func(store.Page, error)) {
			shards.Read(g.Shard(n), store.Query{Partition: g.Partition(n), KeysOnly: true}, done)
		})
		return err != nil || len(page.Items) > 0
	})
}

func (c cluster) isNoRoute(route string) {
	c.t.Helper()
	if err := c.holdSeat(deadline(c.t), route, "eve"); !errors.Is(err, client.Code("no_such_route")) {
		c.t.Fatalf("%s is deleted, and a call got %v", route, err)
	}
}

func (c cluster) workersOf(route string) (workers []admin.Process) {
	for _, n := range c.settled(route).Nodes {
		workers = append(workers, c.process(n.Worker))
	}
	return workers
}

func (c cluster) awaitExits(workers []admin.Process) {
	c.t.Helper()
	eventually(c.t, "the route's workers have left", func() bool {
		return !slices.ContainsFunc(workers, func(p admin.Process) bool { return alive(p.PID) })
	})
}

func TestARouteIsDeletedWhileOthersSell(t *testing.T) {
	t.Parallel()
	for _, nodesPerWorker := range []string{"1", "3"} {
		t.Run(nodesPerWorker+" a worker", func(t *testing.T) {
			t.Parallel()
			c := start(t, "--routes", "2", "--nodes-per-worker", nodesPerWorker)
			crowd := gather(t, c.client(), "route-1")
			c.seatIsFree("route-2")
			old, workers := c.group("route-2"), c.workersOf("route-2")

			fails(t, "nothing has been changed", "delete", "--admin", c.Admin, "route-2")
			c.seatIsTaken("route-2")
			succeeds(t, "is deleted", "delete", "--admin", c.Admin, "route-2", "--yes")
			c.isNoRoute("route-2")
			check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
			if routes := get[admin.Routes](c, "/v1/routes").Routes; len(routes) != 1 {
				t.Errorf("%d routes are listed", len(routes))
			}
			check(t, c.WaitReady(deadline(t)))
			eventually(t, "its records are erased", func() bool { return c.isErased(old) })
			if nodesPerWorker == "1" {
				c.awaitExits(workers)
			}

			check(t, c.admin("PUT", "/v1/routes/route-2", nil, nil))
			c.seatIsFree("route-2")
			crowd.audit()
		})
	}
}

func TestARouteThatIsMadeAgainSharesNothingWithItsZombies(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	old := c.group("route-1")
	library := must(mayfly.Dial(c.Dir))
	defer library.Close()
	check(t, probe(t, library, patience))

	t.Log("its workers and the gateway sleep through its deletion")
	workers := c.workersOf("route-1")
	sleepers := append(c.processes("gateway"), workers...)
	for _, p := range sleepers {
		c.signal(p, syscall.SIGSTOP)
	}
	check(t, c.admin("DELETE", "/v1/routes/route-1", nil, nil))
	check(t, c.admin("PUT", "/v1/routes/route-1", nil, nil))
	c.settled("route-1")
	for _, p := range sleepers {
		c.signal(p, syscall.SIGCONT)
	}
	c.seatIsFree("route-1")
	c.seatIsTaken("route-1")
	c.awaitExits(workers)
	eventually(t, "the old records are erased", func() bool { return c.isErased(old) })
	eventually(t, "a library client finds the new route", func() bool { return probe(t, library, time.Second) == nil })

	c.Kill()
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken("route-1")
}

func TestADeletionOutlivesShardsAndTheCatalog(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--shards", "6")
	for _, name := range []string{"kept", "gone"} {
		check(t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
		c.seatIsFree(name)
	}
	old := c.group("gone")

	t.Log("a shard is down, and then the whole cluster")
	c.settled("$catalog")
	c.keepDead(shardsOf(c.settled("gone"))[0])
	check(t, c.admin("DELETE", "/v1/routes/gone", nil, nil))
	c.isNoRoute("gone")
	c.Kill()
	check(t, c.Restart(deadline(t)))
	eventually(t, "its last record is erased", func() bool { return c.isErased(old) })

	t.Log("the catalog is lost, and rebuilt from the copies")
	c.Kill()
	c.unmount(catalogShards...)
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	c.replaceCatalog()
	c.mustAcceptLoss("The loss is accepted", "--all")
	check(t, c.WaitReady(deadline(t)))
	c.isNoRoute("gone")
	c.settled("kept")
}

// Bug Y1.
func TestARouteIsMadeAgainWhileItsOldShardIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--replicas", "1", "--routes", "6")
	old := c.settled(c.routeOutsideCatalog().Route)
	c.seatIsFree(old.Route)
	check(t, c.admin("DELETE", "/v1/routes/"+old.Route, nil, nil))
	c.keepDead(shardsOf(old)[0])
	check(t, c.admin("PUT", "/v1/routes/"+old.Route, nil, nil))
	c.seatIsFree(old.Route)
}

// Bug XC7, for routes.
func TestADeletionThatNamesItsRouteSparesTheNext(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	path := "/v1/routes/route-1?id=" + c.route("route-1").ID
	succeeds(t, "is deleted", "delete", "route-1", "--yes", "--admin", c.Admin)
	check(t, c.admin("PUT", "/v1/routes/route-1", nil, nil))
	c.seatIsFree("route-1")
	check(t, c.admin("DELETE", path, nil, nil))
	c.seatIsTaken("route-1")
}

// A proxy holds the command's DELETE up, while the name is given to a new route.
func TestTheCommandNeverDeletesALaterRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	port := httputil.NewSingleHostReverseProxy(must(url.Parse(c.AdminURL())))
	held, release := make(chan struct{}), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			held <- struct{}{}
			<-release
		}
		port.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	for _, story := range []struct {
		route         string
		deletedBefore bool
	}{{"route-1", false}, {"route-1", true}, {"never-made", false}} {
		path := "/v1/routes/" + story.route
		if story.deletedBefore {
			check(t, c.admin("DELETE", path, nil, nil))
			eventually(t, "no keeper speaks of it", func() bool { return c.admin("GET", path, nil, nil) != nil })
		}
		ended := make(chan error)
		go func() {
			_, err := command(t, nil, "delete", story.route, "--yes", "--admin", proxy.Listener.Addr().String())
			ended <- err
		}()
		select {
		case err := <-ended:
			if err == nil || story.route != "never-made" {
				t.Fatalf("%+v: the command has sent no DELETE: %v", story, err)
			}
			continue
		case <-held:
		}
		c.admin("DELETE", path, nil, nil)
		check(t, c.admin("PUT", path, nil, nil))
		c.seatIsFree(story.route)
		release <- struct{}{}
		check(t, <-ended)
		if err := c.admin("GET", path, nil, nil); err != nil {
			t.Fatalf("%+v: the next route is gone: %v", story, err)
		}
		c.seatIsTaken(story.route)
	}
}

func TestBadDeletionsChangeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	for _, tc := range []struct {
		path, body string
		status     int
		says       string
	}{
		{"$catalog", "", http.StatusBadRequest, "cannot be deleted"},
		{"a.b", "", http.StatusBadRequest, "letters, digits"},
		{"route-2", "", http.StatusNotFound, "no_such_route"},
		{"route-1?id=abc", "", http.StatusNotFound, "has had the id abc"},
		{"route-1?id=", "", http.StatusBadRequest, "id must be"},
		{"route-1?id=0", "", http.StatusBadRequest, "id must be"},
		{"route-1?force=1", "", http.StatusBadRequest, "force"},
		{"route-1", `{"sailing":"noon"}`, http.StatusBadRequest, "bad_request"},
	} {
		if status, answer := c.request("DELETE", c.AdminURL()+"/v1/routes/"+tc.path, tc.body); status != tc.status || !strings.Contains(answer, tc.says) {
			t.Errorf("%s: %d %s", tc.path, status, answer)
		}
	}
	c.seatIsTaken("route-1")
}
