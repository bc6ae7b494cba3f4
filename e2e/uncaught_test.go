package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

// This file has the operator's mistakes that nothing catches.

func TestInitFoundsNothingWhileEveryVolumeIsUnmounted(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	c.Kill()
	check(t, errors.Join(os.Rename(c.Dir, c.Dir+".volume"), os.Mkdir(c.Dir, 0o700)))
	var verdict error
	if _, err := command(t, nil, "init", "--data", c.Dir); err == nil {
		check(t, c.Restart(deadline(t)))
		verdict = c.seatIsSoldAgain("route-1")
	}
	knownissue.Expect(t, "K105", "a seat is sold twice", verdict)
}

// Two machines have been restored, and wait for the rest. The other three sell a seat before their turn comes.
func TestOldSeedsSellNothingOnceARestoreHasBegun(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	machines := s.foundAll()
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].allSettled("route-1")
	saved := filepath.Join(s.dir, "backup")
	succeeds(t, "Backed up", "backup", "--data", machines[0].Dir, saved)
	restore := func(from, to int) {
		killAll(machines[from:to])
		for i := from; i < to; i++ {
			check(t, os.Rename(s.data(i), s.data(i)+".old"))
			succeeds(t, "Restored", "restore", saved, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i))
			machines[i] = s.begin(i)
		}
	}
	restore(3, 5)
	machines[4].says("which was not restored")
	machines[0].seatIsFree("route-1")
	restore(0, 3)
	machines[0].found()
	check(t, machines[0].WaitReady(deadline(t)))
	knownissue.Expect(t, "K106", "a seat is sold twice", machines[0].seatIsSoldAgain("route-1"))
}

// The folder is copied for a trial to the same path on another machine, and is given the stopped original's URL.
func TestACopyAtTheSamePathIsRefusedTheOriginalsDatabase(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store", pgtest.New(t).URL)
	c.Kill()
	check(t, os.Rename(c.Dir, c.Dir+".original"))
	copyAll(t, c.Dir+".original", c.Dir)
	check(t, c.Restart(deadline(t)))
	c.seatIsFree("route-1")
	c.Kill()
	mountOver(t, c.Dir, c.Dir+".original", c.Dir+".trial")
	check(t, c.Restart(deadline(t)))
	knownissue.Expect(t, "K107", "seat_taken", c.holdSeat(deadline(t), "route-1", "bob"))
}
