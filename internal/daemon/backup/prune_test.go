package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A calendar is a series that is pruned after each backup.
type calendar struct {
	keep    time.Duration
	now     time.Time
	taken   int
	partial bool
	all     []Listed
}

func (c *calendar) add(count int, every time.Duration) {
	for range count {
		c.now, c.taken = c.now.Add(every), c.taken+1
		c.all = append(c.all, Listed{Name: fmt.Sprintf("%08d", c.taken), Began: c.now})
		c.prune()
	}
}

func (c *calendar) prune() {
	doomed := outdated(c.all, c.keep, c.now, 0, func(Listed) bool { return !c.partial })
	c.all = slices.DeleteFunc(c.all, func(b Listed) bool { return doomed[b.Name] })
}

func TestALeapOfTheClockOrAnOutageDoesNotEmptyASeries(t *testing.T) {
	const day = 24 * time.Hour
	for _, gap := range []time.Duration{6 * day, 8 * day, 4000 * day} {
		c := calendar{keep: 7 * day, now: time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)}
		c.add(5*24, time.Hour)
		oldest, before := c.all[0], c.now
		c.now = c.now.Add(gap)
		c.prune()
		if c.add(3, time.Hour); c.all[0] != oldest {
			t.Errorf("after a gap of %v, the backups up to %v are gone", gap, c.all[0].Began)
		}
		if c.add(7*24, time.Hour); !c.all[0].Began.After(before) {
			t.Errorf("a backup from before a gap of %v outlasts --keep after it", gap)
		}
	}
}

// Bug TS9.
func TestTwoLeapsInARowDoNotEmptyASeries(t *testing.T) {
	const day = 24 * time.Hour
	c := calendar{keep: 7 * day, now: time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)}
	c.add(5*24, time.Hour)
	oldest := c.all[0]
	c.add(2, 5*day)
	if c.add(3, time.Hour); c.all[0] != oldest {
		t.Errorf("the backups up to %v are gone", c.all[0].Began)
	}
}

// Bug CC7.
func TestALeapOfNearlyAllOfKeepDoesNotEmptyASeries(t *testing.T) {
	for _, keep := range []time.Duration{2 * time.Hour, 24 * time.Hour, 48 * time.Hour} {
		c := calendar{keep: keep, now: time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)}
		c.add(6, 10*time.Minute)
		leap := c.now.Add(keep - time.Minute)
		if c.add(1, keep-time.Minute); len(c.all) != 7 {
			t.Errorf("after a leap of nearly %v, %d of 6 backups are left", keep, len(c.all)-1)
		}
		if c.add(int(keep/(10*time.Minute)), 10*time.Minute); c.all[0].Began.Before(leap) {
			t.Errorf("a backup from before it outlasts a --keep of %v", keep)
		}
	}
}

// Bug TE5.
func TestALeapOfSomeHoursThinsNothingOut(t *testing.T) {
	for _, leap := range []time.Duration{61 * time.Minute, 2 * time.Hour, 14 * time.Hour, 30 * time.Hour} {
		c := calendar{keep: 7 * 24 * time.Hour, now: time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)}
		c.add(20*6, 10*time.Minute)
		before := len(c.all)
		c.now = c.now.Add(leap)
		if c.add(1, 0); len(c.all) != before+1 {
			t.Errorf("after a leap of %v, %d of %d backups are left", leap, len(c.all)-1, before)
		}
		if c.add(48*6, 10*time.Minute); len(c.all) > 4+24+7 {
			t.Errorf("two days after a leap of %v, %d are kept", leap, len(c.all))
		}
	}
}

func TestRareBackupsAgeAsAnyOthers(t *testing.T) {
	const week = 7 * 24 * time.Hour
	c := calendar{keep: 4*week + time.Hour, now: time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)}
	if c.add(10, week); len(c.all) != 5 {
		t.Errorf("%d are kept", len(c.all))
	}
}

// Bug TC4.
func TestASeriesOfPartialBackupsThinsOutAsAnyOther(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)
	whole, partial := calendar{keep: 72 * time.Hour, now: start}, calendar{keep: 72 * time.Hour, now: start, partial: true}
	whole.add(200, 30*time.Minute)
	if partial.add(200, 30*time.Minute); !slices.Equal(whole.all, partial.all) {
		t.Errorf("%d partial backups are kept, and %d whole ones", len(partial.all), len(whole.all))
	}
}

// Bug TC9. The shard's last dump rests on its first, as if it had been down during the second backup.
func TestTheLastBackupBeforeDamageStaysThoughNothingRestsOnIt(t *testing.T) {
	onEachBench(t, func(t *testing.T, b *bench) {
		b.apart = time.Minute // or the third would have the second's name
		b.add()
		b.add()
		away := filepath.Join(t.TempDir(), "away")
		must(t, os.Rename(b.dir(1), away))
		b.add()
		must(t, os.Rename(away, b.dir(1)))
		damaged := dumpPath(b.dir(2), 0)
		good := golden.Must(os.ReadFile(damaged))
		must(t, os.WriteFile(damaged, good[:len(good)-9], 0o600))
		if removed, err := b.remove(t.Context(), 1); removed > 0 || err == nil {
			t.Errorf("pruning has removed %d: %v", removed, err)
		}
		must(t, os.WriteFile(damaged, good, 0o600))
		if removed, err := b.remove(t.Context(), 1); removed != 1 || err != nil {
			t.Errorf("with no damage, it has removed %d: %v", removed, err)
		}
	})
}
