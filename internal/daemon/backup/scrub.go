package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"
)

// scrub reads each shard's latest dump with all that it rests on, and reports every shard that has a flaw.
// A backup reads back only its own files, and a pruning only those that it merges. So damage
// to an old file would otherwise spoil every new backup, unseen, until that file's turn came to be pruned.
func scrub(ctx context.Context, series place, limit *rate.Limiter, report func(error)) {
	for shard, more := 0, true; more && ctx.Err() == nil; shard++ {
		err := series.visit(ctx, func(ctx context.Context, series place) (err error) {
			var c chain
			if c, more, err = openLatest(ctx, series, shard); err == nil && len(c.files) > 0 {
				err = c.check(ctx, limit)
			}
			c.close()
			return cmp.Or(err, ctx.Err())
		})
		if errors.Is(err, errReplaced) {
			shard, more = shard-1, true
		} else if err != nil && ctx.Err() == nil {
			report(fmt.Errorf("the latest backup cannot be read: %w", err))
		}
	}
}

// openLatest opens the chain of a shard's latest dump, if there is one, and reports whether there are shards with higher numbers.
// It keeps no lock: a file that is pruned while it is open can still be read, or gives errReplaced.
func openLatest(ctx context.Context, series place, shard int) (c chain, more bool, _ error) {
	unlock, err := lockToRead(ctx, series)
	if err != nil {
		return c, false, err
	}
	defer unlock()
	all, err := list(series)
	for _, b := range slices.Backward(all) {
		m, _ := b.Manifest() // no new backup rests directly on one that has none
		if more = more || shard+1 < len(m.Shards); slices.Contains(m.allShards(), shard) {
			c, err = openChain(b.dir, b.Name, shard, everyBase)
			break
		}
	}
	return c, more, err
}
