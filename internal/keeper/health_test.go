package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestTheViewSaysWhyAGroupDoesNotServe(t *testing.T) {
	report := func(change func(*mail.NodeReport), nodes ...group.Node) func(*world) {
		return func(w *world) {
			for _, n := range nodes {
				change(&w.worker(1, n).nodes[0])
			}
		}
	}
	kill := func(w *world) {
		for _, n := range []group.Node{3, 4, 5} {
			w.worker(1, n).exit(false)
		}
	}
	trouble := func(r *mail.NodeReport) { r.Trouble = "it is unwell" }
	silent := func(r *mail.NodeReport) { r.ShardSilent = true }
	suspect := func(r *mail.NodeReport) { r.Role, r.Suspect = mail.Recovering, true }

	for name, test := range map[string]struct {
		fault    func(*world)
		cause    Cause // none if the group serves
		troubled int
	}{
		"followers in trouble":     {report(trouble, 2, 3, 4, 5), "", 4},
		"a leader in trouble":      {report(trouble, 1), Trouble, 1},
		"two silent shards":        {report(silent, 1, 2), "", 2},
		"three silent shards":      {report(silent, 3, 4, 5), ShardSilent, 3},
		"two suspects":             {report(suspect, 2, 3), "", 0},
		"three suspects":           {report(suspect, 2, 3, 4), Suspect, 0},
		"no leader":                {report(func(r *mail.NodeReport) { r.Role = mail.Candidate }, 1), NoLeader, 0},
		"a leader that is stalled": {report(func(r *mail.NodeReport) { r.Serving = false }, 1), NoCommit, 0},
		"a crash loop":             {func(w *world) { w.crashing = true; kill(w) }, Crashing, 3},
		"no launcher":              {func(w *world) { w.down["launcher-0"] = true; kill(w) }, NoLauncher, 3},
		"rationed launches":        {func(w *world) { w.rationed, w.ration = true, 0; kill(w) }, NoWorker, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, 1, 1)
			k := w.steady()
			test.fault(w)
			w.run(3 * time.Second)

			serving := test.cause == ""
			view := k.View("route-1").Groups[0]
			if view.Serving != serving || view.Cause != test.cause {
				t.Errorf("view: %+v", view)
			}
			if slices.ContainsFunc(view.Nodes, func(n NodeView) bool { return (n.Cause == Trouble) != (n.Trouble == "it is unwell") }) {
				t.Errorf("nodes: %+v", view.Nodes)
			}
			s, troubled := k.Summary(), 0
			for _, n := range s.Troubled {
				troubled += n
			}
			if s.Ready != serving || s.Serving+s.Down[test.cause] != 2 || troubled != test.troubled {
				t.Errorf("summary: %+v", s)
			}
		})
	}
}

func TestNoGroupIsSaidToServeOnOldNews(t *testing.T) {
	w := newWorld(t, 2, 1, 1)
	k := w.steady()
	w.loss = 1
	for _, wait := range []time.Duration{3 * time.Second, time.Minute} {
		w.run(wait)
		if view := k.View("route-1").Groups[0]; view.Serving || view.Cause != Unheard {
			t.Errorf("view: %+v", view)
		}
		if s := k.Summary(); s.Ready || s.Serving != 0 || s.Down[Unheard] != 2 {
			t.Errorf("summary: %+v", s)
		}
	}
	w.loss = 0
	w.until("every group serves again", 2*time.Second, func() bool { return k.Summary().Ready })
}

// Bugs K11 and K12. The runbook lets the next disk go only while all five are.
func TestTheCatalogsNodesAreWellOnlyOnFreshNews(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	k := w.steady()
	want := func(k *fakeKeeper, well int) {
		t.Helper()
		if w.run(3 * time.Second); k.Summary().CatalogWell != well {
			t.Errorf("%d are well, want %d", k.Summary().CatalogWell, well)
		}
	}
	want(k, 5)
	w.worker(0, 2).nodes[0].Role = mail.Recovering
	want(k, 4)
	w.loss = 1
	want(k, 0)
	want(w.start("restarted"), 0)
}
