package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
)

func TestEveryListThatACallTakesIsBounded(t *testing.T) {
	h := Guard(threeTokens, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { httpjson.Decode(w, r, new(Signals)) }))
	for ids, want := range map[int]int{20_000: 200, 300_000: 400} {
		body := `{"ids":[` + strings.Repeat(`"worker-machine-100-0123abcd-12345",`, ids) + `""]}`
		r, w := httptest.NewRequest("POST", SafetyPath, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer rule")
		if h.ServeHTTP(w, r); w.Code != want || want == 400 && !strings.Contains(w.Body.String(), "1048576 bytes") {
			t.Errorf("%d IDs get %d %s", ids, w.Code, w.Body)
		}
	}
}

func TestAMonitorIsNotShownAWorkersLastWords(t *testing.T) {
	api := http.NewServeMux()
	api.HandleFunc("GET "+OutagePath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, Outage{Down: platform.WorkerEnded + `exit status 2: panic:"\ ada`})
	})
	for _, token := range []string{"look", "rule"} {
		got := callWith(guard(threeTokens, api, api), token, "GET "+OutagePath).Body.String()
		if !strings.Contains(got, "a worker ended") || strings.Contains(got, "ada") != (token == "rule") {
			t.Errorf("%s is shown %s", token, got)
		}
	}
}
