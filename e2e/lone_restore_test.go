package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// notFounded checks that `up` ends in a restored folder, and says why.
func notFounded(t *testing.T, state, dir, why string, flags ...string) {
	t.Helper()
	out, err := command(t, []string{"XDG_STATE_HOME=" + state}, append([]string{"up", "--data", dir, "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0"}, flags...)...)
	if err == nil || strings.Contains(out, "Founding a new cluster") || !strings.Contains(out, why) || !strings.Contains(out, "mayfly init --data "+dir) {
		t.Fatalf("%v; want %q in:\n%s", err, why, out)
	}
}

func sellsAgain(t *testing.T, state, dir string) cluster {
	t.Helper()
	c := beginIn(t, dir, spawn.Options{StateHome: state, Flags: []string{"--routes", "0", "--random-kills", "0"}})
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	return c
}

// K106.
func TestARestoreOnOneMachineAsksTheBackupsMachines(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	old := s.foundAll()
	check(t, old[0].WaitReady(deadline(t)))
	old[0].allSettled("route-1")
	dir, state, id := t.TempDir(), t.TempDir(), old[0].id()
	saved, trial, restored := filepath.Join(dir, "backup"), filepath.Join(dir, "trial"), filepath.Join(dir, "restored")
	succeeds(t, "Backed up", "backup", "--data", old[0].Dir, saved)

	succeeds(t, "Restored", "restore", saved, "--data", restored)
	notFounded(t, state, restored, "--replace "+id)
	notFounded(t, state, restored, "cluster "+id+" still runs at", "--secret-file", must(datadir.ReadCard(old[0].Dir)).SecretFile)

	succeeds(t, "Restored", "restore", saved, "--data", trial, "--trial")
	sellsAgain(t, state, trial).Kill()

	t.Log("that nothing listens there shows nothing")
	killAll(old)
	notFounded(t, state, restored, "--replace "+id)
	succeeds(t, "founds a new cluster", "init", "--data", restored, "--replace", id)
	sellsAgain(t, state, restored)
}

// K106.
func TestARestoreNoticesASingleMachineOnItsOwnHost(t *testing.T) {
	t.Parallel()
	dir, state := t.TempDir(), t.TempDir()
	old := startWith(t, spawn.Options{StateHome: state, Flags: []string{"--routes", "1"}})
	saved, trial, restored, second := filepath.Join(dir, "backup"), filepath.Join(dir, "trial"), filepath.Join(dir, "restored"), filepath.Join(dir, "second")
	succeeds(t, "Backed up", "backup", "--data", old.Dir, saved)
	id := old.id()
	for _, into := range []string{trial, restored, second} {
		succeeds(t, "Restored", "restore", saved, "--data", into)
	}
	notFounded(t, state, trial, "cluster "+id+" still runs in "+old.Dir)
	succeeds(t, "founds a new cluster", "init", "--data", trial, "--trial")
	sellsAgain(t, state, trial)

	t.Log("neither a move of the folder nor the operator's word hides a cluster that runs")
	check(t, os.Rename(old.Dir, old.Dir+".old"))
	succeeds(t, "founds a new cluster", "init", "--data", restored, "--replace", id)
	notFounded(t, state, restored, "cluster "+id+" still runs in "+old.Dir+".old")

	t.Log("the trial holds up no restore, but a restore holds up another")
	old.Kill()
	notFounded(t, state, second, "cluster "+sellsAgain(t, state, restored).id()+" still runs in "+restored)
	fails(t, "--trial is for a folder that", "init", "--data", filepath.Join(dir, "empty"), "--trial")
}

func TestARestoreNoticesItsWholeFamilyOnItsOwnHost(t *testing.T) {
	t.Parallel()
	dir, service, shell := t.TempDir(), t.TempDir(), t.TempDir()
	old := startWith(t, spawn.Options{StateHome: service, Flags: []string{"--routes", "1"}})
	saved, first, second := filepath.Join(dir, "backup"), filepath.Join(dir, "first"), filepath.Join(dir, "second")
	succeeds(t, "Backed up", "backup", "--data", old.Dir, saved)
	id := old.id()
	for _, into := range []string{first, second} {
		succeeds(t, "Restored", "restore", saved, "--data", into)
	}

	t.Log("bug WE3: the old cluster is a service, which keeps its landmark elsewhere")
	notFounded(t, shell, first, "cluster "+id+" still runs in "+old.Dir)
	old.Kill()

	t.Log("bug WE2: another restore has looked for this one, and has no landmark yet")
	turn := filepath.Join(service, "mayfly", fmt.Sprintf("family-%x", group.Family(id)))
	check(t, os.MkdirAll(turn, 0o700))
	rival := must(datadir.Lock(turn))
	notFounded(t, service, first, "is being founded on this host")
	rival.Unlock()
	check(t, os.Remove(turn)) // another test's child may have the lock for a moment, as it starts

	t.Log("bug WE1: what runs is a restore of a restore")
	check(t, sellsAgain(t, service, first).Stop())
	succeeds(t, "Restored in place", "restore", "--in-place", "--data", first)
	c := beginIn(t, first, spawn.Options{StateHome: service, Flags: []string{"--routes", "0", "--random-kills", "0"}})
	check(t, c.WaitReady(deadline(t)))
	notFounded(t, service, second, "cluster "+c.id()+" still runs in "+first)
}

// K201. Each has landmarks of its own, as a service and its user's shell have, or two hosts.
func TestARestoreOfASingleMachineNeedsALandmarkThatShowsItStopped(t *testing.T) {
	t.Parallel()
	dir, service, shell := t.TempDir(), filepath.Join(t.TempDir(), "state"), t.TempDir()
	old := startWith(t, spawn.Options{StateHome: service, Flags: []string{"--routes", "1"}})
	saved, first, second := filepath.Join(dir, "backup"), filepath.Join(dir, "first"), filepath.Join(dir, "second")
	succeeds(t, "Backed up", "backup", "--data", old.Dir, saved)
	id := old.id()
	for _, into := range []string{first, second} {
		succeeds(t, "Restored", "restore", saved, "--data", into)
	}
	check(t, old.Stop())
	check(t, os.Rename(service, service+".elsewhere"))
	notFounded(t, shell, first, "--replace "+id)

	check(t, os.Rename(service+".elsewhere", service))
	notFounded(t, service, second, "cluster "+sellsAgain(t, shell, first).id()+" still runs in "+first)
}

// Bug WH1.
func TestACopyThatIsRestoredInPlaceNoticesItsOriginal(t *testing.T) {
	t.Parallel()
	service, shell, copied := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	old := startWith(t, spawn.Options{StateHome: service, Flags: []string{"--routes", "1"}})
	check(t, old.Stop())
	copyAll(t, old.Dir, copied)
	id := sellsAgain(t, service, old.Dir).id()
	for range 2 { // as after one that was cut short
		succeeds(t, "Restored in place", "restore", "--in-place", "--data", copied)
		notFounded(t, shell, copied, "cluster "+id+" still runs in "+old.Dir)
	}
}
