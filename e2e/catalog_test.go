package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/admin"
	"github.com/ferrybook/mayfly/internal/node/rejoin"
)

func TestUpDoesNotMakeADeletedRouteAgain(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2")
	c.seatIsFree("route-2")
	check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
	c.Kill()
	check(t, c.Restart(deadline(t)))
	c.isNoRoute("route-2")

	check(t, c.admin("PUT", "/v1/routes/route-2", nil, nil))
	c.seatIsFree("route-2")
}

func TestWithoutTheCatalogWorkersAreReplacedAndNoRecordRejoins(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--replicas", "3", "--routes", "0")
	c.settled("$catalog")
	down := catalogShards[:3]
	var route admin.Route
	for name := "r"; route.Route == ""; name += "r" {
		check(t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
		if r := c.settled(name); !slices.ContainsFunc(shardsOf(r), func(s string) bool { return slices.Contains(down, s) }) {
			route = r
		}
	}
	workers := c.workersOf(route.Route)
	var revivals []func()
	for _, shard := range down {
		revivals = append(revivals, c.keepDead(shard))
	}
	c.seatIsFree(route.Route)
	for _, w := range workers {
		c.signal(w, syscall.SIGKILL)
	}
	c.seatIsTaken(route.Route)

	c.signal(c.process(route.Nodes[0].StoreShard), syscall.SIGKILL)
	eventually(t, "the record on the restarted shard waits for the catalog", func() bool {
		c.seatIsTaken(route.Route)
		return strings.Contains(string(c.route(route.Route).Nodes[0].Trouble), string(rejoin.AwaitsCatalog))
	})
	for _, revive := range revivals {
		revive()
	}
	c.settled(route.Route)
}
