package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// gatewayURL serves an empty route-1 until ctx is done.
func gatewayURL(ctx context.Context) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	c := ledgertest.New("route-1")
	go gateway.New(api.Endpoints, gateway.Backend{GroupClient: c, Catalog: c, Ready: c.Ready}, auth.Security{}, gateway.Limits{}).Serve(ctx, l)
	return "http://" + l.Addr().String()
}

// nobody is an address at which nothing listens.
const nobody = "127.0.0.1:1"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Every other answer is lost after its call has taken effect, and one of the
// gateways is down.
func TestLostAnswersTakeEffectOnce(t *testing.T) {
	ctx := t.Context()
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(gatewayURL(ctx))))
	var calls atomic.Int64
	lossy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := calls.Add(1)
		if n%2 == 0 {
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		if n%4 == 1 {
			panic(http.ErrAbortHandler)
		}
		http.Error(w, "<html>", http.StatusBadGateway)
	}))
	defer lossy.Close()
	c := must(client.New(client.Config{Gateways: []string{nobody, lossy.URL}}))
	defer c.Close()

	s := c.Route("route-1").Sailing("s")
	must(s.Open(ctx, 5))
	first := must(s.Hold(ctx, client.Hold{Count: 2, Customer: "a", TTL: time.Second}))
	second := must(s.Hold(ctx, client.Hold{Count: 2, Customer: "b"}))
	if b := must(s.Extend(ctx, first.Name, time.Hour)); b.ExpiresAt.Time().Sub(b.At.Time()) != time.Hour {
		t.Errorf("extended to %+v", b)
	}
	must(s.Sell(ctx, first.Name))
	if m := must(s.Seats(ctx)); m.Map != "SSHH." {
		t.Errorf("the map is %s", m.Map)
	}
	_, err := s.Refund(ctx, second.Name)
	_, undecided := errors.AsType[*client.UndecidedError](err)
	if p, _ := errors.AsType[*client.Problem](err); undecided || !errors.Is(err, client.ErrWrongState) || p.State != client.Held {
		t.Errorf("refunding a hold: %v", err)
	}
	must(s.Release(ctx, second.Name))
	must(s.Retire(ctx))

	var ops []string
	for e, err := range c.Route("route-1").Log(ctx, 1) {
		ops = append(ops, must(e, err).Op)
	}
	if got := strings.Join(ops, " "); got != "open hold hold extend sell refund release retire" {
		t.Errorf("the log is: %s", got)
	}
}

// A script answers with each of its statuses in turn, and then the last for ever.
type script []int

func (s *script) RoundTrip(*http.Request) (*http.Response, error) {
	status := (*s)[0]
	if len(*s) > 1 {
		*s = (*s)[1:]
	}
	body := map[int]string{
		201: `{"index":7}`, 401: `{"code":"unauthorized"}`, 409: `{"code":"sailing_exists","index":7}`, 410: `{"code":"sailing_retired"}`,
		422: `{"code":"key_reused"}`, 200: `{}`,
	}[status]
	if status == 0 {
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Retry-After": {"1"}}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestWhatIsUndecided(t *testing.T) {
	for _, tc := range []struct {
		script    script
		want      error
		undecided bool
		least     time.Duration
	}{
		{script{429, 503, 201}, nil, false, 2 * time.Second},
		{script{504, 409}, client.ErrSailingExists, false, time.Second},
		{script{0, 401}, client.ErrUnauthorized, false, 0},
		{script{504, 401}, client.ErrUnauthorized, true, 0},
		{script{410}, client.ErrSailingRetired, true, 0},
		{script{504, 410}, client.ErrSailingRetired, true, 0},
		{script{0}, context.DeadlineExceeded, false, 30 * time.Second},
		{script{429, 0}, context.DeadlineExceeded, true, 30 * time.Second},
		{script{504, 422}, client.ErrKeyReused, false, time.Second},
		{script{408}, client.Code(""), true, 0},                         // a proxy's refusal
		{script{200}, context.DeadlineExceeded, true, 30 * time.Second}, // and its success
	} {
		for _, options := range [][]client.Option{nil, {client.WithKey("k")}} {
			// The caller's own key may have been tried before, so only the route can settle it.
			settled := tc.want == nil || tc.want == client.ErrSailingExists || tc.want == client.ErrKeyReused
			ownKey := options != nil
			want := tc.undecided || ownKey && !settled
			t.Run(fmt.Sprint(tc.script, ownKey), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := must(client.New(client.Config{Gateways: []string{"g"}, HTTP: &http.Client{Transport: new(tc.script)}}))
					start := time.Now()
					_, err := c.Route("r").Sailing("s").Open(t.Context(), 5, options...)
					u, undecided := errors.AsType[*client.UndecidedError](err)
					if !errors.Is(err, tc.want) || undecided != want || undecided && (u.Key == "k") != ownKey || time.Since(start) < tc.least {
						t.Errorf("after %v: %v", time.Since(start), err)
					}
				})
			})
		}
	}
}

