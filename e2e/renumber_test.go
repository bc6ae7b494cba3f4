package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/admin"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
)

// Routes remember their shards by number, and the numbers follow from the order of the cluster
// file. These tests give a cluster files that would drop or move shards.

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
		left     []int // the shards that it would lose
	}{
		{"one is dropped", []int{0, 1, 2, 3, 4}, []int{5}},
		{"two are swapped", []int{1, 0, 2, 3, 4, 5}, []int{0, 1}},
		{"three are replaced", []int{0, 1, 6, 7, 8, 5}, []int{2, 3, 4}},
	} {
		t.Log(change.name)
		before := len(c.Output())
		r.list(change.machines...)
		eventually(t, "the file is ignored for the sake of a shard", func() bool {
			return slices.ContainsFunc(change.left, func(shard int) bool {
				return strings.Contains(c.Output()[before:], fmt.Sprintf("store-%d is running on %s", shard, r.host(shard)))
			})
		})
		for _, m := range machines {
			if now := must(datadir.ReadCard(m.Dir)).ShardHosts; !slices.Equal(now, hosts) {
				t.Fatalf("the shards have moved from %v to %v", hosts, now)
			}
		}
		c.seatIsTaken(route)
	}
}

func TestAStoppedShardStaysInTheFileWhileItHasRecords(t *testing.T) {
	t.Parallel()
	r := newRoster(t)
	machines, route := r.foundSix()
	c := machines[0]
	shards := func() int { return len(must(datadir.ReadCard(c.Dir)).ShardHosts) }

	t.Log("a machine does not start with a file that swaps two running shards")
	machines[4].Kill()
	r.list(0, 1, 3, 2, 4, 5)
	machines[4].refuses("it is running on "+r.host(2), "--cluster", r.file(), "--machine", r.host(4))

	t.Log("two stopped ones are swapped, and then one is dropped")
	machines[5].Kill()
	r.list(0, 1, 2, 3, 5, 4)
	c.says("and has records")
	r.list(0, 1, 2, 3, 4)
	c.says("store-5, which is on " + r.host(5) + " and has records")
	machines[4].refuses("and has records", "--cluster", r.file(), "--machine", r.host(4))
	if shards() != 6 {
		t.Fatal("the file has been taken up")
	}
	c.seatIsTaken(route)

	t.Log("it can go once it has none")
	for _, listed := range get[admin.Routes](c, "/v1/routes").Routes {
		check(t, c.admin("DELETE", "/v1/routes/"+listed.Route, nil, nil))
	}
	eventually(t, "the file is taken up", func() bool { return shards() == 5 })
	check(t, machines[4].Restart(deadline(t)))
}

func TestAStartWithAFileThatDropsOrMovesShardsLosesNothing(t *testing.T) {
	t.Parallel()
	r := newRoster(t)
	machines, route := r.foundSix()
	crowd := gather(t, machines[0].client(), route)
	crowd.audit()
	killAll(machines)

	t.Log("two are swapped, and neither starts")
	r.list(0, 1, 3, 2, 4, 5)
	for _, i := range []int{2, 3} {
		machines[i].refuses("this machine would not run it", "--cluster", r.file(), "--machine", r.host(i))
	}

	t.Log("one is dropped, and none starts")
	r.list(0, 1, 2, 3, 4)
	for i := range 5 {
		machines[i].refuses("store-5, which is on "+r.host(5)+" and has records", "--cluster", r.file(), "--machine", r.host(i))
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
