package catalog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// deleteLife deletes the route with an ID, and does the keeper's part.
func (r route) deleteLife(id group.ID) error {
	return r.DeleteLife(r.Context(), r.name, id, func() {
		check(r.T, r.Advance(r.Context(), Erased, r.Known(Deleting)...))
		check(r.T, r.Refresh(r.Context()))
	})
}

// Bug XC7, for routes.
func TestALateDeletionSparesTheNextRouteOfItsName(t *testing.T) {
	r := newRoute(t)
	first := r.entry()
	second := r.succeed(0)
	r.refuses(r.deleteLife(first.ID+1), ErrNotFound)
	check(t, r.deleteLife(first.ID))
	check(t, r.Create(t.Context(), "", []string{r.name}, 5))
	again := r.entry()
	for _, id := range []group.ID{first.ID, second.ID} {
		if check(t, r.deleteLife(id)); again.Number == first.Number || r.entry().ID != again.ID {
			t.Fatalf("the route that was made again is gone: %+v", r.Entries())
		}
	}
}

// A slowPost holds back every write.
type slowPost struct {
	GroupClient
	held []mail.Request
}

func (p *slowPost) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if r.Verb != mail.Write {
		return p.GroupClient.Do(ctx, g, r)
	}
	p.held = append(p.held, r)
	return state.Outcome{}, context.DeadlineExceeded
}

func TestALateCreationDoesNotBringBackADeletedRoute(t *testing.T) {
	r := newRoute(t)
	r.name = "b"
	post := &slowPost{GroupClient: r.groupClient}
	if err := NewClient(post, r.cfg).Create(t.Context(), "", []string{r.name}, 5); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	check(t, r.Create(t.Context(), "", []string{r.name}, 5))
	check(t, r.deleteLife(r.entry().ID))
	_, err := r.groupClient.Do(t.Context(), r.group, post.held[0])
	if check(t, err); r.entry().ID != 0 {
		t.Errorf("the deleted route is back: %+v", r.entry())
	}
}

// Bug K213.
func TestAWatchKnowsWhetherItHasEveryDeletionThatIsAnswered(t *testing.T) {
	r := newRoute(t)
	first := r.entry()
	r.succeed(0)
	check(t, r.deleteLife(first.ID))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		watcher := NewClient(r.groupClient, r.cfg)
		if _, current := watcher.DeletedRoutes(); current {
			t.Error("it is current before it has read anything")
		}
		go watcher.Watch(ctx)
		time.Sleep(2 * Noticed)
		if ids, current := watcher.DeletedRoutes(); !current || len(ids) != 1 || !ids[first.ID] {
			t.Errorf("%v are deleted, and that is current: %t", ids, current)
		}
		stop()
		time.Sleep(Noticed)
		if _, current := watcher.DeletedRoutes(); current {
			t.Error("an old list is current")
		}
	})
}
