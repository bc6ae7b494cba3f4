package admin

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/gateway"
)

func TestTheGatewaysTrafficIsAddedUp(t *testing.T) {
	of := func(route string, calls, mean, worst float64) gateway.RouteTraffic {
		return gateway.RouteTraffic{Route: route, PerSecond: calls, MeanMS: mean, WorstMS: worst}
	}
	type list = []gateway.RouteTraffic
	got := sumTraffic([]reply[list]{{"g0", list{of("a", 30, 10, 90), of("b", 35, 25, 30)}}, {"g1", list{of("a", 10, 50, 60)}}}, nil)
	if a, b := of("a", 40, 20, 90), of("b", 35, 25, 30); !slices.Equal(got.Busiest, list{a, b}) || !slices.Equal(got.Slowest, list{b, a}) {
		t.Errorf("%+v", got)
	}
}
