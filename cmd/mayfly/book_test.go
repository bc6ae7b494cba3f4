package main

import (
	"net"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
)

func TestBookingCommands(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	routes := ledgertest.New("r")
	backend := gateway.Backend{GroupClient: routes, Catalog: routes, Ready: routes.Ready}
	go gateway.New(api.Endpoints, backend, auth.Security{Token: "secret"}, gateway.Limits{}).Serve(t.Context(), l)
	t.Setenv("MAYFLY_GATEWAY", l.Addr().String())
	t.Setenv("MAYFLY_TOKEN", "secret")

	for _, step := range [][2]string{
		{"seats r morning", "mayfly open r morning"},
		{"open r morning --seats 60", "opened morning on r with 60 seats"},
		{"hold r morning --customer ada --seats 12,13", `b2 held: seats 12,13 for "ada"`},
		{"hold r morning --customer bob --key k", `b3 held: seat 1 for "bob"`},
		{"hold r morning --customer bob --key k --json", `"booking":"b3"`},
		{"hold r morning --customer eve --seats 13 --json", `"code":"seat_taken"`},
		{"sell r morning b2", "b2 sold"},
		{"extend r morning b2", "The booking is sold"},
		{"extend r morning b3 --ttl 1h", "b3 held"},
		{"seats r morning", "   1  H......... .SS....... .......... .......... ..........\n  51  ..........\n"},
		{"__complete seats r m", "morning\n"},
		{"__complete sell r morning b", "b2\tseats 12,13\nb3\tseat 1\n"},
		{"refund r morning b2", "b2 refunded"},
		{"release r morning b3", "b3 released"},
		{"booking r morning b3", "b3 released"},
		{"sailings r", "60 seats"},
		{"retire r morning", "retired morning"},
		{"retire r morning", "morning on r is retired"},
		{"sell r morning b2", "may or may not take effect"},
		{"sell r morning b2 --json --key k", `"code":"undecided"`},
		{"sell r morning b2 --key k --gateway 127.0.0.1:1 --timeout 100ms", "again with --key k"},
		{"log r", "refused: seat_taken"},
		{"sell r morning", "sell takes ROUTE SAILING BOOKING"},
		{"seats r morning --gateway 127.0.0.1:1 --timeout 2s", "mayfly up"},
	} {
		if strings.HasPrefix(step[0], "retire") {
			routes.Upgrade() // until here, bookings have version 1's short names
		}
		var out strings.Builder
		root := rootCommand()
		root.SetArgs(strings.Fields(step[0]))
		root.SetOut(&out)
		root.SetErr(&out)
		if err := root.ExecuteContext(t.Context()); err != nil {
			out.WriteString(err.Error())
		}
		if !strings.Contains(out.String(), step[1]) {
			t.Errorf("mayfly %s printed\n%s\nwithout %q", step[0], &out, step[1])
		}
	}
}
