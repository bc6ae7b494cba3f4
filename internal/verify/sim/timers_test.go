package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A state machine learns of an outage only from a timer that is late.
// In a few seeds the route is on so few machines that the write waits for the shards' clocks, and is in no entry.
func TestNoTimerIsStampedWhileItsGroupCannotCommit(t *testing.T) {
	withSleepersInSeeds(t, 25, 1, func(p *plan) { p.errands, p.storeDelay = true, delay.Latency{P50: ms, P99: 2 * ms} }, func(d idleGroups) {
		d.askNow(d.setTimer(800*ms), 0)
		for _, s := range d.shards {
			s.hung = d.now + 1500*ms
		}
		resumes := genesis + (d.now + 1500*ms).Milliseconds()
		write := &operation{route: d.r}
		write.Verb, write.Scope, write.ID, write.Body = mail.Write, errandScope, d.r.nextKey(), fmt.Appendln(nil, "fill", 1, 2)
		d.begin(write, d.gateways[0], func() {})
		d.demand("the timer fires", 5*time.Second, d.timerHasFired)
		for _, e := range d.r.log {
			if e.after.fired != nil && e.after.at < resumes {
				t.Fatalf("a timer has fired %d ms before its group could commit again", resumes-e.after.at)
			}
		}
	})
}

// Bug TI5. So a timer is late only after an outage. Each of these is due before the last has been committed.
func TestTimersAreOnTimeOnASlowStore(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.errands, p.idleAfter = true, 5*time.Second }, func(d idleGroups) {
		set := func(timer int, wait time.Duration) *operation {
			op := d.setTimer(wait)
			op.Body = fmt.Appendln(nil, "fill-later", timer, timer+1, wait.Milliseconds())
			return op
		}
		defer func(usual delay.Latency) { d.plan.storeDelay = usual }(d.plan.storeDelay)
		for call := 50 * ms; call <= 500*ms; call += 50 * ms {
			d.plan.storeDelay = delay.Latency{P50: call, P99: call}
			d.askNow(set(0, time.Hour), 0)
		}
		for timer := range 3 {
			d.begin(set(timer, 3*time.Second+time.Duration(timer)*150*ms), d.gateways[0], func() {})
		}
		d.runFor(8*time.Second, nil)
		seen := map[*firing]bool{}
		for _, e := range d.r.log {
			for f := e.after.fired; f != nil && !seen[f]; f = f.before {
				if seen[f] = true; e.after.at > f.Due+50 {
					t.Errorf("a timer is %d ms late", e.after.at-f.Due)
				}
			}
		}
		if len(seen) < 3 {
			t.Errorf("%d timers have fired", len(seen))
		}
	})
}

// Bug TW1. The timer's entry is so short that the full disks would take it.
func TestNoTimerFiresWhileWritesAreTurnedAway(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.r.latest().machine = errandLedger{}
		s.rerun(errandLedger{}, 1)
		s.openSailing()
		d, set := idleGroups{&service{world: s.world, r: s.r}}, false
		s.begin(d.setTimer(15*time.Second), s.gateways[0], func() { set = true })
		s.must("the timer is set", func() bool { return set })
		var refusals []*barrier
		for _, n := range []group.Node{A, B, C} {
			refusals = append(refusals, s.refuse(refusedWhenFull(s.r.member(n).shard)))
		}
		s.ask(0, "s1", s.longHold())
		s.silence.drop()
		if s.runFor(30*time.Second, d.timerHasFired) {
			t.Fatal("a timer has fired while no client could write")
		}
		for _, b := range refusals {
			b.drop()
		}
		if !s.runFor(recovery, d.timerHasFired) {
			t.Error("with room again, the timer does not fire")
		}
	})
}
