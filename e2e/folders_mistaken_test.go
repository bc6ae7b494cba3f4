package e2e

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Z49 across the upgrade. In each folder of the archive, cb00b65 sold a seat to ada, lost sight of all
// five disks, had that loss accepted, and sold the seat to grace. Both histories have one cluster ID.
func TestRealDisksFromBeforeAnOlderProgramsAcceptanceKeepTheirSale(t *testing.T) {
	t.Parallel()
	archive := must(zip.OpenReader("testdata/accepted-by-mistake.zip"))
	t.Cleanup(func() { archive.Close() })
	for _, name := range []string{"route-made-again", "route-emptied"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, standIns := t.TempDir(), t.TempDir()
			check(t, os.CopyFS(dir, must(fs.Sub(archive, name))))
			c, real := beginIn(t, filepath.Join(dir, "data"), spawn.Options{Flags: asItWas}), filepath.Join(dir, "real")
			check(t, c.WaitReady(deadline(t)))
			c.seatIsTaken("route-1")
			grace := c.sellSeat("route-1", "grace")

			for _, id := range catalogShards {
				c.exchangeDisks(standIns, real, func() {}, id)
				eventually(t, id+" has been judged", func() bool {
					if strings.Contains(c.Output(), "its records count as lost") {
						t.Fatalf("the real disk of %s is being refilled", id)
					}
					return strings.Contains(c.Output(), "before the upgrade")
				})
				c.staysDown(id, "restore --in-place")
			}
			c.replaceCatalog()
			c.mustAcceptLoss("It goes on from the log on", "route-1")
			c.seatIsTaken("route-1")
			c.hasSale("route-1", c.sellSeat("route-1", "ada"), grace)
		})
	}
}

// K117. Nothing remembers the shards' counts, so each real disk is let in, and its list of routes is brought up to date.
func TestTheRoutesFromBeforeAnOlderProgramsAcceptanceCanBeGoneBackTo(t *testing.T) {
	t.Parallel()
	archive := must(zip.OpenReader("testdata/accepted-by-mistake.zip"))
	defer archive.Close()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, must(fs.Sub(archive, "route-made-again"))))
	data := filepath.Join(dir, "data")
	mountReal := func(ids ...string) {
		for _, file := range must(filepath.Glob(filepath.Join(data, "progress*"))) {
			check(t, os.Remove(file))
		}
		for _, id := range ids {
			check(t, os.RemoveAll(filepath.Join(data, id)))
			check(t, os.Rename(filepath.Join(dir, "real", id), filepath.Join(data, id)))
		}
	}
	mountReal(catalogShards[0])
	c := beginIn(t, data, spawn.Options{Flags: asItWas})
	c.says("--earlier-routes")
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
	c.sellSeat("route-1", "grace")
	c.Kill()

	mountReal(catalogShards[1:]...)
	c.restoreInPlace("--earlier-routes")
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
	c.sellSeat("route-1", "ada")
}
