package gateway

import (
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// The customers here heed no wait.
func TestOnlyTheBacklogOfAnOutageIsToldToWaitLonger(t *testing.T) {
	const few, many = leastPace / 2, 5 * leastPace
	var b backoff
	var r, healthy route
	now := time.Unix(0, 0)
	for _, step := range []struct {
		what   string
		rate   time.Duration // refusals a second
		length time.Duration
		silent bool
		want   int
	}{
		{"an overload", many, 5 * time.Second, false, 1},
		{"an outage with few refusals", few, 8 * time.Second, true, 1},
		{"its end", few, time.Second, false, 1},
		{"an outage with many", many, 5500 * time.Millisecond, true, 6},
		{"its backlog", many, 5 * time.Second, false, 6},
		{"the last of that", few, 25 * time.Second, false, 1},
		{"a later overload", many, 5 * time.Second, false, 1},
	} {
		if r.owing.Store(nil); step.silent {
			r.owing.Store(new(now))
		}
		got := 0
		for end := now.Add(step.length); now.Before(end); now = now.Add(time.Second / step.rate) {
			got = b.next(&r, now, 1000)
		}
		if other := b.next(&healthy, now, 1000); got != step.want || other != 1 {
			t.Errorf("after %s, the wait is %d s, want %d. Another route's is %d s", step.what, got, step.want, other)
		}
	}
}

func TestARefusalCarriesItsTurn(t *testing.T) {
	g, r, now := New(Backend{}, auth.Security{}, Limits{}), new(route), time.Now()
	r.owing.Store(new(now.Add(-time.Hour)))
	g.backoff.turn = now.Add(time.Hour)
	var out reply
	g.conclude(&call{endpoint: readLog, to: r, start: now}, errOverloaded, &out)
	w := httptest.NewRecorder()
	out.writeTo(w)
	if seconds, _ := strconv.Atoi(w.Header().Get("Retry-After")); seconds < 3000 {
		t.Errorf("Retry-After is %q", w.Header().Get("Retry-After"))
	}
}
