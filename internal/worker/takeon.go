package worker

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A running worker takes on the node of a group that has joined its crew, and gives up that of one which has
// left. Such a node claims its record like any other, so the fence alone settles who runs it. A node that it
// has already is offered again when its record has moved.
//
// A launch passes checks that a letter does not. The worker declines wherever those could matter, and its keeper then replaces it.

// greatLeap is how far the wall clock may have parted from the monotonic one, in a worker that takes on a node.
const greatLeap = time.Second

func (w *Worker) takeOn(offer *mail.TakeOn) {
	//guard:offer-is-for-one-worker false
	if offer.Worker != w.cfg.Name {
		return
	}
	for _, a := range offer.Assignments {
		if n := w.byID.get(a.Group.ID); n != nil && a.Check(w.cfg.Slot) == nil && w.reaches(a.Group) {
			shard := a.Group.Shard(w.cfg.Slot.Node)
			w.renew(n, a)
			n.Move(node.Destination{Group: a.Group, Incarnation: a.Incarnation, Shard: &w.links.to(shard).writes, Queue: w.queue(shard)})
			continue
		}
		if why := w.objection(a); why != "" {
			w.cfg.Logger.Debug("the worker declines a node", "route", a.Group.Name, "because", why)
			continue
		}
		n := w.add(a)
		w.resize()
		w.start(n)
	}
	w.answerRoll(offer.RollCall)
}

// objection returns why the worker does not take on a node, or "" if it does.
func (w *Worker) objection(a invocation.Assignment) string {
	g := a.Group
	moves, had := w.had[g.ID]
	switch {
	case a.Check(w.cfg.Slot) != nil || len(w.nodes) >= group.MaxNodesPerWorker:
		return "it does not fit the slot"
	// The node may have left for a successor, or for a better machine.
	//guard:worker-takes-on-node-once false
	case had && moves >= g.Moves || w.byID.get(g.ID) != nil:
		return "it has had that node"
	// A node that starts after a leap cannot see it. A launcher starts none until the clock has been checked.
	//guard:no-node-is-taken-on-after-leap-of-clock false
	case (w.wallOffset() - w.bornOffset).Abs() > greatLeap:
		return "its clock has leapt"
	//guard:node-is-taken-on-only-with-shards-of-launch false
	case !w.reaches(g):
		return "it was launched for other shards"
	//guard:node-is-taken-on-only-by-program-that-runs-it false
	case !w.runs(g):
		return "a newer worker may have a program that runs it"
	}
	return ""
}

// reaches reports whether the worker may call a group's shards. It may not have heard of a new one.
// And a function goes directly to a table only on the word of a group's own.
func (w *Worker) reaches(g group.Group) bool {
	return slices.Max(g.Shards) < w.shardCount() ||
		slices.ContainsFunc(w.cfg.Assignments, func(own invocation.Assignment) bool { return slices.Equal(own.Group.Shards, g.Shards) })
}

func (w *Worker) shardCount() int {
	if w.cfg.ShardCount == nil {
		return 0
	}
	return w.cfg.ShardCount()
}

func (w *Worker) runs(g group.Group) bool {
	release, err := w.cfg.Program.Find(g.Machine)
	return err == nil && release.Supports(g.Version) == nil
}

// wallOffset returns how far the wall clock is ahead of the monotonic one.
func (w *Worker) wallOffset() time.Duration {
	return time.Duration(w.loop.Wall())*time.Millisecond - w.loop.Now()
}

// giveUp stops nodes that now belong to another crew. All of a group's leave at once, so there is nobody to hand over to.
func (w *Worker) giveUp(left *mail.GiveUp) {
	for _, id := range slices.Sorted(maps.Keys(left.Moves)) {
		//guard:only-node-from-before-move-is-given-up w.had[id] < left.Moves[id] => true
		if n := w.byID.get(id); n != nil && w.had[id] < left.Moves[id] {
			//guard:node-that-is-given-up-first-asks-its-shard n.MakeRoom() => n.HandOver()
			n.MakeRoom()
		}
	}
}
