package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// This file has the operator's mistakes that a machine's landmark catches.

// K105.
func TestInitFoundsNothingWhileEveryVolumeIsUnmounted(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	succeeds(t, "", "init", "--data", dir)
	copyAll(t, dir, dir+".unfounded")
	c := beginIn(t, dir, spawn.Options{StateHome: stateHome(), Flags: []string{"--routes", "1"}})
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	id := c.id()
	c.Kill()
	mountOver(t, dir, dir+".unfounded", dir+".volume")
	c.refuses("--replace " + id)
	check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	fails(t, "--replace "+id, "init", "--data", dir)
	c.refuses("holds no cluster")

	succeeds(t, "founds a new cluster", "init", "--data", dir, "--replace", id)
	check(t, c.Restart(deadline(t)))
	c.seatIsFree("route-1")

	t.Log("a folder that is simply deleted needs no such word")
	c.Kill()
	eventually(t, "its processes have ended", func() bool { return len(runningIn(c.PID())) == 0 })
	check(t, os.RemoveAll(dir))
	succeeds(t, "founds a new cluster", "init", "--data", dir)
	check(t, c.Restart(deadline(t)))
}

// K106. Two machines have been restored, and wait for the rest. The other three are asked for a seat before their turn comes.
func TestOldSeedsSellNothingOnceARestoreHasBegun(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	s.state = stateHome()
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
	for _, old := range machines[:3] {
		old.says("a restore has begun")
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if machines[0].holdSeat(brief, "route-1", "eve") == nil {
		t.Fatal("the old cluster sells a seat")
	}
	restore(0, 3)
	machines[0].found()
	check(t, machines[0].WaitReady(deadline(t)))
	machines[0].seatIsFree("route-1")
}

// K107. The folder is copied for a trial to the same path on another machine, and is given the stopped original's URL.
func TestACopyAtTheSamePathIsRefusedTheOriginalsDatabase(t *testing.T) {
	t.Parallel()
	c := startWith(t, spawn.Options{StateHome: t.TempDir(), Flags: []string{"--routes", "1", "--store", pgtest.New(t).URL}})
	c.Kill()
	check(t, os.Rename(c.Dir, c.Dir+".original"))
	copyAll(t, c.Dir+".original", c.Dir)
	c.refuses("the very store that the cluster last ran on", c.Flags...) // with another state directory

	t.Log("on the original's own machine, it has only been moved to another volume")
	check(t, c.Restart(deadline(t)))
	c.seatIsFree("route-1")
}

// K115. The old cluster ran for a day after its backup, and the clock has then gone back.
func TestARestoreIsDatedAfterTheLastClusterOnItsMachine(t *testing.T) {
	t.Parallel()
	c := startWith(t, spawn.Options{StateHome: stateHome(), Flags: []string{"--routes", "1"}})
	c.allSettled("route-1")
	saved, tomorrow := filepath.Join(t.TempDir(), "backup"), time.Now().Add(24*time.Hour)
	succeeds(t, "Backed up", "backup", "--data", c.Dir, saved)
	c.Kill()
	check(t, errors.Join(os.Chtimes(filepath.Join(datadir.Copies(c.Dir), datadir.ProgressFile), tomorrow, tomorrow), os.Rename(c.Dir, c.Dir+".old")))
	succeeds(t, "Restored", "restore", saved, "--data", c.Dir)
	check(t, c.Restart(deadline(t)))
	opened := must(c.client().Route("route-1").Sailing("noon").Open(deadline(t), 10))
	if given := state.Floor(uint64(tomorrow.UnixMilli())); opened.Index <= given {
		t.Errorf("it goes on from index %d, and %d may have been given out", opened.Index, given)
	}
}
