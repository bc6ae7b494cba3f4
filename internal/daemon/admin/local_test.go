package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

func TestAnotherSitesPageCannotUseAnOpenPort(t *testing.T) {
	guarded := Guard(auth.Security{}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, c := range []struct {
		method, host, origin string
		status               int
	}{
		{"POST", "127.0.0.1:8081", "", 200},
		{"POST", "localhost:8081", "http://localhost:8081", 200},
		{"GET", "[::1]:8081", "", 200},
		{"POST", "127.0.0.1:8081", "http://evil.example", 403},
		{"POST", "evil.example:8081", "http://evil.example:8081", 403}, // a rebound name
		{"GET", "evil.example:8081", "", 403},
		{"GET", "127.0.0.1:8081", "http://evil.example", 403},
		{"POST", "localhost:8081", "http://localhost:5173", 403},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, "http://"+c.host+"/v1/signals", nil)
		r.Header.Set("Origin", c.origin)
		if guarded.ServeHTTP(w, r); w.Code != c.status {
			t.Errorf("%v: %d", c, w.Code)
		}
	}
	for site, status := range map[string]int{"cross-site": 403, "same-origin": 200, "none": 200} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "http://127.0.0.1:8081/v1/losses", nil)
		r.Header.Set("Sec-Fetch-Site", site)
		if guarded.ServeHTTP(w, r); w.Code != status {
			t.Errorf("a GET that is %s: %d", site, w.Code)
		}
	}
}
