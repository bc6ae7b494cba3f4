package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

func TestWithoutTheCatalogWorkersAreReplacedAndOnlyWholeRecordsRejoin(t *testing.T) {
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

	was := c.settled(route.Route)
	c.signal(c.process(route.Nodes[0].StoreShard), syscall.SIGKILL)
	c.refilled(route.Route, was, route.Nodes[0].StoreShard) // since it has lost nothing

	c.wipe(route.Nodes[0].StoreShard)
	eventually(t, "the record on the restarted shard waits for the catalog", func() bool {
		c.seatIsTaken(route.Route)
		return strings.Contains(string(c.route(route.Route).Nodes[0].Trouble), string(rejoin.AwaitsCatalog))
	})
	for _, revive := range revivals {
		revive()
	}
	c.settled(route.Route)
}

// The group that ends is healthy and busy, so its successor must have every booking.
func TestSuccessionsUnderLoadLoseNothingAndClientsGoOver(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--nodes-per-worker", "2")
	card := c.insidersCard()
	post := must(natsbox.Dial(card.Mail.In(card.Store.Instance)))
	defer post.Close()
	list := catalog.NewClient(groupclient.NewClient(t.Context(), post), catalog.Config{Cluster: card.Cluster})
	library := must(mayfly.Dial(c.Dir))
	defer library.Close()
	check(t, probe(t, library, patience))

	crowd := gather(t, c.client(), "route-1")
	for round := range 3 {
		crowd.progress()
		old := must(list.Lookup(deadline(t), "route-1"))
		check(t, list.Succeed(deadline(t), old, 0, catalog.LogEnd{}))
		if round == 1 {
			c.killWorkers()
		}
		eventually(t, "the successor is live", func() bool {
			list.Refresh(deadline(t))
			e, _ := list.Entry("route-1")
			return e.ID != old.ID && e.Stage == catalog.Live
		})
	}
	check(t, probe(t, library, patience))
	crowd.audit()
}
