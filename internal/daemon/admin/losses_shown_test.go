package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store/memstore"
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
	for log, refused := range map[*BestLog]bool{nil: true, {Term: 2, Position: 8}: true, {Term: 2, Position: 9}: false, {Term: 2, Position: 10}: false, {Term: 3, Position: 10}: true} {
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

// refuses checks that an acceptance ends no group, for want of a dry run.
func (w *wreck) refuses(s *Server) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute) // there is no keeper
	defer cancel()
	if _, err := s.accept(ctx, nil); !errors.Is(err, errNotShown) {
		w.Errorf("a loss is accepted unseen: %v", err)
	}
}

// Bugs TP1 and K217.
func TestNoLossIsAcceptedWithoutADryRun(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.refuses(New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil)))
	})
}

// Bug BF8. The disks come back, and are lost again. Nothing is left either time.
func TestADryRunOfAMendedLossCoversNoLaterOne(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		s := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil))
		_, err := s.losses(w.Context(), nil)
		w.must(err)
		w.provide(w.routes[0])
		for n := range w.disks {
			w.disks[n].Store(memstore.New())
		}
		w.provide(w.list.Group())
		w.refuses(s)
	})
}

func TestADryRunStandsWhenASilentShardIsStarted(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		s := New(Config{GroupClient: w.groupClient, Shards: silentShard{w.disks}}, topology.New(nil))
		_, err := s.losses(w.Context(), nil)
		w.must(err)
		found, err := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil)).inspect(w.Context(), nil)
		if w.must(errors.Join(err, s.shown.check(found.orders()))); len(found.orders()) != 1 {
			w.Errorf("the orders are %+v", found.orders())
		}
	})
}

// Bug K202. Two records are empty, and the third's shard has yet to start.
func TestNoLossIsDeniedWhileItsShardsAreSilent(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		s := New(Config{GroupClient: w.groupClient, Shards: silentShard{w.disks}}, topology.New(nil))
		undecided := func(want ...string) {
			w.Helper()
			if view, err := s.losses(w.Context(), nil); err != nil || len(view.Losses) > 0 || !slices.Equal(view.Undecided, want) {
				w.Errorf("the losses are %+v (%v), and %v should be undecided", view, err, want)
			}
		}
		w.provide(w.routes[0])
		undecided()
		w.must(w.list.Create(w.Context(), "", []string{"pending"}, 5))
		undecided("pending")
		w.disks[0].Store(memstore.New())
		w.disks[1].Store(memstore.New())
		undecided("pending", group.Catalog.Name, w.routes[0].Name)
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
