package witness

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/vmclock"
	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
)

// This file notes that a disk has lost nothing while its shard restarted. No disk can show that, since it may have gone back too.
//
// The machines of its panel may prove it, or its database's server may have run on. And memory cannot go back while its machine runs on. So each
// step is noted there before any answer that it covers leaves. A disk that has the last of them has every confirmed write.

// A keepsake is what one run of a shard leaves for the next.
type keepsake struct {
	Streak quorum.Streak `json:"streak"`
	Step   rollback.Step `json:"step"`
	// Generation changes when the memory itself has gone back, if the hypervisor says so.
	Generation uint64 `json:"generation"`
}

// A memory holds a keepsake. One without a file holds none. It is safe for concurrent use.
type memory struct {
	mu   sync.Mutex
	file *os.File
	kept keepsake
}

// recallStreak returns the streak of a disk that last served under a boot, and has a step. Any boots
// that the memory has after that one confirmed nothing, or else the disk would lack their steps.
func recallStreak(file *os.File, last store.Boot, step rollback.Step) quorum.Streak {
	var k keepsake
	err := json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&k)
	i := slices.Index(k.Streak, last)
	//guard:disk-of-another-run-ends-streak insert if i < 0 { i = len(k.Streak) - 1 }
	//guard:disk-that-lacks-remembered-step-ends-streak step < k.Step => false
	//guard:resumed-memory-ends-streak k.Generation != vmclock.Generation() => false
	if err != nil || step < k.Step || k.Generation != vmclock.Generation() {
		return nil
	}
	return k.Streak[:i+1]
}

// begin has the memory hold the streak of a disk that has a step.
func (m *memory) begin(file *os.File, streak quorum.Streak, step rollback.Step) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.file, m.kept = file, keepsake{streak, step, vmclock.Generation()}
	return m.write()
}

// note must return nil before an answer that waits for a step leaves.
func (m *memory) note(step rollback.Step) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kept.Step = max(m.kept.Step, step)
	return m.write()
}

// forget ends the streak. A shard that others have found behind may have gone back with its memory.
func (m *memory) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kept.Streak = nil
	m.write() // it needs no room that the last did not have
}

func (m *memory) write() error {
	if m.file == nil {
		return nil
	}
	text, _ := json.Marshal(m.kept) // it holds only numbers
	_, err := m.file.WriteAt(text, 0)
	return err
}

// storeStreak tells the rejoins of the streak, if the disk has one. It comes before the shard serves.
func (d *disk) storeStreak(ctx context.Context, found entry, v Verdict) error {
	//guard:disk-that-is-behind-has-no-streak false
	if len(v.Missed) > 0 {
		found = entry{}
	}
	var recalled quorum.Streak
	remembers := d.cfg.Memory != nil && d.cfg.Location() == "" && !d.cfg.NeverGoesBack() // those need no memory
	if remembers {
		recalled = recallStreak(d.cfg.Memory, found.Boot, d.firstStep)
	}
	next, err := d.streaksAfter(ctx, found, recalled, d.spare(found, v))
	if err != nil {
		return err
	}
	_, can := d.judges(found, v)
	proves := can && d.spare(found, v) == 0
	if found.History.Count() > 0 && !d.cfg.NeverGoesBack() {
		d.unproved = &lateProof{found: found, Verdict: v, proves: proves}
	}
	if remembers {
		err = d.memory.begin(d.cfg.Memory, next.Whole, d.firstStep)
	}
	// A streak of one boot says nothing, but has the rejoins read it again.
	if err != nil || len(next.Whole) == 1 && !proves {
		return err
	}
	if err := d.Write(ctx, d.claim, store.Batch{Puts: next.Items()}); err != nil {
		slog.Warn("the shard cannot note that it has lost nothing, so its routes may wait for every other shard", "shard", d.cfg.Number, "err", err)
	}
	return nil
}

// streaksAfter returns those of a disk that last served under an entry, given the streak in memory and what its proof can spare.
func (d *disk) streaksAfter(ctx context.Context, found entry, recalled quorum.Streak, spare int) (next quorum.Streaks, _ error) {
	page, err := d.Read(ctx, quorum.StreakQuery(d.cfg.Number))
	if err != nil {
		return next, err
	}
	stored := quorum.StreaksIn(page)
	//guard:disk-that-is-proved-whole-keeps-its-streak spare > 0 => false
	if (spare > 0 || d.serverRanOn(found)) && len(recalled) < len(stored.Whole.UpTo(found.Boot)) {
		recalled = stored.Whole.UpTo(found.Boot)
	}
	next.Whole = d.shorten(ctx, recalled).With(d.boot)
	// A database can lose a row in ways that no mark shows.
	//guard:only-proof-that-bears-two-makes-disk-sure spare >= quorum.SureSpare => spare > 0
	if _, marks := d.Store.(markingStore); marks && spare >= quorum.SureSpare {
		next.Sure = d.shorten(ctx, stored.Sure.UpTo(found.Boot)).With(d.boot)
	}
	return next, nil
}

// shorten makes room in a full streak, so that a loop of crashes does not push out the boots that records rely on. It keeps the last.
func (d *disk) shorten(ctx context.Context, streak quorum.Streak) quorum.Streak {
	if len(streak) < quorum.MaxStreak {
		return streak
	}
	partitions, err := d.partitions(ctx)
	if err != nil {
		return streak
	}
	needed := map[store.Boot]bool{streak[len(streak)-1]: true}
	for _, p := range partitions {
		for _, boot := range records.ReliesOn(ctx, d, p, streak) {
			needed[boot] = true
		}
	}
	return slices.DeleteFunc(streak, func(boot store.Boot) bool { return !needed[boot] })
}
