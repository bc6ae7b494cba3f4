package ledger_test

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Bugs BD3 and BM1.
func TestACancellationsPageEndsAmongTheBookingsThatHadEnded(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	p := f.open("r", "s", 5000)
	g := f.Group("r")
	hold := ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: 1000}
	for range 3000 {
		f.try(p, f.keyed(hold))
	}
	g.Advance(2 * time.Second)
	f.try(p, f.keyed(hold))
	f.try(p, f.keyed(ledger.Command{Op: ledger.Cancel}))

	pages, items := 0, 0
	for v, more := (state.View{Kind: state.ViewCommand, Index: g.Read("s", nil).Index}), true; more; pages++ {
		sight, _ := state.DecodeSight(g.Feed(0, v.Encode(), state.MaxHistory).Answer)
		page, _ := state.DecodeChanges(sight.Items)
		items, v.From, more = items+len(page.List), sight.Next, sight.More
	}
	if pages != 2 || items != 2 {
		t.Errorf("the timetable and one booking are %d items, in %d pages", items, pages)
	}
}
