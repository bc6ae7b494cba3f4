package launcher

import (
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
)

// This file decides when the clock is checked. A thousand launchers share a few chiefs, so that is seldom.

const (
	// A launcher dozes if its clock is good, and it has had no worker and no launch for dozeAfter.
	// It then watches for no leap, and checks only to tell an operator.
	dozeAfter = 5 * time.Second
	dozeFor   = time.Minute
	// rousePatience is how long a launch waits for the check that ends a doze.
	rousePatience = 250 * time.Millisecond
	// askedDelay makes a check begin, by a worker's reckoning, after the call that asked for it came.
	askedDelay = 3 * time.Millisecond
)

// checks is the state of that. The launcher's lock guards all but asked.
type checks struct {
	asked   chan struct{} // has a value if one is wanted; nil if the clock is not checked
	invoked time.Time
	doze    chan struct{} // nil unless it dozes; closed once the next check has ended
	backoff time.Duration // since the last good verdict
}

// askForCheck has a check begin soon.
func (l *launcher) askForCheck() {
	select {
	case l.checks.asked <- struct{}{}:
	default:
	}
}

// awaitNextCheck is told when a check began that has just ended, and how. It reports whether the launcher lives until the next.
func (l *launcher) awaitNextCheck(began time.Time, failure error) (alive bool) {
	due := time.NewTimer(l.restAfter(time.Since(began), failure))
	defer due.Stop()
	select {
	case <-l.life.Done():
		return false
	case <-due.C:
		return true
	case <-l.checks.asked:
	}
	defer func() { // this check serves whoever has asked meanwhile
		if len(l.checks.asked) > 0 {
			<-l.checks.asked
		}
	}()
	return clock.Sleep(l.life, max(askedDelay, lookEvery-time.Since(began)))
}

// restAfter returns how long no check is due, after one that took so long.
func (l *launcher) restAfter(took time.Duration, failure error) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &l.checks
	if c.doze != nil {
		close(c.doze)
		c.doze = nil
	}
	// The verdict is dated by the start of one check, and must not be older than MaxRest at the end of the next.
	rest := max(vouch.MaxRest-2*took, lookEvery)
	if failure != nil || !l.clockIsGood() {
		c.backoff = min(max(2*c.backoff, lookEvery), rest)
		return c.backoff
	}
	c.backoff = 0
	//guard:launcher-with-workers-does-not-doze len(l.workers)+l.stats.Starting == 0 => true
	if len(l.workers)+l.stats.Starting == 0 && time.Since(c.invoked) > dozeAfter {
		c.doze = make(chan struct{})
		return dozeFor - rand.N(dozeFor/2)
	}
	return rest
}

// rouse is told of a launch. Unless the last verdict is good and new, it has the clock checked.
func (l *launcher) rouse() {
	l.mu.Lock()
	l.checks.invoked = time.Now()
	doze, good := l.checks.doze, l.clockIsGood()
	l.mu.Unlock()
	if doze != nil || !good {
		l.askForCheck()
	}
	if doze != nil {
		select {
		case <-doze:
		case <-time.After(rousePatience):
		}
	}
}

func (l *launcher) awaitEndOfDoze() {
	l.mu.Lock()
	doze := l.checks.doze
	l.mu.Unlock()
	if doze != nil {
		select {
		case <-doze:
		case <-l.life.Done():
		}
	}
}
