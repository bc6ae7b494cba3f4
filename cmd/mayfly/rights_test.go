package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
)

func TestEachRightIsEnoughForItsCommands(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	routes, security := ledgertest.New("r"), auth.Security{Token: "log"}
	for _, right := range []string{"log", "seats", "sell", "schedule"} {
		security.Tokens += "name=n allow=" + right + " token=" + right + "\n"
	}
	go gateway.New(api.Endpoints, gateway.Backend{GroupClient: routes, Catalog: routes}, security, gateway.Limits{}).Serve(t.Context(), l)
	t.Setenv("MAYFLY_GATEWAY", l.Addr().String())
	for _, step := range [][3]string{
		{"schedule", "open r s", "opened s"}, {"sell", "hold r s --customer ada", "b2 held"}, {"sell", "extend r s b2", "b2 held"},
		{"sell", "sell r s b2", "b2 sold"}, {"sell", "booking r s b2", "b2 sold"}, {"sell", "refund r s b2", "b2 refunded"},
		{"seats", "seats r s", "500 free"}, {"seats", "sailings r", "500 seats"}, {"schedule", "retire r s", "retired s"}, {"log", "log r", "retire"},
	} {
		if strings.HasPrefix(step[1], "retire") {
			routes.Upgrade() // until here, bookings have version 1's short names
		}
		t.Setenv("MAYFLY_TOKEN", step[0])
		if got := run(t, step[1]); !strings.Contains(got, step[2]) {
			t.Errorf("with the right %s, mayfly %s printed %q", step[0], step[1], got)
		}
	}
}

func TestAppendNeedsNoRightToRead(t *testing.T) {
	for _, created := range []int{http.StatusCreated, http.StatusConflict} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Stream-Next-Offset", "after-"+r.Method)
			w.WriteHeader(map[string]int{"GET": http.StatusForbidden, "HEAD": http.StatusForbidden, "PUT": created, "POST": http.StatusOK}[r.Method])
		}))
		defer gateway.Close()
		if got := run(t, "append logs hello --gateway "+gateway.URL); got != "after-POST\n" {
			t.Errorf("if creating gets %d, it prints %q", created, got)
		}
	}
}
