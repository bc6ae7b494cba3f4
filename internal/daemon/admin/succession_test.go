package admin

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
)

// Bug K156.
func TestGatewaysKnowASuccessorByTheTimeThatItsOrderIsAnswered(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		gateway := catalog.NewClient(w.groupClient, catalog.Config{})
		go gateway.Watch(w.Context())
		go func() {
			for clock.Sleep(w.Context(), 10*time.Millisecond) {
				w.list.Refresh(w.Context())
				disks.StepSuccessions(w.Context(), w.list, w.disks, 0, w.list.Known(catalog.Pending))
			}
		}()
		time.Sleep(time.Millisecond)
		s := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil))
		_, err := s.losses(w.Context(), nil)
		w.must(err)
		_, err = s.accept(w.Context(), nil)
		w.must(err)
		if g, _ := gateway.Cached(w.routes[0].Name); g.ID == w.routes[0].ID {
			w.Error("the next call goes to the group that has ended")
		}
	})
}
