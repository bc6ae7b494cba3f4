package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

// Each shard has its share of the server's connections, which a join changes.
func TestAJoinRestartsNoShardOnPostgreSQL(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, fmt.Sprintf("routes = 0\nstore = %q", pgtest.New(t).URL), "mailboxes = 1"))
	c := s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	c.allSettled()
	pid := c.pidOf("store-0")
	check(t, s.join(5, c).WaitReady(deadline(t)))
	c.awaitMachine(s.host(5), admin.MachineUp)
	succeeds(t, "", "drain", "store-4", "--admin", c.Admin) // which the new shard must serve for
	if !alive(pid) {
		t.Error("store-0 has been restarted")
	}
}

// These are the steps of "The catalog is lost", on a seed that has no cluster file.
func TestAJoinedSeedThatHasLostItsFolderIsRestoredInPlace(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 0", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	joined := s.join(5, c)
	c.awaitMachine(s.host(5), admin.MachineUp)
	succeeds(t, "", "drain", s.host(4), "--admin", c.Admin)
	killAll(machines)
	restore := joined.inPlace("--cluster-id", c.id())
	check(t, errors.Join(os.RemoveAll(joined.Dir), os.Mkdir(joined.Dir, 0o700)))
	succeeds(t, "--join", restore...)
	for i := range 4 {
		succeeds(t, "Restored in place", machines[i].inPlace("--cluster", s.file(), "--machine", s.host(i))...)
	}
	for i := range 4 {
		machines[i] = s.begin(i)
	}
	c = machines[0]
	c.says("has not joined its cluster")
	check(t, joined.BeginAgain())
	c.found()
	check(t, c.WaitReady(deadline(t)))
	c.awaitMachine(s.host(5), admin.MachineUp)
}
