package witness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/records"
)

// This file lists the records of a disk that refills. An earlier disk that is put back loses only those.

var errUnlisted = errors.New("no witness has saved that a record has refilled")

// awaitListed returns nil once the witnesses have saved a count that lists those of some records that are intact.
func (d *disk) awaitListed(ctx context.Context, written []string) error {
	isListed := func(p string) bool { return d.noted.Load().last().holds(p) }
	var (
		mu    sync.Mutex
		fresh []string
		reads errgroup.Group
	)
	reads.SetLimit(32)
	for _, p := range slices.DeleteFunc(slices.Clone(written), isListed) {
		reads.Go(func() error {
			intact, err := records.IsIntact(ctx, d, p)
			mu.Lock()
			defer mu.Unlock()
			if intact {
				fresh = append(fresh, p)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil || len(fresh) == 0 {
		return err
	}
	select {
	case <-ctx.Done():
	case d.refills <- slices.Clone(fresh):
	}
	for {
		if fresh = slices.DeleteFunc(fresh, isListed); len(fresh) == 0 {
			return nil
		}
		if !clock.Sleep(ctx, 2*time.Millisecond) {
			return errUnlisted
		}
	}
}

// watchRefills sends the records that a partial run comes to hold, until it is whole or ctx is done.
func (d *disk) watchRefills(ctx context.Context, h History, refills chan<- []string) {
	held := map[string]bool{}
	for _, p := range h.last().Holds {
		held[p] = true
	}
	beginToAsk := sync.OnceFunc(func() { go d.awaitWhole(ctx) })
	for h.last().Partial && !d.whole.Load() && ctx.Err() == nil {
		began := time.Now()
		refilled := d.refilled(ctx, held)
		pause := max(refillPoll, 10*time.Since(began)) // so that a slow store is not kept busy with looking
		if len(refilled) > 0 {
			if len(h) == 1 { // the shard has never had another disk, so it owes nothing
				d.whole.Store(true)
			}
			beginToAsk()
			select {
			case <-ctx.Done():
			case refills <- refilled:
			}
		}
		clock.Sleep(ctx, pause)
	}
}

// refilled returns the intact records that held lacks, and adds them to it. A failure leaves one for the next look.
func (d *disk) refilled(ctx context.Context, held map[string]bool) []string {
	partitions, _ := d.partitions(ctx)
	return slices.DeleteFunc(partitions, func(p string) bool {
		if held[p] {
			return true
		}
		held[p], _ = records.IsIntact(ctx, d, p)
		return !held[p]
	})
}

// awaitWhole waits until every group that is placed on the shard has its record there. The
// store alone cannot tell, since it has no trace of a group that has not run on it.
func (d *disk) awaitWhole(ctx context.Context) {
	for wait := CountEvery; !d.whole.Load() && clock.Sleep(ctx, wait); wait = min(2*wait, wholePoll) {
		r, err := d.redundancy(ctx)
		d.whole.Store(err == nil && r.Refilled)
	}
}
