package sim

import (
	"testing"
	"time"
)

// Bugs RE7 and K144.
func TestANewKeeperCountsNoRouteThatIsDownAsServing(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.moves = false }, func(d idleGroups) {
		serving := func() bool { return d.keepers[0].summary != nil && d.keepers[0].summary().Serving > 0 }
		d.demand("the sleeper counts as serving", recovery, serving)
		const outage = 20 * time.Second
		for _, n := range d.r.Shards[:3] {
			d.shards[n].down = d.now + outage
		}
		old := d.keepers[0]
		old.kill()
		d.demand("another keeper starts", recovery, func() bool { return d.keepers[0] != old })
		if d.runFor(outage/2, serving) {
			d.fail(Liveness, "the new keeper counts the route as serving")
		}
		d.demand("it counts as serving once its shards are back", outage+recovery, serving)
	})
}

// Bug TL4.
func TestASleeperDoesNotCountAsServingAfterARestartBesideTwoDeadShards(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.moves = false }, func(d idleGroups) {
		d.runFor(recovery, nil)
		for _, n := range d.r.Shards[1:3] {
			d.shards[n].down = d.now + 4*recovery
		}
		d.runFor(2*recovery, nil)
		restarted := d.r.Shard(1)
		before := d.keepers[0].summary().Boots[restarted]
		d.reboot(d.shards[restarted])
		if d.runFor(3*recovery/2, func() bool { s := d.keepers[0].summary(); return s.Boots[restarted] != before && s.Serving > 0 }) {
			d.fail(Liveness, "the keeper has seen the restart, and counts the route as serving")
		}
		d.demand("it counts as serving once its shards are back", 2*recovery, func() bool { return d.keepers[0].summary().Serving > 0 })
	})
}

// Bug MV12.
func TestASleeperIsUncheckedUntilItsRecordHasCaughtUp(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.moves = false }, func(d idleGroups) {
		checked := func() bool { return d.keepers[0].summary().Unchecked == 0 }
		d.runFor(recovery, nil)
		d.reboot(d.shards[d.r.Shard(1)])
		d.demand("the keeper sees the restart", recovery, func() bool { return !checked() })
		d.demand("the sleeper is checked", patience, checked)
		if !d.r.member(1).trusted() {
			d.fail(Liveness, "it counts as checked before its record has caught up")
		}
	})
}
