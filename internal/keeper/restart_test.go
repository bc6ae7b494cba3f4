package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

func TestALoneMachinesKeeperCallsNoRollIfNothingRuns(t *testing.T) {
	w := newWorld(t, 4, 2, 1)
	w.launchers[0].Host = "" // the keeper's own
	w.provision()
	first := w.start("keeper")
	w.until("a launch", aliveEvery+health.Doubt/2, func() bool { return len(w.launches) > 0 })
	w.run(5 * time.Second)
	w.wantLaunches(15)

	first.dead = true
	w.start("keeper")
	w.run(5 * time.Second)
	w.wantLaunches(15)
}
