// Package prefill gives unused routes a long past in seconds, by writing their
// records directly, so that benchmarks can run on routes of a real size.
//
// It works on a running cluster, whose keepers put a new worker on every node
// that it claims. So it may lose any of its claims at any moment, and must leave
// the route sound whenever that happens. It leans on package rejoin:
//
//  1. It copies the past's tables to each partition, claiming as often as it has to.
//  2. It claims all the partitions, and checks that no record holds a command.
//  3. It marks every record as suspect, at the highest term of any.
//  4. Under the same claims, it replaces each log with the past, which it caps
//     with an entry of a new term, so that it beats every log there was.
//
// After step 3 the route can resume only once all its records show a higher term.
// Each gets that either from step 4 or from a worker, whose claim has fenced the
// filler. So if even one write of step 4 ever lands, every node adopts the past.
package prefill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// ErrUsed means that a route has had commands, which a fill would wipe out.
var ErrUsed = errors.New("it has been written to, and only an unused route can be filled")

// parallel is how many routes are filled at a time.
const parallel = 4

// Routes gives each route the same past, and tells filled as it goes. The routes
// answer again once their keepers have restaffed them.
func Routes(ctx context.Context, shards store.Shards, routes []group.Group, past *Past, filled func(group.Group)) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(parallel)
	for _, g := range routes {
		all.Go(func() error {
			if err := route(ctx, shards, g, past); err != nil {
				return fmt.Errorf("fill %s: %w", g.Name, err)
			}
			filled(g)
			return nil
		})
	}
	return all.Wait()
}

func route(ctx context.Context, shards store.Shards, g group.Group, past *Past) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var parts partitions
	for _, n := range g.Nodes() {
		parts = append(parts, newPartition(ctx, shards, g, n, past))
	}
	// Look before claiming, so as not to disturb a route that is in use.
	if err := parts.insist((*partition).inspect); err != nil {
		return err
	}
	if err := parts.insist((*partition).claim, (*partition).upload); err != nil {
		return err
	}
	for {
		// The upload is repeated in case a worker has collected some tables since.
		err := parts.each((*partition).claim, (*partition).upload, (*partition).inspect)
		if err == nil {
			err = parts.replace()
		}
		switch {
		case slices.ContainsFunc(parts, func(p *partition) bool { return p.filled }):
			return nil
		case !errors.Is(err, errRetry):
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryAfter):
		}
	}
}

const retryAfter = 50 * time.Millisecond

type partitions []*partition

// replace takes steps 3 and 4.
func (parts partitions) replace() error {
	term := uint64(pastTerm)
	for _, p := range parts {
		term = max(term, p.record.Term)
	}
	if err := parts.each(func(p *partition) error { return p.suspect(term) }); err != nil {
		return err
	}
	return parts.each(func(p *partition) error { return p.install(term + 1) })
}

// each takes all the partitions through some steps, side by side.
func (parts partitions) each(steps ...func(*partition) error) error {
	var all errgroup.Group
	for _, p := range parts {
		all.Go(func() error { return p.follow(steps) })
	}
	return all.Wait()
}

// insist is like each, but a partition starts again until it has a verdict.
func (parts partitions) insist(steps ...func(*partition) error) error {
	return parts.each(func(p *partition) error {
		for {
			if err := p.follow(steps); !errors.Is(err, errRetry) {
				return err
			}
			time.Sleep(retryAfter)
		}
	})
}

// used reports whether a record may hold a command.
func used(r wal.Record) bool {
	return r.Root.LogIndex > 0 || slices.ContainsFunc(r.Entries, func(e wal.Entry) bool {
		b, err := state.DecodeBatch(e.Data)
		return err != nil || len(b.Commands) > 0
	})
}
