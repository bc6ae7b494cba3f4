package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The keeper of the shifts has a mailbox server of its own, so it hears itself and never stands back.
// Another wakes the route, lets it sleep again, and forgets it when the first is heard once more.
func TestATimerFiresThatWasSetWhileItsKeeperHeardOnlyItself(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.errands, p.keepers = true, 2 }, func(d dormitory) {
		d.runFor(recovery, nil) // for the check that follows falling asleep
		h := d.listeners[group.Shifts.Keeper().Name][0].host
		d.mailCuts = []*cut{{h.place, ^h.place}, {^h.place, h.place}}
		d.askNow(d.setTimer(time.Minute), 0)
		due := d.now + time.Minute
		d.fallAsleep()
		d.mailCuts = nil
		d.demand("the timer fires", due+time.Second-d.now, d.timerHasFired)
	})
}

// The last keeper to be given the option has heard of no keeper without it, and the others have.
func TestRoutesServeWhileTheLastKeeperIsToldToLetThemSleep(t *testing.T) {
	for last := range 2 {
		withSleepers(t, 6, func(p *plan) { p.keepers, p.nodesPerWorker = 2, 1 }, func(d dormitory) {
			for _, idleAfter := range []time.Duration{0, 2 * time.Second} {
				d.plan.idleAfter = idleAfter
				d.keepers[last].kill()
				before := d.elections()
				for range 45 {
					d.holdEverywhere(recovery)
					d.runFor(time.Second, nil)
				}
				if more := d.elections() - before; more > 3*len(d.routes) {
					d.fail(Liveness, "%d elections, after a keeper was given --idle-after %v", more, idleAfter)
				}
			}
			d.fallAsleep()
		})
	}
}
