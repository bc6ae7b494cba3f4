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

	"github.com/ferrybook/mayfly/client"
	"github.com/ferrybook/mayfly/internal/ferrytest"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/link"
)

// gatewayURL serves an empty route-1 until ctx is done.
func gatewayURL(ctx context.Context) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	c := ferrytest.New("route-1")
	go gateway.New(gateway.Backend{Courier: c, Catalog: c, Ready: c.Ready}, link.Security{}, gateway.Limits{}).Serve(ctx, l)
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
		{script{410}, client.ErrSailingRetired, false, 0},
		{script{504, 410}, client.ErrSailingRetired, true, 0},
		{script{0}, context.DeadlineExceeded, false, 30 * time.Second},
		{script{429, 0}, context.DeadlineExceeded, true, 30 * time.Second},
	} {
		t.Run(fmt.Sprint(tc.script), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := must(client.New(client.Config{Gateways: []string{"g"}, HTTP: &http.Client{Transport: &tc.script}}))
				start := time.Now()
				_, err := c.Route("r").Sailing("s").Open(t.Context(), 5, client.WithKey("k"))
				u, undecided := errors.AsType[*client.UndecidedError](err)
				if !errors.Is(err, tc.want) || undecided != tc.undecided || undecided && u.Key != "k" || time.Since(start) < tc.least {
					t.Errorf("after %v: %v", time.Since(start), err)
				}
			})
		})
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
