package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

// In the table, the burst's bytes would cost a node some 20,000 write units at the
// very least, and it has 200 a second.
func TestARouteGetsThroughABurstThatDynamoDBThrottles(t *testing.T) {
	const customers, holds = 100, 30
	cloud := awstest.StartStorage(t)
	_, url := cloud.NewStore(t)
	c := start(t, "--routes", "1", "--store", url, "--store-latency", "0,0")
	crowd := gather(t, c.client(), "route-1")
	sailing := c.client().Route("route-1").Sailing("sale")
	_, err := sailing.Open(deadline(t), customers*holds)
	check(t, err)

	cloud.WriteUnits.Store(200)
	ctx := deadline(t)
	var burst sync.WaitGroup
	for customer := range customers {
		burst.Go(func() {
			for range holds {
				if _, err := sailing.Hold(ctx, client.Hold{Count: 1, Customer: fmt.Sprint(customer), Details: strings.Repeat("d", 1000)}); err != nil {
					return
				}
			}
		})
	}
	burst.Wait()
	m, err := sailing.Seats(ctx)
	check(t, err)
	if m.Free != 0 || cloud.Throttled.Load() == 0 {
		t.Fatalf("%d seats are not held, and %d writes were throttled", m.Free, cloud.Throttled.Load())
	}
	crowd.audit()
}
