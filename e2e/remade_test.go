package e2e

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
)

// A follower may be told that its log is gone, or be shown the new one whole.
func TestAFollowerOfARouteThatIsMadeAgainSkipsNothingInSilence(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	route, library := c.client().Route("route-1"), c.library()
	write := func(prefix string, n int) {
		for i := range n {
			key := fmt.Sprint(prefix, i+1)
			must(route.Sailing(key).Open(deadline(t), 1, client.WithKey(key)))
		}
	}
	write("old", 3)
	followers := map[string]*stoppable{
		"the Go client": startStoppable(t,
			func(ctx context.Context) iter.Seq2[client.Entry, error] { return route.Follow(ctx, 1) },
			func(e client.Entry) string { return e.Key }),
		"the library": startStoppable(t,
			func(ctx context.Context) iter.Seq2[mayfly.Decision, error] { return library.Follow(ctx, "route-1", 1) },
			func(d mayfly.Decision) string { return d.ID }),
	}
	for _, f := range followers {
		eventually(t, "a follower has caught up", func() bool { return len(f.seen()) == 3 })
	}

	check(t, c.admin("DELETE", "/v1/routes/route-1", nil, nil))
	check(t, c.admin("PUT", "/v1/routes/route-1", nil, nil))
	write("new", 9)
	for name, f := range followers {
		eventually(t, "a follower has stopped or caught up", func() bool { return f.stopped.Load() || slices.Contains(f.seen(), "new9") })
		if seen := f.seen(); len(seen) > 3 && seen[3] != "new1" {
			t.Errorf("%s was shown %q, and no error", name, seen)
		}
	}
}

// A stoppable is a reader that may meet an error.
type stoppable struct {
	reader
	stopped atomic.Bool
}

func startStoppable[T any](t *testing.T, follow func(context.Context) iter.Seq2[T, error], key func(T) string) *stoppable {
	s := new(stoppable)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		defer s.stopped.Store(true)
		for entry, err := range follow(t.Context()) {
			if err != nil {
				return
			}
			s.mu.Lock()
			s.keys = append(s.keys, key(entry))
			s.mu.Unlock()
		}
	})
	return s
}
