package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// Routes remember their shards by number, which the order of the first cluster
// file gave them. These tests give a cluster files that would drop or move shards.

// A roster is a site whose machines with shards can be listed anew.
type roster struct {
	site
	settings string
}

func newRoster(t *testing.T) roster {
	s := newSite(t, fiveMachines(t, "routes = 1", ""))
	settings, _, _ := strings.Cut(string(must(os.ReadFile(s.file()))), "[[machines]]")
	return roster{s, settings}
}

// list writes the cluster file. Machines 0 and 1 have the servers that keep no data.
func (r roster) list(machines ...int) {
	text := r.settings
	for _, i := range machines {
		text += fmt.Sprintf("[[machines]]\nhosts = [%q]\nshards = 1\nlaunchers = 1\n", r.host(i))
	}
	text += fmt.Sprintf("[[machines]]\nhosts = [%q, %q]\nkeepers = 1\ngateways = 1\nmailboxes = 1\n", r.host(0), r.host(1))
	check(r.t, os.WriteFile(r.file(), []byte(text), 0o600))
}

// run lists some machines with a shard each, and starts them.
func (r roster) run(machines ...int) (started []cluster) {
	r.list(machines...)
	for _, i := range machines {
		started = append(started, r.begin(i))
	}
	return started
}

// foundSix founds a cluster of six machines, and holds a seat on a route that uses the last.
func (r roster) foundSix() (machines []cluster, route string) {
	machines = r.run(0, 1, 2, 3, 4, 5)
	c := machines[0]
	c.found()
	check(r.t, c.WaitReady(deadline(r.t)))
	route = c.routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	c.seatIsFree(route)
	return machines, route
}

func TestARunningClusterIgnoresAFileThatDropsOrMovesShards(t *testing.T) {
	t.Parallel()
	r := newRoster(t)
	machines, route := r.foundSix()
	c := machines[0]
	hosts := must(datadir.ReadCard(c.Dir)).ShardHosts
	for _, change := range []struct {
		name     string
		machines []int
		says     string
	}{
		{"one is dropped", []int{0, 1, 2, 3, 4}, "no longer lists " + r.host(5)},
		{"two are swapped, and another is dropped", []int{5, 1, 0, 2, 3}, "no longer lists " + r.host(4)},
		{"three are replaced", []int{0, 1, 6, 7, 8, 5}, r.host(2) + " is running"},
	} {
		t.Log(change.name)
		before := len(c.Output())
		r.list(change.machines...)
		eventually(t, "it says: "+change.says, func() bool { return strings.Contains(c.Output()[before:], change.says) })
		for _, m := range machines {
			if now := must(datadir.ReadCard(m.Dir)).ShardHosts; !slices.Equal(now, hosts) {
				t.Fatalf("the shards have moved from %v to %v", hosts, now)
			}
		}
		c.seatIsTaken(route)
	}
}

func TestAStoppedShardStaysInTheClusterWhateverTheFileSays(t *testing.T) {
	t.Parallel()
	r := newRoster(t)
	machines, route := r.foundSix()
	c := machines[0]
	hosts := must(datadir.ReadCard(c.Dir)).ShardHosts

	t.Log("a machine starts with a file that swaps two running shards, and drops a stopped one")
	c.allSettled(route)
	machines[4].Kill()
	machines[5].Kill()
	r.list(0, 1, 3, 2, 4)
	c.says("no longer lists " + r.host(5))
	check(t, machines[4].Restart(deadline(t)))

	t.Log("the stopped one starts with a file that gives it another's place")
	r.list(0, 1, 2, 3, 5, 4)
	check(t, machines[5].Restart(deadline(t)))
	c.settled(route)
	for _, m := range machines {
		if now := must(datadir.ReadCard(m.Dir)).ShardHosts; !slices.Equal(now, hosts) {
			t.Fatalf("the shards have moved from %v to %v", hosts, now)
		}
	}
	c.seatIsTaken(route)
}

func TestAStartWithAFileThatDropsOrMovesShardsLosesNothing(t *testing.T) {
	t.Parallel()
	r := newRoster(t)
	machines, route := r.foundSix()
	crowd := gather(t, machines[0].client(), route)
	crowd.audit()
	killAll(machines)

	t.Log("two are swapped, and then one is dropped: each machine runs the shard that it had")
	for _, listed := range [][]int{{0, 1, 3, 2, 4, 5}, {0, 1, 2, 3, 4}} {
		r.list(listed...)
		for _, m := range machines {
			check(t, m.BeginAgain())
		}
		check(t, machines[0].WaitReady(deadline(t)))
		machines[0].settled(route)
		machines[0].seatIsTaken(route)
		killAll(machines)
	}

	t.Log("three are replaced, and what they held waits for them")
	machines = r.run(0, 1, 6, 7, 8, 5)
	machines[0].waitsForDisks("$catalog")
	machines[2].runsOn()
	killAll(machines)

	t.Log("the file is mended")
	c := r.run(0, 1, 2, 3, 4, 5)[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken(route)
	c.has(route, crowd.saved())
}
