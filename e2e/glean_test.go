package e2e

import (
	"path/filepath"
	"testing"
)

// Bugs OP1 and MV5.
func TestADiskFromBeforeADeletionLosesTheRouteAgain(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--shards", "5")
	c.seatIsFree("route-2")
	g, disk, older := c.group("route-1"), filepath.Join(c.Dir, "store-3"), filepath.Join(t.TempDir(), "older")
	c.Kill()
	copyAll(t, disk, older)
	check(t, c.Restart(deadline(t)))
	check(t, c.admin("DELETE", "/v1/routes/route-1", nil, nil))
	eventually(t, "the route is erased", func() bool { return c.isErased(g) })

	c.Kill()
	mountOver(t, disk, older, filepath.Join(t.TempDir(), "newer"))
	check(t, c.Restart(deadline(t)))
	eventually(t, "it is erased from the older disk", func() bool { return c.isErased(g) })
	c.seatIsTaken("route-2")
}
