package e2e

import "testing"

func TestADeletedRouteStaysDeletedThoughTheFlagsCountIt(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--store-latency", "0,0")
	ada := c.sellSeat("route-2", "ada")
	check(t, c.admin("DELETE", "/v1/routes/route-2", nil, nil))
	for _, startAgain := range []func(){c.restart, func() { c.replaceCatalog() }, c.restoreFromBackup} {
		startAgain()
		check(t, c.WaitReady(deadline(t)))
		c.allSettled("route-1")
		c.isNoRoute("route-2")
	}
	check(t, c.admin("PUT", "/v1/routes/route-2", nil, nil))
	c.hasSale("route-2", c.sellSeat("route-2", "grace"), ada)
}

// Bug Y1. The route's only shard is down, and every other disk is new since the deletion.
func TestARouteIsMadeAgainThoughNoDiskSawItsDeletion(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--replicas", "1", "--routes", "6", "--store-latency", "0,0")
	old := c.settled(c.routeOutsideCatalog().Route)
	ada := c.sellSeat(old.Route, "ada")
	check(t, c.admin("DELETE", "/v1/routes/"+old.Route, nil, nil))
	c.keepDead(shardsOf(old)[0])
	for _, id := range catalogShards {
		was := c.settled("$catalog")
		c.wipe(id)
		c.refilled("$catalog", was, id)
	}
	check(t, c.admin("PUT", "/v1/routes/"+old.Route, nil, nil))
	c.hasSale(old.Route, c.sellSeat(old.Route, "grace"), ada)
}
