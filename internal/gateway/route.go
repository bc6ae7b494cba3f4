package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Route is a group, for a handler to call. It is safe for concurrent use. Its errors suit [Refuse].
type Route struct {
	*route
	gateway *Gateway
}

// Route finds the group with a name, which must run a state machine. It waits only the first time.
func (g *Gateway) Route(ctx context.Context, name, machine string) (*Route, error) {
	r := g.known(name, machine)
	if r == nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		var err error
		if r, err = g.lookUp(ctx, name, machine); err != nil {
			return nil, err
		}
	}
	return &Route{r, g}, nil
}

// Backend returns the cluster, for a handler that bounds its own calls.
func (g *Gateway) Backend() Backend { return g.backend }

// Do carries a Write, Read or History to the group, if there is room for it. As with any
// other call, it waits on when its client has left.
func (r *Route) Do(ctx context.Context, request mail.Request) (state.Outcome, error) {
	g, c := r.gateway, call{start: time.Now(), to: r.route, command: request.Command}
	ctx = context.WithoutCancel(ctx)
	if request.Verb == mail.History {
		return g.readHistory(ctx, r.route, request, false)
	}
	if err := g.enter(&c); err != nil {
		return state.Outcome{}, err
	}
	o, err := g.backend.GroupClient.Do(ctx, r.Group, request)
	g.leave(&c, err)
	return o, err
}

// Tail returns the next decisions from an index on, as soon as there are any, or else an empty page after
// wait, which is 9 s at most. The caller goes on from the page's Next, and must not change its bytes.
//
// All callers near the log's end share what the leader pushes to this gateway. One that is further back reads the history.
// Either way a page has only what is committed, but nothing proves that it has all of that.
func (r *Route) Tail(ctx context.Context, from uint64, wait time.Duration) (state.Page, error) {
	o, err := r.tail(ctx, from, wait, nil)
	return pageOf(r.route, o, err)
}

// tail is Tail. While it waits, the group client's loop offers each page to the watcher, if that is set. It returns what follows those that were taken.
func (r *Route) tail(ctx context.Context, from uint64, wait time.Duration, watcher *logWatcher) (state.Outcome, error) {
	for until := time.Now().Add(wait); ; wait = time.Until(until) {
		o, start, err := r.pushed(ctx, from, wait, watcher)
		if from = start; err == nil && o.Status == state.Decided && !state.IsEmptyPage(o.Answer) {
			return o, nil
		}
		if err == nil {
			err = r.stillListed()
		}
		if err != nil || o.Status != state.Behind {
			return o, err
		}
		o, err = r.Do(ctx, mail.Request{Verb: mail.History, From: from, Limit: defaultLogLimit})
		if err != nil || o.Status != state.Decided || !state.IsEmptyPage(o.Answer) || time.Until(until) <= 0 {
			return o, err
		}
		if next := state.NextOfPage(o.Answer); next > from {
			from = next
		} else if err := pause(ctx, leastPause); err != nil {
			return o, err
		}
	}
}

// pushed waits for a page of the group client's stream that the watcher does not take. It returns where that starts too.
func (r *Route) pushed(ctx context.Context, from uint64, wait time.Duration, watcher *logWatcher) (_ state.Outcome, start uint64, _ error) {
	request, t := mail.Request{Verb: mail.Tail, From: from, Limit: defaultLogLimit, Wait: wait}, &taker{watcher: watcher, from: from}
	if watcher != nil {
		request.Take, request.Caller = t.take, t
	}
	o, err := r.gateway.awaitPage(r.route, request, ctx.Done())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.left = true
	return o, t.from, err
}

// A taker offers pages to a watcher for as long as that waits. The group client waits on for one that has left.
type taker struct {
	watcher *logWatcher
	mu      sync.Mutex
	from    uint64
	left    bool
}

func (t *taker) take(o state.Outcome) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.left || !t.watcher.take(o) {
		return false
	}
	t.from = state.NextOfPage(o.Answer)
	return true
}

// stillListed fails once the route is deleted, or has passed to another group or crew.
func (r *Route) stillListed() error {
	switch listed, ok := r.gateway.backend.Catalog.Cached(r.Name); {
	case !ok || listed.RouteID() != r.RouteID():
		return errDelisted
	case listed.ID != r.ID || listed.Moves != r.Moves:
		return errUnavailable
	}
	return nil
}

// leastPause is how long a watcher waits before it asks again for what it could not have.
const leastPause = 20 * time.Millisecond

// pause waits for d to 2 d.
func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d + rand.N(d)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
