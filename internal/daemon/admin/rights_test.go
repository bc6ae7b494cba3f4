package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

var threeTokens = auth.Security{Token: "rule", Tokens: "name=a allow=admin token=rule\nname=m allow=monitor token=look\nname=s allow=sell token=sell"}

func callWith(h http.Handler, token, call string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(call, " ")
	r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+token)
	h.ServeHTTP(w, r)
	return w
}

func TestACallThatIsNotListedNeedsTheAdminRight(t *testing.T) {
	for _, call := range []string{"GET /v1/routes/new", "GET /v1/new", "DELETE /v1/routes/r"} {
		api := http.NewServeMux()
		for _, pattern := range []string{call, "GET /v1/routes/{route}"} {
			api.HandleFunc(pattern, func(http.ResponseWriter, *http.Request) {})
		}
		h := guard(threeTokens, api, api)
		if w := callWith(h, "look", call); w.Code != 403 {
			t.Errorf("a monitor has made %s: %d", call, w.Code)
		}
		if callWith(h, "rule", call).Code != 200 || callWith(h, "look", "GET /v1/routes/r").Code != 200 || callWith(h, "sell", "GET /v1/routes/r").Code != 403 {
			t.Errorf("beside %s, the wrong calls are let through", call)
		}
	}
}

func TestAMonitorOnlyLooks(t *testing.T) {
	h := newMockup(t, 5, 1).Handler(threeTokens)
	for call, want := range map[string]int{
		"GET /metrics": 200, "GET /v1/routes": 200, "GET /v1/processes": 200, "GET /v1/totals": 200,
		"PUT /v1/routes/r": 403, "DELETE /v1/routes/r": 403, "POST /v1/signals": 403, "PUT /v1/weather": 403, "POST /v1/init": 403,
		"PUT /v1/shards/store-0/drain": 403, "GET /v1/processes/store-0/debug/pprof/heap": 403, "GET /v1/live/routes/r/sailings/s": 403,
	} {
		if w := callWith(h, "look", call); w.Code != want {
			t.Errorf("%s: %d %s", call, w.Code, w.Body)
		}
	}
	for call := range monitored {
		if !strings.HasPrefix(call, "GET ") {
			t.Errorf("a monitor may %s", call)
		}
	}
}

func TestAMonitorIsNotShownACustomersCall(t *testing.T) {
	for _, p := range []state.Panic{{Scope: "ada", ID: `ada"\`, Cause: "ada is \"ill\"\n"}, {Scope: "ada", Cause: "ada"}} {
		api := http.NewServeMux()
		api.HandleFunc("GET /v1/routes", func(w http.ResponseWriter, _ *http.Request) {
			httpjson.Answer(w, Node{Trouble: p.Error(), Host: "db1"})
		})
		for _, token := range []string{"look", "rule"} {
			var n Node
			err := json.Unmarshal(callWith(guard(threeTokens, api, api), token, "GET /v1/routes").Body.Bytes(), &n)
			if err != nil || n.Host != "db1" || !strings.Contains(n.Trouble, "panicked") || strings.Contains(n.Trouble, "ada") != (token == "rule") {
				t.Errorf("%s is shown %+v: %v", token, n, err)
			}
		}
	}
}
