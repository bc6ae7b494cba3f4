package catalog

import (
	"context"
	"errors"
	"fmt"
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
	if err := play(Config{Places: func(context.Context) int { return 20 }}); err != nil {
		t.Error(err)
	}
}
