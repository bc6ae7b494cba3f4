package live_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
)

func TestTheAdminTokenReachesNoCustomer(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "passed ", r.Method, " ", r.URL.Path, " ", r.Header.Get("Authorization"))
	}))
	defer gateway.Close()
	mux := http.NewServeMux()
	live.AddBooking(mux, live.Gateway{Address: gateway.Listener.Addr().String(), Security: auth.Security{Token: "booking"}, Demo: true})

	for call, allowed := range map[string]bool{
		"GET /r/sailings":                                true,
		"GET /r/sailings/morning":                        true,
		"PUT /r/sailings/live-demo-1":                    true,
		"POST /r/sailings/live-demo-1/bookings/b/sell":   true,
		"POST /r/sailings/live-demo-1/bookings/b/refund": true,
		"POST /r/sailings/live-demo-1/bookings/b/change": false,
		"GET /r/log":                                                false,
		"GET /r/sailings/morning/bookings/b":                        false,
		"GET /r/sailings/morning%2Fbookings%2Fb":                    false,
		"PUT /r/sailings/morning":                                   false,
		"DELETE /r/sailings/morning":                                false,
		"POST /r/sailings/morning/bookings":                         false,
		"POST /r/sailings/morning/bookings/b/refund":                false,
		"POST /r%2Fsailings%2Fmorning/sailings/live-demo-/bookings": false,
	} {
		method, path, _ := strings.Cut(call, " ")
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(method, "/v1/live/routes"+path, nil))
		got := w.Body.String()
		if allowed && got != "passed "+method+" /v1/routes"+path+" Bearer booking" || !allowed && strings.HasPrefix(got, "passed") {
			t.Errorf("%s: %s", call, got)
		}
	}
}

func TestThePageBooksNothingOnARealCluster(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a write was passed on") }))
	defer gateway.Close()
	mux := http.NewServeMux()
	live.AddBooking(mux, live.Gateway{Address: gateway.Listener.Addr().String()})
	for path, method := range map[string]string{"": "PUT", "/bookings": "POST", "/bookings/b/sell": "POST"} {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(method, "/v1/live/routes/r/sailings/live-demo-1"+path, nil))
		if w.Code != http.StatusForbidden || !strings.Contains(w.Body.String(), "--demo") {
			t.Errorf("%s %s: %d %s", method, path, w.Code, w.Body)
		}
	}
}

// The page needs no token, and every range would be a part to write.
func TestRangesAreIgnored(t *testing.T) {
	mux := http.NewServeMux()
	live.AddPage(mux)
	r, w := httptest.NewRequest("GET", "/live/style.css", nil), httptest.NewRecorder()
	r.Header.Set("Range", "bytes=0-0,1-1,2-2")
	mux.ServeHTTP(w, r)
	if w.Code != http.StatusOK {
		t.Errorf("status %d, with %s", w.Code, w.Header().Get("Content-Type"))
	}
}

// With an admin token, the page may be at any name.
func TestAGatewayWithNoTokenDoesNotTakeThePageForAnotherSite(t *testing.T) {
	gateway := httptest.NewServer(httpjson.Guard(auth.Security{}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer gateway.Close()
	mux := http.NewServeMux()
	live.AddBooking(mux, live.Gateway{Address: gateway.Listener.Addr().String(), Demo: true})
	r, w := httptest.NewRequest("PUT", "http://admin.test/v1/live/routes/r/sailings/live-demo-1", nil), httptest.NewRecorder()
	r.Header.Set("Origin", "http://admin.test")
	if mux.ServeHTTP(w, r); w.Code != http.StatusOK {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}
