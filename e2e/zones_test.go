package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// The first five machines are in only two of the zones.
const threeZones = `
[settings]
secret-file = %q
routes = 4
[[machines]]
hosts = ["NET[1-3]"]
zone = "north"
[[machines]]
hosts = ["NET[4-5]"]
zone = "south"
[[machines]]
hosts = ["NET[6-7]"]
zone = "west"
[[machines]]
hosts = ["NET[1-7]"]
shards = 1
launchers = 1
[[machines]]
hosts = ["NET1", "NET4", "NET6"]
keepers = 1
gateways = 1
mailboxes = 1
`

func TestNoRouteNeedsAnyOneZone(t *testing.T) {
	t.Parallel()
	secret := filepath.Join(t.TempDir(), "secret")
	must(command(t, nil, "secret", secret))
	s := newSite(t, fmt.Sprintf(threeZones, secret))
	machines := append(s.beginAll(), s.begin(5), s.begin(6))
	c := machines[3]
	c.found()
	check(t, c.WaitReady(deadline(t)))

	t.Log("a new route does not wait for a broken machine")
	machines[6].Kill()
	for _, name := range []string{"new-1", "new-2", "new-3"} {
		check(t, c.admin("PUT", "/v1/routes/"+name, nil, nil))
	}
	routes := get[admin.Routes](c, "/v1/routes").Routes
	for _, r := range routes {
		c.seatIsFree(r.Route)
	}

	t.Log("nor does any route for the largest zone")
	check(t, machines[6].BeginAgain())
	for _, r := range routes {
		if slices.Contains(shardsOf(r), "store-6") { // a record counts again only once it has rejoined
			c.refilled(r.Route, r, "store-6")
		}
	}
	for _, m := range machines[:3] {
		m.Kill()
	}
	for _, r := range routes {
		c.seatIsTaken(r.Route)
	}
	c.isNoRoute("unknown") // which only the catalog can say
}
