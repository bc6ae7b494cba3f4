package server

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A timedListing has a clock, on which revisions rest after a loss.
type timedListing struct {
	*listing
	now int64
}

func (l timedListing) Now() int64 { return l.now }

func (l timedListing) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if r.Verb != mail.Write {
		return l.listing.Do(ctx, g, r)
	}
	return state.Outcome{Status: state.Decided, Answer: catalog.Machine{}.Apply(l, r.Body)}, nil
}

// A lateEraser is a keeper that knows of a deletion. Its calls go one at a time, and the world may move on before each.
type lateEraser struct {
	birth
	g      group.Group
	keeper *catalog.Client
	shards memstore.Shards
	live   map[string][]byte // the catalog before the deletion

	mu     sync.Mutex
	before func(call string)
	after  func(call string)
}

func newLateEraser(t *testing.T) *lateEraser {
	b := newBirth(t)
	l := &lateEraser{birth: b, g: b.pending[0], shards: b.disks.shards.(memstore.Shards), before: func(string) {}, after: func(string) {}}
	_, err := Provision(t.Context(), b.client, b.disks, b.pending)
	b.check(err)
	l.live = maps.Clone(b.listing.values)
	l.keeper = catalog.NewClient(l, catalog.Config{})
	b.check(l.keeper.Advance(t.Context(), catalog.Deleting, l.g))
	b.check(l.keeper.Refresh(t.Context()))
	return l
}

func (l *lateEraser) call(name string, do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.before(name)
	do()
	l.after(name)
}

func (l *lateEraser) Do(ctx context.Context, g group.Group, r mail.Request) (o state.Outcome, err error) {
	l.call("catalog", func() { o, err = timedListing{l.listing, 1}.Do(ctx, g, r) })
	return o, err
}

func (l *lateEraser) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	l.call("claim", func() {
		done(store.Await(l.Context(), func(done func(store.Claim, error)) { l.shards.Claim(shard, b, done) }))
	})
}

func (l *lateEraser) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	l.call("write", func() { done(store.AwaitWrite(l.Context(), l.shards, shard, c, b)) })
}

func (l *lateEraser) Read(shard int, q store.Query, done func(store.Page, error)) {
	l.call("read", func() {
		done(store.Await(l.Context(), func(done func(store.Page, error)) { l.shards.Read(shard, q, done) }))
	})
}

func (l *lateEraser) operator() *catalog.Client {
	return catalog.NewClient(timedListing{l.listing, 2}, catalog.Config{})
}

// goBack takes the catalog and the disks back to before the deletion.
func (l *lateEraser) goBack() {
	l.listing.values = maps.Clone(l.live)
	for i := range l.shards {
		l.shards[i].Store(memstore.New())
	}
	_, err := provision.Create(l.Context(), l.shards, l.inspect(l.g))
	l.check(err)
}

// reaffirm reports whether the group goes on.
func (l *lateEraser) reaffirm() bool {
	c := l.operator()
	l.check(c.Reaffirm(l.Context()))
	return c.Stage(l.g) == catalog.Live
}

func (l *lateEraser) harm() error {
	c := l.operator()
	l.check(c.Refresh(l.Context()))
	if stage, intact := c.Stage(l.g), l.inspect(l.g).Count(provision.Intact); stage != catalog.Live || intact < l.g.Size() {
		return fmt.Errorf("the group that went on is at stage %d, with %d intact records", stage, intact)
	}
	return nil
}

// Bug Z17. The disks go back before one of the eraser's calls, and the deletion is overruled before the same or a later one.
func TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn(t *testing.T) {
	t.Parallel()
	for back, ended := 0, false; !ended; back++ {
		for _, gap := range []int{0, 1, 2, 6, 1000} {
			synctest.Test(t, func(t *testing.T) {
				l := newLateEraser(t)
				calls, wentOn := 0, false
				l.before = func(string) {
					if calls == back {
						l.goBack()
					}
					if calls == back+gap {
						wentOn = l.reaffirm()
					}
					calls++
				}
				erase(t.Context(), l.keeper, l, l.g)
				synctest.Wait() // for reads that it has left behind
				ended = calls <= back
				if calls <= back+gap {
					wentOn = l.reaffirm()
				}
				if err := l.harm(); wentOn && err != nil {
					t.Errorf("held up at calls %d and %d: %v", back, back+gap, err)
				}
			})
		}
	}
}

// holdUpWhileOnlyTheCatalogGoesBack returns a function that acts at the first call of a name.
func (l *lateEraser) holdUpWhileOnlyTheCatalogGoesBack(at string, wait time.Duration) func(string) {
	once := sync.OnceFunc(func() {
		time.Sleep(wait)
		l.listing.values = maps.Clone(l.live)
		l.reaffirm()
	})
	return func(call string) {
		if call == at {
			once()
		}
	}
}

// Bug Z17. The catalog is on other shards than the group. Its answer reaches the eraser a minute late.
func TestAnEraserThatIsHeldUpSparesAGroupWhoseShardsRanOn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLateEraser(t)
		l.after = l.holdUpWhileOnlyTheCatalogGoesBack("catalog", time.Minute)
		erase(t.Context(), l.keeper, l, l.g)
		l.check(l.harm())
	})
}

// Known issue Z45. As above, but it is the bids that are held up.
func TestABidThatIsHeldUpSparesAGroupWhoseShardsRanOn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLateEraser(t)
		l.before = l.holdUpWhileOnlyTheCatalogGoesBack("claim", 0)
		erase(t.Context(), l.keeper, l, l.g)
		knownissue.Expect(t, "Z45", "the group that went on", l.harm())
	})
}
