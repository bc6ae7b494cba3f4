package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/admin"
	"github.com/ferrybook/mayfly/store/pebblestore"
)

// flipBit flips one bit in each of a shard's tables, at a share of its length. It
// returns what flips them back.
func (c cluster) flipBit(shard string, share float64) (mend func()) {
	c.t.Helper()
	tables := must(filepath.Glob(filepath.Join(c.Dir, shard, "*.sst")))
	if len(tables) == 0 {
		c.t.Fatalf("%s has no table", shard)
	}
	flip := func() {
		for _, table := range tables {
			data := must(os.ReadFile(table))
			data[int(share*float64(len(data)-1))] ^= 1
			check(c.t, os.WriteFile(table, data, 0o600))
		}
	}
	flip()
	return flip
}

// restart starts the cluster again, which has Pebble turn its log into a table.
func (c cluster) restart() {
	c.t.Helper()
	c.Kill()
	check(c.t, c.Restart(deadline(c.t)))
}

func (c cluster) setAside(shard string) int {
	return len(pebblestore.DamagedStores(filepath.Join(c.Dir, shard)))
}

func (c cluster) says(what string) {
	c.t.Helper()
	eventually(c.t, "the cluster says that "+what, func() bool { return strings.Contains(c.Output(), what) })
}

func TestADamagedShardRefills(t *testing.T) {
	t.Parallel()
	c := start(t)
	crowd := gather(t, c.client(), "route-1")
	c.restart()

	t.Log("one shard, while the rest run")
	before := map[string]admin.Route{}
	for _, name := range []string{"$catalog", "route-1", "route-2"} {
		before[name] = c.settled(name)
	}
	revive := c.keepDead("store-2")
	c.flipBit("store-2", 0.5)
	revive()
	eventually(t, "it has set its data aside", func() bool { return c.setAside("store-2") == 1 })
	for name, was := range before {
		c.refilled(name, was, "store-2")
	}

	t.Log("two, when everything starts")
	c.Kill()
	c.flipBit("store-0", 0.1)
	c.flipBit("store-4", 1)
	check(t, c.Restart(deadline(t)))
	crowd.audit()
	for _, shard := range []string{"store-0", "store-2", "store-4"} {
		if n := c.setAside(shard); n != 1 {
			t.Errorf("%s has set %d stores aside", shard, n)
		}
	}
	if strings.Contains(c.Output(), "a server ended") {
		t.Error("a server has died of it")
	}
}

func TestDamagedShardsThatAreNeededStayAsTheyAre(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	c.restart()
	c.Kill()
	damaged := []string{"store-1", "store-2", "store-3"}
	var mend func()
	for _, shard := range damaged {
		mend = c.flipBit(shard, 0.1)
	}
	check(t, c.BeginAgain())
	for _, shard := range damaged {
		c.says(`not safe to refill it" process=` + shard)
	}
	time.Sleep(2 * time.Second) // for each to ask a few more times
	for _, shard := range damaged {
		if c.setAside(shard) > 0 {
			t.Errorf("%s was set aside, with a majority damaged", shard)
		}
	}

	t.Log("one is mended, and the other two can then be spared")
	mend()
	c.seatIsTaken("route-1")
}

func TestARoutesOnlyRecordIsNeverSetAside(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1")
	c.seatIsFree("route-1")
	c.restart()
	shard := c.route("route-1").Nodes[0].StoreShard
	revive := c.keepDead(shard)
	mend := c.flipBit(shard, 0.1)
	revive()
	c.says("route-1 needs 1 of its 1 records")
	if c.setAside(shard) > 0 {
		t.Error("it was set aside")
	}
	mend()
	c.seatIsTaken("route-1")
}
