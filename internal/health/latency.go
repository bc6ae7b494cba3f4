package health

import (
	"slices"
	"time"
)

const (
	// Timers go by the last few calls, because they must follow a change in either
	// direction within one election.
	recentCalls = 4
	// Comparisons go by more, because chance alone often makes a few calls slow.
	windowCalls = 16
)

// A Latency is how long something has lately taken to answer. Calls that failed are left
// out, and show as a Debt. A nil Latency is that of something with no delay.
type Latency struct {
	window           [windowCalls]time.Duration // the latest first
	calls            int
	typical, fastest time.Duration // of the recent calls
}

// Observe notes how long a call took to be answered.
func (l *Latency) Observe(took time.Duration) {
	copy(l.window[1:], l.window[:])
	l.window[0] = took
	l.calls++

	recent, n := [recentCalls]time.Duration(l.window[:]), min(l.calls, recentCalls)
	slices.Sort(recent[:n])
	l.typical, l.fastest = recent[max(n-2, 0)], recent[0]
}

// Average returns the mean of the window without its longest call, so that one pause
// does not make anything slow.
func (l *Latency) Average() time.Duration {
	n := min(l.calls, windowCalls)
	if n < 2 {
		return l.window[0]
	}
	var sum time.Duration
	for _, took := range l.window[:n] {
		sum += took
	}
	return (sum - l.Longest()) / time.Duration(n-1)
}

// Longest returns the longest call in the window.
func (l *Latency) Longest() time.Duration { return slices.Max(l.window[:]) }

// Typical returns the second longest of the recent calls, so one outlier does not move it.
func (l *Latency) Typical() time.Duration {
	if l == nil {
		return 0
	}
	return l.typical
}

// Falling reports whether the latest answer was far faster than a Typical that is slow.
// A few more calls would settle which is right.
func (l *Latency) Falling() bool { return l.typical > Retry && l.window[0] < l.typical/4 }

// HedgeAfter returns how long to wait for a call before making another, given what
// suits a usual store. That is stretched only if every recent call took longer:
// a second call would then be no faster, and would add to the store's trouble.
func (l *Latency) HedgeAfter(usual time.Duration) time.Duration {
	if l == nil || l.calls < 2 {
		return usual
	}
	return max(usual, l.fastest*5/4)
}
