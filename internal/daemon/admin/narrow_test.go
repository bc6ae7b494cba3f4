package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Bug PR1. One keeper's short letters get through, so it keeps its buckets. Its answers to the admin port do not.
func TestAKeeperThatCannotBeAskedLeavesTheClusterReady(t *testing.T) {
	withWreck(t, 2, func(w *wreck) {
		var down atomic.Bool
		s := New(Config{GroupClient: groupClientFunc(func(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
			switch {
			case r.Verb != mail.History:
				return w.groupClient.Do(ctx, g, r)
			case down.Load() && g.ID == w.routes[1].ID:
				<-ctx.Done()
			}
			return state.Outcome{Status: state.Decided}, ctx.Err()
		})}, topology.New(nil))
		s.means.gather = wellMeans
		s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
			return []reply[keeper.Summary]{{value: keeper.Summary{Ready: true, Buckets: group.Buckets * 4 / 5}}}
		}
		if s.Ready(w.Context()) == nil {
			w.Error("it is ready amid what may be a takeover")
		}
		time.Sleep(takeoverTime)
		w.must(s.Ready(w.Context()))
		if stopped, warnings := s.gatherRoutes(w.Context()).troubles(); len(stopped) > 0 || len(warnings) == 0 {
			w.Errorf("the status has %q, and warns of %q", stopped, warnings)
		}
		down.Store(true)
		if time.Sleep(time.Second); s.Ready(w.Context()) == nil {
			w.Error("it is ready, and a route does not answer")
		}
	})
}
