package witness

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// stepsUnheard takes a step, and saves it in a folder that no machine reads.
func (r *running) stepsUnheard() {
	golden.Must(0, r.storeStep(r.t.Context(), r.firstStep+1))
	golden.Must(0, r.saveAtHome(r.t.Context(), r.t.TempDir(), standIn{Standing: rollback.Standing{Mark: rollback.Mark{Step: r.firstStep + 1}}}))
}

// No witness hears of the step, so only the memory can show that a disk lacks it.
func TestOnlyADiskThatHasLostNothingKeepsItsStreak(t *testing.T) {
	t.Parallel()
	type restart func(m *machine, r *running, disk, old *volume) *volume
	for name, c := range map[string]struct {
		keeps bool
		restart
	}{
		"the process restarts": {true, func(_ *machine, _ *running, disk, _ *volume) *volume { return disk.copy() }},
		"it does so twice": {true, func(m *machine, _ *running, disk, _ *volume) *volume {
			second := disk.copy()
			m.run(second)
			return second.copy()
		}},
		"the disk lacks the last step": {false, func(_ *machine, _ *running, _, old *volume) *volume { return old }},
		"it lacks a count": {false, func(_ *machine, r *running, disk, _ *volume) *volume {
			defer r.counts(1)
			return disk.copy()
		}},
		// Bug VS1.
		"it crashes again before it has counted": {true, func(m *machine, _ *running, disk, _ *volume) *volume {
			second := disk.copy()
			golden.Must(m.judge(second))
			return second.copy()
		}},
		"another has taken a step meanwhile": {false, func(m *machine, _ *running, disk, _ *volume) *volume {
			another := golden.Must(m.judge(disk.copy()))
			another.stepsUnheard()
			return disk.copy()
		}},
		"it has run under another `up` meanwhile": {false, func(m *machine, _ *running, disk, _ *volume) *volume {
			memory, second := m.shard.Memory, disk.copy()
			m.shard.Memory = nil
			m.run(second)
			m.shard.Memory = memory
			return second.copy()
		}},
		"the machine restarts": {false, func(m *machine, _ *running, disk, _ *volume) *volume {
			m.shard.Memory.Truncate(0)
			return disk.copy()
		}},
		"it is resumed": {false, func(_ *machine, r *running, disk, _ *volume) *volume {
			r.memory.kept.Generation++
			r.memory.write()
			return disk.copy()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, disk := newSite(t, fiveAnd()...)[0], newVolume(t)
			m.shard.Memory = golden.Must(os.Create(filepath.Join(t.TempDir(), "memory")))
			defer m.shard.Memory.Close()
			r := m.run(disk)
			old := disk.copy()
			r.stepsUnheard()
			next := c.restart(m, r, disk, old)
			golden.Must(m.judge(next))
			streak := quorum.StreaksIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(m.shard.Number)))).Whole
			if kept := streak.EndsWith(next.boot) && slices.Contains(streak, disk.boot); kept != c.keeps {
				t.Errorf("that the streak goes on is %v", kept)
			}
		})
	}
}

// Bug VS1.
func TestALoopOfCrashesKeepsTheBootUnderWhichARecordWasTrusted(t *testing.T) {
	t.Parallel()
	m, disk := newSite(t, withAll)[0], newVolume(t)
	m.shard.Memory = golden.Must(os.Create(filepath.Join(t.TempDir(), "memory")))
	defer m.shard.Memory.Close()
	disk.boot = store.Boot(wal.Provisioned) // so the record is trusted under it
	trusted := disk.boot
	for range 2 * quorum.MaxStreak {
		m.run(disk)
		disk = disk.copy()
	}
	m.run(disk)
	streak := quorum.StreaksIn(golden.Must(disk.Read(t.Context(), quorum.StreakQuery(m.shard.Number)))).Whole
	if !streak.EndsWith(disk.boot) || !slices.Contains(streak, trusted) {
		t.Errorf("the streak is %x", streak)
	}
}
