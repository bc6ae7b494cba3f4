package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// flipBit flips one bit of a stopped shard's files, at a share of the extent that pick
// chooses. It returns what flips it back.
func (c cluster) flipBit(shard string, pick func(diskstore.Vitals) diskstore.Extent, share float64) (mend func()) {
	c.t.Helper()
	extent := pick(c.vitals(shard))
	flip := func() {
		data := must(os.ReadFile(extent.Path))
		data[extent.Offset+int64(share*float64(extent.Size-1))] ^= 1
		check(c.t, os.WriteFile(extent.Path, data, 0o600))
	}
	flip()
	return flip
}

// vitals waits until a shard that has been killed has let go of its folder.
func (c cluster) vitals(shard string) (v diskstore.Vitals) {
	c.t.Helper()
	eventually(c.t, shard+" can be inspected", func() bool {
		var err error
		v, err = diskstore.Inspect(filepath.Join(c.Dir, shard))
		return err == nil
	})
	return v
}

func inCheckpoint(v diskstore.Vitals) diskstore.Extent { return v.Frames[0] }
func inLog(v diskstore.Vitals) diskstore.Extent        { return v.Frames[len(v.Frames)-1] }
func inValue(v diskstore.Vitals) diskstore.Extent      { return v.Values[0] }

// addUnreadValues gives a stopped shard values that neither a restart nor any node reads.
func (c cluster) addUnreadValues(shard string) {
	c.t.Helper()
	c.vitals(shard)
	st := must(diskstore.Open(filepath.Join(c.Dir, shard)))
	claim := must(st.Claim(c.t.Context(), store.Bid{Partition: "!unread", Incarnation: 1}))
	value := make([]byte, 16<<10)
	check(c.t, st.Write(c.t.Context(), claim, store.Batch{Puts: []store.Item{{Key: []byte("a"), Value: value}, {Key: []byte("b"), Value: value}}}))
	check(c.t, st.Close())
}

// flipBitInValue damages one of the items that a query finds in a stopped shard, counting from the last.
func (c cluster) flipBitInValue(shard string, q store.Query, back int) {
	c.t.Helper()
	c.vitals(shard)
	dir := filepath.Join(c.Dir, shard)
	st := must(diskstore.Open(dir))
	st.BeginScrub() // which leaves no value in a frame that a restart reads
	eventually(c.t, shard+" is scrubbed", func() bool { return !st.Doubts().Scrubbing })
	items := must(st.Read(c.t.Context(), q)).Items
	check(c.t, st.Close())
	value := items[len(items)-1-back%len(items)].Value
	c.flipBit(shard, func(v diskstore.Vitals) diskstore.Extent {
		return v.Values[slices.IndexFunc(v.Values, func(e diskstore.Extent) bool {
			return bytes.Equal(must(os.ReadFile(e.Path))[e.Offset:][:e.Size], value)
		})]
	}, 0.5)
}

func (c cluster) restart() {
	c.t.Helper()
	c.Kill()
	check(c.t, c.Restart(deadline(c.t)))
}

func (c cluster) setAside(shard string) int {
	return len(diskstore.DamagedStores(filepath.Join(c.Dir, shard)))
}

func (c cluster) says(what string) {
	c.t.Helper()
	eventually(c.t, "the cluster says that "+what, func() bool { return strings.Contains(c.Output(), what) })
}

