package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bugs K113 and OP12. With no keeper, nothing else tells the shards' copies of the catalog's changes.
func TestABackupHasARouteThatHasYetToServe(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--random-kills", "0")
	c.settled("$catalog")
	c.keepDead("keeper-0")
	check(t, c.admin("PUT", "/v1/routes/late", nil, nil))
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	succeeds(t, "Backed up", "backup", backup, "--data", c.Dir)
	succeeds(t, "", "restore", backup, "--data", dir)
	restored := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "1"}})
	check(t, restored.WaitReady(deadline(t)))
	if err := restored.admin("GET", "/v1/routes/late", nil, nil); err != nil {
		t.Fatalf("the backup lacks the route: %v", err)
	}
	restored.seatIsFree("late")
}
