package daemon

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
)

func TestLaunchersAloneBringFewCrews(t *testing.T) {
	for _, c := range []struct {
		name                             string
		launchers, shards, stored, crews int
	}{
		{"few launchers", 10, 5, 0, 4},
		{"many launchers", 900, 12, 0, 6},
		{"many shards", 900, 60, 0, 12},
		{"more launchers have joined", 900, 12, 4, 6},
		{"more crews are stored", 114, 30, 45, 45},
		{"those have lost their launchers", 20, 30, 45, 8},
	} {
		s := Settings{Replicas: 5}
		p := s.autoPacking(c.launchers+c.shards, c.launchers, c.shards, catalog.Packing{Most: routesPerCrew, Crews: c.stored})
		if got := p.CrewsFor(2000); got != c.crews {
			t.Errorf("%s: 2,000 routes get %d crews, want %d", c.name, got, c.crews)
		}
	}
}
