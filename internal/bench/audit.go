package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/history"
)

// stop ends the arrivals, and waits a while for the calls that are under way.
func (l *Load) stop() {
	l.stopArriving()
	l.flows.Wait()
	defer time.AfterFunc(patience, l.stopCalling).Stop()
	l.queue.close()
	l.echoing.Wait()
	l.stopCalling()
}

// audit reads back what the run left behind, so that a write which was lost
// after its last use is missed too.
func (l *Load) audit(ctx context.Context) error {
	err := l.eachRoute(ctx, 256, func(ctx context.Context, r *route) error {
		for _, o := range append(r.shop.Audit(100), r.shop.Sound()) {
			a, err := l.insist(ctx, r, o)
			if err != nil {
				return err
			}
			r.logEnd = a.Index
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A page waits for the store, so a long log is read in stretches, side by side.
	const stretch = 50_000
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, r := range l.routes {
		from := r.logFrom
		for ; from+stretch < r.logEnd; from += stretch {
			group.Go(l.logReader(ctx, r, from, from+stretch))
		}
		group.Go(l.logReader(ctx, r, from, math.MaxUint64))
	}
	return group.Wait()
}

func (l *Load) logReader(ctx context.Context, r *route, from, to uint64) func() error {
	return func() error {
		if err := l.readLog(ctx, r, from, to); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
		return nil
	}
}

// readLog records the log from <= index < to, or what is left of that.
func (l *Load) readLog(ctx context.Context, r *route, from, to uint64) error {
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
		if buf = body; status == 410 {
			var trimmed struct{ First uint64 }
			if json.Unmarshal(body, &trimmed); trimmed.First <= from {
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
		page.Next, page.Last = next, len(entries) == 0
		if r.recorder.Page(page, entries); page.Last {
			return nil
		}
		from = next
	}
	return nil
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
