package main

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A lateSale sells a seat of the sailing just before the first write with the key "last" reaches it.
type lateSale struct {
	*ledgertest.Cluster
	once sync.Once
}

func (l *lateSale) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	write := func(c ledger.Command) ledger.Answer {
		o, _ := l.Cluster.Do(ctx, g, mail.Request{Verb: mail.Write, Command: state.Command{Scope: r.Scope, ID: c.Op.String(), Body: c.Encode()}})
		a, _ := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
		return a
	}
	if r.ID == "last" {
		l.once.Do(func() {
			held := write(ledger.Command{Op: ledger.Hold, Count: 1, Customer: "ada", TTL: ledger.DefaultTTL})
			write(ledger.Command{Op: ledger.Sell, Booking: held.Booking.Name})
		})
	}
	return l.Cluster.Do(ctx, g, r)
}

// Bugs K215 and BE4.
func TestOnlyTheRouteDecidesThatASailingIsEmpty(t *testing.T) {
	for _, command := range []string{"retire", "cancel"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		routes := ledgertest.New("r")
		routes.Upgrade()
		backend := gateway.Backend{GroupClient: &lateSale{Cluster: routes}, Catalog: routes}
		go gateway.New(api.Endpoints, backend, auth.Security{}, gateway.Limits{}).Serve(t.Context(), l)
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
		t.Setenv("MAYFLY_GATEWAY", l.Addr().String())
		t.Setenv("MAYFLY_TOKEN", "")
		for _, step := range [][2]string{
			{"open r s --seats 2", "opened"},
			{command + " r s --key last --json --timeout 50ms --gateway " + silent.Addr().String(), `"code":"undecided"`},
			{command + " r s --key last", "add --yes"},
			{"seats r s", "1 free"},
			{"log r --json", `"code":"has_bookings"`},
		} {
			if got := run(t, step[0]); !strings.Contains(got, step[1]) {
				t.Errorf("mayfly %s printed\n%s\nwithout %q", step[0], got, step[1])
			}
		}
	}
}
