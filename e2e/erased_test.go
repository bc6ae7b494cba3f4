package e2e

import (
	"os"
	"path/filepath"
	"testing"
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
