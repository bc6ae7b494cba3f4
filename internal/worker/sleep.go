package worker

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func (w *Worker) sleep(order *mail.Sleep) {
	for _, s := range order.Groups {
		w.moves = max(w.moves, s.Moves)
		if n := w.byID.get(s.Group); n != nil && w.had[s.Group] < s.Moves {
			n.FallAsleep(wal.Bedtime{End: s.End, Due: s.Due, Era: s.Era, Alarms: s.Alarms, Alarm: s.Alarm})
		}
	}
}

// renew takes an assignment of a node that the worker has. Its group may have been woken before it had left.
func (w *Worker) renew(n *hostedNode, a invocation.Assignment) {
	if a.Group.Moves > w.had[n.id] {
		n.StayAwake()
		w.had[n.id] = a.Group.Moves
	}
	w.moves = max(w.moves, a.Group.Moves)
	for _, groupClient := range a.Callers {
		n.Serve(&mail.Request{Group: n.id, GroupClient: groupClient, Verb: mail.FindLeader})
	}
}

// describeStints completes the report of a worker in a dynamic crew.
func (w *Worker) describeStints(r *mail.Report) {
	r.Moves = w.moves
	for i, n := range w.nodes {
		r.Nodes[i].Stint = n.Stint()
		r.Nodes[i].Moves = w.had[n.id]
	}
}
