package witness

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store/memstore"
)

// forgottenBySeeds returns a restored site in which only the last machine remembers the first shard, and has yet to join.
func forgottenBySeeds(t *testing.T) (site []*machine, real *volume) {
	site, real = newSite(t, fiveAnd(withKeeper)...), newVolume(t)
	site[0].run(real).counts(3)
	powerOff(site...)
	for _, m := range site[:5] {
		m.cfg.Restored = true
		for _, name := range []string{datadir.ProgressFile, datadir.SpareProgressFile} {
			golden.Must(0, os.Remove(filepath.Join(m.dir, name)))
		}
	}
	site[5].joining.Store(true)
	powerOn(site...)
	return site, real
}

// Bug WN1.
func TestAnEmptyDiskWaitsForTheOnlyMachineThatRemembersItsShard(t *testing.T) {
	t.Parallel()
	site, real := forgottenBySeeds(t)
	empty := volumeOf(memstore.New())
	site[0].mirror.Load().started = time.Now().Add(time.Hour)
	site[0].staysDown(empty, "it waits to hear from [m5]")

	site[5].joining.Store(false)
	site[0].run(empty)
	site[0].run(real.copy()).mustBeIntact()
}

// Bug WN1.
func TestADiskThatHasListedNoRecordIsNotTakenForACopys(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]*volume{"it is empty": volumeOf(memstore.New()), "it has just been given one": newVolume(t)} {
		t.Run(name, func(t *testing.T) {
			site, _ := forgottenBySeeds(t)
			remembered := site[5].mirror.Load().recall(0).History
			site[0].mirror.Load().started = time.Now().Add(-joinPatience)
			site[0].mustJudge(disk).counts(1)

			site[5].joining.Store(false)
			r := site[0].run(disk.copy())
			r.mustBeLost()
			if forgotten := r.history.lacks(remembered); len(forgotten) > 0 {
				t.Errorf("the shard has forgotten %v", forgotten)
			}
		})
	}
}
