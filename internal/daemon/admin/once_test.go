package admin

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug K216. The call has waited at a paused `up`, and its caller leaves while the route is looked up.
func TestADeletionWhoseCallerHasLeftTakesNoRoute(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		for _, key := range []string{"", "k"} {
			ctx, leave := context.WithCancel(w.Context())
			s := New(Config{Shards: w.disks, GroupClient: groupClientFunc(func(_ context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
				defer leave()
				return w.groupClient.Do(w.Context(), g, r)
			})}, topology.New(nil))
			s.delete(ctx, w.routes[0].Name, 0, key)
			if w.must(w.list.Refresh(w.Context())); w.list.Stage(w.routes[0]) != catalog.Live {
				w.Fatal("the route is deleted")
			}
		}
	})
}

// A proxy holds the first try, and keeps its own connection open. The caller has since tried again, and made the route anew.
func TestALateDeletionWithNoKeyOrIDSparesTheNextRoute(t *testing.T) {
	var verdict error
	withWreck(t, 1, func(w *wreck) {
		s, name := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil)), w.routes[0].Name
		s.delete(w.Context(), name, 0, "")
		w.must(w.list.Refresh(w.Context()))
		w.must(w.list.Advance(w.Context(), catalog.Deleted, w.list.Known(catalog.Deleting)...)) // as a keeper does
		w.must(w.list.Create(w.Context(), "", []string{name}, 5))
		s.delete(w.Context(), name, 0, "")
		w.must(w.list.Refresh(w.Context()))
		if len(w.list.Existing()) == 0 {
			verdict = errors.New("the next route is gone")
		}
	})
	knownissue.Expect(t, "K216", "is gone", verdict)
}

// Bug K148.
func TestALateCallWithAKeyChangesNoRoute(t *testing.T) {
	type call struct {
		method, route, key string
		status             int
		exists             bool // afterwards
	}
	for name, calls := range map[string][]call{
		"a deletion": {
			{"DELETE", "route", "k", 200, false}, {"DELETE", "route", "k", 200, false}, {"PUT", "route", "k", 200, true},
			{"DELETE", "route", "k", 200, true}, {"DELETE", "route", "next", 200, false},
		},
		"a deletion that found it deleted": {
			{"DELETE", "route", "", 200, false}, {"DELETE", "route", "k", 200, false}, {"PUT", "route", "", 200, true}, {"DELETE", "route", "k", 200, true},
		},
		"a deletion that was refused": {
			{"DELETE", "b", "k", 404, false}, {"PUT", "b", "", 200, true}, {"DELETE", "b", "k", 404, true}, {"DELETE", "route", "k", 200, false},
		},
		"a creation": {
			{"PUT", "b", "k", 200, true}, {"PUT", "b", "k", 200, true}, {"DELETE", "b", "", 200, false}, {"PUT", "b", "k", 410, false}, {"PUT", "b", "next", 200, true},
			{"PUT", "b", "k", 410, true}, {"PUT", "b", "next", 200, true},
		},
		"a creation that found it made": {{"PUT", "route", "k", 200, true}, {"PUT", "route", "k", 200, true}, {"DELETE", "route", "", 200, false}, {"PUT", "route", "k", 410, false}},
		"a key that is too long":        {{"DELETE", "route", strings.Repeat("k", 256), 400, true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDrainer(t, 5, 5)
			d.Replicas = 5
			for i, c := range calls {
				w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, "http://localhost/v1/routes/"+c.route, nil)
				if c.key != "" {
					r.Header.Set("Idempotency-Key", c.key)
				}
				var calling sync.WaitGroup
				calling.Go(func() { d.Handler(auth.Security{}).ServeHTTP(w, r) })
				time.Sleep(time.Second)
				d.check(d.list.Advance(t.Context(), catalog.Deleted, d.list.Known(catalog.Deleting)...)) // as a keeper does
				calling.Wait()
				d.check(d.list.Refresh(t.Context()))
				if _, exists := d.list.Entry(c.route); w.Code != c.status || exists != c.exists {
					t.Errorf("%s: call %d gets %d, and the route exists: %v. %s", name, i+1, w.Code, exists, w.Body)
				}
			}
		})
	}
}
