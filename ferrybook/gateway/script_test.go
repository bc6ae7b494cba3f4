package gateway

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// -rewrite saves typing the answers, and is off because the scripts then check nothing. Use it after a
// deliberate change of the API, and read the diff. It has no gain to measure, and no journal entry.
var rewrite = flag.Bool("rewrite", false, "write the answers into the scripts in testdata")

// TestScripts plays testdata/*.txt. A line is a request as caller.call takes it,
// "pass MS", "trim INDEX" or a comment. Indented lines are the answers.
func TestScripts(t *testing.T) {
	scripts, _ := filepath.Glob("testdata/*.txt")
	for _, path := range scripts {
		for _, http2 := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/http2=%t", filepath.Base(path), http2), func(t *testing.T) {
				want, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				got := play(t, string(want), http2)
				if *rewrite {
					os.WriteFile(path, []byte(got), 0o644)
				} else if got != string(want) {
					t.Errorf("the answers differ; run with -rewrite and read the diff. They were:\n%s", got)
				}
			})
		}
	}
}

func play(t *testing.T, script string, http2 bool) string {
	cluster := ledgertest.New("r")
	c := newCaller(t, New(backendOf(cluster), auth.Security{}, Limits{}), http2)
	var out strings.Builder
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		out.WriteString(line)
		var n int64
		if _, err := fmt.Sscanf(line, "pass %d", &n); err == nil {
			cluster.Pass(n)
		} else if _, err := fmt.Sscanf(line, "trim %d", &n); err == nil {
			cluster.Trim("r", uint64(n))
		} else if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			status, _, body := c.call(line)
			fmt.Fprintf(&out, "  %d %s", status, strings.ReplaceAll(string(body), `{"index"`, "\n      {\"index\""))
		}
	}
	return strings.ReplaceAll(out.String(), " \n      ", " ")
}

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
		g := New(backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
		send := func(method string, u *url.URL, key, body string) {
			req := httptest.NewRequest("GET", "/", nil)
			req.Method, req.URL, req.Header = method, u, http.Header{"Idempotency-Key": {key}}
			w := record(g, req, body)
			if w.Code >= 500 {
				t.Errorf("%d %s", w.Code, w.Body)
			}
			conform(t, req, "", w.Code, w.Header(), w.Body.Bytes())
		}
		send("PUT", &url.URL{Path: s}, "open", `{"seats":9}`)
		send("POST", &url.URL{Path: s + "/bookings"}, "hold", `{"count":2,"customer":"c"}`)
		send(method, u, key, body)
		send("GET", &url.URL{Path: "/v1/routes/r/log"}, "", "")
	})
}
