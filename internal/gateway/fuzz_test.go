package gateway

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// FuzzAPI requires that whatever is sent, the answer is one that the OpenAPI
// document allows, is no 5xx, and leaves a log that can be read.
func FuzzAPI(f *testing.F) {
	const s = "/v1/routes/r/sailings/s"
	f.Add("PUT", s+"2", "k", `{"seats":9}`)
	f.Add("POST", s+"/bookings", "k", `{"seats":[3,4],"customer":"\u0000é","ttl_ms":100,"details":"\""}`)
	f.Add("POST", s+"/bookings", "hold", `{"count":2,"customer":"c"}`)
	f.Add("POST", s+"/bookings/b2/extend", "k", `{"ttl_ms":700000}`)
	f.Add("POST", s+"/bookings/b2/sell", "k", "")
	f.Add("DELETE", s, "k", "")
	f.Add("GET", s+"/bookings/b%32", "", "")
	f.Add("GET", "/v1/routes/r/sailings?from=a&limit=1", "", "")
	f.Add("GET", "/v1/routes/r/log?from=2&limit=1", "", "")
	f.Fuzz(func(t *testing.T, method, target, key, body string) {
		u, err := url.ParseRequestURI(target)
		if err != nil || u.Query().Has("wait_ms") {
			return
		}
		g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
		send := func(method string, u *url.URL, key, body string) {
			req := httptest.NewRequest("GET", "/", nil)
			req.Method, req.URL, req.Header = method, u, http.Header{"Idempotency-Key": {key}}
			w := record(g, req, body)
			if w.Code >= 500 {
				t.Errorf("%d %s", w.Code, w.Body)
			}
			apitest.Conform(t, req, "", w.Code, w.Header(), w.Body.Bytes())
		}
		send("PUT", &url.URL{Path: s}, "open", `{"seats":9}`)
		send("POST", &url.URL{Path: s + "/bookings"}, "hold", `{"count":2,"customer":"c"}`)
		send(method, u, key, body)
		send("GET", &url.URL{Path: "/v1/routes/r/log"}, "", "")
	})
}
