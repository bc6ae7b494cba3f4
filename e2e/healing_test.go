package e2e

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench"
)

// choosesMoves reports whether a machine is to take its --move-after from its cluster. Most tests aim
// their faults at where the records are, and so have none move unasked.
func choosesMoves(flags []string) bool {
	var file []byte
	if i := slices.Index(flags, "--cluster"); i >= 0 {
		file, _ = os.ReadFile(flags[i+1]) // `up` says what is wrong with it
	}
	return slices.Contains(flags, "--join") || bytes.Contains(file, []byte("move-after"))
}

func (c cluster) untilShards(what string, wanted func(admin.Shards) bool) {
	c.t.Helper()
	eventually(c.t, what, func() bool {
		var view admin.Shards
		return c.admin("GET", admin.ShardsPath, nil, &view) == nil && wanted(view)
	})
}

func TestAShardIsDrainedAndALoneMachineGrows(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "5", "--shards", "6", "--nodes-per-worker", "5", "--move-after", "10m")
	crowd := gather(t, c.client(), "route-1")
	c.seatIsFree("route-2")
	id := c.route("route-1").Nodes[0].StoreShard
	dir := c.process(id).DataDir

	succeeds(t, "can be thrown away", "drain", "--admin", c.Admin, id)
	fails(t, "at least 5", "drain", "--admin", c.Admin, c.route("route-1").Nodes[1].StoreShard)
	succeeds(t, "drained", "drain", "--admin", c.Admin)
	crowd.audit()

	c.Kill()
	check(t, os.RemoveAll(dir))
	c.Flags = append(c.Flags, "--shards", "8")
	check(t, c.Restart(deadline(t)))
	succeeds(t, "is not draining", "drain", "--admin", c.Admin, id, "--undo")
	c.untilShards("the new shards take their share", bench.AreEven)
	c.seatIsTaken("route-2")
}

// In the end most of each group's records, the catalog's too, are ones that were rebuilt.
func TestDeadShardsAreReplacedOneAfterAnother(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--shards", "5", "--nodes-per-worker", "2", "--move-after", "5s")
	c.seatIsFree("route-2")
	c.Kill()
	c.Flags = append(c.Flags, "--shards", "8")
	check(t, c.Restart(deadline(t)))
	c.allSettled("route-1", "route-2") // a bare majority would not outlive the first shard
	crowd := gather(t, c.client(), "route-1")

	var revivals []func()
	for _, id := range []string{"store-0", "store-1", "store-2"} {
		revivals = append(revivals, c.keepDead(id))
		c.untilShards(id+" is replaced", bench.AreEmpty(id))
	}
	c.seatIsTaken("route-2")
	for _, revive := range revivals {
		revive()
	}
	c.untilShards("they are heard again", func(view admin.Shards) bool {
		return !slices.ContainsFunc(view.Shards, func(s admin.Shard) bool { return s.Silent })
	})
	c.seatIsTaken("route-2")
	crowd.audit()
}
