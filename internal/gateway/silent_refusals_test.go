package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A held refusal could outlast the outage by six seconds.
func TestASilentRoutesRefusalsAreNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := troubledGateway(Limits{Calls: 300}, func(context.Context, group.Group) error {
			time.Sleep(groupclient.Deadline)
			return groupclient.ErrTimeout
		})
		var callers sync.WaitGroup
		for range 160 {
			callers.Go(func() { direct(g, "GET", "dead1/sailings/s", "", "") })
		}
		time.Sleep(2 * silence)
		began := time.Now()
		for range promptRefusals + 10 {
			if w := direct(g, "GET", "dead1/sailings/s", "", ""); w.Code != 429 || time.Since(began) > 0 {
				t.Errorf("a call got %d after %v", w.Code, time.Since(began))
				break
			}
		}
		callers.Wait()
	})
}
