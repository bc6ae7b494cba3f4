package disks

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// aMonthOfIndexes is how many the busiest route gives out in that time.
const aMonthOfIndexes = 20_000 * 30 * 24 * 3600

// An event was dated by a clock that was a year ahead of this one, and the route has since been busy for a month.
func TestAClockThatIsBehindGivesNoIndexOutAgain(t *testing.T) {
	ahead := time.Now().AddDate(1, 0, 0).UnixMilli()
	accept := func(b birth, restored int64) {
		b.check(b.client.Succeed(t.Context(), b.entry("route").Group, 0, catalog.LogEnd{}))
		for range 2 {
			b.check(StepSuccessions(t.Context(), b.client, b.shards, restored, []group.Group{b.entry("route").Group}))
		}
	}
	restore := func(l *lateKeeper) {
		l.birth = l.unfounded()
		_, err := l.found("origin", uint64(ahead))
		l.check(err)
	}
	for event, play := range map[string]func(*lateKeeper){
		"an accepted loss after one that dated the term": func(l *lateKeeper) {
			l.createAYearAhead(l.g)
			for _, shard := range l.g.Shards[:3] {
				l.shards[shard].Store(memstore.New())
			}
			accept(l.birth, 0)
		},
		"an accepted loss after a restore that only the card shows": func(l *lateKeeper) {
			l.swap(nil)
			accept(l.birth, ahead)
		},
		"an accepted loss after a restore": func(l *lateKeeper) {
			restore(l)
			l.g = l.entry("route").Group
			l.swap(nil)
			accept(l.birth, 0)
		},
		"a second life after a restore": func(l *lateKeeper) {
			restore(l)
			l.g = l.entry("route").Group
			l.check(l.client.Advance(t.Context(), catalog.Deleting, l.g))
			l.check(erase(t.Context(), l.client, l.shards, l.g))
			l.check(l.client.Create(t.Context(), "", []string{"route"}, 5))
			_, err := l.provision()
			l.check(err)
		},
	} {
		l := newLateKeeper(t)
		play(l)
		given := max(state.Floor(uint64(ahead)), l.g.Floor) + aMonthOfIndexes
		if e := l.entry("route"); e.Stage != catalog.Live || e.Floor <= given {
			t.Errorf("%s goes on from index %d, and %d has been given out (stage %d)", event, e.Floor, given, e.Stage)
		}
	}
}

func TestARightClockDatesAFounding(t *testing.T) {
	next, _ := newLateKeeper(t).refound()
	if off := time.Since(time.UnixMilli(int64(state.TimeAbove(next.entry("route").Floor)))).Abs(); off > time.Hour {
		t.Errorf("it is dated %v off", off)
	}
}

// Bug YA3. The backup was restored an hour ago too, on machines that are gone. The founder's clock is a day behind the others.
func TestAFounderWhoseClockIsBehindGivesNoIndexOutAgain(t *testing.T) {
	next, now := newLateKeeper(t).unfounded(), time.Now().AddDate(0, 0, 1)
	next.listing.now = now.UnixMilli()
	_, err := next.found("origin", 0)
	next.check(err)
	if floor, given := next.entry("route").Floor, state.Floor(uint64(now.Add(-time.Hour).UnixMilli())); floor <= given {
		t.Errorf("it goes on from index %d, and %d has been given out", floor, given)
	}
}
