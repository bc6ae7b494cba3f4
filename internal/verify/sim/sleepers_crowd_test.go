package sim

import (
	"testing"
	"time"
)

// With room for 40 routes, three are seated in a second.
func TestACrowdOfSleepersWaitsInLineOnlyBesideABusyRoute(t *testing.T) {
	for _, beside := range []bool{false, true} {
		withSleepersInSeeds(t, 20, 10, func(p *plan) { p.crewCalls, p.mostAwake = 500, 40 }, func(d idleGroups) {
			var keepBusy func()
			busy := beside
			keepBusy = func() {
				if busy {
					d.begin(d.r.operation("s1", readOfSeats), d.gateways[1], func() { d.after(10*ms, keepBusy) })
				}
			}
			keepBusy()
			d.runFor(8*time.Second, nil)
			began, started := d.now, d.started
			var calls []*operation
			for _, r := range d.routes[1:] {
				calls = append(calls, r.operation("s1", hold))
				d.begin(calls[len(calls)-1], d.gateways[0], func() {})
			}
			d.await(5*time.Second, calls)
			took := d.now - began
			d.runFor(time.Second, nil) // a majority answers before the last worker has started
			if busy = false; beside != (took > 2*time.Second) || d.started != started+5 {
				t.Errorf("beside a busy route (%v), the crowd took %v, and %d workers of its own", beside, took, d.started-started)
			}
		})
	}
}
