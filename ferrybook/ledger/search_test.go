package ledger_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// openLong opens a sailing with the longest name, and returns that.
func (s *sailing) openLong(t *testing.T, number int, departsAt int64) string {
	name, c := fmt.Sprintf("%064d", number), ledger.Command{Op: ledger.Open, Capacity: 1, Given: ledger.GivenDeparture, DepartsAt: departsAt}
	s.Do(t.Context(), group.Group{Name: "r"}, mail.Request{Verb: mail.Write, Command: state.Command{Scope: name, ID: "open", Body: c.Encode()}})
	return name
}

// Bugs BD5 and BL3. The rows of all these sailings are more than a node lets one call read.
func TestASearchCountsTheExpiredHoldsThatItWalks(t *testing.T) {
	const sailings, holds = 400, 1000
	c := newCabins(t)
	c.do(t, ledger.Command{Op: ledger.Alter, Given: ledger.GivenPools, Pools: amounts("cabins", holds)})
	for range holds {
		c.hold(1, 1000)
	}
	for i := range sailings {
		maps.Copy(c.Values("r", c.openLong(t, i, 1)), c.Values("r", "s"))
	}
	c.Pass(1000)
	w, found := ledger.Wanted{Before: ledger.Undated, Take: amounts("cabins", holds), Limit: ledger.MaxListed}, 0
	for more := true; more; {
		a, _ := c.do(t, ledger.Command{Op: ledger.Search, Wanted: &w})
		if n := len(a.Found.Offers); n == 0 || n > sailings/4 {
			t.Fatalf("a page has %d sailings", n)
		}
		found, w.From, more = found+len(a.Found.Offers), a.Found.Next.Value, a.Found.Next.Given
	}
	if found != sailings {
		t.Errorf("%d sailings are found", found)
	}
}

func TestASearchReadsALongDirectoryInParts(t *testing.T) {
	const sailings = 60_000
	s := newSailing()
	s.Upgrade()
	for i := range sailings {
		s.openLong(t, i, int64(i%100))
	}
	w, found, parts := ledger.Wanted{Before: 1, Limit: ledger.MaxListed}, 0, 0
	for ; parts == 0 || w.Names != ""; parts++ {
		a, _ := s.do(t, ledger.Command{Op: ledger.Search, Wanted: &w})
		found, w.Names = found+len(a.Found.Offers), a.Found.Rest
	}
	if found != sailings/100 || parts != 2 {
		t.Errorf("%d sailings are found in %d parts", found, parts)
	}
}
