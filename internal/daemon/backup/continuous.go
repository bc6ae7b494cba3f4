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
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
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
	series, err := locate(ctx, where)
	if err != nil {
		return err
	}
	for wait := retryAfter; ; wait = min(2*wait, o.Every) {
		err := series.visit(ctx, func(locked context.Context, series place) error {
			return cmp.Or(repeat(locked, data, series, o, taken, failed), locked.Err())
		})
		if ctx.Err() != nil {
			return nil
		} else if !isOutage(err) {
			return err
		}
		failed(err)
		clock.Sleep(ctx, wait)
	}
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
	// Each try at a backup may set off a pruning, and tells it since when none has been added.
	tried, troubles, lastAdded := make(chan time.Time, 1), make(chan error, 64), time.Now()
	report := func(err error) {
		select {
		case troubles <- err:
		case <-ctx.Done():
		}
	}
	chores.Go(func() { keepPruning(ctx, data, series, o, tried, report) })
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
			lastAdded = time.Now()
		}
		select {
		case <-tried:
		default:
		}
		tried <- lastAdded
	}
	return nil
}

// keepPruning prunes four times in o.Keep, and at least every hour. Each time may rewrite a full copy.
func keepPruning(ctx context.Context, data string, series place, o Options, tried <-chan time.Time, report func(error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case lastAdded := <-tried:
			if !isSeriesOf(ctx, data, series) { // the try may have failed before it could tell
				continue
			}
			if _, err := pruneWatched(ctx, series, o, time.Since(lastAdded)); err != nil && ctx.Err() == nil {
				report(fmt.Errorf("prune the series: %w", err))
			}
		}
		clock.Sleep(ctx, min(o.Keep/4, time.Hour))
	}
}

// isSeriesOf reports whether the latest manifest that can be read is of a data folder's cluster.
func isSeriesOf(ctx context.Context, data string, series place) (is bool) {
	card, _ := datadir.ReadCard(data) // the tries report a failure, of this and of the series
	series.visit(ctx, func(_ context.Context, series place) error {
		all, err := list(series)
		for _, b := range slices.Backward(all) {
			if m, err := b.Manifest(); err == nil {
				is = m.Cluster == card.Cluster
				break
			}
		}
		return err
	})
	return is
}
