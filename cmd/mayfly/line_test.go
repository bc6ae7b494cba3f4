package main

import (
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// playOnALine runs commands, each with a token that has only one right, and demands something of what each prints.
// B stands for the booking that was last held.
func playOnALine(t *testing.T, steps [][3]string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	routes, security := ledgertest.New("r", "q"), auth.Security{Token: "log"}
	routes.Upgrade()
	for _, right := range []string{"log", "seats", "sell", "schedule"} {
		security.Tokens += "name=n allow=" + right + " token=" + right + "\n"
	}
	go gateway.New(api.Endpoints, gateway.Backend{GroupClient: routes, Catalog: routes}, security, gateway.Limits{}).Serve(t.Context(), l)
	t.Setenv("MAYFLY_GATEWAY", l.Addr().String())
	booking := ""
	for _, step := range steps {
		t.Setenv("MAYFLY_TOKEN", step[0])
		got := run(t, strings.Replace(step[1], " B", " "+booking, 1))
		if !strings.Contains(got, step[2]) {
			t.Errorf("with the right %s, mayfly %s printed\n%s\nwithout %q", step[0], step[1], got, step[2])
		}
		if name := regexp.MustCompile(`^(b\S+) held`).FindStringSubmatch(got); name != nil {
			booking = name[1]
		}
	}
}

func TestADayOnALine(t *testing.T) {
	playOnALine(t, [][3]string{
		{"schedule", "open r noon --seats 8 --pools lane_cm=1000,cabins=2 --departs 2030-06-01T12:00Z --details Ada", "opened noon"},
		{"schedule", "open q dawn --seats 2 --departs 2030-06-01T07:00:00+02:00", "opened dawn"},
		{"schedule", "open q late --departs tomorrow", "such as 2030-06-01"},
		{"schedule", "open q late --pools a=1 --pools a=2", "each pool once"},
		{"seats", "search r,q --from 2030-05-30 --to 2030-06-03", "q  dawn  2 of 2 seats free\n"},
		{"seats", "search r,q --count 4 --take lane_cm=450 --json", `{"route":"r","sailing":"noon","index":1,"at":1800000000000,"departs_at":1906545600000,`},
		{"seats", "search r,q --to 2030-05-30", "no sailing matches"},
		{"seats", "search r,nowhere", "nowhere: no route has this name"},
		{"sell", "hold r noon --customer freight --take lane_cm=500", `held: lane_cm=500 for "freight"`},
		{"sell", "hold r noon --customer =ada --count 3 --take lane_cm=501", "pool_short"},
		{"sell", "hold r noon --customer =ada --count 3 --take lane_cm=450,cabins=1", "seats 1,2,3 and cabins=1,lane_cm=450"},
		{"sell", "sell r noon B", "sold"},
		{"sell", "amend r noon B", "at least one of the flags"},
		{"sell", "amend r noon B --seats 1,2 --if-revision 0", `sold: seats 1,2 and cabins=1,lane_cm=450 for "=ada", revision 1`},
		{"sell", "amend r noon B --no-take --if-revision 0", "changed"},
		{"sell", "amend r noon B --no-seats --no-take", "nothing_left"},
		{"sell", "amend r noon B --take lane_cm=400 --details 007", "seats 1,2 and lane_cm=400"},
		{"schedule", "alter r noon --seats 1", "in_use"},
		{"schedule", "alter r noon --selling false", "alter takes ROUTE SAILING"},
		{"schedule", "alter r noon --selling=false --pools cabins=5", "altered noon"},
		{"seats", "seats r noon", "5 of 5 cabins free, 100 of 1000 lane_cm free\ndeparts 2030-06-0"},
		{"seats", "seats r noon", "details: \"Ada\"\nnot selling"},
		{"sell", "hold r noon --customer ben", "--selling=true"},
		{"log", "bookings r noon --state sold --csv", ",sold,1+2,lane_cm=400,'=ada,'007,2,false,\n"},
		{"log", "bookings r noon --customer freight --json", `"take":{"lane_cm":500}`},
		{"log", "bookings r noon --customer=", "leave it out"},
		{"sell", "bookings r noon", "forbidden"},
		{"schedule", "cancel r noon", "has bookings, so nothing was done"},
		{"schedule", "cancel r noon --yes", "cancelled noon"},
		{"sell", "booking r noon B", "refunded: seats 1,2 and lane_cm=400 for \"=ada\", revision 2, with its cancelled sailing"},
		{"schedule", "retire r noon", "retired noon"},
	})
}

// Bug VA2.
func TestRetireAsksBeforeItDropsASoldBooking(t *testing.T) {
	for _, what := range []string{"--count 1", "--take cabins=1"} {
		playOnALine(t, [][3]string{
			{"schedule", "open r s --pools cabins=2", "opened"},
			{"sell", "hold r s --customer ada --count 1", "held"},
			{"schedule", "retire r s --json", `"code":"holds_live"`},
			{"sell", "release r s B", "released"},
			{"sell", "hold r s --customer ada " + what, "held"},
			{"sell", "sell r s B", "sold"},
			{"schedule", "retire r s", "add --yes"},
			{"sell", "booking r s B", "sold"},
			{"schedule", "retire r s --yes", "retired s"},
			{"schedule", "retire r s", "s on r is retired"},
		})
	}
}
