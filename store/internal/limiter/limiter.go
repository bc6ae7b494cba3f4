// Package limiter keeps a few slow seconds of an outside store from becoming a
// lasting outage.
//
// To cancel a call that is on the wire is to close its connection. The next call
// must then make a new one, which is dear at both ends, so that more calls are late
// and are cancelled in their turn. And a store that is given more calls than it can
// answer in time works only for callers who have gone, and have called again.
// A [Limiter] breaks those circles with three rules:
//
//   - A call that has begun runs on, though its caller has stopped waiting.
//   - Only so many run at once, and one that cannot begin soon is refused.
//   - That number falls while calls are late, and rises again when they are not.
//
// So the store is left with its connections and a short queue, however long it was slow.
// The contract of package store allows all this: after an unknown outcome, a call may or
// may not take effect, at any later time.
package limiter

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/store"
)

const (
	// maxWait is how long a call may wait to begin. It leaves most of store.Timeout, so
	// that the calls which do begin are answered while their callers still listen.
	maxWait = 250 * time.Millisecond
	// A call is late if it ends after store.Timeout. A store that is only slow, and answers within
	// that, thus loses no place. One comes back for each quick call, and for so many of the rest.
	quick        = store.Timeout / 3
	slowPerPlace = 8
	// maxRun ends a call that a living server never answers, as an old primary does not.
	maxRun = 12 * time.Second
	// So many calls may run however late they are. They are no long queue, and a store that is only
	// slow needs them all. No pool of PostgreSQL's is larger, unless its URL says so.
	leastCalls = 32
)

// ErrBusy means that a call was refused, and never began.
var ErrBusy = errors.New("too many calls are under way")

// A Limiter runs the calls to one store.
type Limiter struct {
	places chan struct{} // holds one for each call that runs, and each place that is withheld
	life   context.Context
	end    context.CancelFunc
	close  sync.Once

	mu       sync.Mutex
	withheld int // a late call withholds places, and timely ones give them back
	givenUp  int // places that Shrink has taken for good
	slow     int // calls that were in time, and not quick
}

// New returns a limiter that runs at most so many calls at once.
func New(calls int) *Limiter {
	life, end := context.WithCancel(context.Background())
	return &Limiter{places: make(chan struct{}, calls), life: life, end: end}
}

// Do runs a call, and waits for it until ctx is done. The call may outlive Do, so
// after an error the caller must not touch anything that the call writes.
func (l *Limiter) Do(ctx context.Context, call func(context.Context) error) error {
	began := time.Now()
	if err := l.enter(ctx); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		running, cancel := context.WithTimeout(l.life, maxRun)
		defer cancel()
		err := call(running)
		l.leave(time.Since(began))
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

// leave ends a call that has taken so long.
func (l *Limiter) leave(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	late := took > store.Timeout
	if late && l.life.Err() == nil && l.mayWithhold() {
		l.withheld++ // its own place
		l.withholdFree()
		return
	}
	<-l.places
	if late || l.withheld == 0 {
		return
	}
	if took > quick {
		l.slow++
	}
	if took <= quick || l.slow%slowPerPlace == 0 {
		l.withheld--
		<-l.places
	}
}

func (l *Limiter) mayWithhold() bool { return cap(l.places)-l.givenUp-l.withheld > leastCalls }

// withholdFree takes the places that are free, so that no more calls can run than are running now.
func (l *Limiter) withholdFree() {
	for l.mayWithhold() {
		select {
		case l.places <- struct{}{}:
			l.withheld++
		default:
			return
		}
	}
}

// Shrink waits until at most so many calls can run at once, and reports whether more could before.
// It must not be called during another Shrink, or Close.
func (l *Limiter) Shrink(ctx context.Context, calls int) (shrunk bool) {
	l.mu.Lock()
	surplus := max(cap(l.places)-l.givenUp-calls, 0)
	held := min(surplus, l.withheld)
	l.withheld, l.givenUp = l.withheld-held, l.givenUp+held
	l.mu.Unlock()
	for range surplus - held {
		select {
		case l.places <- struct{}{}:
			l.mu.Lock()
			l.givenUp++
			l.mu.Unlock()
		case <-ctx.Done():
		}
	}
	return surplus > 0
}

// Close cancels the calls that are running, and waits for them. Later calls fail.
func (l *Limiter) Close() {
	l.close.Do(func() {
		l.end()
		l.mu.Lock()
		rest := cap(l.places) - l.givenUp - l.withheld
		l.withheld = 0 // so that none is given back
		l.mu.Unlock()
		for range rest {
			l.places <- struct{}{}
		}
	})
}
