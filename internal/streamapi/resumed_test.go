package streamapi

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// The image of the gateway's memory is its queue, taken while an append waits there for the next batch.
func TestAResumedGatewayAppendsNothingAgain(t *testing.T) {
	story := func(headers ...string) (err error) {
		inRig(t, func(r *rig) {
			var op streams.Op // what a gateway makes of the request
			r.want(201, "PUT", "a", "")
			r.with(func() { r.before = func(o streams.Op) error { op = o; return errUnavailable } })
			r.want(503, "POST", "a", "once;", headers...)
			r.with(func() { r.before = nil })

			g := newServer(r).groupOf("a")
			g.batching = true // the last batch has just left
			var client sync.WaitGroup
			client.Go(func() { g.batched(&op) })
			synctest.Wait()
			g.mu.Lock()
			image := slices.Clone(g.queue)
			g.mu.Unlock()
			g.batch()
			client.Wait()
			r.holds("a", "-1", "once;")

			g.queue = image
			image[0].done.Add(1)
			g.batch()
			time.Sleep(time.Second)
			if got := r.do("GET", "a", "").text(); got != "once;" {
				err = fmt.Errorf("the stream holds %q", got)
			}
		})
		return err
	}
	if err := story("Idempotency-Key", "k"); err != nil {
		t.Fatal("with a key, ", err)
	}
	knownissue.Expect(t, "TD5", "once;once;", story())
}
