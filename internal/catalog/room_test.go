package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// On several machines, only the launchers know how many workers fit.
func TestNoRouteIsCreatedBeyondTheLaunchersRoom(t *testing.T) {
	play := func(cfg Config) error {
		cfg.ShardHosts = names("host-%d", 5)
		c := NewClient(newDirect(), cfg)
		golden.Must(c.Repack(t.Context(), Packing{Most: 1}))
		err := c.Create(t.Context(), "", names("route-%d", 14), 5)
		if errors.Is(err, ErrFull) {
			return nil
		}
		check(t, err)
		return fmt.Errorf("the routes need %d workers, and 20 fit", workersOf(golden.Must(c.List(t.Context()))))
	}
	check(t, play(Config{MaxWorkers: 20}))
	if err := play(Config{Places: func(context.Context, int) (int, error) { return 20, nil }}); err != nil {
		t.Error(err)
	}
}

// Bug TO1.
func TestRivalsDoNotShareTheLastRoom(t *testing.T) {
	for _, perCrew := range []int{1, 2} {
		for rivals := range 2 * perCrew {
			d := newDirect()
			cfg := Config{ShardHosts: names("host-%d", 5), Places: func(context.Context, int) (int, error) { return 20, nil }} // for two crews and the catalog
			rival := NewClient(d, cfg)
			golden.Must(rival.Repack(t.Context(), Packing{Most: perCrew}))
			check(t, rival.Create(t.Context(), "", []string{"first"}, 5))
			overtake := sync.OnceFunc(func() { check(t, rival.Create(t.Context(), "", names("rival-%d", rivals), 5)) })
			cfg.Random = func() uint64 { overtake(); return rand.Uint64() } // which comes between the check and the command
			err := NewClient(d, cfg).Create(t.Context(), "", []string{"late"}, 5)
			if fits := rivals+2 <= 2*perCrew; fits && err != nil || !fits && !errors.Is(err, ErrFull) {
				t.Errorf("with %d routes to a crew, after %d rivals: %v", perCrew, rivals, err)
			}
		}
	}
}
