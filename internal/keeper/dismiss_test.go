package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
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
