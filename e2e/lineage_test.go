package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestARestoreChangesARoutesLineage(t *testing.T) {
	t.Parallel()
	original, backup, restored := t.TempDir(), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	lineageIn := func(dir string) string {
		c := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1", "--random-kills", "0"}})
		check(t, c.WaitReady(deadline(t)))
		lineage := ""
		eventually(t, "a read has a lineage", func() bool {
			resp, err := c.http().Get(c.URL() + "/v1/routes/route-1/sailings/s")
			check(t, err)
			resp.Body.Close()
			lineage = resp.Header.Get("Mayfly-Lineage")
			return lineage != ""
		})
		return lineage
	}
	before := lineageIn(original)
	for _, args := range [][]string{{"backup", backup, "--data", original}, {"restore", backup, "--data", restored}} {
		if out, err := command(t, nil, args...); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	if lineageIn(restored) == before {
		t.Error("a watcher cannot tell that the route has been restored")
	}
}
