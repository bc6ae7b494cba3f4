package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// Consumed is what a new consumer of the feed had read when it had the whole past.
type Consumed struct {
	Parts    int     `json:"parts"`
	Bookings int     `json:"bookings"` // of the past. Later ones and changes come too, and are not counted.
	Seconds  float64 `json:"seconds"`
}

// consume follows the feed from nothing, in one part for each gateway, until every booking of the past has come.
// It returns the end of the second in which that was.
func (l *Load) consume(ctx context.Context, from time.Duration) (time.Duration, error) {
	seed := maphash.MakeSeed()
	hash := func(sailing, booking string) uint64 { return maphash.Comparable(seed, [2]string{sailing, booking}) }
	owed, total := map[string]map[uint64]bool{}, 0 // hashes, which the collector need not scan
	for _, r := range l.routes {
		past := map[uint64]bool{}
		r.shop.EachPast(func(sailing, booking string) { past[hash(sailing, booking)] = true })
		owed[r.name], total = past, total+len(past)
	}
	if total == 0 {
		return from, errors.New("there is no past for a consumer to read")
	}

	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	parts, ctx := errgroup.WithContext(ctx)
	var came atomic.Int64
	began, count := l.Elapsed(), len(l.target.Gateways)
	for part := range count {
		parts.Go(func() error {
			return l.followPart(ctx, client.Feed{Part: part, Parts: count}, func(u client.Update) {
				past := owed[u.Route] // no other part has it
				before := len(past)
				for _, c := range u.Changes {
					if c.Booking != nil {
						delete(past, hash(c.Sailing, c.Booking.Name))
					}
				}
				if came.Add(int64(before-len(past))) == int64(total) {
					cancel()
				}
			})
		})
	}
	if err := parts.Wait(); err != nil || came.Load() < int64(total) {
		return from, errors.Join(fmt.Errorf("the feed gave %d of the past's %d bookings", came.Load(), total), err)
	}
	end := l.Elapsed()
	l.consumed = &Consumed{count, total, (end - began).Seconds()}
	return end.Truncate(time.Second) + time.Second, nil
}

// planConsumer keeps the load going for as long as the consumer takes.
func (l *Load) planConsumer() []step {
	return []step{{name: "before", pace: 1}, {name: NewConsumer, pace: 1, length: patience + time.Second, lead: l.consume}}
}

func (r *Result) printConsumer(w io.Writer, p *Phase) {
	c, before := r.Consumed, r.Phases[0].Writes.P99
	fmt.Fprintf(w, "a new consumer in %d parts had the past's %d bookings in %.1f s, or %.0f a second; write p99 went from %v to %v (%.2f times)\n",
		c.Parts, c.Bookings, c.Seconds, float64(c.Bookings)/c.Seconds, before, p.Writes.P99, float64(p.Writes.P99/before))
}
