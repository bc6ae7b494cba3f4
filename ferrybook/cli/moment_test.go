package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// Bug BK4.
func TestALocalTimeIsOneInstantOrIsRefused(t *testing.T) {
	for _, c := range []struct{ zone, text, want string }{
		{"Europe/Oslo", "2030-06-01T09:30", "2030-06-01T07:30:00Z"},
		{"Europe/Oslo", "2030-10-27T02:30+01:00", "2030-10-27T01:30:00Z"},
		{"Europe/Oslo", "2030-10-27T02:30", "twice: give 2030-10-27T02:30+02:00 or 2030-10-27T02:30+01:00"},
		{"Europe/Oslo", "2030-10-27T03:00", "2030-10-27T02:00:00Z"},
		{"Europe/Oslo", "2030-03-31T02:00", "go forward to 2030-03-31T03:00+02:00"},
		{"America/New_York", "2030-03-10T02:30:00", "go forward to 2030-03-10T03:00-04:00"},
		{"America/New_York", "2030-03-10T01:59:59", "2030-03-10T06:59:59Z"},
		{"Atlantic/Azores", "2030-03-31", "2030-03-31T01:00:00Z"}, // it has no midnight
		{"Atlantic/Azores", "2030-10-27", "2030-10-27T00:00:00Z"}, // it has two
		{"Pacific/Apia", "2011-12-30", "2011-12-30T10:00:00Z"},    // it was left out
		{"Europe/Oslo", "1970-01-01", "from 1970 on"},
		{"UTC", "noon", "from 1970 on"},
	} {
		zone, err := time.LoadLocation(c.zone)
		if err != nil {
			t.Fatal(err)
		}
		at, err := parseMoment(c.text, zone)
		got := at.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s in %s gives %q, not %q", c.text, c.zone, got, c.want)
		}
	}
}

// Bug BK8.
func TestTheFeedShowsPoolsAndDepartures(t *testing.T) {
	departs := client.Time(1_900_000_000_000)
	got := describeChange(client.Change{Timetable: &client.FeedTimetable{Timetable: client.Timetable{Seats: 60, Pools: client.Amounts{"cabins": 4}, DepartsAt: &departs}}})
	if want := "has 60 seats and cabins=4, departs " + clock(departs); !strings.HasPrefix(got, want) {
		t.Errorf("got %q, not %q", got, want)
	}
}
