package keeper

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A keeper learns of a sleeper's timers only when it checks its records.
func TestANewKeeperLearnsOfEverySleepersTimersInTime(t *testing.T) {
	t.Parallel()
	story := func(sleepers int) error {
		w := newWorld(t, 0, 100, 5)
		k := w.start("keeper")
		k.opt.IdleAfter, k.opt.CrewSize, k.sleeps = time.Minute, 100, true
		w.addGroups(sleepers, 100)
		k.list()
		for range 100 {
			if w.run(50 * time.Millisecond); k.idleGroups != nil {
				k.idleGroups.rounds.visits = nil // these fake records do not say that they sleep
			}
		}
		if left := len(k.idleGroups.rounds.queued); left > 0 {
			return fmt.Errorf("after 5 s, it has read no record of %d sleepers", left)
		}
		return nil
	}
	if err := story(2000); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "K136", "it has read no record", story(15_000))
}
