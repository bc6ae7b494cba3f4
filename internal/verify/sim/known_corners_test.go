package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// What is left of bug K122. The read is answered if no write has come before it.
func TestAReadWaitsForNoWriteThatHasNoRoom(t *testing.T) {
	t.Parallel()
	puts := func(p *packet) bool { return writes(p) && len(p.call.batch.Puts) > 0 }
	for name, fill := range map[string]func(*stage) []*barrier{
		"three shards have no room for a term": func(s *stage) []*barrier {
			return []*barrier{s.refuse(puts, callsTo(s.r.member(C))), s.refuse(puts, callsTo(s.r.member(D))), s.refuse(puts, callsTo(s.r.member(E)))}
		},
		"two are full, and one is dead": func(s *stage) []*barrier {
			return []*barrier{s.refuse(refusedWhenFull(s.r.member(D).shard)), s.refuse(refusedWhenFull(s.r.member(E).shard)), s.bar(callsTo(s.r.member(C)))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.Expect(t, "K122", "no answer in 20s", withAndWithout(t, func(s *stage, write bool) error {
				s.rerun(ledger.Ledger{}, 1)
				s.openSailing()
				for _, b := range fill(s) {
					defer b.drop()
				}
				if write {
					s.ask(0, "s1", s.longHold())
				}
				s.wait(time.Second)
				return s.answersWithin(4*recovery, readSeats)
			}))
		})
	}
}

// What is left of bug TA6. The timer was set while the clock was right.
func TestASleepersTimerFiresThoughItLeftWhileTheOnlyClockWasAhead(t *testing.T) {
	t.Parallel()
	story := func(restarts bool) (err error) {
		withSleepers(t, 1, func(p *plan) { p.errands, p.machines = true, 1 }, func(d idleGroups) {
			c := d.gatewayClock()
			d.keepers[0].host.clock = c
			c.upset(d.now, 1, time.Hour)
			d.askNow(d.setTimer(time.Minute), 0)
			due := d.now + time.Minute
			d.fallAsleep()
			d.runFor(recovery, nil)
			if c.setRight(); restarts {
				d.keepers[0].kill()
			}
			if !d.runFor(due+time.Minute-d.now, d.timerHasFired) {
				err = errors.New("the timer is a minute late")
				d.call(readOfSeats, recovery)
				d.demand("it fires once the route is called", recovery, d.timerHasFired)
			}
		})
		return err
	}
	if err := story(false); err != nil {
		t.Fatal("under one keeper: ", err)
	}
	knownissue.Expect(t, "TA6", "is a minute late", story(true))
}

// What is left of bug TA6. Every machine's clock has been a day ahead, and logged time stays there.
func TestASleepersHistoryAgesWhileItsLoggedTimeIsAhead(t *testing.T) {
	t.Parallel()
	const retention = 15 * time.Minute
	story := func(ahead time.Duration) (err error) {
		withSleepers(t, 1, func(p *plan) { p.machines, p.retention = 5, retention }, func(d idleGroups) {
			for _, l := range d.launchers[:5] {
				l.host.clock.upset(d.now, 1, ahead)
			}
			d.runFor(recovery, nil)
			d.holdFor(time.Second)
			for _, l := range d.launchers {
				l.host.clock.setRight()
			}
			d.runFor(recovery, nil)
			stored := d.retireWithName()
			if d.runFor(2*retention, nil); stored() {
				err = errors.New("the name is still stored")
			}
		})
		return err
	}
	if err := story(0); err != nil {
		t.Fatal("with right clocks: ", err)
	}
	knownissue.Expect(t, "TA6", "is still stored", story(24*time.Hour))
}

// Bug TZ1. The shards are on those two machines as well.
func TestASleepersHoldFromAClusterOfTwoMachinesEndsOnTimeAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, reboots := range []bool{false, true} {
		if err := sleepOnAHoldFromTwoMachines(t, 2, reboots); err != nil {
			t.Errorf("with a reboot (%v): %v", reboots, err)
		}
	}
}

// What is left of bug TZ1. With no reboot, this shows that the route keeps no other from waking.
func TestAHoldInDoubtEndsOnTimeAfterItsRouteHasMadeRoom(t *testing.T) {
	t.Parallel()
	if err := sleepOnAHoldBeside(t, 1, 2, false); err != nil {
		t.Fatal("with no reboot: ", err)
	}
	knownissue.Expect(t, "TZ1", "outlasted its end", sleepOnAHoldBeside(t, 1, 2, true))
}
