package e2e

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

var gatewayPhase = flag.Duration("gateway-phase", time.Second, "how long TestTheClientGetsRoundABadGateway measures each state")

// The waits are only logged, since a test cannot count on a quiet machine. Package
// client holds them to their limit on made-up time.
func TestTheClientGetsRoundABadGateway(t *testing.T) {
	t.Parallel()
	c := start(t, "--gateways", "2")
	gateways := c.processes(admin.KindGateway)
	bad := "http://" + gateways[0].Address
	api, err := client.New(client.Config{Gateways: []string{bad, gateways[1].Address}, Patience: patience})
	check(t, err)
	defer api.Close()
	signal := func(name string) {
		check(t, c.admin("POST", "/v1/processes/"+gateways[0].ID+"/signal", admin.Signal{Signal: name}, nil))
	}
	defer signal("CONT")

	// Each write opens a new sailing, so one that took effect twice would be refused.
	const apart = 10 * time.Millisecond
	opened := 0
	offer := func(length time.Duration) (p99, longest time.Duration) {
		waits := make([]time.Duration, length/apart)
		var calls sync.WaitGroup
		begun := time.Now()
		for i := range waits {
			due := begun.Add(time.Duration(i) * apart)
			time.Sleep(time.Until(due))
			opened++
			sailing := api.Route("route-1").Sailing(fmt.Sprint("s", opened))
			calls.Go(func() {
				if _, err := sailing.Open(t.Context(), 1); err != nil {
					t.Error(err)
				}
				waits[i] = time.Since(due)
			})
		}
		calls.Wait()
		slices.Sort(waits)
		return waits[len(waits)*99/100], slices.Max(waits)
	}
	offerUntil := func(what string, avoided bool) (longest time.Duration) {
		eventually(t, what, func() bool {
			_, wait := offer(time.Second)
			longest = max(longest, wait)
			return slices.Contains(api.Avoided(), bad) == avoided
		})
		return longest
	}

	for _, fault := range []string{admin.Stutter, "STOP"} {
		offerUntil("the gateway is in use", false)
		before, _ := offer(*gatewayPhase)
		signal(fault)
		struck := time.Now()
		longest := offerUntil("the gateway is avoided", true)
		onset := time.Since(struck)
		after, _ := offer(*gatewayPhase)
		t.Logf("%s: p99 was %v; avoided within %v, when the longest write took %v; then p99 was %v", fault, before, onset, longest, after)
		signal("CONT")
	}
	offerUntil("the gateway is in use again", false)
}
