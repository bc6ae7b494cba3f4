package bucket

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

const (
	// A lane is allowed so many bytes under way, and begins between the two.
	leastLane, firstLane, mostLane = 512 << 10, 4 << 20, 64 << 20
	// laneLate is how long a transfer may take before its lane narrows.
	laneLate = store.Timeout / 2
)

// A lane bounds the bytes of some transfers that are under way, to about what the link carries while a caller waits.
// More would only make each of them late, and crowd out the log. Two transfers always fit, since one may hang.
//
// The latest to come goes first. If not all can be served, its caller is the likeliest still to be there.
type lane struct {
	mu              sync.Mutex
	allowed         int
	bytes, underWay int
	waiting         []*transfer
}

type transfer struct {
	size  int
	began chan struct{}
}

// enter waits until a transfer fits. leave is told whether the caller has had more to transfer.
func (l *lane) enter(ctx context.Context, size int) (leave func(hadMore bool), _ error) {
	t := &transfer{size, make(chan struct{})}
	l.change(func() { l.waiting = append(l.waiting, t) })
	select {
	case <-t.began:
	case <-ctx.Done():
		l.change(func() {
			if i := slices.Index(l.waiting, t); i >= 0 {
				l.waiting = slices.Delete(l.waiting, i, i+1)
			} else {
				l.bytes, l.underWay = l.bytes-size, l.underWay-1
			}
		})
		return nil, ctx.Err()
	}
	began := time.Now()
	return func(hadMore bool) {
		l.change(func() {
			if time.Since(began) > laneLate {
				l.allowed = max(l.allowed/2, leastLane)
			} else if hadMore || len(l.waiting) > 0 {
				l.allowed = min(l.allowed+size/2, mostLane)
			}
			l.bytes, l.underWay = l.bytes-size, l.underWay-1
		})
	}, nil
}

// change makes one under mu, and then lets in all that fit.
func (l *lane) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	for last := len(l.waiting) - 1; last >= 0; last-- {
		t := l.waiting[last]
		//guard:bucket-bounds-the-bytes-of-its-transfers false
		if l.underWay >= 2 && l.bytes+t.size > l.allowed {
			return
		}
		l.waiting, l.bytes, l.underWay = l.waiting[:last], l.bytes+t.size, l.underWay+1
		close(t.began)
	}
}

func (l *lane) width() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.allowed
}

// carry makes a transfer once it fits.
func (l *lane) carry(ctx context.Context, size int, transfer func() error) error {
	leave, err := l.enter(ctx, size)
	if err != nil {
		return err
	}
	defer leave(false)
	return transfer()
}
