package gateway

import "testing"

func TestASecondCoreIsOnlyForAGatewayThatCannotKeepUp(t *testing.T) {
	c := cores{now: 1, least: 1, most: 32}
	for _, step := range []struct {
		used     float64
		strained bool
		want     int
	}{{0.95, false, 1}, {0.6, true, 1}, {1, true, 2}, {1.05, false, 1}} {
		for look := 0; look < 2*calmLooks && (c.now != step.want || step.used < 1); look++ {
			c.adjust(step.used, step.strained)
		}
		if c.now != step.want {
			t.Errorf("%+v: %d cores", step, c.now)
		}
	}
}
