package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/store/remote"
)

// Bugs Z8 and Z1.
func TestOneDiskThatRemembersALostDeletionStopsNoRoute(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0", "--shards", "5")
	check(t, c.admin("PUT", "/v1/routes/r", nil, nil))
	c.allSettled("r")
	g, older, newer := c.group("r"), t.TempDir(), t.TempDir()
	c.Kill()
	for _, id := range catalogShards {
		copyAll(t, filepath.Join(c.Dir, id), filepath.Join(older, id))
	}

	t.Log("the route is deleted, the disks go back, and it goes on")
	check(t, c.Restart(deadline(t)))
	c.allSettled("r")
	check(t, c.admin("DELETE", "/v1/routes/r", nil, nil))
	eventually(t, "its last record is erased", func() bool { return c.isErased(g) })
	c.Kill()
	for _, id := range catalogShards {
		mountOver(t, filepath.Join(c.Dir, id), filepath.Join(older, id), filepath.Join(newer, id))
	}
	check(t, c.BeginAgain())
	c.waitsForDisks("$catalog")
	c.waitsForDisks("r")
	old := c.id()
	c.replaceCatalog()
	c.mustAcceptLoss("The loss is accepted", "--all")
	c.seatIsFree("r")
	c.allSettled("r")

	t.Log("one of the newer disks is there at the next start")
	c.Kill()
	check(t, os.RemoveAll(filepath.Join(c.Dir, "store-3")))
	check(t, os.Rename(filepath.Join(newer, "store-3"), filepath.Join(c.Dir, "store-3")))
	c.refuses("it is store-3 of cluster " + old)

	t.Log("an empty one refills")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "store-3")))
	check(t, c.Restart(deadline(t)))
	c.allSettled("r")
	c.seatIsTaken("r")
}

// Bug Z30. Nothing else writes to the catalog, so its index does not leap.
func TestTheListIsReaffirmedAfterARestore(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.allSettled("route-1")
	backup := filepath.Join(t.TempDir(), "backup")
	succeeds(t, "Backed up", "backup", backup, "--data", c.Dir)
	c.Kill()
	check(t, os.RemoveAll(c.Dir))
	before := catalog.Revision(time.Now().UnixMicro())
	succeeds(t, "", "restore", backup, "--data", c.Dir)
	check(t, c.Restart(deadline(t)))

	shards := must(remote.Dial(must(datadir.ReadCard(c.Dir)).Store))
	defer shards.Close()
	eventually(t, "the route's entry is newer than any that the old cluster has", func() bool {
		entries, _ := catalog.NewCopies(shards).Load(t.Context(), 0)
		return len(entries) == 1 && entries[0].Revision > before
	})
}
