package witness

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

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
		"another was opened meanwhile": {false, func(m *machine, _ *running, disk, _ *volume) *volume {
			golden.Must(m.judge(disk.copy()))
			return disk.copy()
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
			if err := r.storeStep(t.Context(), r.firstStep+1, nil); err != nil {
				t.Fatal(err)
			}
			next := c.restart(m, r, disk, old)
			golden.Must(m.judge(next))
			streak := quorum.StreakIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(m.shard.Number))))
			if kept := streak.EndsWith(next.boot) && slices.Contains(streak, disk.boot); kept != c.keeps {
				t.Errorf("that the streak goes on is %v", kept)
			}
		})
	}
}
