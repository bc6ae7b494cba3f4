package e2e

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

// ledgerVersion is the one that every route has.
var ledgerVersion = strconv.Itoa(ledger.Ledger{}.LeastVersion())

// wantListedAndAmended demands that a sailing's list accounts for its seat map, whichever release
// made its bookings, and that it can be altered and each of them amended.
func (c cluster) wantListedAndAmended(sailing client.Sailing) {
	t := c.t
	m := must(sailing.Seats(deadline(t)))
	must(sailing.Alter(deadline(t), client.Alteration{Pools: client.Amounts{"bikes": 5}}))
	seats := slices.Repeat([]byte{'.'}, m.Seats)
	for listed, err := range sailing.Bookings(deadline(t), client.Filter{}) {
		check(t, err)
		b := must(sailing.Booking(deadline(t), listed.Name))
		if listed.Place = b.Place; !reflect.DeepEqual(listed, b) || b.Customer == "" {
			t.Errorf("%+v is listed as %+v", b, listed)
		}
		if b.State != client.Held && b.State != client.Sold {
			continue
		}
		for _, seat := range b.Seats {
			seats[seat-1] = strings.ToUpper(string(b.State))[0]
		}
		amended := must(sailing.Amend(deadline(t), b.Name, client.Amendment{Seats: b.Seats[:1]}))
		if b.Place, b.Seats, b.Revision = amended.Place, b.Seats[:1], 1; !reflect.DeepEqual(amended, b) {
			t.Errorf("an amendment gives %+v, not %+v", amended, b)
		}
	}
	if string(seats) != m.Map {
		t.Errorf("the bookings that are listed have the seats %s, and the map is %s", seats, m.Map)
	}
}

func TestTheListHasEveryBookingOnceTheLogIsTrimmed(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--log-retention", "1s")
	route := c.client().Route("route-1")
	sailing := route.Sailing("noon")
	must(sailing.Schedule(deadline(t), client.Timetable{Seats: 40, Pools: client.Amounts{"lane_cm": 9000}}))
	var last client.Booking
	for i := range 12 {
		last = must(sailing.Hold(deadline(t), client.Hold{Count: 2, Take: client.Amounts{"lane_cm": 450}, Customer: "ada", Details: "a car"}))
		if i%3 > 0 {
			must(sailing.Sell(deadline(t), last.Name))
		}
	}
	eventually(t, "the holds have left the log", func() bool {
		for _, err := range route.Log(deadline(t), last.Index) {
			return err != nil && strings.Contains(err.Error(), string(client.ErrLogTrimmed))
		}
		return false
	})
	c.Kill()
	check(t, c.Restart(deadline(t)))
	c.wantListedAndAmended(sailing)
	found := must(c.client().Search(deadline(t), client.Search{Routes: []string{"route-1"}, Take: client.Amounts{"lane_cm": 3600}}))
	if len(found.Sailings) != 1 || found.Sailings[0].Free != 28 || found.Sailings[0].Pools["lane_cm"].Free != 3600 {
		t.Errorf("a search finds %+v", found)
	}
}
