package catalog

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

func placesOf(g group.Group, place func(shard int) int) int {
	seen := map[int]bool{}
	for _, n := range g.Shards {
		seen[place(n)] = true
	}
	return len(seen)
}

// Bug K110.
func TestANewRouteHasARecordInEachDatabase(t *testing.T) {
	for _, hosts := range [][]string{slices.Repeat([]string{"a"}, 12), slices.Repeat(names("host-%d", 6), 2), {"a", "b", "c", "d", "e", "b", "c", "d", "e", "f"}} {
		for _, g := range create(t, NewClient(newDirect(), Config{ShardHosts: hosts, Databases: 5}), names("route-%d", 50), 5) {
			databases, machines := placesOf(g, func(n int) int { return n % 5 }), placesOf(g, func(n int) int { return slices.Index(hosts, hosts[n]) })
			if databases < 5 || machines < 5 && hosts[0] != hosts[1] {
				t.Fatalf("on %v, the shards %v are in %d databases, and on %d machines", hosts, g.Shards, databases, machines)
			}
		}
	}
}

// Bug MV16. Five machines have two shards each, and one is down when the first route is made.
func TestANewRouteInheritsNoCrowdedShards(t *testing.T) {
	c := NewClient(newDirect(), Config{ShardHosts: slices.Repeat(names("host-%d", 5), 2)})
	for _, name := range []string{"first", "later"} {
		sites := c.sites()
		sites[4].down, sites[9].down = name == "first", name == "first"
		check(t, c.write(t.Context(), creation{replicas: 5, nodesPerWorker: 10, crews: 1, databases: 1, sites: sites, machine: Deployment{"m", 1}, names: []string{name}}.encode()))
	}
	groups, _ := c.List(t.Context())
	if machines := placesOf(groups[1], func(n int) int { return n % 5 }); machines < 5 {
		t.Errorf("the later route is on %d machines", machines)
	}
}
