package e2e

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

func TestAFilledRouteReadsBackLikeAnyOther(t *testing.T) {
	c := start(t)
	ctx, route := deadline(t), c.client().Route("route-1")
	if out, err := command(t, nil, "fill", "--data", c.Dir, "--size", "2MB", "route-1"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	var sale client.Entry
	for e, err := range route.Log(ctx, 1) {
		if check(t, err); e.Op == "sell" && e.Status == 200 {
			sale = e
			break
		}
	}
	sailing := route.Sailing(sale.Sailing)
	again, err := sailing.Sell(ctx, sale.Booking, client.WithKey(sale.Key))
	if check(t, err); again.Place != sale.Place {
		t.Errorf("a retry of %+v got %+v", sale, again)
	}
	held, err := sailing.Hold(ctx, client.Hold{Count: 1, Customer: "late"})
	check(t, err)

	if out, err := command(t, nil, "fill", "--data", c.Dir, "--size", "2MB", "route-1"); err == nil || !strings.Contains(out, "unused route") {
		t.Errorf("a second fill: %v: %s", err, out)
	}
	_, err = sailing.Sell(ctx, held.Name)
	check(t, err)
}
