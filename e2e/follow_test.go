package e2e

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
)

// A reader keeps the keys that one follower has been shown.
type reader struct {
	mu   sync.Mutex
	keys []string
}

// startReader follows a log until the test ends.
func startReader[T any](t *testing.T, follow func(context.Context) iter.Seq2[T, error], key func(T) string) *reader {
	r := new(reader)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for entry, err := range follow(t.Context()) {
			if err != nil && t.Context().Err() == nil {
				t.Errorf("a follower stopped: %v", err)
			}
			r.mu.Lock()
			r.keys = append(r.keys, key(entry))
			r.mu.Unlock()
		}
	})
	return r
}

func (r *reader) seen() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.keys)
}

// longPolls follows a route's log with one call after another, as a client does that takes no events.
func (c cluster) longPolls(ctx context.Context, route string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		api, err := httpjson.NewClient(auth.Security{})
		if err != nil {
			yield(client.Entry{}, err)
			return
		}
		defer api.Close()
		for from := uint64(1); ctx.Err() == nil; {
			var page struct {
				Entries []client.Entry
				Next    uint64
			}
			err := api.Get(ctx, c.Listen, fmt.Sprintf("/v1/routes/%s/log?wait_ms=4000&from=%d", route, from), &page)
			if problem, ok := errors.AsType[*httpjson.Problem](err); ok && problem.Status == http.StatusServiceUnavailable {
				continue
			} else if err != nil {
				yield(client.Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(e, nil) {
					return
				}
			}
			from = page.Next
		}
	}
}

func TestFollowersSeeEveryWriteOnceWhileLeadersDie(t *testing.T) {
	c := start(t, "--routes", "1", "--gateways", "2")
	route := c.client().Route("route-1")
	library, err := mayfly.Dial(c.Dir)
	check(t, err)
	t.Cleanup(func() { library.Close() })

	var readers []*reader
	for range 10 {
		readers = append(readers,
			startReader(t,
				func(ctx context.Context) iter.Seq2[client.Entry, error] { return route.Follow(ctx, 1) },
				func(e client.Entry) string { return e.Key }),
			startReader(t,
				func(ctx context.Context) iter.Seq2[client.Entry, error] { return c.longPolls(ctx, "route-1") },
				func(e client.Entry) string { return e.Key }),
			startReader(t,
				func(ctx context.Context) iter.Seq2[mayfly.Decision, error] { return library.Follow(ctx, "route-1", 1) },
				func(d mayfly.Decision) string { return d.ID }))
	}
	crowd := gather(t, c.client(), "route-1")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		r := c.settled("route-1")
		c.signal(c.process(r.Nodes[r.Leader-1].Worker), signal)
		crowd.progress()
	}
	crowd.audit()

	var want []string
	for e, err := range route.Log(deadline(t), 1) {
		check(t, err)
		want = append(want, e.Key)
	}
	for i, r := range readers {
		eventually(t, "a follower has caught up", func() bool { return len(r.seen()) >= len(want) })
		if got := r.seen(); !slices.Equal(got, want) {
			t.Errorf("follower %d saw %q, and the log has %q", i, got, want)
		}
	}
}

// Nothing is written when a hold expires, so only the leader's word tells the gateway when to look.
func TestAWatcherSeesAHoldExpireAfterItsLeaderDies(t *testing.T) {
	c := start(t, "--routes", "1")
	sailing := c.client().Route("route-1").Sailing("morning")
	_, err := sailing.Open(deadline(t), 3)
	check(t, err)
	next, stop := iter.Pull2(sailing.Watch(deadline(t)))
	defer stop()
	expect := func(want string) client.SeatMap {
		t.Helper()
		m, err, _ := next()
		if err != nil || m.Map != want {
			t.Fatalf("the watcher has %q and %v, want %q", m.Map, err, want)
		}
		return m
	}
	expect("...")
	held, err := sailing.Hold(deadline(t), client.Hold{Seats: []int{2}, Customer: "c", TTL: 3 * time.Second})
	check(t, err)
	expect(".H.")
	r := c.settled("route-1")
	c.signal(c.process(r.Nodes[r.Leader-1].Worker), syscall.SIGKILL)
	if late := expect("...").At - held.ExpiresAt; late < 0 || late > 10_000 {
		t.Errorf("it is shown expired %d ms after its deadline", late)
	}
}
