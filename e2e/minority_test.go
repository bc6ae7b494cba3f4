package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

func TestAMinorityUnderTwoAddressesIsRefused(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE DATABASE other")
	alias := strings.Replace(db.URLOf("other"), "127.0.0.1", "localhost", 1)
	fails(t, "has 3 shards, under one address or more", "up", "--data", filepath.Join(t.TempDir(), "data"), "--shards", "5",
		"--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0",
		"--store", db.URL+"&failover=minority", "--store", "disk:", "--store", alias+"&failover=minority")
}

// The server has one shard. That is a minority of a new route's records, and all of an older one's.
func TestAMinorityOfAnOlderAndSmallerRouteIsRefused(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	disks := []string{"--store", "disk:", "--store", "disk:", "--store", "disk:", "--store", "disk:"}
	c := start(t, append([]string{"--routes", "0", "--replicas", "1", "--store", db.URL}, disks...)...)
	route := c.routeWith(func(shards []string) bool { return shards[0] == "store-0" })
	c.seatIsFree(route)
	c.runsOn() // so that the shard has its copy of the list
	c.Kill()
	fails(t, "failover=minority allows it 0, since that route has", append([]string{"up", "--data", c.Dir, "--replicas", "5",
		"--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0", "--store", db.URL + "&failover=minority"}, disks...)...)
	check(t, c.Restart(deadline(t)))
	c.seatIsTaken(route)
}
