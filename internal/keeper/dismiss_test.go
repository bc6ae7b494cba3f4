package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug TZ4. Every record is suspect, the launchers are full, and the catalog lacks a worker. No route can rejoin before it.
func TestRoutesThatWaitForTheCatalogMakeRoomForIt(t *testing.T) {
	play := func(routesLackOne bool) error {
		w := newWorld(t, 4, 1, 1)
		w.suspect = true
		w.start("a")
		w.until("all staffed", 30*time.Second, w.staffed)
		w.run(5 * time.Second)
		w.full = map[string]bool{w.launchers[0].Name: true}
		w.worker(group.Catalog.Crew, 4).exit(false)
		for _, g := range w.groups {
			if routesLackOne {
				w.worker(g.Crew, 4).exit(false)
			}
		}
		if w.run(2 * time.Second); w.dismissed == 0 {
			return errors.New("no worker makes room in two seconds")
		}
		return nil
	}
	if err := play(true); err != nil {
		t.Errorf("where the routes lack a worker too: %v", err)
	}
	if err := play(false); err != nil {
		t.Error(err)
	}
}

// This world's workers never leave when they are asked to, like one that does not hear its keeper.
func TestAWorkerThatDoesNotLeaveKeepsNoOtherFromBeingAsked(t *testing.T) {
	w := newWorld(t, 4, 1, 1)
	w.steady()
	w.full = map[string]bool{w.launchers[0].Name: true}
	for n := range group.Node(3) {
		w.worker(group.Catalog.Crew, n+2).exit(false)
	}
	w.until("a worker is asked", time.Second, func() bool { return w.dismissed > 0 })
	first := w.lastDismissed
	w.until("another is", 3*time.Second, func() bool { return w.lastDismissed != first })
}

// A crew has every worker, but one has lost its bid for a route that must rejoin, and so needs all five.
func TestRoomIsMadeForTheSuccessorOfAWorkerThatLacksANode(t *testing.T) {
	w := newWorld(t, 4, 2, 1)
	w.steady()
	w.full = map[string]bool{w.launchers[0].Name: true}
	for _, n := range w.groups[0].Nodes() {
		r := &w.worker(1, n).nodes[0]
		r.Suspect, r.Serving, r.Role = true, false, mail.Recovering
	}
	w.worker(1, 3).lose(w.groups[0].ID)
	w.until("a worker makes room", 4*time.Second, func() bool { return w.dismissed > 0 })
}

// Bug ZL2. Two workers each have one of a slot's two nodes, and their crew has a bare majority. One could do the work
// of both, and the other's place is all that a second crew lacks. But their successor would need a place too.
func TestTwoWorkersThatShareASlotMakeRoom(t *testing.T) {
	play := func(shared bool) error {
		w := newWorld(t, 4, 2, 1)
		w.steady()
		w.full = map[string]bool{w.launchers[0].Name: true}
		lost := map[group.Crew]int{group.Catalog.Crew: 2, 1: 1, 2: 3}
		if shared {
			orders := w.worker(1, 2).Orders
			second := orders.Assignments[1]
			second.Incarnation++
			orders.Assignments = []invocation.Assignment{second}
			w.spawn(w.launchers[0].Name, orders)
			lost[1]++
		}
		w.each(func(f *fakeWorker) {
			if int(f.Slot.Node) > group.MaxNodes-lost[f.Slot.Crew] {
				f.exit(false)
			}
		})
		w.run(15 * time.Second)
		if w.dismissed == 0 && w.offers == 0 {
			return errors.New("no worker makes room in fifteen seconds")
		}
		return nil
	}
	if err := play(false); err != nil {
		t.Errorf("where the fourth worker has a slot of its own: %v", err)
	}
	knownissue.Expect(t, "ZL2", "no worker makes room", play(true))
}
