package gateway

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// onEveryPath runs a test on the plain path, on net/http's and on that of HTTP/2. Its calls are "METHOD /path", and pairs of headers.
func onEveryPath(t *testing.T, security auth.Security, test func(*testing.T, func(string, ...string) *http.Response)) {
	endpoints := slices.Concat(Bookings, []Endpoint{
		{Name: "served", Method: "GET", Path: "/v1/served", ForPages: true, Serve: func(*Gateway, http.ResponseWriter, *http.Request) {}},
		{Name: "preflight", Method: "OPTIONS", Path: "/v1/served", ForPages: true, Open: true, Serve: func(*Gateway, http.ResponseWriter, *http.Request) {}},
		{Name: "gone", Method: "GET", Path: "/v1/gone", Serve: func(_ *Gateway, w http.ResponseWriter, _ *http.Request) { Refuse(w, &Problem{Status: 410}) }},
	})
	for _, path := range []string{"plain", "net-http", "http2"} {
		t.Run(path, func(t *testing.T) {
			c := newCaller(t, New(endpoints, backendOf(ledgertest.New("r")), security, Limits{}), path == "http2")
			test(t, func(call string, headers ...string) *http.Response {
				method, target, _ := strings.Cut(call, " ")
				var body io.Reader
				if method == "PUT" {
					body = strings.NewReader(`{"seats":5}`)
				}
				r, _ := http.NewRequest(method, c.Base+target, body)
				r.Header.Set("Idempotency-Key", method)
				for pair := range slices.Chunk(headers, 2) {
					r.Header.Set(pair[0], pair[1])
				}
				r.Host, r.Close = r.Header.Get("Host"), path == "net-http"
				if path == "plain" {
					c.Client.CloseIdleConnections() // net/http keeps one that it has been given
				}
				resp, err := c.Client.Do(r)
				if err != nil {
					t.Fatal(err)
				}
				resp.Body.Close()
				return resp
			})
		})
	}
}

func TestWithoutATokenOtherSitesPagesAreRefused(t *testing.T) {
	foreign := [][]string{
		{"Host", "site.test:8080"}, {"Host", "localhost.site.test"}, {"Host", "0.0.0.0:8080"}, {"Host", "[::ffff:7f00:1]:8080"},
		{"Origin", "http://site.test"}, {"Origin", "null"}, {"Sec-Fetch-Site", "cross-site"},
	}
	local := [][]string{
		{}, {"Host", "LocalHost:1"}, {"Host", "[::1]"}, {"Sec-Fetch-Site", "none"}, {"Origin", "http://localhost:5173", "Sec-Fetch-Site", "cross-site"},
	}
	calls := []string{"PUT /v1/routes/r/sailings/s", "GET /v1/routes/r/log", "GET /v1/served"}
	onEveryPath(t, auth.Security{}, func(t *testing.T, do func(string, ...string) *http.Response) {
		for _, headers := range foreign {
			for _, call := range calls {
				if got := do(call, headers...).StatusCode; got != 403 {
					t.Errorf("another site's %s with %q gets %d", call, headers, got)
				}
			}
			if got := do("GET /readyz", headers...).StatusCode; got != 200 {
				t.Errorf("a health check with %q gets %d", headers, got)
			}
		}
		if do("GET /v1/routes/r/sailings/s").StatusCode != 404 {
			t.Error("a refused write took effect")
		}
		for _, headers := range local {
			for _, call := range calls {
				if got := do(call, headers...).StatusCode; got/100 != 2 {
					t.Errorf("%s with %q gets %d", call, headers, got)
				}
			}
		}
	})
	onEveryPath(t, auth.Security{Token: "t"}, func(t *testing.T, do func(string, ...string) *http.Response) {
		for _, headers := range foreign {
			if got := do(calls[1], append(headers, "Authorization", "Bearer t")...).StatusCode; got != 200 {
				t.Errorf("the token with %q gets %d", headers, got)
			}
		}
	})
}

func TestNoAnswerMayBeCached(t *testing.T) {
	onEveryPath(t, auth.Security{}, func(t *testing.T, do func(string, ...string) *http.Response) {
		const s = " /v1/routes/r/sailings/s"
		for _, call := range [][]string{
			{"GET" + s}, {"PUT" + s}, {"GET" + s}, {"GET" + s, "If-None-Match", "*"}, {"GET" + s, "Accept", "text/event-stream"}, {"DELETE" + s}, {"GET" + s},
			{"GET /v1/routes/r/log"}, {"GET /v1/routes/other/log"}, {"GET /readyz"}, {"GET /openapi.json"}, {"GET /nothing"}, {"GET /v1/served"}, {"GET /v1/gone"},
			{"GET" + s, "Long", strings.Repeat("x", 9<<10)},
		} {
			if resp := do(call[0], call[1:]...); !slices.Equal(resp.Header["Cache-Control"], []string{"no-store"}) {
				t.Errorf("%.40q gets %s with Cache-Control %q", call, resp.Status, resp.Header["Cache-Control"])
			}
		}
	})
}

func TestWebPagesNeedATokenOrThisMachine(t *testing.T) {
	for _, token := range []string{"", "t"} {
		onEveryPath(t, auth.Security{Token: token}, func(t *testing.T, do func(string, ...string) *http.Response) {
			for origin, local := range map[string]bool{"http://localhost:5173": true, "https://localhost.example.com": false, "null": false} {
				for _, call := range [][2]string{{"OPTIONS /v1/served"}, {"GET /v1/served", "t"}, {"GET /v1/served", "wrong"}, {"GET /v1/gone", "t"}} {
					resp := do(call[0], "Origin", origin, "Authorization", "Bearer "+call[1])
					if allowed := resp.Header.Get("Access-Control-Allow-Origin") == "*"; allowed != ((local || token != "") && call[0] != "GET /v1/gone") {
						t.Errorf("with the token %q, %s may read the answer to %q: %t", token, origin, call, allowed)
					}
				}
			}
		})
	}
}
