package dynamo

import (
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/hedge"
	"github.com/ferrybook/mayfly/store"
)

// DescribeTable belongs to DynamoDB's control plane, which can be throttled or down while every call on items works.
// A function then identifies its table by the shards' counts. Each head names the boot under which it was written,
// and a store writes only to a table that it has just seen to be its own. So a table in which a head
// goes on changing under a boot is that boot's. In a copy the heads stand still, or name another.

const (
	// watchAfter is how long DescribeTable has to itself.
	watchAfter = 250 * time.Millisecond
	watchEvery = 100 * time.Millisecond
	// liveWrites is more than one, since a shard that was paused between its check and its
	// write can make that write to the next table. It checks again before another.
	liveWrites = 2
)

// A Served table is one that shards are serving now.
type Served struct {
	Boot   store.Boot
	Counts []string // partitions that they write every second
}

type unguardedKey struct{}

// confirm returns nil if the table is the store's own, and stops the store if it is found to be another.
func (s *Store) confirm(ctx context.Context) error {
	if len(s.counts) == 0 {
		return s.describe(ctx)
	}
	ways := []func(context.Context) error{s.describe, s.awaitCounts}
	_, err := hedge.First(ctx, len(ways), watchAfter, func(ctx context.Context, i int) (any, error) { return nil, ways[i](ctx) }, nil)
	return err
}

// awaitCounts waits until the counts have shown the table to be the store's own.
func (s *Store) awaitCounts(ctx context.Context) error {
	s.watching.Do(func() { s.start(s.keepInSight) })
	for began := time.Now(); s.seen.Load().Before(began); clock.Sleep(ctx, watchEvery/4) {
		if s.life.Err() != nil {
			return errClosed
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// keepInSight identifies the table by its counts. That takes longer than a call may, so
// it then reads from the table often enough that no call has to wait for it again.
func (s *Store) keepInSight() {
	for ; s.life.Err() == nil; clock.Sleep(s.life, swapTime/6) {
		ctx, cancel := context.WithTimeout(s.life, swapTime)
		if s.wasJustSeen() {
			s.table.head(ctx, s.counts[0])
		} else {
			ctx := context.WithValue(ctx, unguardedKey{}, true)
			hedge.First(ctx, len(s.counts), 0, func(ctx context.Context, i int) (any, error) { return nil, s.watch(ctx, s.counts[i]) }, nil)
		}
		cancel()
	}
}

// watch returns nil once it has seen a partition being written under the store's boot.
func (s *Store) watch(ctx context.Context, partition string) error {
	since := time.Now()
	first, err := s.table.head(ctx, partition)
	for err == nil {
		clock.Sleep(ctx, watchEvery)
		began := time.Now()
		var h head
		h, err = s.table.head(ctx, partition)
		//guard:counts-that-stand-still-identify-no-table first.serial+liveWrites => first.serial+1
		//guard:counts-of-another-boot-identify-no-table h.boot == s.boot => true
		if err == nil && isRecent(since) && h.boot == s.boot && h.serial >= first.serial+liveWrites {
			s.see(began)
			return nil
		}
	}
	return err
}
