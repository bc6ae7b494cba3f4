package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

const (
	// targetLag is how late a worker's turns may be. Votes, entries and probes wait for the same turns.
	targetLag = 15 * time.Millisecond
	// standingLag is for how long they must all be later than that, to show a queue.
	standingLag = health.Retry
	// longestWait is the most that a slow store or network explains. Beyond that, it is a queue too.
	longestWait = health.Silence

	leastWindow = 8
	// A window is no wider than firstWindow and so many times what is in flight, so a backlog is never let in at once.
	firstWindow = 128
	headroom    = 4
	// growth is what an answer that met no queue adds.
	growth = 2
)

// A window is how many writes and reads may be on their way to one worker.
//
// Each reply says how far behind the worker is with its turns. That is next to nothing unless it lacks cores,
// so a slow store or network narrows no window. See journal/decisions/recovery-under-load.md.
//
// Nor does a late turn. It takes all the letters that have waited, and leaves no queue. Calls that were held back
// for it would come in a heap, and make another turn late. See journal/decisions/the-cliff.md.
type window struct {
	size     float64
	inFlight int
	used     int // what was in flight when a call last passed; a turn's answers come together, and leave less

	behind      bool // every answer has met a queue, since
	behindSince time.Duration
}

// send takes note of a call that passes.
func (w *window) send() {
	w.inFlight++
	w.used = w.inFlight
}

// answered takes note of a call's wait, and of the lag that its reply names.
func (w *window) answered(wait, lag, now time.Duration) {
	excess := float64(max(min(lag, wait), wait-longestWait) - targetLag)
	if excess <= 0 {
		w.behind = false
		w.size = min(w.size-growth*excess/float64(targetLag), float64(firstWindow+headroom*w.inFlight))
		return
	}
	if !w.behind {
		w.behind, w.behindSince = true, now
	}
	if now < w.behindSince+standingLag {
		return
	}
	// By Little's law, a window of such answers takes away the calls that make up the excess.
	w.size = max(min(w.size, float64(w.used+1))-excess/float64(wait), leastWindow)
}
