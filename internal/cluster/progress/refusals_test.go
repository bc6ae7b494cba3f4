package progress

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store/memstore"
)

// emptyFolders stops some machines, and takes away all that they have witnessed.
func emptyFolders(machines ...*machine) {
	powerOff(machines...)
	for _, m := range machines {
		for _, file := range golden.Must(os.ReadDir(m.dir)) {
			golden.Must(0, os.Remove(filepath.Join(m.dir, file.Name())))
		}
	}
}

// Only two other machines hear of the shard's last run, and they are the two that lose their disks.
func TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunAreLost(t *testing.T) {
	t.Parallel()
	play := func(restarts bool) error {
		site, disk := newSite(t, fiveAnd()...), newVolume(t)
		site[0].run(disk).counts(3)
		powerOff(site[3:]...)
		if restarts {
			disk = disk.copy()
			site[0].run(disk).counts(3)
		}
		powerOff(site[0])
		emptyFolders(site[1:3]...)
		powerOn(site...)
		_, err := site[0].judge(disk.copy())
		return err
	}
	if err := play(false); err != nil {
		t.Error(err)
	}
	knownissue.Expect(t, "XA1", ErrAhead.Error(), play(true))
}

// The power fails before the witness has saved the disk's last count, and a copy that lacks only that count serves for a while.
func TestARealDiskRefillsAfterACopyThatLaggedByOneCount(t *testing.T) {
	t.Parallel()
	play := func(saved bool) error {
		m, real := newSite(t, withAll)[0], newVolume(t)
		r := m.run(real)
		lagging, forget := real.copy(), snapshot(m)
		r.counts(1)
		if powerOff(m); !saved {
			forget()
		}
		powerOn(m)
		m.run(lagging).counts(3)
		back, err := m.judge(real.copy())
		if err == nil && !saved {
			back.counts(1)
			back.mustBeLost()
			m.run(lagging.copy()) // which is let in again
		}
		return err
	}
	if err := play(true); err != nil {
		t.Error(err)
	}
	if err := play(false); err != nil {
		t.Error(err)
	}
}

func TestADiskServesThoughEveryOtherMachineWasReplacedWhileItWasOff(t *testing.T) {
	t.Parallel()
	play := func(replaced int) error {
		site, disk := newSite(t, fiveAnd()...), newVolume(t)
		site[4].run(disk).counts(3)
		powerOff(site[4])
		for _, m := range site[:replaced] {
			emptyFolders(m)
			powerOn(m)
		}
		powerOn(site[4])
		_, err := site[4].judge(disk.copy())
		return err
	}
	if err := play(3); err != nil {
		t.Error(err)
	}
	knownissue.Expect(t, "MV7", ErrAhead.Error(), play(4))
}

// A machine comes back from a trial with its folder and its disk, and two others have lost their folders.
func TestAnEmptyFolderVouchesForNoCopy(t *testing.T) {
	t.Parallel()
	site, disk := newSite(t, fiveAnd()...), newVolume(t)
	site[0].run(disk)
	revert, trial := snapshot(site[1:]...), disk.copy()
	site[0].run(trial)
	revert()
	emptyFolders(site[1:3]...)
	powerOn(site...)
	site[0].staysDown(trial.copy(), ErrAhead.Error())
}

func TestADiskThatHasWrittenSinceItWasCopiedIsRefusedByTheCopy(t *testing.T) {
	copied := restart(nil, 1).at(7)
	trial := restart(copied, 2)
	witnesses := []Witness{{History: trial, Vouches: true}}
	idle := copied.Advance(nil, true)
	if _, err := Judge(idle.at(8), witnesses, true); err == nil {
		t.Error("the original's disk is let in")
	}
	if lacked := trial.lacks(golden.Must(Judge(idle, witnesses, false)).Begin(idle, 3)); len(lacked) > 0 {
		t.Errorf("a disk that had only idled puts the copy behind, by %+v", lacked)
	}
}

// No loss has been accepted, but the runs of format 3 cannot show that.
func TestADiskThatWasReplacedBeforeTheUpgradeRefills(t *testing.T) {
	t.Parallel()
	st := listed{memstore.New()}
	d := &disk{Store: st, lister: st, cfg: shard.Config{Cluster: "ours"}}
	err := d.markLosses(t.Context(), entry{History: History{{Boot: 1, Count: 5}}}, Verdict{Missed: History{{Boot: 2, Count: 9}}})
	knownissue.Expect(t, "K124", errReplaced.Error(), err)
}

// Only two other machines hear of the shard's last run, and their folders go back to before it.
func TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunGoBack(t *testing.T) {
	t.Parallel()
	play := func(goBack int) error {
		site, disk := newSite(t, fiveAnd()...), newVolume(t)
		site[0].run(disk).counts(3)
		revert := snapshot(site[1 : 1+goBack]...)
		powerOff(site[3:]...)
		disk = disk.copy()
		site[0].run(disk).counts(3)
		powerOff(site[:3]...)
		revert()
		powerOn(site...)
		_, err := site[0].judge(disk.copy())
		return err
	}
	if err := play(0); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XA1", ErrAhead.Error(), play(2))
}
