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
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// witnessedBy has every other machine be a witness, and says for how long the shard's `up` has run without a gap.
func (w *watched) witnessedBy(steady time.Duration) {
	w.given.Steady, w.given.Witnesses = steady, nil
	for _, m := range w.given.Others {
		w.given.Witnesses = append(w.given.Witnesses, m.Host)
	}
	w.lookout.follow(time.Now(), *w.given)
}

// pauses has the shard's own clock show a gap.
func (w *watched) pauses() {
	p := &w.lookout.absence.pulse
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat = time.Now().Add(-2 * maxAbsence)
}

// pausesUnawares has only the others' clocks show one.
func (w *watched) pausesUnawares() {
	for i := range w.peers {
		w.peers[i].ahead.Add(int64(2 * maxAbsence))
		w.peers[i].ranOn.Add(int64(2 * maxAbsence))
	}
}

// Bug N4. One machine of five is resumed, and reaches only the two that were cut off while it ran on.
func TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers(t *testing.T) {
	for name, pause := range map[string]func(*watched){"its clock shows it": (*watched).pauses, "only the others' do": (*watched).pausesUnawares} {
		for silent := range 3 {
			watch(t, 4, func(t *testing.T, w *watched) {
				w.witnessedBy(0)
				w.keepsClearing(t, slowPatience)
				for i := range silent {
					w.peers[i].takes(time.Hour)
				}
				pause(w)
				switch clears := w.clears(5 * CountEvery); {
				case silent == 0 && (!clears || w.lookout.absent.Load()):
					t.Errorf("%s: the shard stops, though every witness answers", name)
				case silent > 0 && (clears || !w.lookout.absent.Load()):
					t.Errorf("%s: an old disk serves beside %d silent witnesses", name, silent)
				}
			})
		}
	}
}

func TestWhatIsNoAbsenceStopsNoShard(t *testing.T) {
	for name, befall := range map[string]func(*watched){
		"only the shard's process is paused": (*watched).pauses,
		"one other clock runs ahead":         func(w *watched) { w.peers[3].ahead.Add(int64(time.Hour)); w.peers[3].ranOn.Add(int64(time.Hour)) },
		"every other clock is set forward":   func(w *watched) { w.peers[2].ahead.Add(int64(time.Hour)); w.peers[3].ahead.Add(int64(time.Hour)) },
	} {
		watch(t, 4, func(t *testing.T, w *watched) {
			w.witnessedBy(time.Hour)
			w.keepsClearing(t, slowPatience)
			w.peers[0].takes(time.Hour)
			w.peers[1].takes(time.Hour)
			befall(w)
			if !w.clears(5*CountEvery) || w.lookout.absent.Load() {
				t.Error("the shard stops:", name)
			}
		})
	}
}

func TestAShardThatWasAbsentEndsItsBootAndKeepsItsStreak(t *testing.T) {
	t.Parallel()
	m, disk := newSite(t, fiveAnd()...)[0], newVolume(t)
	m.shard.Memory = golden.Must(os.Create(filepath.Join(t.TempDir(), "memory")))
	defer m.shard.Memory.Close()
	r := m.run(disk)
	r.lookout.absent.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := r.keepCounting(ctx, &r.lease); !errors.Is(err, store.ErrRestarted) {
		t.Fatalf("the shard goes on, with %v", err)
	}
	next := disk.copy()
	m.run(next).mustBeIntact()
	if streak := quorum.StreakIn(golden.Must(next.Read(t.Context(), quorum.StreakQuery(0)))); !slices.Contains(streak, disk.boot) {
		t.Error("its streak has ended, so a pause of two machines beside a dead one would stop every route")
	}
}
