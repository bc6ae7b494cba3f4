// Package rollcall asks many peers at once, where some are always dead.
package rollcall

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
)

// A Roll remembers which peers are mute: those whose last call timed out. Such a peer is hardly
// waited for, or it would cost every round the whole timeout. It is safe for concurrent use.
type Roll struct {
	Timeout time.Duration // of each call
	Grace   time.Duration // for the mute, once all the others have replied and one has succeeded

	mute sync.Map // by name
}

// IsMute reports whether a peer is.
func (r *Roll) IsMute(name string) bool {
	_, is := r.mute.Load(name)
	return is
}

// Note is told how a call has ended, that was given its whole time.
func (r *Roll) Note(name string, deadline time.Time, err error) {
	switch {
	case err != nil && !time.Now().Before(deadline):
		r.mute.Store(name, true)
	case !errors.Is(err, syscall.EHOSTUNREACH): // which a dead neighbour's calls get now and then
		r.mute.Delete(name)
	}
}

// A Reply is the outcome of one call.
type Reply[T any] struct {
	Value T
	Err   error
}

// Ask calls each of the named peers, by its place in the list, and returns the replies in that order.
// Calls that are not waited for run on, even once ctx is done. So a peer that is back is waited for
// from the next round, and a slow one keeps its connection.
func Ask[T any](ctx context.Context, r *Roll, names []string, call func(ctx context.Context, peer int) (T, error)) []Reply[T] {
	type arrival struct {
		Reply[T]
		peer    int
		awaited bool
	}
	arrivals, replies, awaited := make(chan arrival, len(names)), make([]Reply[T], len(names)), 0
	for i, name := range names {
		replies[i].Err = context.DeadlineExceeded
		mute := r.IsMute(name)
		if !mute {
			awaited++
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Timeout)
			defer cancel()
			deadline, _ := ctx.Deadline()
			value, err := call(ctx, i)
			r.Note(name, deadline, err)
			arrivals <- arrival{Reply[T]{value, err}, i, !mute}
		}()
	}

	var (
		succeeded bool
		graceOver <-chan time.Time
	)
	for range names {
		select {
		case <-ctx.Done():
			return replies
		case <-graceOver:
			return replies
		case got := <-arrivals:
			replies[got.peer], succeeded = got.Reply, succeeded || got.Err == nil
			if got.awaited {
				awaited--
			}
			if succeeded && awaited == 0 && graceOver == nil {
				graceOver = time.After(r.Grace)
			}
		}
	}
	return replies
}
