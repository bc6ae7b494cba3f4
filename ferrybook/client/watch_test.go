package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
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
