package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/api/apitest"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A client gives up on each of its calls to a dead route, long before the gateway does.
func TestCallsThatWereGivenUpHoldUpNoOtherRoute(t *testing.T) {
	arrived := make(chan struct{})
	g := troubledGateway(Limits{}, func(_ context.Context, to group.Group) error {
		if to.Name == "r" {
			return nil
		}
		select {
		case arrived <- struct{}{}:
		case <-t.Context().Done():
		}
		<-t.Context().Done()
		return groupclient.ErrTimeout
	})
	g.security.Token = "token" // with which no connection is throttled
	base, client := "http://"+serve(t, g)+"/v1/routes/", apitest.NewClient(t, true)
	get := func(ctx context.Context, route string) error {
		req, _ := http.NewRequestWithContext(ctx, "GET", base+route+"/sailings", nil)
		req.Header.Set("Authorization", "Bearer token")
		resp, err := client.Do(req)
		if err == nil {
			resp.Body.Close()
		}
		return err
	}
	healthy := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		return get(ctx, "r")
	}

	const batch = 100
	for given := 0; given <= 2*maxStreams; given += batch {
		if err := healthy(); err != nil {
			t.Fatalf("after %d calls to a dead route were given up, one to a healthy route got: %v", given, err)
		}
		ctx, giveUp := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for range batch {
			calls.Go(func() { get(ctx, "dead1") })
		}
		for range batch {
			select {
			case <-arrived:
			case <-time.After(5 * time.Second):
				t.Fatal("a call did not reach its route")
			}
		}
		giveUp()
		calls.Wait()
	}
}
