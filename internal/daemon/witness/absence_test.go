package witness

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// pauses has a process's own clock show a gap, which has just ended.
func (p *pulse) pauses() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = pause{uptime() - 2*rollback.MaxAbsence, uptime()}
}

// Bug N4. The machine is paused beside two dead ones.
func TestAShardThatWasAbsentEndsItsBootAndKeepsItsStreak(t *testing.T) {
	t.Parallel()
	time.Sleep(3*rollback.MaxAbsence - uptime()) // so that `up` can have run through a pause
	site, disk := newSite(t, fiveAnd()...), newVolume(t)
	m := site[0]
	m.shard.Memory = golden.Must(os.Create(filepath.Join(t.TempDir(), "memory")))
	defer m.shard.Memory.Close()
	r := m.run(disk).stepping()
	r.eventuallyAnswers("at first")
	powerOff(site[3:]...)
	r.lookout.pulse.pauses()
	r.eventuallyAnswers("after a pause of only its process")

	r.lookout.pulse.pauses()
	m.mirror.Load().pulse.pauses()
	if r.lease.Renew(time.Now()); r.answers() {
		t.Fatal("an old disk serves")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := r.keepCounting(ctx, &r.lease); !errors.Is(err, store.ErrRestarted) {
		t.Fatalf("the shard goes on, with %v", err)
	}
	next := disk.copy()
	m.run(next).mustBeIntact()
	if streak := quorum.StreaksIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(0)))).Whole; !slices.Contains(streak, disk.boot) {
		t.Error("its streak has ended, so a pause of two machines beside a dead one would stop every route")
	}
}
