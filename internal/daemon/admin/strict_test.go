package admin

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
)

func (m *mockup) call(method, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	m.handler.ServeHTTP(w, httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body)))
	return w
}

// A mux does not list its patterns, so they are read from the source. A new call
// fails here until it reads its body with httplink.Decode or httplink.NoBody.
func TestNoCallTakesWhatItWouldIgnore(t *testing.T) {
	source, err := os.ReadFile("admin.go")
	if err != nil {
		t.Fatal(err)
	}
	calls := regexp.MustCompile(`\.Handle(?:Func)?\("([A-Z]+) (/[^"]*)"`).FindAllStringSubmatch(string(source), -1)
	if len(calls) < 15 {
		t.Fatalf("only %d calls were found", len(calls))
	}
	m := newMockup(t, 5, 1)
	for _, call := range calls {
		method, path := call[1], regexp.MustCompile(`\{.*?\}`).ReplaceAllString(call[2], "store-0")
		if w := m.call(method, path, `{"no_such_member":1}`); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "no_such_member") {
			t.Errorf("%s %s with a member that it does not take: %d %.200s", method, path, w.Code, w.Body)
		}
		if w := m.call(method, path+"?x=1", ""); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "no query parameter") {
			t.Errorf("%s %s with a parameter that it does not take: %d %.200s", method, path, w.Code, w.Body)
		}
		if w := m.call(method, path+"?a=%zz", ""); w.Code != http.StatusBadRequest {
			t.Errorf("%s %s with a malformed query: %d", method, path, w.Code)
		}
	}
}

func TestBodiesAndNumbersAreReadStrictly(t *testing.T) {
	m := newMockup(t, 5, 1)
	for _, call := range [][3]string{
		{"POST", "/v1/signals", `{"ids":["a"],"signal":"CONT","signal":"KILL"}`},
		{"POST", "/v1/signals", `{"ids":["a"],"Signal":"KILL"}`},
		{"POST", "/v1/signals", `{"ids":["a"],"signal":"KILL"}{"down_ms":5}`},
		{"POST", "/v1/signals?down_ms=5", `{"ids":["a"],"signal":"KILL"}`},
		{"POST", "/v1/processes/a/signal", `{"ids":["b"],"signal":"KILL"}`},
		{"PUT", "/v1/routes/a?machine=x&machine=y", ""},
		{"PUT", "/v1/routes/a?replicas=3", ""},
		{"GET", "/v1/processes/keeper-0/debug/pprof/profile?seconds=-1", ""},
		{"GET", "/v1/processes/keeper-0/debug/pprof/heap?debug=9223372036854775808", ""},
	} {
		if w := m.call(call[0], call[1], call[2]); w.Code != http.StatusBadRequest {
			t.Errorf("%q: %d %s", call, w.Code, w.Body)
		}
	}
}

// These are what the commands, the live page and `go tool pprof` send.
func TestReadsTakeTheirOwnParameters(t *testing.T) {
	m := newMockup(t, 5, 1)
	for _, path := range []string{
		"/v1/losses?route=a&route=b",
		"/v1/live/routes/a/sailings?from=b&limit=200",
		"/v1/processes/keeper-0/debug/pprof/profile?seconds=1",
		"/v1/processes/keeper-0/debug/pprof/heap?debug=1&gc=1",
		"/?from=a-bookmark",
	} {
		if w := m.call("GET", path, ""); w.Code == http.StatusBadRequest {
			t.Errorf("%s: %s", path, w.Body)
		}
	}
}
