package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A raidedCatalog has another machine begin to delete each route as soon as it is made.
type raidedCatalog struct{ slowCatalog }

func (c *raidedCatalog) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	o, err := c.slowCatalog.Do(ctx, g, r)
	if r.Verb != mail.Write || err != nil {
		return o, err
	}
	other := catalog.NewClient(&c.slowCatalog, catalog.Config{})
	return o, other.Advance(ctx, catalog.Deleting, golden.Must(other.List(ctx))...)
}

// A 404 would say that the call had done nothing.
func TestACreationThatADeletionOvertakesCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &raidedCatalog{slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}}
		s := New(Config{GroupClient: c, Replicas: 5}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		w := httptest.NewRecorder()
		s.Handler(auth.Security{}).ServeHTTP(w, httptest.NewRequest("PUT", "http://localhost/v1/routes/isles", nil))
		if deleting := s.cluster.Load().catalog.Known(catalog.Deleting); w.Code != http.StatusServiceUnavailable || len(deleting) != 1 {
			t.Errorf("got %d %s with %d routes being deleted", w.Code, w.Body, len(deleting))
		}
	})
}

func TestARouteBeyondTheLimitIsRefused(t *testing.T) {
	list := &slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}
	s := New(Config{GroupClient: list, Replicas: 5, MaxRoutes: 2}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
	for _, name := range []string{"a", "b", "b", "c"} {
		if err := s.Create(t.Context(), "", name); name == "c" && err != TooManyRoutes(2) || name != "c" && err != nil {
			t.Errorf("route %s: %v", name, err)
		}
	}
}

// Bug TE7.
func TestTheLimitOnRoutesFollowsAChangeOfSleep(t *testing.T) {
	list := &slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}
	s := New(Config{GroupClient: list, Replicas: 5, MaxRoutes: 1}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
	s.SetSleepy(true)
	if err := s.Create(t.Context(), "", "a", "b"); err != nil {
		t.Errorf("with sleep: %v", err)
	}
	s.SetSleepy(false)
	if err := s.Create(t.Context(), "", "c"); err != TooManyRoutes(1) {
		t.Errorf("without: %v", err)
	}
}
