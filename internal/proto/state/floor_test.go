package state

import (
	"testing"
	"time"
)

// Each event knows of the one before, after which indexes were given out for a day, as fast as any group can.
func TestNoClockGivesAnIndexAgainOrOneThatIsTooLarge(t *testing.T) {
	const right = 2027
	for _, years := range [][2]int{{right - 1, right - 1}, {1970, right}, {1970, 1970}, {1900, 1900}, {2230, right}, {2230, 2230}} {
		var date, given uint64 = 0, 1 << 40
		for event := range 500 {
			now := time.Date(years[min(event, 1)], 1, 1, 0, 0, 0, 0, time.UTC).AddDate(0, 0, event).UnixMilli()
			date = Date(now, date)
			if Floor(date) <= given || Floor(date) >= 1<<53 {
				t.Errorf("by clocks in %v, event %d goes on from index %d, and %d has been given out", years, event, Floor(date), given)
				break
			}
			given = Floor(date) + 20_000*24*3600
		}
	}
}

// A snapshot is a day old, and indexes have been given out since, as fast as any group can.
func TestAnEventIsDatedAfterAllThatASnapshotImplies(t *testing.T) {
	const day, rate = 24 * 3600 * 1000, 20
	last := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	for name, c := range map[string]struct{ at, now int64 }{
		"the clock is right":                            {last + 20*day, last + 21*day},
		"it has gone back to just before the last date": {last + 20*day, last - 5000},
		"or to just after it":                           {last + 20*day, last + 5000},
		"it has just passed a date that was put ahead":  {last - day + 34_000_000, last + 34_000_000},
	} {
		index := Floor(uint64(last)) + rate*20*day
		date := Date(c.now, uint64(last), Reached(index, c.at, c.now))
		if given := index + rate*day; Floor(date) <= given {
			t.Errorf("%s: it goes on from index %d, and %d has been given out", name, Floor(date), given)
		}
		if name == "the clock is right" && date != uint64(c.now) {
			t.Errorf("a right clock is overruled: %d", date)
		}
	}
}
