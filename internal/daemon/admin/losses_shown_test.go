package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

func TestARouteThatWasNotShownHasNoLossAccepted(t *testing.T) {
	withWreck(t, 2, func(w *wreck) {
		s := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil))
		accept := func() (live int, err error) {
			ctx, cancel := context.WithTimeout(w.Context(), time.Minute) // there is no keeper
			defer cancel()
			_, err = s.accept(ctx, nil)
			w.must(w.list.Refresh(w.Context()))
			return len(w.list.Known(catalog.Live)), err
		}
		_, err := s.losses(w.Context(), []string{w.routes[0].Name})
		w.must(err)
		if live, err := accept(); live != 2 || !errors.Is(err, errNotShown) {
			w.Fatalf("more is given up than was shown: %v", err)
		}
		if live, err := accept(); live != 0 {
			w.Errorf("the refusal has shown the rest, and yet: %v", err)
		}
	})
}

func TestNoShorterLogIsAcceptedThanWasShown(t *testing.T) {
	from := func(log *BestLog) []succession { return []succession{{ends: group.Group{ID: 1}, log: log}} }
	for log, refused := range map[*BestLog]bool{nil: true, {Term: 2, Position: 8}: true, {Term: 2, Position: 9}: false, {Term: 2, Position: 10}: false} {
		var shown shownLosses
		shown.add(from(&BestLog{Term: 2, Position: 9}))
		if err := shown.check(from(log)); (err != nil) != refused {
			t.Errorf("%v gets %v", log, err)
		}
	}
}

func TestNoUnshownLossIsAcceptedAfterAShownOne(t *testing.T) {
	var shown shownLosses
	shown.add([]succession{{ends: group.Group{ID: 1}}})
	shown.forget(1)
	if shown.check([]succession{{ends: group.Group{ID: 2}}}) == nil {
		t.Error("it is accepted")
	}
}

func TestNoLossIsAcceptedAfterADryRunThatFoundNone(t *testing.T) {
	var shown shownLosses
	if shown.add(nil); shown.check([]succession{{ends: group.Group{ID: 2}}}) == nil {
		t.Error("it is accepted")
	}
}

func TestTheSecondYesAcceptsManyUnshownLosses(t *testing.T) {
	var shown shownLosses
	var orders []succession
	for id := range group.ID(30) {
		orders = append(orders, succession{ends: group.Group{ID: id + 1}})
	}
	shown.add(orders[:1])
	if err := shown.check(orders); err == nil || !strings.Contains(err.Error(), " 9 more routes") {
		t.Errorf("the first gets %v", err)
	}
	if err := shown.check(orders); err != nil {
		t.Error(err)
	}
}

// Bug TP1.
func TestADryRunIsKnownToARestartedPortAndToOtherMachines(t *testing.T) {
	t.Parallel()
	top := topology.New([]topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}})
	control, _ := httpjson.NewClient(auth.Security{})
	notes, ports := []*note{{}, {}, {}}, []*httptest.Server{}
	start := func(n int) *Server { return New(Config{Control: control, DryRuns: notes[n]}, top) }
	for n := range notes {
		port := httptest.NewServer(http.HandlerFunc((&Server{Config: Config{DryRuns: notes[n]}}).ServeDryRuns))
		t.Cleanup(port.Close)
		top.Machines[n].Control, ports = port.Listener.Addr().String(), append(ports, port)
	}
	want := func(story string, n int, never bool) {
		if got := start(n).neverAsked(t.Context()); got != never {
			t.Errorf("%s, a loss is accepted unseen: %v", story, got)
		}
	}
	want("with no dry run", 1, true)
	if err := start(0).noteDryRun(t.Context()); err != nil {
		t.Fatal(err)
	}
	want("after a restart", 0, false)
	notes[0].made.Store(false)
	want("once that machine has lost its folder", 0, false)
	notes[1].made.Store(false)
	ports[2].Close()
	want("while the only one that knows is silent", 1, false)
}

func TestNoLossIsShownUnlessTheDryRunIsNoted(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		full := errors.New("the disk is full")
		s := New(Config{GroupClient: w.groupClient, Shards: w.disks, DryRuns: &note{broken: full}}, topology.New(nil))
		if _, err := s.losses(w.Context(), nil); !errors.Is(err, full) {
			w.Errorf("the dry run gets %v", err)
		}
	})
}

// Bug TV1.
func TestADryRunTakesBackWhatAnEarlierOneShowed(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		s := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil))
		_, err := s.losses(w.Context(), nil)
		w.must(err)
		w.provide(w.routes[0])
		_, err = s.losses(w.Context(), nil)
		w.must(err)
		if s.shown.check([]succession{{ends: w.routes[0]}}) == nil {
			w.Error("a new loss is accepted, as the one that has been mended")
		}
	})
}
