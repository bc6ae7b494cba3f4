package gateway

import (
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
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
		{"an outage with many", many, 5500 * time.Millisecond, true, 3},
		{"its backlog", many, 8 * time.Second, false, 6},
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
	g, r, now := New(Bookings, Backend{}, auth.Security{}, Limits{}), new(route), time.Now()
	r.backlog = backlog{outage: time.Hour, ended: now.Add(-time.Hour), needed: now}
	g.backoff.turn = now.Add(time.Hour)
	var out Reply
	g.conclude(&call{to: r, start: now}, errOverloaded, &out)
	w := httptest.NewRecorder()
	out.writeTo(w)
	if seconds, _ := strconv.Atoi(w.Header().Get("Retry-After")); seconds < 3000 {
		t.Errorf("Retry-After is %q", w.Header().Get("Retry-After"))
	}
}

// Bug G30. Customers who heed no wait take all the turns, and those who do were sent away for as long as the outage.
func TestNobodyIsSentAwayForLongerThanTheBacklogHasLasted(t *testing.T) {
	var b backoff
	var r route
	now := time.Unix(0, 0)
	refuse := func(length time.Duration) (longest int) {
		for end := now.Add(length); now.Before(end); now = now.Add(time.Second / (5 * leastPace)) {
			longest = max(longest, b.next(&r, now, 1000))
		}
		return longest
	}
	r.owing.Store(new(now.Add(-10 * time.Minute)))
	if got := refuse(20 * time.Second); got > 3 {
		t.Errorf("the wait is %d s for a silent route, which may be back at any moment, or answer another gateway", got)
	}
	r.owing.Store(nil)
	if got := refuse(3 * time.Second); got > 4 {
		t.Errorf("the wait is %d s, three seconds after the route is back", got)
	}
	now = now.Add(time.Minute)
	if got := refuse(3 * time.Second); got != 1 {
		t.Errorf("the wait is %d s in an overload that comes a minute after the backlog", got)
	}
}

func TestARefusalIsKeptBackUntilItsTurnIsNear(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		t.Parallel()
		g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
		c := newCaller(t, g, http2)
		c.Expect("GET sailings", 200, "")
		r, began := g.known("r", Bookings[0].Machine), time.Now()
		g.calls.inside.Store(g.calls.limit)
		g.backoff.mu.Lock()
		r.backlog, g.backoff.turn = backlog{outage: 1500 * time.Millisecond, needed: began.Add(time.Hour)}, began.Add(time.Hour)
		g.backoff.mu.Unlock()
		wait := c.Expect("GET sailings", 429, "overloaded").Get("Retry-After")
		if took := time.Since(began); wait != "1" || took < time.Second || g.backoff.kept.Load() != 0 {
			t.Errorf("after %v, Retry-After is %s", took, wait)
		}
		g.calls.inside.Store(0)
	})
}
