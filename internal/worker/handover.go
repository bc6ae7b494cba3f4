package worker

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A claim disables the worker before, so a successor claims late: each node only
// once its predecessor has let go of it. Safety rests on the claim alone. This
// exchange only spares the group a leader that vanishes mid-sentence.

func (w *Worker) requestHandover() {
	if w.waiting == 0 {
		return
	}
	if w.loop.Now()-w.progress >= health.Handover(w.cfg.StoreLatency)+health.Doubt {
		w.startAll() // a predecessor that heard would have left by now
		return
	}
	ask := &mail.HandoverRequest{Invocation: w.cfg.Invocation, Upto: map[group.ID]store.Incarnation{}}
	for _, a := range w.cfg.Assignments {
		if n := w.byID.get(a.Group.ID); n != nil && !n.started {
			ask.Upto[n.id] = max(a.Incarnation, 1) // a node with no bid relieves its like
		}
	}
	w.out.Send(w.cfg.Slot.Address(), ask)
	w.loop.After(health.Doubt, w.requestHandover)
}

// handoverRequested answers a successor. A worker hands nothing over to itself or to its
// duplicate, whose bids are its own. But it tells even a duplicate which nodes it
// lacks: while that one waits to bid for them, the keeper starts nobody who could win.
func (w *Worker) handoverRequested(ask *mail.HandoverRequest) {
	twin := ask.Invocation == w.cfg.Invocation
	for _, id := range slices.Sorted(maps.Keys(ask.Upto)) {
		switch n := w.byID.get(id); {
		case n == nil:
			w.out.Send(w.cfg.Slot.Address(), &mail.HandoverDone{Group: id})
		case twin || !n.started || n.leaving || n.Report().Incarnation >= ask.Upto[id]:
		case ask.Needed:
			n.MakeRoom()
		default:
			n.leaving = true
			w.leaving = append(w.leaving, n)
			if !w.handOver.Active() {
				w.handOver.Reset(handOverEvery)
			}
		}
	}
	if w.spareLife() < time.Duration(len(w.leaving))*handOverEvery { // a follower that the deadline ends costs no election
		sortByDemand(w.leaving)
	}
}

// spareLife returns how long the worker may take to begin its last handover.
func (w *Worker) spareLife() time.Duration {
	return w.born + w.cfg.Life - w.loop.Now() - health.Handover(w.cfg.StoreLatency) - health.Doubt
}

// sortByDemand puts the leaders first, and the busiest first of those.
func sortByDemand(nodes []*hostedNode) {
	slices.SortStableFunc(nodes, func(a, b *hostedNode) int { return b.Demand() - a.Demand() })
}

func (w *Worker) handOverNext() {
	n := w.leaving[0]
	if w.leaving = w.leaving[1:]; len(w.leaving) > 0 {
		wait := handOverEvery
		if n.Report().Role == mail.Leader {
			wait = min(max(w.spareLife()/time.Duration(len(w.leaving)), wait), handOverLeaderEvery)
		}
		w.handOver.Reset(wait)
	}
	n.HandOver()
}

// checkFitness has a worker that is slower than the rest of its crew pass on its leaderships, the busiest first.
// As a follower it holds up nobody. If it is still slow then, its keeper moves it.
func (w *Worker) checkFitness() {
	if w.crew.Unfit() && len(w.yielding) == 0 {
		w.yielding, w.yieldAt = slices.Clone(w.nodes), w.loop.Now()
		sortByDemand(w.yielding)
		w.giveWayNext()
	}
}

// giveWayNext keeps a pace that suits the transferees. So it makes up for its own lateness.
func (w *Worker) giveWayNext() {
	for len(w.yielding) > 0 {
		n := w.yielding[0]
		w.yielding = w.yielding[1:]
		if n.GiveWay() {
			w.yieldAt = max(w.yieldAt+handOverLeaderEvery/2, w.loop.Now()-health.Retry)
			w.giveWay.Reset(max(w.yieldAt-w.loop.Now(), 0))
			return
		}
	}
}
