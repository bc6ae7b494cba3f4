package gateway

import (
	"net"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
)

// Bookings are the endpoints that most tests here call. They import this package, so bookings_test.go sets them.
var Bookings []Endpoint

func backendOf(c *ledgertest.Cluster) Backend {
	return Backend{GroupClient: c, Catalog: c, Ready: c.Ready}
}

// serve runs g for the length of the test, and returns its address.
func serve(t testing.TB, g *Gateway) string {
	l, err := g.security.Listen("127.0.0.1:0", "h2", "http/1.1")
	if err != nil {
		t.Fatal(err)
	}
	return serveOn(t, g, l)
}

func serveOn(t testing.TB, g *Gateway, l net.Listener) string {
	done := make(chan struct{})
	go func() { g.Serve(t.Context(), l); close(done) }()
	t.Cleanup(func() { <-done })
	return l.Addr().String()
}

func newCaller(t testing.TB, g *Gateway, http2 bool) *apitest.Caller {
	return apitest.NewCaller(t, serve(t, g), http2)
}
