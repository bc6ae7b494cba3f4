package ledger_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// largestJourney opens a home and another sailing, and returns legs that have as many pools as may be, all with the longest names.
func largestJourney(f *fleet) (home, away ledger.Place, legs []ledger.Wish) {
	long := func(s string) string { return s + strings.Repeat("-", ledger.MaxName-len(s)) }
	var pools, take ledger.Amounts
	for i := range ledger.MaxPools {
		name := long(fmt.Sprintf("pool%02d", i))
		pools, take = append(pools, ledger.Amount{Pool: name, N: ledger.MaxPoolSize}), append(take, ledger.Amount{Pool: name, N: 1})
	}
	home, away = ledger.Place{Route: long("home"), Sailing: long("s")}, ledger.Place{Route: long("away"), Sailing: long("s")}
	for _, p := range []ledger.Place{home, away} {
		f.Create(p.Route)
		f.expect(p, ledger.Command{Op: ledger.Open, Capacity: 1, Pools: pools}, ledger.OK)
	}
	return home, away, append(slices.Repeat([]ledger.Wish{{Place: home, Take: take}}, ledger.MaxLegs-1), ledger.Wish{Place: away, Take: take})
}

// Bug ZJ2. Such a journey does not fit in the answer to a message.
func TestACancellationReachesTheLargestJourney(t *testing.T) {
	f := newFleet(t)
	home, away, legs := largestJourney(f)
	sold, held := f.sold(legs...), f.expect(home, holdJourney(time.Hour, legs...), ledger.OK).Report.Journeys[0]
	f.expect(away, ledger.Command{Op: ledger.Cancel}, ledger.OK)
	f.expect(away, ledger.Command{Op: ledger.Retire}, ledger.OK)
	if sold, held := f.journey(home, sold.Name), f.journey(home, held.Name); !sold.Broken() || held.State != ledger.Released {
		t.Errorf("a journey has not followed the cancellation: the sold one is broken: %t, and the held one is %v", sold.Broken(), held.State)
	}
}

// A weighing ledger notes the most bytes that one scan has read.
type weighing struct {
	ledger.Ledger
	most *int
}

type weighedTx struct {
	mayfly.Tx
	most *int
}

func (w weighing) Apply(tx mayfly.Tx, command []byte) []byte {
	return w.Ledger.Apply(weighedTx{tx, w.most}, command)
}

func (w weighing) Query(tx mayfly.Tx, query []byte) []byte {
	return w.Ledger.Query(weighedTx{tx, w.most}, query)
}

func (w weighing) Recheck(tx mayfly.Tx, route string) { w.Ledger.Recheck(weighedTx{tx, w.most}, route) }

func (tx weighedTx) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		size := 0
		for key, value := range tx.Tx.Scan(from) {
			size += len(value)
			if *tx.most = max(*tx.most, size); !yield(key, value) {
				return
			}
		}
	}
}

// Bug ZJ4. A call may read 32 MiB, which is about 3,500 of these. That many take a minute to make.
func TestRechecksAndListsReadLargeJourneysAFewAtATime(t *testing.T) {
	f, most := newFleet(t), 0
	f.Release, _ = state.Describe(weighing{most: &most})
	home, away, legs := largestJourney(f)
	before := f.Backup(away.Route)
	oldest := f.sold(wish(home, 1), wish(away, 1))
	for i := range legs {
		legs[i].Route = "nowhere"
	}
	hold := holdJourney(time.Hour, legs...)
	for range 300 {
		f.expect(home, hold, ledger.LegRefused)
	}
	f.Restore(before)
	if b := f.leg(oldest.Legs[1]); b.State != ledger.Sold {
		t.Errorf("the leg has not taken its seat again, and is %v", b.State)
	}
	for c, more := (ledger.Command{Op: ledger.ListJourneys, Count: ledger.MaxListed, OnlyBroken: true}), true; more; more = c.From != "" {
		a, _ := f.read(home, c)
		if c.From = a.Report.Next; len(a.Report.Journeys) > 0 {
			t.Errorf("%s is broken", a.Report.Journeys[0].Name)
		}
	}
	if most == 0 || most > 2<<20 {
		t.Errorf("one call has read %d bytes of journeys", most)
	}
}
