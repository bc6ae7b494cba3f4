package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// An idle route keeps its leader and its heartbeats when its shards die. If they
// are not the catalog's, the test write commits too.
func TestHealthSeesAnIdleRouteLoseItsShards(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--routes", "4")
	spare := []string{"store-5", "store-6", "store-7"} // the catalog has none of its records here
	onSpare := func(n admin.Node) bool { return slices.Contains(spare, n.StoreShard) }
	var victim string
	for _, r := range get[admin.Routes](c, "/v1/routes").Routes {
		if len(slices.DeleteFunc(r.Nodes, onSpare)) == 2 {
			victim = r.Route
		}
	}
	if victim == "" {
		t.Fatal("no route has a record on each of ", spare)
	}
	health := func() (int, string) { return c.request("GET", c.AdminURL()+"/healthz", "") }
	status := func() string {
		out, err := c.mayfly("status")
		if err != nil {
			return "" // it must succeed while every route serves
		}
		return out
	}

	c.settled(victim)
	revivals := []func(){c.keepDead(spare[0])}
	eventually(t, "one dead shard shows, and fails nothing", func() bool {
		code, _ := health()
		_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
		return code == http.StatusOK && strings.Contains(status(), victim+" is serving, but node") &&
			!strings.Contains(metrics, `mayfly_nodes_troubled{cause="shard_silent"} 0`)
	})

	revivals = append(revivals, c.keepDead(spare[1]), c.keepDead(spare[2]))
	why := victim + " is not serving: no quorum: 2 of 5 nodes can vote"
	eventually(t, "three fail the health check, which says why", func() bool {
		code, body := health()
		return code == http.StatusServiceUnavailable && strings.Contains(body, why)
	})
	if out, err := c.mayfly("status"); err == nil || !strings.Contains(out, why) || !strings.Contains(out, "store-7 does not answer") {
		t.Errorf("status:\n%s", out)
	}

	for _, revive := range revivals {
		revive()
	}
	eventually(t, "all is well again", func() bool {
		code, _ := health()
		return code == http.StatusOK && strings.HasSuffix(status(), "4 of 4 routes are serving.\n")
	})
}

func TestTheMetricsCountARouteThatWaitsForItsRecords(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	shows := func(routes, serving string) func() bool {
		return func() bool {
			_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
			return strings.Contains(metrics, "\nmayfly_routes "+routes+"\n") && strings.Contains(metrics, "\nmayfly_routes_serving "+serving+"\n")
		}
	}
	revive := c.keepDead("store-4")
	check(t, c.admin("PUT", "/v1/routes/new", nil, nil))
	eventually(t, "the metrics have one route of two serving", shows("2", "1"))
	revive()
	eventually(t, "they have both serving", shows("2", "2"))
}
