package sim

import (
	"errors"
	"testing"
	"time"
)

// atFullLaunchers runs a test while the first route's dynamic crew has every worker. That is busy enough
// to be split, and a restarted shard calls for the rounds. Each would take another dynamic crew.
func atFullLaunchers(t *testing.T, mostDynamicCrews int, test func(idleGroups)) {
	withSleepers(t, 3, func(p *plan) { p.mostDynamicCrews, p.crewCalls = mostDynamicCrews, 1 }, func(d idleGroups) {
		d.mostWorkers = 5
		var keepBusy func()
		keepBusy = func() {
			if d.mostWorkers > 0 {
				d.begin(d.r.operation("s1", readOfSeats), d.gateways[1], func() { d.after(300*ms, keepBusy) })
			}
		}
		keepBusy()
		d.runFor(recovery, nil)
		d.reboot(d.shards[2])
		test(d)
		d.mostWorkers = 0
		d.fallAsleep()
	})
}

func TestSleepersShareADynamicCrewWhereThereIsRoomForNoOther(t *testing.T) {
	atFullLaunchers(t, 1, func(d idleGroups) {
		d.demand("a sleeper's record has rejoined", 2*recovery, d.routes[2].member(3).trusted)
		for range 20 {
			d.holdEverywhere(1500 * ms)
			d.runFor(time.Second, nil)
		}
	})
}

// Bug A341.
func TestSleepersShareADynamicCrewWhereTheRoomIsNotKnown(t *testing.T) {
	atFullLaunchers(t, 0, func(d idleGroups) {
		err := errors.New("a sleeper does not wake")
		op := d.routes[2].operation("s1", hold)
		d.begin(op, d.gateways[0], func() {})
		if d.runFor(recovery, func() bool { return op.answered }) {
			err = nil
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestSleepersGoOnWakingWhereTheRoomIsNotKnown(t *testing.T) {
	atFullLaunchers(t, 0, func(d idleGroups) {
		d.demand("a sleeper's record has rejoined", 3*recovery, d.routes[2].member(3).trusted)
		for pause := range 12 {
			d.holdEverywhere(recovery)
			d.runFor(time.Duration(pause)*time.Second, nil)
		}
	})
}

// A sleeper that was first given a dynamic crew with no room would wait a second.
func TestWhereTheRoomIsKnownNoSleeperWaitsForARefusal(t *testing.T) {
	atFullLaunchers(t, 1, func(d idleGroups) {
		d.runFor(3*recovery, nil)
		d.holdEverywhere(900 * ms)
	})
}
