package disks

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A lateKeeper's calls go one at a time, and the world may move on before each.
type lateKeeper struct {
	birth
	g      group.Group
	keeper *catalog.Client
	shards memstore.Shards
	live   catalog.Snapshot // the catalog when the group had just gone live

	turn   chan struct{}
	before func(call string)
}

func newLateKeeper(t *testing.T) *lateKeeper {
	b := newBirth(t)
	l := &lateKeeper{birth: b, shards: b.shards.(memstore.Shards), turn: make(chan struct{}, 1), before: func(string) {}}
	var err error
	l.g, err = b.provision()
	b.check(err)
	l.live, err = b.client.Snapshot(t.Context())
	b.check(err)
	b.check(catalog.NewCopies(l.shards).Save(t.Context(), l.live))
	l.keeper = catalog.NewClient(l, catalog.Config{})
	return l
}

// newLateEraser returns a keeper that knows of a deletion.
func newLateEraser(t *testing.T) *lateKeeper {
	l := newLateKeeper(t)
	l.check(l.keeper.Advance(t.Context(), catalog.Deleting, l.g))
	l.check(l.keeper.Refresh(t.Context()))
	return l
}

func (l *lateKeeper) call(name string, do func()) {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	l.before(name)
	do()
}

func (l *lateKeeper) Do(ctx context.Context, g group.Group, r mail.Request) (o state.Outcome, err error) {
	l.call("catalog", func() { o, err = l.listing.Do(ctx, g, r) })
	return o, err
}

func (l *lateKeeper) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	l.call("claim", func() {
		done(store.Await(l.Context(), func(done func(store.Claim, error)) { l.shards.Claim(shard, b, done) }))
	})
}

func (l *lateKeeper) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	l.call("write", func() { done(store.AwaitWrite(l.Context(), l.shards, shard, c, b)) })
}

func (l *lateKeeper) Read(shard int, q store.Query, done func(store.Page, error)) {
	l.call("read", func() {
		done(store.Await(l.Context(), func(done func(store.Page, error)) { l.shards.Read(shard, q, done) }))
	})
}

// goBack restores the disks from before the deletion.
func (l *lateKeeper) goBack() {
	for i := range l.shards {
		l.shards[i].Store(memstore.New())
	}
	_, err := records.Create(l.Context(), l.shards, l.inspect(l.g))
	l.check(err)
	l.check(catalog.NewCopies(l.shards).Save(l.Context(), l.live))
}

// harm returns an error unless the group is whole in a cluster.
func (l *lateKeeper) harm(in birth) error {
	if stage, intact := in.entry(l.g.Name).Stage, l.inspect(l.g).Count(records.Intact); stage != catalog.Live || intact < l.g.Size() {
		return fmt.Errorf("the group that went on is at stage %d, with %d intact records", stage, intact)
	}
	return nil
}

// Bugs Z17 and Z45. The disks are restored before one of the eraser's calls, and a new cluster is founded before the same
// or a later one. The shards would refuse a call that the old cluster makes after that, so those here were already past that check.
func TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn(t *testing.T) {
	t.Parallel()
	for back, ended := 0, false; !ended; back++ {
		for _, gap := range []int{0, 1, 2, 6, 1000} {
			synctest.Test(t, func(t *testing.T) {
				l := newLateEraser(t)
				var next birth
				calls := 0
				l.before = func(string) {
					if calls == back {
						l.goBack()
						l.listing.stop()
					}
					if calls == back+gap {
						next, _ = l.refound()
					}
					calls++
				}
				erase(t.Context(), l.keeper, l, l.g)
				synctest.Wait() // for reads that it has left behind
				if ended = calls <= back; ended {
					return
				}
				if calls <= back+gap {
					next, _ = l.refound()
				}
				if err := l.harm(next); err != nil {
					t.Errorf("held up at calls %d and %d: %v", back, back+gap, err)
				}
			})
		}
	}
}

// Bugs Z17 and Z45. Only the catalog is lost, on other shards than the group's. The eraser is held up for a minute, or
// its bids are. The new cluster either has the deletion, or a group that is whole.
func TestAnEraserThatIsHeldUpSparesAGroupThatOutlivesItsCatalog(t *testing.T) {
	t.Parallel()
	wentOn := 0
	for at, ended := 0, false; !ended; at++ {
		synctest.Test(t, func(t *testing.T) {
			l := newLateEraser(t)
			var next birth
			calls := 0
			l.before = func(string) {
				if calls++; calls == at+1 {
					time.Sleep(time.Minute)
					l.listing.stop()
					for i := range l.shards {
						l.shards[i].Store(l.shards[i].Load().Restart())
					}
					next, _ = l.refound()
				}
			}
			erase(t.Context(), l.keeper, l, l.g)
			synctest.Wait()
			if ended = calls <= at; !ended && next.entry(l.g.Name).Stage == catalog.Live {
				wentOn++
				l.check(l.harm(next))
			}
		})
	}
	if wentOn == 0 {
		t.Error("the group never went on")
	}
}
