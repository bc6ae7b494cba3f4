package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// stop ends the arrivals, and waits a while for the calls that are under way.
func (l *Load) stop() {
	l.SetPace(0)
	l.stopArriving()
	defer time.AfterFunc(l.Drain, l.stopCalling).Stop()
	l.flows.Wait()
	l.calls.Wait()
	l.stopCalling()
	l.noteSilences()
}

// audit reads back what the run left behind, so that a write which was lost
// after its last use is missed too. It repeats each route's first write, so that
// every run tests at-most-once.
func (l *Load) audit(ctx context.Context) error {
	err := l.eachRoute(ctx, 256, func(ctx context.Context, r *route) error {
		for _, o := range append(r.shop.Audit(100), r.first, r.shop.Sound()) {
			c, err := l.insist(ctx, r, o)
			if err != nil {
				return err
			}
			r.logEnd = c.Answer.Index
		}
		return nil
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logReaders + min(len(l.sleepers), 512)) // their logs are short, but each may have to wake
	for _, r := range l.routes {
		// The last stretch runs until it finds the log's end, which the checker must be shown.
		last := r.logFrom + (max(r.logEnd, r.logFrom)-r.logFrom)/stretch*stretch
		l.readStretches(ctx, group, r, r.logFrom, last, nil)
		group.Go(func() error { return l.readLog(ctx, r, last, math.MaxUint64, nil, new(atomic.Uint64)) })
	}
	return group.Wait()
}

// A page waits for the store, so a long log is read in stretches, side by side.
const (
	stretch    = 20_000
	logReaders = 32
)

// readStretches passes over the stretches that a page has shown to be empty. An index that has leapt leaves billions.
func (l *Load) readStretches(ctx context.Context, group *errgroup.Group, r *route, from, to uint64, recall func([]history.Booked)) {
	var gapEnd atomic.Uint64
	for ; from < to; from = max(from+stretch, gapEnd.Load()) {
		start := from
		group.Go(func() error { return l.readLog(ctx, r, start, min(start+stretch, to), recall, &gapEnd) })
	}
}

// readLog records the log from <= index < to, or what is left of that. If recall
// is not nil, it is told of the bookings that were made there. If a page's first entry
// lies beyond to, gapEnd is set to its index.
func (l *Load) readLog(ctx context.Context, r *route, from, to uint64, recall func([]history.Booked), gapEnd *atomic.Uint64) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", r.name, err)
		}
	}()
	var (
		parser history.Parser
		buf    []byte
	)
	for from < to {
		page := history.Page{Start: l.clock.Now(), From: from}
		status, body, err := l.get(ctx, r, fmt.Sprintf("/log?limit=%d&from=%d", min(to-from, 5000), from), buf)
		if err != nil {
			return err
		}
		buf = body
		if status == 410 {
			var trimmed struct{ First uint64 }
			err := json.Unmarshal(body, &trimmed)
			if err != nil || trimmed.First <= from {
				return fmt.Errorf("the log from %d: %.200s", from, body)
			}
			from = trimmed.First
			continue
		}
		entries, next, err := parser.Log(body)
		if err != nil {
			return fmt.Errorf("the log from %d: %w", from, err)
		}
		if err := inOrder(entries, from, next); err != nil {
			return err
		}
		if len(entries) > 0 && entries[0].Answer.Index > to {
			gapEnd.Store(entries[0].Answer.Index)
		}
		if recall != nil {
			bookings, _ := parser.Bookings(body) // which has just been parsed without error
			recall(bookings[:countBelow(entries, to)])
		}
		page.Next, page.Last = next, len(entries) == 0
		r.recorder.Page(page, slices.DeleteFunc(entries, isOrders))
		if page.Last {
			return nil
		}
		from = next
	}
	return nil
}

// countBelow counts the bookings that were made before an index. A page may run on
// into the next stretch, whose reader will find the rest.
func countBelow(entries []history.Entry, index uint64) (n int) {
	for _, e := range entries {
		if e.Answer.Index < index && e.Request.Op == history.Hold && e.Answer.Status == 201 {
			n++
		}
	}
	return n
}

func inOrder(entries []history.Entry, from, next uint64) error {
	for _, e := range entries {
		if e.Answer.Index < from || e.Answer.Index >= next {
			return fmt.Errorf("the log has index %d where only %d to %d may be", e.Answer.Index, from, next-1)
		}
		from = e.Answer.Index + 1
	}
	return nil
}
