package e2e

import "testing"

// Bugs TP1 and K217.
func TestARestartLetsNoUnshownLossBeAccepted(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "6", "--replicas", "1", "--routes", "6", "--store-latency", "0,0")
	route := c.routeOutsideCatalog()
	c.seatIsFree(route.Route)
	c.settled(route.Route)

	c.Kill()
	c.unmount(shardsOf(route)...)
	check(t, c.BeginAgain())
	c.waitsForDisks(route.Route)
	fails(t, route.Route+": Everything is lost", "accept-loss", "--all", "--yes", "--admin", c.Admin)
	c.waitsForDisks(route.Route)
	c.mustAcceptLoss("The loss is accepted", "--all")
	c.seatIsFree(route.Route)
}
