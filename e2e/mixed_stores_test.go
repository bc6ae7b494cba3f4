package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

func TestAMachineWithAnotherKindOfStoreIsNotAdmitted(t *testing.T) {
	t.Parallel()
	url := pgtest.New(t).URL
	s := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1"))
	c := s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	joiner := s.join(5, c, "--store", url)
	eventually(t, "it is refused", func() bool { return strings.Contains(joiner.Output(), "its --store is postgres") })
	joiner.Kill()
	if listed := c.machine(s.host(5)); listed.Host != "" {
		t.Errorf("it is listed: %+v", listed)
	}
}

func TestABackupLeavesNoShardsOwnDiskToADatabasesTools(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "0")
	card, dir := must(datadir.ReadCard(c.Dir)), t.TempDir()
	card.Stores[4] = "postgres"
	folder := must(datadir.Lock(dir))
	check(t, folder.WriteCard(card))
	folder.Unlock()
	if _, err := backup.Take(t.Context(), dir, filepath.Join(t.TempDir(), "b"), backup.Options{}); err == nil || !strings.Contains(err.Error(), "store-4 keeps its records on") {
		t.Errorf("the backup ended with %v", err)
	}
}
