package gateway

import (
	"bytes"
	"context"
	"log"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestEveryAnswerHasAnIDAndItsTime(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		own := Endpoint{Name: "own", Method: "GET", Path: "/v1/own", Serve: func(_ *Gateway, w http.ResponseWriter, _ *http.Request) { Refuse(w, errTimeout) }}
		c := newCaller(t, New(slices.Concat(Bookings, []Endpoint{own}), backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), http2)
		seen := map[string]bool{}
		for _, path := range []string{"/v1/routes/r/sailings", "/v1/routes/r/log", "/readyz", "/nowhere", "/v1/own", "/v1/routes/r/sailings"} {
			for _, given := range []string{"", "from-the.proxy_1", "ada@example.com", strings.Repeat("x", 65)} {
				resp := send(t, c, "GET", path, "", map[bool][]string{true: {"X-Request-Id", given}}[given != ""]...)
				resp.Write(new(bytes.Buffer))
				id, timing := resp.Header.Get("X-Request-Id"), resp.Header.Get("Server-Timing")
				if kept := strings.HasPrefix(given, "from"); kept && id != given || !kept && (len(id) != 16 || seen[id]) || !regexp.MustCompile(`^total;dur=\d+\.\d$`).MatchString(timing) {
					t.Errorf("%s with %q has the ID %q, and %q", path, given, id, timing)
				}
				seen[id] = true
			}
		}
	})
}

var usualTiming = groupclient.Timing{Mail: 1260 * time.Microsecond, Stay: mail.Stay{Entry: 800 * time.Microsecond, Store: 12 * time.Millisecond}}

func TestTheStagesAddUpAndCostNoAllocation(t *testing.T) {
	var r receipt
	c := &call{requestID: "id", timing: usualTiming}
	allocations := testing.AllocsPerRun(100, func() { r.write(c, 15*time.Millisecond) })
	if got := r.appendFields(nil)[1].Value; got != "total;dur=15.0,mail;dur=1.3,entry;dur=0.8,store;dur=12.0,gateway;dur=0.9" || allocations > 0 {
		t.Errorf("%s, with %v allocations", got, allocations)
	}
}

func TestStagesAddUpToNoMoreThanTheTotal(t *testing.T) {
	var r receipt
	r.write(&call{timing: usualTiming}, 12500*time.Microsecond)
	if got := r.appendFields(nil)[1].Value; got != "total;dur=12.5,entry;dur=0.5,store;dur=12.0" {
		t.Error(got)
	}
}

// A tardy cluster takes a second over each call to the route "slow".
type tardy struct{ *ledgertest.Cluster }

func (c tardy) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if g.Name == "slow" {
		time.Sleep(time.Second)
	}
	return c.Cluster.Do(ctx, g, r)
}

func TestSlowCallsAreLoggedAtABoundedRateAndTheirRoutesNamed(t *testing.T) {
	var logged bytes.Buffer
	usual := log.Writer()
	log.SetOutput(&logged)
	synctest.Test(t, func(t *testing.T) {
		cluster := tardy{ledgertest.New("slow", "busy")}
		g := New(Bookings, Backend{GroupClient: cluster, Catalog: cluster}, auth.Security{}, Limits{})
		call := func(route string, times int) {
			var calls sync.WaitGroup
			for range times {
				calls.Go(func() { direct(g, "POST", route+"/sailings/Ada/bookings", "Ada", `{"count":1,"customer":"Ada"}`) })
			}
			calls.Wait()
		}
		call("slow", 19)
		call("slow", 1)
		call("busy", 50)
		if got := g.Traffic(); !slices.Equal(got, []RouteTraffic{{"busy", 25, 0, 0}, {"slow", 10, 1000, 1000}}) {
			t.Errorf("the traffic is %v", got)
		}
		if time.Sleep(2 * usagePeriod); len(g.Traffic()) > 0 {
			t.Errorf("long after, the traffic is %v", g.Traffic())
		}
	})
	log.SetOutput(usual)
	if text := logged.String(); strings.Count(text, "op=hold route=slow") != 6 || !strings.Contains(text, "unlogged=14") || strings.Contains(text, "Ada") {
		t.Error(text)
	}
}

// BenchmarkAccount measures what the request ID, Server-Timing and the routes' counts add to a call.
func BenchmarkAccount(b *testing.B) {
	g := New(Bookings, Backend{}, auth.Security{}, Limits{})
	c, r := &call{Request: Request{endpoint: g.endpoints[0]}, start: time.Now(), to: new(route), timing: usualTiming, wait: maxWait}, new(receipt)
	b.ReportAllocs()
	for b.Loop() {
		g.account(c, 200, r)
		r.appendFields(make([]h2.Field, 0, usualFields))
	}
}
