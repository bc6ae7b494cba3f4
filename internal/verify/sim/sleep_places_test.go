package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/keeper"
)

// withFewPlaces runs a test on sleepers that send messages, of which only some may be awake.
func withFewPlaces(t *testing.T, routes, places int, test func(idleGroups)) {
	t.Helper()
	withSleepersInSeeds(t, 3, routes, func(p *plan) { p.messages = true }, func(d idleGroups) {
		makeRoomFor := func(places int) {
			d.plan.mostAwake = places
			d.keepers[0].kill()
			d.runFor(recovery, nil)
		}
		makeRoomFor(places)
		test(d)
		makeRoomFor(0) // the last checks call every route at once
	})
}

func allAnswered(ops ...*operation) func() bool {
	return func() bool { return !slices.ContainsFunc(ops, func(op *operation) bool { return !op.answered }) }
}

// Bug BC12. The senders take every place, and their clients never give up.
func TestSendersThatAreCalledLeaveTheirReceiversAPlace(t *testing.T) {
	for _, c := range []struct {
		senders, receivers, places int // receivers of each sender
		within                     time.Duration
	}{{2, 1, 2, 2 * groupclient.Deadline}, {6, 1, 6, 2 * groupclient.Deadline}, {3, 3, 2, time.Minute}, {8, 1, 3, time.Minute}} {
		withFewPlaces(t, c.senders*(1+c.receivers), c.places, func(d idleGroups) {
			var writes []*operation
			for i, from := range d.routes[:c.senders] {
				var command string
				for _, to := range d.routes[c.senders+i*c.receivers:][:c.receivers] {
					command += sendTo(to, to.Name)
				}
				writes = append(writes, d.start(from.post(command)))
			}
			d.demand("every write has its replies", c.within, allAnswered(writes...))
		})
	}
}

// Bug CE1. As with a cancellation, the write is answered at once and a timer sends. Its client then polls, and retries.
func TestSendersThatArePolledLeaveTheirReceiversAPlace(t *testing.T) {
	const senders = 3
	withFewPlaces(t, 2*senders, senders, func(d idleGroups) {
		untold := senders
		for i, from := range d.routes[:senders] {
			to := d.routes[senders+i]
			write, decisions, step := from.post("later"+sendTo(to, "a")[len("send"):]), len(to.decisions), 0
			var ask func()
			ask = func() {
				if len(to.decisions) > decisions {
					untold--
					return
				}
				op := &operation{route: from, Request: write.Request, repeat: true}
				if step++; step%5 != 0 {
					op = from.operation("s1", readOfSeats)
					op.Poll = true
				}
				d.begin(op, d.gateways[0], func() { d.after(200*ms, ask) })
			}
			d.begin(write, d.gateways[0], ask)
		}
		d.demand("every receiver is told", 2*groupclient.Deadline, func() bool { return untold == 0 })
	})
}

// Bug BC9.
func TestRoutesWithAlarmsGiveWayAndKeepTheirAlarms(t *testing.T) {
	withFewPlaces(t, 5, 2, func(d idleGroups) {
		for _, r := range d.routes[1:] {
			d.demand("a sleeper is woken", recovery, allAnswered(d.start(r.post("alarm trouble"))))
		}
		d.runFor(patience, nil)
		d.call(hold, recovery)
		shown := func() bool { return !d.keepers[0].dead && d.keepers[0].summary().Alarms == 4 }
		d.demand("the keeper shows every alarm", recovery, shown)
		d.runFor(recovery, nil)
		d.stayAsleep("an alarm that has given way", 2*patience)
		d.keepers[0].kill()
		d.runFor(recovery, nil)
		d.demand("the next keeper shows them too", recovery, shown)
	})
}

func TestARouteThatFindsNoPlaceIsShownAsDown(t *testing.T) {
	withFewPlaces(t, 2, 1, func(d idleGroups) {
		busy := true
		var keepBusy func()
		keepBusy = func() {
			if busy {
				d.begin(d.r.operation("s1", readOfSeats), d.gateways[1], func() { d.after(300*ms, keepBusy) })
			}
		}
		keepBusy()
		d.runFor(recovery, nil)
		op := d.start(d.routes[1].operation("s1", hold))
		d.runFor(groupclient.Deadline, nil)
		if s := d.keepers[0].summary(); op.answered || s.Down[keeper.NoPlace] != 1 || s.Serving != 1 || s.Ready {
			t.Errorf("answered: %v, with %+v", op.answered, s)
		}
		busy = false
		d.demand("it has the next place", recovery, allAnswered(op))
	})
}
