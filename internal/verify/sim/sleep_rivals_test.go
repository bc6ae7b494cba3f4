package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The keeper of the dynamic crews has a mailbox server of its own, so it hears itself and never stands back.
// Another wakes the route, lets it sleep again, and forgets it when the first is heard once more.
func TestATimerFiresThatWasSetWhileItsKeeperHeardOnlyItself(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.errands, p.keepers = true, 2 }, func(d idleGroups) {
		d.runFor(recovery, nil) // for the check that follows falling asleep
		h := d.listeners[group.DynamicCrews.Keeper().Name][0].host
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
		withSleepers(t, 6, func(p *plan) { p.keepers, p.nodesPerWorker = 2, 1 }, func(d idleGroups) {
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

// whileTheKeeperAbstains cuts the keeper of the dynamic crews off from the workers, some time after the first route's last call.
// Another stands in, and finds all routes awake. The test begins as the links are mended. Only the second route is kept busy.
func whileTheKeeperAbstains(t *testing.T, idle time.Duration, test func(idleGroups)) {
	withSleepers(t, 3, func(p *plan) { p.keepers, p.nodesPerWorker, p.idleAfter = 2, 1, 3*time.Second }, func(d idleGroups) {
		var keepBusy func()
		busy := true
		keepBusy = func() {
			if busy {
				d.begin(d.routes[1].operation("s1", readOfSeats), d.gateways[1], func() { d.after(300*ms, keepBusy) })
			}
		}
		keepBusy()
		d.runFor(recovery, nil)
		h := d.listeners[group.DynamicCrews.Keeper().Name][0].host
		d.call(hold, recovery)
		d.runFor(idle, nil)
		d.askNow(d.routes[2].operation("s1", hold), 0)
		for _, l := range d.launchers {
			d.mailCuts = append(d.mailCuts, &cut{h.place, l.host.place}, &cut{l.host.place, h.place})
		}
		d.runFor(3*time.Second, nil)
		d.mailCuts = nil
		test(d)
		busy = false
		d.fallAsleep()
	})
}

// Its order to sleep was lost, so it takes the route's nodes for ones that should have left.
func TestAKeeperThatAbstainsSendsAwayNoNodeOfItsStandIn(t *testing.T) {
	for _, idle := range []time.Duration{2 * time.Second, 2300 * ms, 2600 * ms, 2900 * ms} {
		whileTheKeeperAbstains(t, idle, func(d idleGroups) {
			for range 30 { // until it has the dynamic crews back
				d.call(hold, recovery)
				d.runFor(500*ms, nil)
			}
		})
	}
}

func TestAKeeperThatAbstainsTakesNoSleeperOfItsStandInForDown(t *testing.T) {
	whileTheKeeperAbstains(t, time.Second, func(d idleGroups) {
		d.runFor(recovery, nil)
		for _, k := range d.keepers {
			if s := k.summary(); s.Groups > s.Serving {
				d.fail(Liveness, "%s shows %d routes as down", k, s.Groups-s.Serving)
			}
		}
	})
}
