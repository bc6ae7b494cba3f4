// Package limiter keeps a few slow seconds of an outside store from becoming a
// lasting outage.
//
// To cancel a call that is on the wire is to close its connection. The next call
// must then make a new one, which is dear at both ends, so that more calls are late
// and are cancelled in their turn. A [Limiter] breaks that circle with two rules:
//
//   - A call that has begun runs on, though its caller has stopped waiting.
//   - Only so many run at once, and one that cannot begin soon is refused.
//
// So the store is left with its connections and a short queue, however long it was slow.
// The contract of package store allows both: after an unknown outcome, a call may or
// may not take effect, at any later time.
package limiter

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// maxWait is how long a call may wait to begin. It leaves most of store.Timeout, so
	// that the calls which do begin are answered while their callers still listen.
	maxWait = 250 * time.Millisecond
	// maxRun ends a call that a living server never answers, as an old primary does not.
	maxRun = 12 * time.Second
)

// ErrBusy means that a call was refused, and never began.
var ErrBusy = errors.New("too many calls are under way")

// A Limiter runs the calls to one store.
type Limiter struct {
	places chan struct{} // holds one for each call that runs
	life   context.Context
	end    context.CancelFunc
	close  sync.Once
}

// New returns a limiter that runs so many calls at once.
func New(calls int) *Limiter {
	life, end := context.WithCancel(context.Background())
	return &Limiter{places: make(chan struct{}, calls), life: life, end: end}
}

// Do runs a call, and waits for it until ctx is done. The call may outlive Do, so
// after an error the caller must not touch anything that the call writes.
func (l *Limiter) Do(ctx context.Context, call func(context.Context) error) error {
	if err := l.enter(ctx); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		running, cancel := context.WithTimeout(l.life, maxRun)
		defer cancel()
		err := call(running)
		<-l.places
		ended <- err
	}()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enter takes a place. A caller with no deadline may wait its turn: it is not one of
// those that give up and call again, and so adds nothing to the queue meanwhile.
func (l *Limiter) enter(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var tooLate <-chan time.Time
	if _, ok := ctx.Deadline(); ok {
		tooLate = time.After(maxWait)
	}
	select {
	case l.places <- struct{}{}:
		return nil
	case <-tooLate:
		return ErrBusy
	case <-ctx.Done():
		return ctx.Err()
	case <-l.life.Done():
		return l.life.Err()
	}
}

// Close cancels the calls that are running, and waits for them. Later calls fail.
func (l *Limiter) Close() {
	l.close.Do(func() {
		l.end()
		for range cap(l.places) {
			l.places <- struct{}{}
		}
	})
}
