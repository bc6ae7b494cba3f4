package admin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// monitored lists the calls that need only auth.Monitor. Every other needs auth.Admin.
// One belongs here if it changes nothing, is cheap, and shows no secret and nothing of a customer's.
var monitored = map[string]bool{
	"GET /metrics":           true,
	"GET /v1/routes":         true,
	"GET /v1/routes/{route}": true,
	"GET /v1/state-machines": true,
	"GET /v1/processes":      true,
	"GET /v1/totals":         true,
	"GET /v1/weather":        true,
	"GET /v1/live/pulse":     true,
	"GET " + OutagePath:      true,
	"GET " + MachinesPath:    true,
	"GET " + ShardsPath:      true,
	"GET " + TrafficPath:     true,
	"GET " + JoinPath:        true,
}

// maxBody bounds every list that a call takes, some of which are passed on to every machine. It has room for 20,000 workers' IDs.
const maxBody = 1 << 20

// Guard lets through the operator's calls: those whose token has the right, or without
// a token, those from this machine. It logs each that may change something.
func Guard(security auth.Security, next http.Handler) http.Handler {
	return guard(security, http.NewServeMux(), next)
}

// guard is Guard for the calls of an API, of which some may be monitored.
func guard(security auth.Security, api *http.ServeMux, next http.Handler) http.Handler {
	gate, refusals := security.Gate(), rate.NewLimiter(1, 20)
	checked := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxBody)
		_, pattern := api.Handler(r)
		switch grant := gate.Admit(httpjson.Bearer(r)); {
		case grant == nil: // it has been revoked this instant
			httpjson.RefuseToken(w)
		case grant.Has(auth.Admin) && changes(r):
			audit(grant, next, w, r)
		case grant.Has(auth.Admin):
			next.ServeHTTP(w, r)
		//guard:monitor-makes-only-listed-calls monitored[pattern] => pattern != ""
		case grant.Has(auth.Monitor) && monitored[pattern]:
			//guard:monitor-sees-no-call-that-panicked discreet{w} => w
			next.ServeHTTP(discreet{w}, r)
		default:
			if changes(r) && refusals.Allow() {
				logCall("an administrative change is forbidden", grant, r)
			}
			needs := auth.Admin
			if monitored[pattern] {
				needs = auth.Monitor
			}
			httpjson.Refuse(w, http.StatusForbidden, "forbidden", fmt.Sprintf("the token named %s lacks the right %q", grant.Name, needs))
		}
	})
	return httpjson.Guard(security, checked)
}

// changes reports whether a call may change the cluster. The live page's bookings are no administration.
func changes(r *http.Request) bool {
	return r.Method != http.MethodGet && r.Method != http.MethodHead && r.URL.Path != SafetyPath && !strings.HasPrefix(r.URL.Path, "/v1/live/routes/")
}

// auditedBody is how much of a call's body is logged.
const auditedBody = 2 << 10

// audit logs a call before it is made, since `up` may not outlive it, and again with its answer.
func audit(grant *auth.Grant, next http.Handler, w http.ResponseWriter, r *http.Request) {
	start, _ := io.ReadAll(io.LimitReader(r.Body, auditedBody)) // the handler meets any error again
	whole := *r
	whole.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	logCall("an administrative change is asked for", grant, r, "body", string(bytes.TrimSpace(start)))
	answer, began := &statusWriter{w, http.StatusOK}, time.Now()
	next.ServeHTTP(answer, &whole)
	logCall("an administrative change is answered", grant, r, "status", answer.status, "took", time.Since(began).Round(time.Millisecond))
}

// logCall logs whatever --log-level is.
func logCall(message string, grant *auth.Grant, r *http.Request, more ...any) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	line.Add("token", grant.Name, "from", r.RemoteAddr, "call", fmt.Sprintf("%.20s %.500s", r.Method, r.URL.EscapedPath()))
	if machine := r.URL.Query().Get("machine"); machine != "" { // no other parameter counts, and one might be a token
		line.Add("machine", fmt.Sprintf("%.200s", machine))
	}
	line.Add(more...)
	slog.Default().Handler().Handle(context.Background(), line)
}

type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// The account of a call that panicked or diverged, and a worker's last words, are all in the views that can quote a customer.
// Sentences of many views have them, and those are shared among callers, so each is cut from the JSON, up to the end of its string.
var (
	accountOfCall = regexp.MustCompile(state.DescribedCall + restOfString)
	lastWords     = regexp.MustCompile(`(` + platform.WorkerEnded + `[^:"]*: )` + restOfString)
)

const restOfString = `(?:\\.|[^"\\])*`

// A discreet writer is given each answer in one piece.
type discreet struct{ http.ResponseWriter }

func (w discreet) Write(p []byte) (int, error) {
	told := p
	if strings.HasSuffix(w.Header().Get("Content-Type"), "json") {
		told = lastWords.ReplaceAll(told, []byte("${1}words that only an admin token is shown"))
		if bytes.Contains(told, []byte(` \"`)) { // few views quote anything
			told = accountOfCall.ReplaceAll(told, []byte("a call that only an admin token is shown"))
		}
	}
	_, err := w.ResponseWriter.Write(told)
	return len(p), err
}
