package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

var errUnpublished = errors.New("the shards have yet to take the list of routes")

// Publish returns once the copies on most of the catalog's shards have all that it listed before the call. A restore reads only
// the copies, and a whole backup has most of those shards. So a creation is confirmed only after this. It is not for a loop's tasks.
func (c *Client) Publish(ctx context.Context) error {
	if c.cfg.Shards == nil {
		return nil
	}
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	for wanted := c.lastConfirmed().List.highest(); ; {
		// Callers share the work, since they would only fence each other.
		done := c.publishing.DoChan("", func() (any, error) { return c.publish(context.WithoutCancel(ctx)) })
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errUnpublished, ctx.Err())
		case r := <-done:
			if r.Err != nil || r.Val.(Revision) >= wanted {
				return r.Err
			}
		}
	}
}

// publish returns the revision that the copies have reached, or 0 if it must be tried again. It fails only if the catalog does.
func (c *Client) publish(ctx context.Context) (Revision, error) {
	s, err := c.Snapshot(ctx)
	if err != nil {
		return 0, err
	}
	own, items := c.Group(), s.items()
	results := make(chan error, own.Size())
	for _, shard := range own.Shards {
		go func() { results <- saveCopy(ctx, c.cfg.Shards, shard, s, items, edit{writes: difference}) }()
	}
	saved := 0
	for range own.Shards {
		if <-results == nil {
			saved++
		}
		if saved == own.Quorum() {
			return s.List.highest(), nil
		}
	}
	clock.Sleep(ctx, rand.N(2*probeEvery)) // it may have met a rival
	return 0, nil
}
