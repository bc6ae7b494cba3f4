package worker

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A claim disables the worker before, so a successor claims late: each node only
// once its predecessor has let go of it. Safety rests on the claim alone. This
// exchange only spares the group a leader that vanishes mid-sentence.

func (w *Worker) start(p *post) {
	p.started = true
	w.waiting--
	p.Start()
}

func (w *Worker) startAll() {
	for _, p := range w.posts {
		if !p.started {
			w.start(p)
		}
	}
}

func (w *Worker) askForRelief() {
	if w.waiting == 0 {
		return
	}
	if w.loop.Now()-w.progress >= relievePatience+node.HandoverCalls*w.cfg.StoreLatency {
		w.startAll()
		return
	}
	ask := &mail.HandoverRequest{Invocation: w.cfg.Invocation, Upto: map[group.Number]store.Incarnation{}}
	for _, a := range w.cfg.Assignments {
		if p := w.byName[a.Group.Number]; p != nil && !p.started {
			ask.Upto[p.number] = a.Incarnation
		}
	}
	w.out.Send(w.cfg.Slot.Address(), ask)
	w.loop.After(relieveEvery, w.askForRelief)
}

// relieve answers a successor. A worker hands nothing over to itself or to its
// duplicate, whose bids are its own. But it tells even a duplicate which nodes it
// lacks: while that one waits to bid for them, the keeper starts nobody who could win.
func (w *Worker) relieve(ask *mail.HandoverRequest) {
	twin := ask.Invocation == w.cfg.Invocation
	for _, number := range slices.Sorted(maps.Keys(ask.Upto)) {
		switch p := w.byName[number]; {
		case p == nil:
			w.out.Send(w.cfg.Slot.Address(), &mail.HandoverDone{Group: number})
		case !twin && p.started && !p.leaving && p.Report().Incarnation < ask.Upto[number]:
			p.leaving = true
			w.leaving = append(w.leaving, p)
			if !w.handOver.Active() {
				w.handOver.Reset(handOverEvery)
			}
		}
	}
}

func (w *Worker) handOverNext() {
	p := w.leaving[0]
	if w.leaving = w.leaving[1:]; len(w.leaving) > 0 {
		wait := handOverEvery
		if p.Report().Role == mail.Leader {
			spare := w.born + w.cfg.Life - w.loop.Now() - relievePatience
			wait = min(max(spare/time.Duration(len(w.leaving)), wait), handOverLeaderEvery)
		}
		w.handOver.Reset(wait)
	}
	p.HandOver()
}
