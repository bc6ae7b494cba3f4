package sim

import (
	"testing"
	"time"
)

// The first route is busy enough to be split, and a restarted shard calls for the rounds. Each would have a shift of its own.
func TestSleepersShareAShiftWhereThereIsRoomForNoOther(t *testing.T) {
	withSleepers(t, 3, func(p *plan) { p.mostShifts, p.crewCalls = 1, 1 }, func(d dormitory) {
		d.mostWorkers = 5
		var keepBusy func()
		busy := true
		keepBusy = func() {
			if busy {
				d.begin(d.r.operation("s1", readOfSeats), d.gateways[1], func() { d.after(300*ms, keepBusy) })
			}
		}
		keepBusy()
		d.runFor(recovery, nil)
		d.reboot(d.shards[2])
		d.demand("a sleeper's record has rejoined", 2*recovery, d.routes[2].member(3).trusted)
		for range 20 {
			d.holdEverywhere(1500 * ms)
			d.runFor(time.Second, nil)
		}
		busy = false
		d.fallAsleep()
	})
}
