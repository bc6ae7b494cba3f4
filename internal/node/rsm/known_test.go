package rsm_test

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The tests in this file show open bugs. Each also plays its story without the trigger, which must pass.

// The leader dies before any snapshot can cover the command. Tables are 32 KB here.
func TestACommandThatLooksIntoManyTablesIsReplayedInTime(t *testing.T) {
	t.Parallel()
	story := func(lookUps int) error {
		return loneLeader(t, func(w *world) { w.scale = 4 }).replayLookUps(lookUps, recovery)
	}
	if err := story(20); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "XE1", "the replay took", story(700))
}