// A gateway passes a write on and dies. The caller repeats the write as it was
// told to, while the gateway is still down.
func TestARepeatThatReachesNobodyIsStillUndecided(t *testing.T) {
	ctx := t.Context()
	gateway := gatewayURL(ctx)
	direct := must(client.New(client.Config{Gateways: []string{gateway}})).Route("route-1").Sailing("s")
	must(direct.Open(ctx, 2))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(gateway)))
	first, die := context.WithCancel(ctx)
	dying := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		die()
		panic(http.ErrAbortHandler)
	}))
	defer dying.Close()
	hold := client.Hold{Seats: []int{1}, Customer: "ada"}
	_, err := must(client.New(client.Config{Gateways: []string{dying.URL}})).Route("route-1").Sailing("s").Hold(first, hold)
	u, ok := errors.AsType[*client.UndecidedError](err)
	if !ok {
		t.Fatal(err)
	}

	down := must(client.New(client.Config{Gateways: []string{nobody}, Patience: 100 * time.Millisecond}))
	_, err = down.Route("route-1").Sailing("s").Hold(ctx, hold, client.WithKey(u.Key))
	if _, ok := errors.AsType[*client.UndecidedError](err); !ok {
		t.Errorf("%v, yet the map is %s", err, must(direct.Seats(ctx)).Map)
	}
	must(direct.Hold(ctx, hold, client.WithKey(u.Key)))
}

// A repeater is a group client whose first reply to every request is lost.
type repeater struct{ *ledgertest.Cluster }

func (c repeater) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	c.Cluster.Do(ctx, g, r)
	return c.Cluster.Do(ctx, g, r)
}

func TestARetirementThatTheGatewayRepeatedSucceeds(t *testing.T) {
	l, routes := must(net.Listen("tcp", "127.0.0.1:0")), ledgertest.New("r")
	go gateway.New(api.Endpoints, gateway.Backend{GroupClient: repeater{routes}, Catalog: routes}, auth.Security{}, gateway.Limits{}).Serve(t.Context(), l)
	s := must(client.New(client.Config{Gateways: []string{l.Addr().String()}})).Route("r").Sailing("s")
	must(s.Open(t.Context(), 1))
	if _, err := s.Retire(t.Context()); err != nil {
		t.Error(err)
	}
}

// Followed as a GET, the redirect would bring back a seat map, with an index.
func TestARedirectedWriteIsNotTakenForDone(t *testing.T) {
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			io.WriteString(w, `{"index":7}`)
		} else {
			http.Redirect(w, r, r.URL.Path, http.StatusMovedPermanently)
		}
	}))
	defer front.Close()
	_, err := must(client.New(client.Config{Gateways: []string{front.URL}})).Route("r").Sailing("s").Retire(t.Context())
	if _, ok := errors.AsType[*client.UndecidedError](err); !ok {
		t.Error(err)
	}
}

func TestSailingsSpanPages(t *testing.T) {
	ctx := t.Context()
	c := must(client.New(client.Config{Gateways: []string{gatewayURL(ctx)}}))
	defer c.Close()
	route := c.Route("route-1")
	for i := range 1005 {
		must(route.Sailing(fmt.Sprintf("s%04d", i)).Open(ctx, 1+i))
	}
	next := 2
	for l, err := range route.Sailings(ctx, "s0002") {
		if must(l, err).Name != fmt.Sprintf("s%04d", next) || l.Seats != 1+next {
			t.Fatalf("number %d is %+v", next, l)
		}
		next++
	}
	if next != 1005 {
		t.Errorf("the list ended before number %d", next)
	}
}
