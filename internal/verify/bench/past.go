package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/verify/bench/workload"
)

// Past is what the routes held when the load began.
type Past struct {
	workload.Holdings
	Seconds float64 `json:"seconds,omitempty"` // that it took to grow
	Disk    Disk    `json:"disk,omitzero"`     // meanwhile
}

// growers is how many bookings of the past are being made at a time, on all routes together.
const growers = 1024

// growPast books seats until the routes are as large as the workload asks. It uses
// only the API, so it works on any build, and the history has all that it wrote.
func (l *Load) growPast(ctx context.Context) error {
	small := l.holdings()
	stop := l.meter.watch(ctx)
	defer stop()
	began := l.read(ctx)

	bookings, ctx := errgroup.WithContext(ctx)
	bookings.SetLimit(growers)
	// The last bookings outlast eachRoute and its context, and must still be retried.
	err := l.eachRoute(ctx, 256, func(_ context.Context, r *route) error {
		return l.grow(ctx, r, bookings)
	})
	if err := errors.Join(bookings.Wait(), err); err != nil {
		return fmt.Errorf("growing the past: %w", err)
	}

	l.past.Holdings = l.holdings()
	switch {
	case l.past.Holdings != small:
		l.past.Seconds = time.Since(began.at).Seconds()
		l.past.Disk = l.read(context.WithoutCancel(ctx)).since(began).Disk
	case l.OldRate > 0 && l.past.PastBookings == 0 && l.Part.Of <= 1:
		return errors.New("there is no past to call on")
	}
	return nil
}

func (l *Load) grow(ctx context.Context, r *route, bookings *errgroup.Group) error {
	for size := r.shop.Holdings().Bytes; size < r.past; {
		open := r.shop.OpenPast()
		if _, err := l.succeed(ctx, r, open); err != nil {
			return err
		}
		for n := 0; n < workload.PastBookings && size < r.past && ctx.Err() == nil; n++ {
			hold := r.shop.HoldPast(open)
			size += hold.Size
			bookings.Go(func() error { return l.book(ctx, r, hold) })
		}
	}
	return nil
}

func (l *Load) book(ctx context.Context, r *route, hold *workload.Order) error {
	held, err := l.succeed(ctx, r, hold)
	if err == nil {
		_, err = l.succeed(ctx, r, hold.Sell(held.booking))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.name, err)
	}
	return nil
}

// succeed is insist for a write that nothing should stand in the way of.
func (l *Load) succeed(ctx context.Context, r *route, o *workload.Order) (*call, error) {
	c, err := l.insist(ctx, r, o)
	if err == nil && !c.Answer.OK() {
		err = fmt.Errorf("%v got %v", o.Request, c.Answer)
	}
	return c, err
}
