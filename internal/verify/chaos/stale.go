package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// staleLeaders puts reads to leaders that have been deposed and cannot know it, except
// from the store. Only their read proof keeps them from answering.
//
// A pause is not enough for that. The news of the election waits in the sleeper's
// socket, ahead of any read, and gateways prefer the new leader. So the mailbox servers
// are restarted while it sleeps, which loses its mail, and the rest of its route is
// paused before it wakes. It resigns after 3 s without a majority, so all must be quick,
// and is done several times.
func staleLeaders(t *trial) {
	if len(t.view) > 0 && len(t.view[0].Nodes) == 1 {
		t.do(func() error { return skip("a route of one node has no other leader") })
	}
	asked := 0
	for range 3 {
		asked += t.askStaleLeaders()
		t.recovers(0)
		t.settle()
	}
	t.count("stale leaders asked for reads", asked)
}

// askStaleLeaders does it once, and returns to how many routes.
func (t *trial) askStaleLeaders() int {
	// A leader answers no read while a write of its own is uncommitted.
	t.load.SetPace(0)
	t.later(func(context.Context) error { t.load.SetPace(1); return nil })
	t.sleep(time.Second)

	t.view = t.viewNow()
	leaders := t.leaders()
	routes := t.ledBy(leaders)
	mailboxes := t.all(admin.KindMailbox)
	t.pause(t.all(admin.KindKeeper)) // or a successor would fence the sleepers
	t.pause(leaders)
	t.kill(mailboxes)
	t.writeTo(routes)

	t.pause(t.workersOf(routes, leaders))
	t.do(func() error { return t.resume(t.ctx, leaders) })
	for range 15 {
		t.do(func() error { t.load.ReadFrom(routes); return nil })
		t.sleep(100 * time.Millisecond)
	}
	return len(routes)
}

// writeTo has each of the routes decide a write, or gives up after a while.
func (t *trial) writeTo(routes map[string]bool) {
	t.do(func() error {
		ctx, cancel := context.WithTimeout(t.ctx, promised)
		defer cancel()
		t.load.Probe(ctx, t.struck, func(route string) bool { return routes[route] })
		return t.ctx.Err()
	})
}

// workersOf returns the workers of some routes, but for those that are spared.
func (t *trial) workersOf(routes map[string]bool, spared []string) (workers []string) {
	for _, r := range t.view {
		for _, n := range r.Nodes {
			if routes[r.Route] && n.Worker != "" && !slices.Contains(spared, n.Worker) && !slices.Contains(workers, n.Worker) {
				workers = append(workers, n.Worker)
			}
		}
	}
	return workers
}
