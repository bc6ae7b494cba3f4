package node

import (
	"math/rand/v2"
	"testing"
)

// Nodes leave in any order, and some before their turn.
func TestReloadsTakeTurnsAndLeaveNoPlaceIdle(t *testing.T) {
	var line line
	nodes, reading, gone := make([]Node, 3*reloadsAtOnce), map[int]bool{}, map[int]bool{}
	for i := range nodes {
		line.join(&nodes[i], reloadsAtOnce, func() {
			if reading[i] || gone[i] {
				t.Fatalf("node %d reads twice, or after it has left", i)
			}
			reading[i] = true
		})
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(nodes)) {
		if want := min(reloadsAtOnce, len(nodes)-len(gone)); len(reading) != want {
			t.Fatalf("%d are reading, want %d", len(reading), want)
		}
		delete(reading, i)
		gone[i] = true
		line.leave(&nodes[i], reloadsAtOnce)
		line.leave(&nodes[i], reloadsAtOnce)
	}
}
