package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/store"
)

// retireWithName leaves a customer's name only in the route's history. It returns a test of whether any record still has it.
func (d idleGroups) retireWithName() (stored func() bool) {
	const secret = "a name that must be erased"
	d.call(ledger.Command{Op: ledger.Hold, Count: 1, Customer: secret, TTL: 100}, recovery)
	d.runFor(time.Second, nil)
	d.call(ledger.Command{Op: ledger.Retire}, recovery)
	return func() bool {
		return slices.ContainsFunc(d.r.members, func(m *member) bool {
			return slices.ContainsFunc(m.partition().items, func(it store.Item) bool { return bytes.Contains(it.Value, []byte(secret)) })
		})
	}
}

// The shard does not restart, so its record is trusted throughout.
func TestASleepersRecordCatchesUpAfterItsShardWasCutOff(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.retention = 2 * time.Minute }, func(d idleGroups) {
		stored, h := d.retireWithName(), d.r.member(2).shard.host
		d.fallAsleep()
		d.cuts = []*cut{{h.place, ^h.place}, {^h.place, h.place}}
		d.runFor(3*time.Minute, nil)
		d.fallAsleep()
		d.cuts = nil
		d.demand("the name has left the record that was behind", time.Minute, func() bool { return !stored() })
		d.fallAsleep()
		d.stayAsleep("records that agree", time.Minute)
	})
}

// noteUptime plays the part of a lone machine's `up`.
func (d idleGroups) noteUptime() {
	c := d.gatewayClock()
	c.noted = append(c.noted, vouch.Uptime{Boot: c.bootID(), Reached: c.uptime(d.now)})
}

// Bug A340. Without the note, a read tells as much.
func TestASleeperOnALoneMachineAgesUntilAReboot(t *testing.T) {
	const retention = 15 * time.Minute
	for _, read := range []bool{false, true} {
		withSleepers(t, 1, func(p *plan) { p.machines, p.retention = 1, retention }, func(d idleGroups) {
			stored := d.retireWithName()
			if d.runFor(retention-time.Minute, nil); read {
				d.call(readOfSeats, recovery)
				d.fallAsleep()
			} else {
				d.noteUptime()
			}
			d.rebootClock(d.gatewayClock(), 0)
			d.keepers[0].kill()
			if d.runFor(retention/2, nil); stored() {
				t.Error("the name is still stored")
			}
		})
	}
}

func TestASleepersHoldKeepsTheRestOfItsTimeAcrossAReboot(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.machines = 1 }, func(d idleGroups) {
		c := d.gatewayClock()
		c.noted = []vouch.Uptime{{Boot: 2, Reached: year}}
		began, b := d.now, d.holdFor(5*time.Minute)
		d.fallAsleep()
		d.runFor(3*time.Minute, nil)
		d.noteUptime()
		d.rebootClock(c, 10*time.Minute)
		d.wantAt(d.now, b, ledger.Held) // this wakes it, as the restart of its shards would
		d.wantAt(began+5*time.Minute-3*time.Second, b, ledger.Held)
		d.wantAt(began+5*time.Minute+30*time.Second, b, ledger.Expired)
	})
}
