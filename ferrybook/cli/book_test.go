package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// run runs a command against a gateway, and returns what it printed.
func run(t *testing.T, cmd *cobra.Command, gateway http.HandlerFunc, args ...string) (string, error) {
	routes := http.NewServeMux() // the client's probes, which come at any time, are not calls
	routes.Handle("/v1/routes/", gateway)
	server := httptest.NewServer(routes)
	defer server.Close()
	var out strings.Builder
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	cmd.SilenceUsage = true
	cmd.SetArgs(append(args, "--gateway", server.URL))
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

// trimmedLog serves entries 1 to 9, two a page. After so many pages it starts at 7.
func trimmedLog(pages int64) http.HandlerFunc {
	var served atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.Atoi(r.FormValue("from"))
		switch {
		case from < 7 && served.Add(1) > pages:
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusGone)
			fmt.Fprint(w, `{"status":410,"code":"log_trimmed","first":7}`)
		default:
			w.Header().Set("Mayfly-Index", "9")
			w.Header().Set("Mayfly-Lineage", "l")
			var entries []string
			for i := from; i < min(from+2, 10); i++ {
				entries = append(entries, fmt.Sprintf(`{"index":%d,"op":"open","status":201}`, i))
			}
			fmt.Fprintf(w, `{"entries":[%s],"next":%d}`, strings.Join(entries, ","), from+len(entries))
		}
	}
}

func TestLogStartsAfterATrimAndNeverJumpsOverOne(t *testing.T) {
	t.Parallel()
	if out, err := run(t, logCommand(), trimmedLog(0), "route-1"); err != nil || strings.Count(out, "\n") != 3 {
		t.Errorf("a log that was trimmed before ended with %v:\n%s", err, out)
	}
	if out, err := run(t, logCommand(), trimmedLog(1), "route-1"); err == nil || !strings.Contains(err.Error(), "--from 7") || strings.Count(out, "\n") != 2 {
		t.Errorf("a log that was trimmed meanwhile ended with %v:\n%s", err, out)
	}
}

func TestATTLOfZeroIsRefused(t *testing.T) {
	t.Parallel()
	gateway := func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("%s was called", r.URL)
		fmt.Fprint(w, `{}`)
	}
	if _, err := run(t, holdCommand(), gateway, "route-1", "morning", "--customer", "ada", "--ttl", "0"); err == nil {
		t.Error("hold took it")
	}
	if _, err := run(t, extendCommand(), gateway, "route-1", "morning", "b1", "--ttl", "0"); err == nil {
		t.Error("extend took it")
	}
}

func TestJSONEscapesWhatATerminalWouldActOn(t *testing.T) {
	const customer = "Zoë\u009b2J\u0085\x7f\x1b"
	var out strings.Builder
	Printer{Out: &out, JSON: true}.Booking(client.Booking{Customer: customer})
	if strings.ContainsFunc(strings.TrimSuffix(out.String(), "\n"), unicode.IsControl) {
		t.Errorf("printed %q", out.String())
	}
	var b client.Booking
	if err := json.Unmarshal([]byte(out.String()), &b); err != nil || b.Customer != customer {
		t.Errorf("it reads back as %q: %v", b.Customer, err)
	}
}
