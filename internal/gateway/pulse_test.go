package gateway

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A stalling cluster's leaders can confirm nothing after a time. They still answer a Tail.
type stalling struct {
	*ledgertest.Cluster
	at time.Time
}

func (c stalling) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if r.Verb != mail.Tail && time.Now().After(c.at) {
		time.Sleep(groupclient.Deadline)
		return state.Outcome{}, groupclient.ErrTimeout
	}
	return c.Cluster.Do(ctx, g, r)
}

func TestAWatchShowsLifeOnlyWhileItsRouteAnswers(t *testing.T) {
	for _, path := range []string{"log", "sailings/s"} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			routes := stalling{ledgertest.New("r"), time.Now().Add(31 * time.Second)}
			backend := backendOf(routes.Cluster)
			backend.GroupClient = routes
			conn := openHTTP1(t, New(Bookings, backend, auth.Security{}, Limits{}))
			defer conn.Close()
			go io.WriteString(conn, put+five+"GET /v1/routes/r/"+path+" HTTP/1.0\r\nAccept: text/event-stream\r\n\r\n")
			last, end := time.Now(), ""
			for lines := bufio.NewScanner(conn); lines.Scan() && time.Since(routes.at) < time.Minute; {
				if line := lines.Text(); line == ":" {
					if gap := time.Since(last); gap > heartbeatEvery+viewPace || time.Since(routes.at) > 5*time.Second {
						t.Errorf("%s: a sign of life after %v, and %v after the route's last answer", path, gap, time.Since(routes.at))
					}
					last = time.Now()
				} else if line != "" {
					end = line
				}
			}
			if took := time.Since(routes.at); end != ": timeout" || took < 0 || took > 15*time.Second || routes.at.Sub(last) > heartbeatEvery {
				t.Errorf("%s: it ended %v after the route's last answer, with %q", path, took, end)
			}
		})
	}
}

// A dawdling cluster's reads are slow, and each is due again at once.
type dawdling struct{ *ledgertest.Cluster }

func (c dawdling) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	o, err := c.Cluster.Do(ctx, g, r)
	if r.Verb == mail.Read {
		time.Sleep(700 * time.Millisecond)
		o.Lasts = time.Millisecond
	}
	return o, err
}

func TestAWatchShowsLifeDuringSlowReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		routes := dawdling{ledgertest.New("r")}
		backend := backendOf(routes.Cluster)
		backend.GroupClient = routes
		conn := openHTTP1(t, New(Bookings, backend, auth.Security{}, Limits{}))
		defer conn.Close()
		go io.WriteString(conn, put+five+"GET /v1/routes/r/sailings/s HTTP/1.0\r\nAccept: text/event-stream\r\n\r\n")
		last, signs := time.Now(), 0
		for lines := bufio.NewScanner(conn); signs < 10 && lines.Scan(); last = time.Now() {
			if gap := time.Since(last); gap > heartbeatEvery+viewPace {
				t.Errorf("it was silent for %v", gap)
			}
			if lines.Text() == ":" {
				signs++
			}
		}
		if signs < 10 {
			t.Errorf("it ended after %d signs of life", signs)
		}
	})
}

// A laggingCatalog lists what a name used to stand for, until it has caught up.
type laggingCatalog struct {
	Catalog
	was    func(*group.Group)
	caught atomic.Bool
}

func (c *laggingCatalog) Cached(name string) (group.Group, bool) {
	g, ok := c.Catalog.Cached(name)
	if !c.caught.Load() {
		c.was(&g)
	}
	return g, ok
}

func (c *laggingCatalog) Lookup(_ context.Context, name string) (group.Group, error) {
	g, _ := c.Cached(name)
	return g, nil
}

// catchingUp does so just after its first lookup.
type catchingUp struct{ *laggingCatalog }

func (c catchingUp) Lookup(ctx context.Context, name string) (group.Group, error) {
	defer c.caught.Store(true)
	return c.laggingCatalog.Lookup(ctx, name)
}

func TestARouteThatWasMadeAgainIsNotDenied(t *testing.T) {
	routes := ledgertest.New("r")
	newCaller(t, New(Bookings, backendOf(routes), auth.Security{}, Limits{}), true).Expect(`PUT sailings/s k {"seats":5}`, 201, "")
	read := func(b Backend, path string, headers ...string) {
		resp := send(t, newCaller(t, New(Bookings, b, auth.Security{}, Limits{}), true), "GET", "/v1/routes/r/"+path, "", headers...)
		if resp.StatusCode != http.StatusOK {
			t.Errorf("%s %s gets %s", path, strings.Join(headers, ": "), resp.Status)
		}
	}
	for _, path := range []string{"sailings/s", "log?from=9"} {
		b := backendOf(routes)
		b.Catalog = catchingUp{&laggingCatalog{Catalog: routes, was: func(g *group.Group) { g.ID += 7 }}}
		read(b, path, "Accept", "text/event-stream")
	}
	b, list := backendOf(routes), &laggingCatalog{Catalog: routes, was: func(g *group.Group) { g.Machine = "other" }}
	b.Catalog, b.Refresh = list, func(context.Context) error { list.caught.Store(true); return nil }
	read(b, "sailings/s")
}
