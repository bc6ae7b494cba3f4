package worker

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/store"
)

// A tick of hundreds of nodes, and the answers to their heartbeats, would hold up every booking behind them.
// So nodes tick a few at a time, at up to so many beats of each second. Each node keeps its beat.
const (
	beats        = 50
	nodesPerBeat = 16
)

// beatOf returns the beat of the node that a worker takes on after so many others.
func beatOf(earlier int) int { return earlier / nodesPerBeat % beats }

// tickNodes ticks the nodes of one beat, and sees to it that the next follows.
func (w *Worker) tickNodes(beat int) {
	for _, n := range w.beats[beat] {
		w.expected.Add(n.ExpectTick())
	}
	for _, n := range w.beats[beat] {
		w.expected.Step()
		n.Tick()
	}
	w.expected.Reset()
	next := beat + 1
	for next < beats && len(w.beats[next]) == 0 {
		next++
	}
	if next < beats {
		w.loop.After(w.ticked+health.Tick*time.Duration(next)/beats-w.loop.Now(), func() {
			w.checkPause()
			w.tickNodes(next)
		})
	}
}

// restarted lets all nodes find out what one has. At their own beats, the last would begin to rejoin up to two seconds later.
func (w *Worker) restarted(boot store.Boot) {
	if boot == w.ended {
		return
	}
	w.ended = boot
	w.loop.Defer(func() {
		for _, n := range w.nodes {
			n.Doubt(boot)
		}
	})
}
