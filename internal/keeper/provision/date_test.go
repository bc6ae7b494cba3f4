package provision

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An event was dated by a clock that was a year ahead of this one, and the group has since
// given out indexes for a month, as fast as any can.
func TestAClockThatIsBehindGivesNoIndexOutAgain(t *testing.T) {
	ahead := time.Now().AddDate(1, 0, 0).UnixMilli()
	check := func(event string, b bed) {
		t.Helper()
		given := state.Floor(uint64(ahead)) + 20_000*30*24*3600
		if floor := state.Floor(b.inspect().Term()); floor <= given {
			t.Errorf("%s goes on from index %d, and %d has been given out", event, floor, given)
		}
	}

	b := newBed(t, 5)
	inv := b.inspect()
	each(b.Context(), b.shards, []Inventory{inv}, func(p Provisioner, inv Inventory, done func(error)) {
		p.initialize(inv, Record.lost, uint64(ahead), 0, done)
	})
	b.run()
	b.wipe(1, 2, 3)
	b.accept()
	check("an accepted loss after another", b)

	b = newBed(t, 5)
	inv = b.inspect()
	inv.Restored = ahead
	AcceptLoss(b.Context(), b.shards, inv)
	check("an accepted loss after a restore", b)

	b = newBed(t, 5)
	inv = b.inspect()
	inv.Restored, inv.Reborn = ahead, true
	b.create(inv)
	check("a second life after a restore", b)
}
