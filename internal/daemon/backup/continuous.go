package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

const (
	// retryAfter is soon, since most failures are of a moment: a route was being created, or a shard restarted.
	retryAfter = time.Second
	// leastRest lets a pruning have its lock between two backups.
	leastRest = 5 * lockPoll
	// scrubEvery is seldom, since a scrub reads as much as a restore.
	scrubEvery = 24 * time.Hour
)

// Repeat adds a backup to a series every o.Every, and prunes and scrubs the series meanwhile, until ctx is done.
// It tells of each backup and each failure, and goes on while the cluster or the bucket is down.
func Repeat(ctx context.Context, data, where string, o Options, taken func(Manifest), failed func(error)) error {
	return visit(ctx, where, func(locked context.Context, series place) error {
		err := repeat(locked, data, series, o, taken, failed)
		if ctx.Err() != nil {
			return nil
		}
		return cmp.Or(err, locked.Err())
	})
}

// repeat only holds the series' lock in its own session, so that no failure of the vault ends it.
func repeat(ctx context.Context, data string, series place, o Options, taken func(Manifest), failed func(error)) error {
	if _, err := readCard(data, series, true); err != nil {
		return err
	}
	unlock, err := lockSeries(ctx, series)
	if err != nil {
		return err
	}
	defer unlock()
	var chores sync.WaitGroup
	defer chores.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// Only a new backup sets off a pruning, so a long outage does not wear the series away.
	added, troubles := make(chan struct{}, 1), make(chan error, 64)
	report := func(err error) {
		select {
		case troubles <- err:
		case <-ctx.Done():
		}
	}
	chores.Go(func() { keepPruning(ctx, series, o, added, report) })
	chores.Go(func() {
		for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = scrubEvery {
			scrub(ctx, series, o.limiter(), report)
		}
	})

	var flawed []int
	copied := map[string]bool{} // the flaws for which a shard has been copied afresh
	// rest tells of troubles as they come. A new flaw spoils the latest backup, so it cuts the rest short.
	rest := func(wait time.Duration) bool {
		for due := time.After(wait); ; {
			select {
			case <-ctx.Done():
				return false
			case <-due:
				return true
			case err := <-troubles:
				failed(err)
				if f, ok := errors.AsType[flaw](err); ok && !copied[f.Error()] {
					flawed, copied[f.Error()] = append(flawed, f.shard), true
					due = time.After(leastRest)
				}
			}
		}
	}
	for wait, retry := time.Duration(0), retryAfter; ctx.Err() == nil && rest(wait); {
		var m Manifest
		began := time.Now()
		card, err := readCard(data, series, true)
		if err == nil {
			err = series.visit(ctx, func(ctx context.Context, series place) (err error) {
				m, err = add(ctx, card, series, o, flawed...)
				return err
			})
		}
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errOtherCluster):
			return err
		case err != nil:
			failed(err)
			wait, retry = retry, min(2*retry, o.Every)
		default:
			m.announce(ctx, card, o.Every)
			taken(m)
			wait, retry = max(o.Every-time.Since(began), leastRest), retryAfter
			flawed = slices.DeleteFunc(flawed, func(n int) bool { return slices.Contains(m.allShards(), n) }) // one that is down is still to be copied
			if len(added) == 0 {
				added <- struct{}{}
			}
		}
	}
	return nil
}

// keepPruning prunes four times in o.Keep, and at least every hour. Each time may rewrite a full copy.
func keepPruning(ctx context.Context, series place, o Options, added <-chan struct{}, report func(error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-added:
		}
		if _, err := prune(ctx, series, o); err != nil {
			report(fmt.Errorf("prune the series: %w", err))
		}
		clock.Sleep(ctx, min(o.Keep/4, time.Hour))
	}
}
