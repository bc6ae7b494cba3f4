package record

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A Latency is how long a node's shard has lately taken to answer. Timers that wait
// for the store follow it, so that they fit a slow store as well as a usual one.
//
// It remembers only a few calls, because it must follow a change in either direction
// within one election. Calls that failed are left out: a dead shard is not a slow one.
// A nil Latency observes nothing, and is that of a store with no delay.
type Latency struct {
	recent [4]time.Duration
	calls  int
}

// Observe notes how long a call took to be answered.
func (l *Latency) Observe(took time.Duration) {
	if l != nil {
		l.recent[l.calls%len(l.recent)] = min(took, store.Timeout)
		l.calls++
	}
}

// Typical returns the second longest of the recent calls, so one outlier does not move it.
func (l *Latency) Typical() time.Duration {
	if l == nil || l.calls == 0 {
		return 0
	}
	recent, n := l.recent, min(l.calls, len(l.recent))
	slices.Sort(recent[:n])
	return recent[max(n-2, 0)]
}

// Falling reports whether the shard counts as slow, although its latest answer was
// far faster. A few more calls would settle it.
func (l *Latency) Falling() bool {
	const slow = 100 * time.Millisecond
	typical := l.Typical()
	return typical > slow && l.recent[(l.calls-1)%len(l.recent)] < typical/4
}

// HedgeAfter returns how long to wait for a call before making another, given what
// suits a usual store. That is stretched only if every recent call took longer:
// a second call would then be no faster, and would add to the store's trouble.
func (l *Latency) HedgeAfter(usual time.Duration) time.Duration {
	if l == nil || l.calls < 2 {
		return usual
	}
	fastest := slices.Min(l.recent[:min(l.calls, len(l.recent))])
	return max(usual, fastest*5/4)
}
