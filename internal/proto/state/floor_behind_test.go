package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A backup is restored twice, the second time on new machines whose clock is a day behind.
func TestAClockThatIsBehindGivesNoIndexAgain(t *testing.T) {
	now := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	first := Date(now.UnixMilli())
	play := func(known ...uint64) error {
		if next := Floor(Date(now.AddDate(0, 0, -1).UnixMilli(), known...)); next <= Floor(first) {
			return fmt.Errorf("it goes on from index %d, and %d has been given out", next, Floor(first))
		}
		return nil
	}
	if err := play(first); err != nil {
		t.Error(err)
	}
	knownissue.Expect(t, "K115", "has been given out", play())
}
