package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

const (
	// targetLag is how late a worker's turns may be. Votes, entries and probes wait for the same turns.
	targetLag = 15 * time.Millisecond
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
type window struct {
	size     float64
	inFlight int
}

// answered takes note of a call's wait, and of the lag that its reply names.
func (w *window) answered(wait, lag time.Duration) {
	excess := float64(max(min(lag, wait), wait-longestWait) - targetLag)
	if excess <= 0 {
		w.size = min(w.size-growth*excess/float64(targetLag), float64(firstWindow+headroom*w.inFlight))
		return
	}
	// By Little's law, a window of such answers takes away the calls that make up the excess.
	w.size = max(min(w.size, float64(w.inFlight+1))-excess/float64(wait), leastWindow)
}
