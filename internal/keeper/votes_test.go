package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A lost zone has left a crew no vote to spare, and under the backlog one route or another is always electing.
func TestAWorkerWhoseElectionsAreOnlyLateIsNotMoved(t *testing.T) {
	const routes = 10
	w := newWorld(t, routes, routes, 8)
	w.start("keeper")
	w.until("every node runs", 10*time.Second, w.staffed)
	w.run(5 * time.Second)
	for i := range routes {
		for _, n := range []group.Node{4, 5} {
			w.worker(1, n).nodes[i].ShardSilent = true
		}
	}
	leader, candidate, launched := w.worker(1, 1), w.worker(1, 2), len(w.launches)
	for i := range routes {
		leader.nodes[i].Serving, candidate.nodes[i].Role = false, mail.Candidate
		if w.run(time.Second); len(w.launches) > launched {
			t.Fatal("a worker was moved, although nine routes in ten were served with its vote")
		}
		leader.nodes[i].Serving, candidate.nodes[i].Role = true, mail.Follower
	}

	for i := range routes {
		leader.nodes[i].Serving, candidate.nodes[i].Role = false, mail.Candidate
	}
	w.until("it is moved once none is served", 5*time.Second, func() bool { return len(w.launches) > launched })
}