// shownAsOnDisk waits until the view shows a route's node as well under the claim that its shard now has. An
// older report may be from before the disk was lost. The record must then be whole, with no further wait.
func (c cluster) shownAsOnDisk(name string, shard int) {
	c.t.Helper()
	g := group.CatalogOf(c.id())
	if name != "$catalog" {
		g = c.group(name)
	}
	shards := c.shards()
	defer shards.Close()
	i := slices.Index(g.Shards, shard)
	var r records.Record
	eventually(c.t, name+" is shown under its present claim", func() bool {
		shown := c.settled(name).Nodes[i]
		r = must(records.Inspect(deadline(c.t), shards, g))[0].Records[i]
		return r.Condition != records.Unreachable && r.Incarnation == store.Incarnation(shown.Incarnation)
	})
	if r.Condition != records.Intact {
		c.t.Fatalf("%s is shown as refilled, and its record on store-%d is %v", name, shard, r.Condition)
	}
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
	c.flipBit("store-2", inCheckpoint, 0.5)
	revive()
	eventually(t, "it has set its data aside", func() bool { return c.setAside("store-2") == 1 })
	for name, was := range before {
		c.refilled(name, was, "store-2")
		c.shownAsOnDisk(name, 2)
	}

	t.Log("two, when everything starts")
	c.Kill()
	c.flipBit("store-0", inCheckpoint, 0.1)
	c.flipBit("store-4", inLog, 1)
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

func TestAFlippedBitInAValueCostsOnlyThatValue(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	crowd := gather(t, c.client(), "route-1")
	sailing := c.client().Route("route-1").Sailing("bulky")
	must(sailing.Open(t.Context(), 500))
	for slices.Contains(c.snapshotsOf("route-1"), 0) {
		must(sailing.Hold(t.Context(), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)}))
	}
	g := c.group("route-1")
	c.Kill()

	// The first node loses the head of its log, with its term and vote. The others each lose a table.
	for _, n := range g.Nodes() {
		q := store.Query{Partition: g.Partition(n), From: []byte("p"), To: []byte("q")}
		if n == 1 {
			q.To = nil
		}
		c.flipBitInValue(fmt.Sprint("store-", g.Shard(n)), q, int(n)-1)
	}
	check(t, c.Restart(deadline(t)))
	crowd.audit()
	saved := crowd.saved()
	eventually(t, "every shard has found its loss", func() bool { return strings.Count(c.Output(), "has lost values") >= g.Size() })
	for _, p := range c.processes(admin.KindWorker) {
		syscall.Kill(p.PID, syscall.SIGKILL) // a node asks when it starts, and then only every ten minutes
	}
	eventually(t, "all are repaired", func() bool { return len(get[admin.Routes](c, "/v1/routes").ShardTroubles) == 0 })
	c.has("route-1", saved)
	for _, n := range g.Nodes() {
		if shard := fmt.Sprint("store-", g.Shard(n)); c.setAside(shard) > 0 {
			t.Errorf("%s has set its data aside", shard)
		}
	}
	if n := strings.Count(c.Output(), "rebuilding it from peers"); n != 1 {
		t.Errorf("%d records were rebuilt, where one had lost its log", n)
	}
	c.says("repaired a table from a peer")
}

// Bug Z2: whoever is told that it is safe may take another disk away.
func TestADiskIsNotShownAsRefilledUntilItsTablesAreRepaired(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	sailing := c.client().Route("route-1").Sailing("bulky")
	must(sailing.Open(t.Context(), 500))
	for slices.Contains(c.snapshotsOf("route-1"), 0) {
		must(sailing.Hold(t.Context(), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)}))
	}
	g, was := c.group("route-1"), c.settled("route-1")
	shard := was.Nodes[0].StoreShard
	tables := store.Query{Partition: g.Partition(1), From: []byte("p"), To: []byte("q")}
	revive := c.keepDead(shard)
	c.flipBitInValue(shard, tables, 0)
	c.addUnreadValues(shard)
	c.flipBit(shard, inValue, 0.5) // which is no node's, is never mended, and must not keep the gate shut
	revive()

	eventually(t, "the node has rejoined", func() bool {
		now := c.route("route-1")
		return now.Serving && now.Term > was.Term && now.Nodes[0].Term == now.Term
	})
	eventually(t, "no node is recovering, or another shard is safe to stop", func() bool {
		if _, err := c.mayfly("safe-to", "stop", was.Nodes[1].StoreShard); err == nil {
			return true
		}
		_, metrics := c.request("GET", c.AdminURL()+"/metrics", "")
		return strings.Contains(metrics, `mayfly_nodes{role="recovering"} 0`) && strings.Contains(metrics, `mayfly_nodes{role="absent"} 0`)
	})
	shards := c.shards()
	defer shards.Close()
	page := must(store.Await(deadline(t), func(done func(store.Page, error)) { shards.Read(g.Shard(1), tables, done) }))
	if slices.ContainsFunc(page.Items, func(it store.Item) bool { return string(it.Value) == store.LostValue }) {
		t.Errorf("the node is shown as refilled, and %s lacks one of its tables", shard)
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
		mend = c.flipBit(shard, inCheckpoint, 0.1)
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
	mend := c.flipBit(shard, inCheckpoint, 0.1)
	revive()
	c.says("route-1 needs 1 of its 1 records")
	if c.setAside(shard) > 0 {
		t.Error("it was set aside")
	}
	mend()
	c.seatIsTaken("route-1")
}

func TestANeededShardServesWhatItCan(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1")
	c.seatIsFree("route-1")
	shard := c.route("route-1").Nodes[0].StoreShard
	revive := c.keepDead(shard)
	c.addUnreadValues(shard)
	c.flipBit(shard, inValue, 0.5)
	revive()
	eventually(t, "the status names the shard", func() bool {
		status, _ := c.mayfly("status")
		return strings.Contains(status, shard+": its disk has lost values")
	})
	c.seatIsTaken("route-1")
	if c.setAside(shard) > 0 {
		t.Error("it was set aside")
	}
}
