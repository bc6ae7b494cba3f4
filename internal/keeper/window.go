package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A launcher accepts launches far faster than its machine can start them. Hundreds of processes that
// start at once take the cores from the servers that they must connect to, so none gets anywhere until
// the last has started. And if their predecessors were only paused, it is too late to call them off.
//
// So the successors of silent workers have a window, like TCP's: only so many launches may be unheard at once. It widens
// with each that starts promptly, and narrows with each that does not. The rest wait in the queue, in order of need.

// When a storm begins, the window holds what the machines can start in usualStart. That is one in windowShare of the workers,
// since machines that run more have more cores, or leastWindow if that is more. The number of launchers says nothing of their cores.
const (
	leastWindow = 16
	windowShare = 16
	usualStart  = 2 * health.Retry
)

// A window is what the present storm has shown of the launchers' speed.
type window struct {
	widened  int
	quickest time.Duration // start, or 0
}

// mayWake reports whether a slot's worker was only given up, on a machine that still answers. The successors of the dead and the lost do not wait for the window.
// Hardly any will be called off, and the first crews to serve would take the cores that the last need to start.
func (k *Keeper) mayWake(s *slot) bool {
	if len(s.workers) == 0 {
		return s.listed || k.loop.Now() < k.fleet.tried+health.Retry // the launchers are about to say
	}
	return slices.ContainsFunc(s.workers, func(w *worker) bool { return w.state == silent && !w.launcherDown })
}

// noteListed is told of each slot for which a launcher runs a worker. Only that tells a keeper
// which took the crew during a pause that it was not a restart.
func (k *Keeper) noteListed(id group.Slot) {
	if c := k.crews[id.Crew]; c != nil && id.Node >= 1 && id.Node <= group.MaxNodes {
		s := &c.slots[id.Node-1]
		s.listed = len(s.workers) == 0 && !s.launching()
	}
}

// windowFull reports whether the next launch must wait for one to be heard from, or given up.
func (k *Keeper) windowFull() bool {
	w := &k.queue.window
	least := max(leastWindow, len(k.crews)*group.MaxNodes/windowShare)
	// A start that is slow at the best of times waits for something other than cores, so more can be under way.
	stretch := float64(max(usualStart, k.opt.ColdStart, w.quickest)) / float64(usualStart)
	return !k.opt.Elastic && k.queue.launching >= int(stretch*float64(least))+w.widened
}

// slowsOthers reports whether a slot's start would take cores from those under way. A long cold start is mostly a wait, and a
// keeper that has heard no worker of the slot may be restarting everything. Then it goes by whether starts have grown longer.
func (k *Keeper) slowsOthers(s *slot) bool {
	return !k.opt.Elastic && (k.opt.ColdStart <= usualStart && len(s.workers) > 0 || k.queue.lastStart > k.opt.ColdStart+health.Doubt)
}

// noteStart is told how long a launch took to be heard from. It goes by the quickest,
// so that a program which is always slow to start does not keep the window shut.
func (k *Keeper) noteStart(took time.Duration) {
	w := &k.queue.window
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	if took < 2*w.quickest+k.opt.ColdStart+health.Retry/2 {
		w.widened++
	} else {
		w.widened = max(w.widened-1, 0)
	}
}
