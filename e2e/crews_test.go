package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// awaitCrews waits until every route serves, and they have so many crews of workers between them.
func (c cluster) awaitCrews(want int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint("the routes have ", want, " crews, and no other worker is left"), func() bool {
		firsts := map[string]bool{}
		for _, r := range get[admin.Routes](c, "/v1/routes").Routes {
			if !r.Serving {
				return false
			}
			firsts[r.Nodes[0].Worker] = true
		}
		return len(firsts) == want && len(c.processes("worker")) == 5*(want+1)
	})
}

func TestRoutesComeAndGoWithoutDisturbingThoseThatShareTheirWorkers(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "60", "--nodes-per-worker", "100")
	crowd := gather(t, c.client(), "route-1")
	before := c.settled("route-1")
	for i := range 10 {
		name := fmt.Sprint("new-", i)
		check(t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
		c.seatIsFree(name)
	}
	check(t, c.admin("DELETE", "/v1/routes/new-3", nil, nil))
	check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
	crowd.audit()
	sameClaim := func(a, b admin.Node) bool { return a.Worker == b.Worker && a.Incarnation == b.Incarnation }
	if after := c.settled("route-1"); !slices.EqualFunc(before.Nodes, after.Nodes, sameClaim) {
		t.Errorf("route-1 had the nodes %+v, and has %+v", before.Nodes, after.Nodes)
	}
	c.awaitCrews(1)
}

// The machine has room for twenty routes.
func TestDeletedRoutesLeaveTheirPlacesToNewOnes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--nodes-per-worker", "10", "--max-workers", "15")
	for round := range 5 {
		var deletions sync.WaitGroup
		for i := range 10 {
			path := fmt.Sprintf("/v1/routes/r%d-%d", round, i)
			if check(t, c.admin("PUT", path, nil, nil)); i > 0 {
				deletions.Go(func() {
					eventually(t, path+" is deleted", func() bool { return c.admin("DELETE", path, nil, nil) == nil })
				})
			}
		}
		deletions.Wait()
	}
	for round := range 5 {
		c.seatIsFree(fmt.Sprintf("r%d-0", round))
	}
}

func TestRoutesShareWorkersUnlessToldOtherwise(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	succeeds(t, "", "init", "--data", dir)
	c := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "8", "--random-kills", "0"}})
	check(t, c.WaitReady(deadline(t)))
	c.awaitCrews(1)
	c.seatIsFree("route-8")
	flags := c.Flags
	for _, step := range []struct {
		given string
		crews int
	}{{"1", 8}, {"3", 3}, {"", 3}, {"auto", 1}} {
		c.Kill()
		if c.Flags = slices.Clip(flags); step.given != "" {
			c.Flags = append(c.Flags, "--nodes-per-worker", step.given)
		}
		check(t, c.Restart(deadline(t)))
		c.awaitCrews(step.crews)
		c.seatIsTaken("route-8")
	}
}

// Only one machine is restarted. The other gateway, and a library client, follow the routes to their new workers.
func TestNodesPerWorkerIsChangedWhileRoutesSell(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 4\nnodes-per-worker = 1", "mailboxes = 1"))
	machines := s.foundAll()
	front := machines[0]
	check(t, front.WaitReady(deadline(t)))
	library := must(mayfly.Dial(machines[4].Dir))
	defer library.Close()
	check(t, probe(t, library, patience))
	crowd := gather(t, front.client(), "route-1")

	text := strings.Replace(string(must(os.ReadFile(s.file()))), "nodes-per-worker = 1", `nodes-per-worker = "auto"`, 1)
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	machines[1].Kill()
	check(t, machines[1].Restart(deadline(t)))
	front.awaitCrews(1)
	check(t, probe(t, library, patience))
	crowd.audit()

	// The first machine remembers the old setting, but the cluster's stands.
	check(t, os.WriteFile(s.file(), []byte(strings.Replace(text, `nodes-per-worker = "auto"`, "", 1)), 0o600))
	front.Kill()
	check(t, front.Restart(deadline(t)))
	check(t, front.admin("PUT", "/v1/routes/fifth", nil, nil))
	front.awaitCrews(1)
}

func TestAnOldDataFoldersRoutesCanBePacked(t *testing.T) {
	t.Parallel()
	old, dir := oldFolder(filepath.Join(oldFolders, "v2-plain")), filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(dir, os.DirFS(old.path("data"))))
	c := beginIn(t, dir, spawn.Options{Flags: append([]string{"--nodes-per-worker", "100"}, asItWas...)})
	c.goesOnFrom(old)
	if a, b := c.settled("route-1"), c.settled("route-2"); a.Nodes[0].Worker != b.Nodes[0].Worker {
		t.Errorf("the routes run on %s and %s", a.Nodes[0].Worker, b.Nodes[0].Worker)
	}
}

// The first machine was started with the old setting, and still runs when the file next changes.
func TestALaterEditOfTheClusterFileMovesNoRoute(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 4\nnodes-per-worker = 1", "mailboxes = 1"))
	machines := s.foundAll()
	front := machines[0]
	check(t, front.WaitReady(deadline(t)))
	text := strings.Replace(string(must(os.ReadFile(s.file()))), "nodes-per-worker = 1", "nodes-per-worker = 4", 1)
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	machines[1].Kill()
	check(t, machines[1].Restart(deadline(t)))
	front.awaitCrews(1)
	before := front.group("route-1")

	text += fmt.Sprintf("[[machines]]\nhosts = [%q]\ngateways = 1\n", s.host(2))
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	eventually(t, "the new gateway runs", func() bool { return len(front.processes("gateway")) == 3 })
	time.Sleep(3 * time.Second) // each machine looks at the packing once a second
	if after := front.group("route-1"); after.Moves != before.Moves {
		t.Errorf("route-1 has moved from crew %d to crew %d", before.Crew, after.Crew)
	}
}

// The launchers have room for 20 workers. One node a worker would take 65.
func TestAChangeOfNodesPerWorkerThatHasNoRoomStopsNoRoute(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 12\nnodes-per-worker = 12\nmax-workers = 2", "mailboxes = 1"))
	machines := s.foundAll()
	front := machines[0]
	check(t, front.WaitReady(deadline(t)))
	text := strings.Replace(string(must(os.ReadFile(s.file()))), "nodes-per-worker = 12", "nodes-per-worker = 1", 1)
	check(t, os.WriteFile(s.file(), []byte(text), 0o600))
	machines[1].Kill()
	check(t, machines[1].BeginAgain())
	eventually(t, "the change is refused", func() bool { return strings.Contains(machines[1].Output(), "they would need 65") })
	check(t, machines[1].WaitReady(deadline(t)))
	for n := range 12 {
		if g := front.group(fmt.Sprint("route-", n+1)); g.Moves != 0 {
			t.Errorf("%s has moved to crew %d", g.Name, g.Crew)
		}
	}
}
