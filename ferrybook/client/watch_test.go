package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// An answerer is a gateway that a function plays.
type answerer func(*http.Request) (status int, body string)

func (a answerer) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := a(r)
	return &http.Response{StatusCode: status, Header: http.Header{"Content-Type": r.Header["Accept"]}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func (a answerer) route(t *testing.T) client.Route {
	c := must(client.New(client.Config{Gateways: []string{nobody}, HTTP: &http.Client{Transport: a}}))
	t.Cleanup(c.Close)
	return c.Route("r")
}

func TestWatchShowsAChangeThatLeavesTheMapAsItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rests := []string{`"pools":{"a":{"free":2}}`, `"pools":{"a":{"free":2}}`, `"pools":{"a":{"free":1}}`, `"pools":{"a":{"free":1}},"cancelled":true`}
		index := 0
		route := answerer(func(r *http.Request) (int, string) {
			if time.Sleep(time.Second); r.Header.Get("Accept") != "" || index == len(rests) {
				return 410, `{"code":"sailing_retired"}`
			}
			index++
			return 200, fmt.Sprintf(`{"index":%d,"map":"..",%s}`, index, rests[index-1])
		}).route(t)
		var seen []uint64
		for m, err := range route.Sailing("s").Watch(t.Context()) {
			if err == nil {
				seen = append(seen, m.Index)
			}
		}
		if fmt.Sprint(seen) != "[1 3 4]" {
			t.Errorf("it is given the maps %v", seen)
		}
	})
}

func TestASlowConsumerOfWatchGetsTheNewestMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		route := answerer(func(r *http.Request) (int, string) {
			if r.Header.Get("Accept") == "" {
				return 410, `{"code":"sailing_retired"}`
			}
			var events strings.Builder
			for i := range 100 {
				fmt.Fprintf(&events, "data: {\"index\":%d,\"map\":\"%[1]d\"}\n\n", i+1)
			}
			return 200, events.String()
		}).route(t)
		var seen []uint64
		var end error
		for m, err := range route.Sailing("s").Watch(t.Context()) {
			if end = err; err == nil {
				seen = append(seen, m.Index)
			}
			time.Sleep(time.Second)
		}
		if len(seen) == 0 || len(seen) > 2 || seen[len(seen)-1] != 100 || !errors.Is(end, client.ErrSailingRetired) {
			t.Errorf("it is given the maps %v, and then %v", seen, end)
		}
	})
}

func TestAForbiddenWriteIsNotUndecided(t *testing.T) {
	for _, code := range []client.Code{"forbidden", "foreign_origin"} {
		route := answerer(func(*http.Request) (int, string) { return 403, fmt.Sprintf(`{"code":%q}`, code) }).route(t)
		_, err := route.Sailing("s").Open(t.Context(), 5)
		if _, undecided := errors.AsType[*client.UndecidedError](err); undecided || !errors.Is(err, code) {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestTheLogIsReadOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries, each = 4000, 5 * time.Millisecond
		link := roundTripper(func(r *http.Request) (*http.Response, error) {
			from, limit := must(strconv.Atoi(r.FormValue("from"))), must(strconv.Atoi(r.FormValue("limit")))
			var listed []string
			for ; from <= entries && len(listed) < limit; from++ {
				listed = append(listed, fmt.Sprintf(`{"index":%d}`, from))
			}
			if time.Sleep(time.Duration(len(listed)) * each); r.Context().Err() != nil {
				return nil, r.Context().Err()
			}
			page := fmt.Sprintf(`{"entries":[%s],"next":%d}`, strings.Join(listed, ","), from)
			return &http.Response{StatusCode: 200, Header: http.Header{"Mayfly-Index": {fmt.Sprint(entries)}, "Mayfly-Lineage": {"l"}}, Body: io.NopCloser(strings.NewReader(page))}, nil
		})
		c := must(client.New(client.Config{Gateways: []string{nobody}, HTTP: &http.Client{Transport: link}}))
		defer c.Close()
		var last uint64
		for e, err := range c.Route("r").Log(t.Context(), 1) {
			if last++; err != nil || e.Index != last {
				t.Fatalf("entry %d is %d: %v", last, e.Index, err)
			}
		}
		if last != entries {
			t.Errorf("it ends at %d", last)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// The gateway is replaced by one with another map, which is of the same cluster or of a restored one.
func TestAWatchEndsAtARestoreAndNotAtARestart(t *testing.T) {
	for next, want := range map[string]error{"first": nil, "restored": client.ErrRewound} {
		var gateways []string
		first, stop := context.WithCancel(t.Context())
		defer stop()
		for i, cluster := range []string{"first", next} {
			l, routes := must(net.Listen("tcp", "127.0.0.1:0")), ledgertest.New("r")
			g := gateway.New(api.Endpoints, gateway.Backend{GroupClient: routes, Catalog: routes, Cluster: cluster}, auth.Security{}, gateway.Limits{})
			go g.Serve([]context.Context{first, t.Context()}[i], l)
			gateways = append(gateways, l.Addr().String())
			must(must(client.New(client.Config{Gateways: gateways[i:]})).Route("r").Sailing("s").Open(t.Context(), 1+i))
		}
		c := must(client.New(client.Config{Gateways: gateways[:1], HTTP: &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			if first.Err() != nil {
				r.URL.Host = gateways[1]
			}
			return http.DefaultTransport.RoundTrip(r)
		})}}))
		defer c.Close()
		for m, err := range c.Route("r").Sailing("s").Watch(t.Context()) {
			if stop(); m.Seats != 1 {
				if !errors.Is(err, want) {
					t.Errorf("in the cluster %q it is given %q, and %v", next, m.Map, err)
				}
				break
			}
		}
	}
}
