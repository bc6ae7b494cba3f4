package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// This file has accepted losses. Each is arranged to lose no acknowledged write in the end, so the checker excuses nothing.

// loseMajorities wipes most of some routes' disks, at a moment when the others have every write. The loss is
// accepted under load.
func loseMajorities(t *trial) {
	shards := t.stoppers(func(r admin.Route, lost int) bool { return lost < len(r.Nodes) })
	t.down(t.all(admin.KindGateway))
	t.sleep(viewLag)
	if !t.until(4*promised, func(context.Context) bool { return !slices.ContainsFunc(t.viewNow(), hasLaggard) }) {
		t.do(func() error { return skip("the nodes of some route were never level") })
	}
	t.offline(shards, empty)
	t.heal()
	t.acceptLosses()
	t.recovers(0)
	t.dropPredecessors()
}

func hasLaggard(r admin.Route) bool {
	return slices.ContainsFunc(r.Nodes, func(n admin.Node) bool { return n.Commit == 0 || n.Commit != r.Nodes[0].Commit })
}

// acceptByMistake accepts the loss of volumes that are only unmounted, mounts them again one at a time, and goes
// back to them. The gateways are down meanwhile, since the emptied routes would sell seats again.
func acceptByMistake(t *trial) {
	shards := t.stoppers(func(admin.Route, int) bool { return true })
	if t.err != nil {
		return
	}
	defer t.mountIfCutShort(shards)
	// The records that one route keeps fall behind first, so that only the missing volumes have its last writes.
	var kept []string
	for _, n := range t.view[slices.IndexFunc(t.view, func(r admin.Route) bool { return isStopped(r, ids(shards)) })].Nodes {
		if !slices.Contains(ids(shards), n.StoreShard) {
			kept = append(kept, n.StoreShard)
			t.down([]string{n.StoreShard})
		}
	}
	t.sleep(time.Second)
	t.down(t.all(admin.KindGateway))
	t.offline(shards, unmount)
	t.kill(t.all(admin.KindWorker)) // or their saved tails would save the routes
	t.do(func() error { return t.resume(t.ctx, append(kept, ids(shards)...)) })
	t.acceptLosses()
	for one := range slices.Chunk(shards, 1) {
		t.settle()
		t.awaitSafety(ids(one))
		t.offline(one, mount)
		t.do(func() error { return t.resume(t.ctx, ids(one)) })
	}
	t.settle()
	reverted := 0
	for _, p := range t.predecessors() {
		if p.Returned {
			t.order("POST", pathOf(p)+"/revert", nil)
			reverted++
		}
	}
	if reverted == 0 && slices.ContainsFunc(t.view, func(r admin.Route) bool { return recordsOn(r, ids(shards)) == len(r.Nodes) }) {
		t.fail(check.Saved, "the real disks of an emptied route are back, and no predecessor shows that")
	}
	t.count("routes that went back to their real disks", reverted)
	t.recovers(0)
	t.dropPredecessors()
}

// awaitSafety waits until the routes can spare some shards. A view may not yet show that an idle node's record is lost.
func (t *trial) awaitSafety(shards []string) {
	var answer admin.Safety
	if !t.until(rebuild, func(ctx context.Context) bool {
		return t.target.Ask(ctx, "POST", admin.SafetyPath, admin.Question{Action: admin.Stop, Targets: shards}, &answer) == nil && answer.Safe
	}) {
		t.do(func() error { return fmt.Errorf("%w: %s", errBroken, answer.Reason) })
	}
}

// stoppers returns as many shards as it can of which the catalog bears the loss, and each route the loss
// of its share. Some route has a majority of its records there.
func (t *trial) stoppers(bears func(r admin.Route, lost int) bool) (shards []admin.Process) {
	t.expendable()
	var list admin.Route
	t.do(func() error { return t.target.Ask(t.ctx, "GET", "/v1/routes/"+group.Catalog.Name, nil, &list) })
	all := t.disks()
	all = some(t.rng, all, len(all))
	for _, victim := range some(t.rng, t.view, 1) { // its shards go first
		slices.SortStableFunc(all, func(a, b admin.Process) int {
			return recordsOn(victim, []string{b.ID}) - recordsOn(victim, []string{a.ID})
		})
	}
	for _, s := range all {
		lost := append(ids(shards), s.ID)
		if !isStopped(list, lost) && !slices.ContainsFunc(t.view, func(r admin.Route) bool { return !bears(r, recordsOn(r, lost)) }) {
			shards = append(shards, s)
		}
	}
	if !t.stops(ids(shards)) {
		t.do(func() error { return skip("no route can lose most of its shards and spare the catalog") })
	}
	t.count("volumes missing", len(shards))
	return shards
}

// acceptLosses accepts every loss, and kills the keepers as they work on that.
func (t *trial) acceptLosses() {
	if !t.lossIsReported() {
		t.fail(check.Saved, "most of some route's disks are empty, and no loss is reported")
	}
	began, keepers := t.load.Elapsed(), t.all(admin.KindKeeper)
	if t.err != nil {
		return
	}
	killed := make(chan error)
	time.AfterFunc(time.Duration(t.rng.Int64N(int64(time.Second))), func() {
		_, err := t.target.Signal(t.ctx, admin.Signal{Signal: "KILL"}, keepers...)
		killed <- err
	})
	t.order("POST", "/v1/losses/accept", admin.Acceptance{All: true})
	t.wait("the acceptance took", t.since(began), 0)
	t.err = errors.Join(t.err, <-killed)
	t.struck = t.load.Elapsed()
}

// order makes a call that may be repeated, until it succeeds.
func (t *trial) order(method, path string, body any) {
	var err error
	t.until(rebuild, func(ctx context.Context) bool {
		err = t.target.Ask(ctx, method, path, body, nil)
		return err == nil
	})
	t.do(func() error { return err })
}

func (t *trial) predecessors() []admin.Predecessor {
	var view admin.Predecessors
	t.do(func() error { return t.target.Ask(t.ctx, "GET", "/v1/predecessors", nil, &view) })
	return view.Predecessors
}

func pathOf(p admin.Predecessor) string { return "/v1/routes/" + p.Route + "/predecessors/" + p.ID }

// dropPredecessors also has new workers show that no route needed them.
func (t *trial) dropPredecessors() {
	t.settle()
	for _, p := range t.predecessors() {
		t.do(func() error { return t.target.Ask(t.ctx, "DELETE", pathOf(p), nil, nil) })
	}
	t.kill(t.all(admin.KindWorker))
	t.recovers(0)
}
