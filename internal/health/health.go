// Package health measures the things that a process calls, and holds the few timings
// from which the waits of nodes, workers, group clients and keepers are derived.
//
// Two things are known of whatever is called: how long it takes (a [Latency]), and for how
// long it has owed an answer (a [Debt]). Something is slow if it is [Slower] than its like,
// so when everything is slow nothing is. Dead is the far end of slow.
//
// The package has no clock, and nothing in it bears on safety.
package health

import "time"

// The timings stand together, because a recovery is a few of them one after another and
// must fit into five seconds with room to spare.
const (
	// Call is the longest that a call to a usual store takes, but for one in a hundred.
	Call = 80 * time.Millisecond
	// Retry is the wait before something that has failed, or may be lost, is tried again.
	Retry = 100 * time.Millisecond
	// Doubt is how late an answer must be before it is worth asking why.
	Doubt = 3 * Retry
	// Stall is how late it must be before it is given up.
	Stall = 3 * Doubt

	// Tick is how often heartbeats and reports are sent.
	Tick = time.Second
	// Silence is how long after one of those the next is in doubt.
	Silence = Tick + Doubt
	// Absence is how long after one of those its sender is given up.
	Absence = Silence + Stall
)

// Calls returns how long to allow for so many store calls in a row, given the latency
// that has been measured. The allowance follows a slow store, and never a fast one.
func Calls(n int, latency time.Duration) time.Duration {
	return time.Duration(n) * max(latency, Call)
}

// StallAfter is Stall, stretched for a slow store. A write may wait for one call to end
// before its own begins.
func StallAfter(latency time.Duration) time.Duration { return max(Stall, Calls(3, latency)) }

// A change of leader is the store calls that load the state, and those of an election.
const (
	LoadCalls     = 4
	ElectionCalls = 5 // two votes and their confirmation, with slack
)

// Handover returns how long a leader may take to pass on its leadership before it leaves
// regardless. That is time enough to try more than one follower.
func Handover(latency time.Duration) time.Duration {
	return 2*Stall + (LoadCalls+ElectionCalls)*latency
}

// Slower reports whether a latency exceeds that of its like by enough to act on. Below
// the floor the difference is noise, or would not repay the cost of acting.
func Slower(latency, like, floor time.Duration) bool { return latency > max(floor, Threshold(like)) }

// Threshold returns the latency beyond which something is slower than its like.
func Threshold(like time.Duration) time.Duration { return 3 * like }
