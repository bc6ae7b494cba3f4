package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestAHeadThatComesTooSlowlyIsToldToRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := openHTTP1(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}))
		go io.WriteString(conn, get+put[:20])
		answers, _ := io.ReadAll(conn)
		if _, last, _ := strings.Cut(string(answers), " 503 "); !strings.Contains(last, "Retry-After: 1") || !strings.Contains(last, "X-Request-Id") {
			t.Errorf("%s", answers)
		}
	})
}

func TestAnEmptyLineAfterAPostIsNoRequest(t *testing.T) {
	const post = "POST /v1/routes/r/sailings/s/bookings/b/sell HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\nContent-Length: 2\r\n\r\n{}"
	for _, pieces := range [][]string{{post + "\r\n" + get}, {post + "\r\n", get}, {post, "\r\n", get}} {
		if got := transcript(playPieces(auth.Security{}, pieces...)); strings.Count(got, "no_such_sailing") != 2 {
			t.Errorf("%q gets %s", pieces, got)
		}
	}
}

func TestBothVersionsTakeTheSameHeads(t *testing.T) {
	echo := func(_ *Gateway, w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.PathValue("name")) }
	inBothVersions(t, func(t *testing.T, http2 bool) {
		c := newCaller(t, New([]Endpoint{{Name: "echo", Method: "GET", Path: "/v1/{name}", Serve: echo}}, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), http2)
		for path, headers := range map[string]int{"/v1/a%2Fb|c": 0, "/v1/a%2Fb%7Cc": 250} {
			r, _ := http.NewRequest("GET", c.Base, nil)
			r.URL.Opaque = path
			for i := range headers {
				r.Header.Set(fmt.Sprint("x-", i), strings.Repeat("v", 20))
			}
			resp, err := c.Client.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			if got, _ := io.ReadAll(resp.Body); string(got) != "a/b|c" {
				t.Errorf("%s with %d headers gets %s", path, headers, got)
			}
		}
	})
}

func TestAViewsEventsKeepTheirDistanceAfterASlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		reads := 0
		g := tappedGateway(ledgertest.New("r"), func(r mail.Request, o *state.Outcome) {
			if r.Verb == mail.Read {
				reads++
				o.Lasts = time.Millisecond
				time.Sleep(time.Duration(reads%2) * (viewPace - time.Millisecond))
			}
		})
		r, err := g.Route(t.Context(), "r", g.endpoints[0].Machine)
		if err != nil {
			t.Fatal(err)
		}
		w := r.join(&call{Request: Request{endpoint: g.endpoints[0]}, render: func(out *Reply, _ state.Command, _ state.Outcome) error {
			out.Bytes(200, "text/plain", fmt.Append(nil, reads))
			return nil
		}})
		defer w.leave()
		w.next(t.Context(), 0)
		for range 10 {
			last := time.Now()
			if _, err := w.next(t.Context(), 0); err != nil || time.Since(last) < viewPace {
				t.Fatalf("an event after %v: %v", time.Since(last), err)
			}
		}
	})
}
