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
