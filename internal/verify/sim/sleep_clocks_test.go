package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Bug TA5.
func TestLoggedTimeThatIsAheadRunsOnAcrossSleep(t *testing.T) {
	for _, tc := range []struct {
		machines int
		cut      bool // the leader's machine, since a later leader there could tell how much time has passed
	}{{1, false}, {5, false}, {5, true}} {
		machines := tc.machines
		withSleepers(t, 1, func(p *plan) { p.machines = machines }, func(d idleGroups) {
			for _, l := range d.launchers[:machines] {
				l.host.clock.upset(d.now, 1, time.Hour)
			}
			d.runFor(recovery, nil)
			d.holdFor(time.Second)
			for _, l := range d.launchers {
				l.host.clock.setRight()
			}
			d.runFor(recovery, nil)
			began, short, long := d.now, d.holdFor(time.Minute), d.holdFor(70*time.Second)
			last, cuts := d.r.leader.host.clock, tc.cut
			if machines == 1 {
				d.fallAsleep()
			} else if d.runFor(30*time.Second, d.allAsleep) {
				t.Error("on several machines, the route sleeps while it has holds")
				cuts = true // to show the harm
			}
			for _, l := range d.launchers {
				if h := l.host; cuts && h.clock == last {
					d.cuts = append(d.cuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
				}
			}
			if !tc.cut {
				d.wantAt(began+65*time.Second, short, ledger.Expired)
			}
			if d.wantAt(began+69*time.Second, long, ledger.Held); tc.cut {
				// Another machine goes on from the last entry, and an idle route logs the time every 10 s.
				if d.wantAt(began+75*time.Second, short, ledger.Expired); d.r.leader.host.clock == last {
					t.Error("the cut has not changed the leader's machine")
				}
			}
			d.cuts = nil
			d.runFor(15*time.Second, nil)
			d.fallAsleep()
		})
	}
}

// Bug TA6.
func TestAKeepersWrongClockDelaysNoSleepersTimer(t *testing.T) {
	for name, tc := range map[string]struct {
		keepers               int
		noting, reading, then time.Duration // the clock's error
	}{
		"behind as it starts":      {keepers: 1, reading: -time.Hour},
		"ahead as the route left":  {keepers: 1, noting: time.Hour},
		"behind, and never mended": {keepers: 3, reading: -time.Hour, then: -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			withSleepers(t, 1, func(p *plan) { p.errands, p.keepers = true, tc.keepers }, func(d idleGroups) {
				keeper, c := d.listeners[group.DynamicCrews.Keeper().Name][0], &clock{name: 100, rate: 1, skew: tc.noting}
				keeper.host.clock = c
				d.askNow(d.setTimer(time.Minute), 0)
				due := d.now + time.Minute
				d.fallAsleep()
				d.stayAsleep("a timer that is not yet due", recovery)
				c.skew = tc.reading
				keeper.kill()
				d.runFor(12*time.Second, nil)
				c.skew = tc.then
				d.demand("the timer fires", due+time.Second-d.now, d.timerHasFired)
			})
		})
	}
}

// Bug TA6.
func TestAnOnlyKeeperWhoseClockStaysBehindDelaysNoTimer(t *testing.T) {
	for keepers := 1; keepers <= 2; keepers++ {
		withSleepers(t, 1, func(p *plan) { p.errands, p.catalog, p.keepers = true, true, keepers }, func(d idleGroups) {
			d.askNow(d.setTimer(time.Minute), 0)
			d.fallAsleep()
			keeper := d.listeners[group.DynamicCrews.Keeper().Name][0]
			keeper.host.clock = &clock{name: 100, rate: 1, skew: -time.Minute}
			keeper.kill()
			d.demand("the timer fires", time.Minute, d.timerHasFired)
		})
	}
}

// Bug XB3. Only the first node hears the order to sleep, and the keeper hears of no call.
func TestATimerFiresThatWasSetLongAfterTheOrderToSleep(t *testing.T) {
	withSleepers(t, 1, withErrands, func(d idleGroups) {
		d.call(hold, recovery)
		d.runFor(time.Second, nil)
		// Only node 1 is to hear the order. If the leader slept, an election would have the route woken in a crew that only the keeper could name.
		for d.result.Failure == nil {
			first := d.workers[slices.IndexFunc(d.workers, func(k *instance) bool { return k.Slot.Node == 1 })]
			beside := slices.DeleteFunc(slices.Clone(d.workers), func(k *instance) bool { return k.host != first.host })
			if len(beside) <= 2 && !slices.Contains(beside, d.r.leader) {
				break
			}
			d.r.leader.kill()
			first.kill()
			d.call(hold, recovery)
			d.demand("the crew is whole", recovery, func() bool { return len(d.workers) == 5 })
			d.call(hold, recovery)
			d.runFor(time.Second, nil)
		}
		keeper := d.keepers[0].host.place
		hearing := keeper | d.gateways[0].host.place
		for i := range group.Crew(8) {
			for _, p := range d.listeners[group.Slot{Crew: group.DynamicCrews + 1 + i, Node: 1}.Address().Name] {
				hearing |= p.host.place
			}
		}
		d.mailCuts = []*cut{{keeper, ^hearing}, {d.gateways[0].host.place, keeper}}
		slept := d.result.Paths[pathFallsAsleep]
		d.demand("a node falls asleep", patience, func() bool { return d.result.Paths[pathFallsAsleep] > slept })
		d.runFor(3*time.Second, nil)
		d.askNow(d.setTimer(20*time.Second), 0)
		d.mailCuts = nil
		d.demand("the timer fires", 21*time.Second, d.timerHasFired)
	})
}
