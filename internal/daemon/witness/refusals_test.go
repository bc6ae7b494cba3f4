package witness

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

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
			m.mirror.Load().inherit(t.Context())
		}
		powerOn(site[4])
		_, err := site[4].judge(disk.copy())
		return err
	}
	if err := play(3); err != nil {
		t.Error(err)
	}
	if err := play(4); err != nil {
		t.Error(err)
	}
}

func TestSeedsThatWereReplacedKnowThatAnAbsentMachineHasGoneBack(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd()...)
	old, _ := goBack(site[4], site[4])
	for _, m := range site[:4] {
		emptyFolders(m)
		powerOn(m)
		m.mirror.Load().inherit(t.Context())
	}
	powerOn(site[4])
	site[4].mustJudge(old).mustBeLost()
}

func TestWhatANewSeedInherits(t *testing.T) {
	t.Parallel()
	lags, furthest, trial := History{{Boot: 1, Count: 8, Step: 70}}, History{{Boot: 1, Count: 9}}, History{{Boot: 1, Count: 3, Ended: true}, {Boot: 2, Count: 50}}
	for name, c := range map[string]struct {
		known [4]History // by the other seeds, of which the last has the shard
		want  History
	}{
		"most agree":                      {[4]History{lags, furthest, nil, trial}, History{{Boot: 1, Count: 9, Step: 70}}},
		"one lacks the last run":          {[4]History{trial, trial, {{Boot: 1, Count: 2}}, nil}, trial},
		"one alone knows a later run":     {[4]History{trial, {{Boot: 1, Count: 3}}, {{Boot: 1, Count: 3}}, nil}, nil},
		"one has been in a trial":         {[4]History{lags, furthest, trial, furthest}, nil},
		"one has briefly been in a trial": {[4]History{lags, furthest, {trial[0], {Boot: 2, Count: 4}}, furthest}, nil},
		"only such a one is informed":     {[4]History{nil, nil, trial, trial}, nil},
	} {
		site := newSite(t, fiveAnd()...)
		for i, h := range c.known {
			site[i+1].mirror.Store(NewMirror(site[i+1].cfg, report{4: h}))
		}
		site[0].mirror.Load().inherit(t.Context())
		if n := len(c.want); n > 0 {
			c.want = slices.Clone(c.want)
			c.want[n-1].Inherited = true
		}
		if got := site[0].mirror.Load().recall(4); got.FirstHand || !reflect.DeepEqual(got.History, c.want) {
			t.Errorf("%s: it inherits %+v", name, got)
		}
	}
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

func TestANewSeedInheritsUnasked(t *testing.T) {
	t.Parallel()
	site := newSite(t, fiveAnd()...)
	site[4].run(newVolume(t))
	emptyFolders(site[0], site[4])
	powerOn(site[0])
	mirror, stopped := site[0].mirror.Load(), make(chan struct{})
	go func() { defer close(stopped); mirror.Run(t.Context()) }()
	t.Cleanup(func() { <-stopped })
	for began := time.Now(); recalled(site[0].dir)[4].Count() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("its folder knows nothing of the absent shard")
		}
	}
}
