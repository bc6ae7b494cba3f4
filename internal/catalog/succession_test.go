package catalog

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A route is one name in a catalog.
type route struct {
	*testing.T
	*Client
	name string
}

func newRoute(t *testing.T) route {
	d, shards, _ := established(t, []string{"a"})
	return route{t, clientWithCopies(d, shards), "a"}
}

func (r route) entry() Entry {
	check(r.T, r.Refresh(r.Context()))
	e, _ := r.Entry(r.name)
	return e
}

// succeed takes all the steps of a succession.
func (r route) succeed(from group.ID) Entry {
	r.Helper()
	check(r.T, r.Succeed(r.Context(), r.entry().Group, from, LogEnd{}))
	next := r.entry().Group
	check(r.T, r.Choose(r.Context(), next, group.Source{Node: 1, Last: 9}))
	check(r.T, r.Advance(r.Context(), Live, next))
	return r.entry()
}

func (r route) refuses(err, want error) {
	r.Helper()
	if !errors.Is(err, want) {
		r.Errorf("got %v, and not: %v", err, want)
	}
}

func TestAnOrderThatIsRepeatedOrLateEndsNoOtherGroup(t *testing.T) {
	r := newRoute(t)
	first := r.entry()
	second := r.succeed(0)
	check(t, r.Succeed(t.Context(), first.Group, 0, LogEnd{}))
	check(t, r.ChooseAgain(t.Context(), second.Group))
	if e := r.entry(); e.ID != second.ID || e.Stage != Live {
		t.Fatalf("a late order has ended the successor: %+v", e)
	}
	third := r.succeed(first.ID)
	r.refuses(r.Succeed(t.Context(), first.Group, 0, LogEnd{}), ErrChanged)
	r.refuses(r.Succeed(t.Context(), second.Group, 0, LogEnd{}), ErrChanged)
	if third.From != first.ID || third.RouteID() != first.ID || third.ID == first.ID || len(third.Predecessors) != 2 {
		t.Errorf("going back gave %+v", third)
	}
	if second.Floor == 0 || third.Floor <= second.Floor {
		t.Errorf("indexes may repeat: the floors are %d and %d", second.Floor, third.Floor)
	}
}

func TestAnIDStandsForOneLog(t *testing.T) {
	r := newRoute(t)
	check(t, r.Succeed(t.Context(), r.entry().Group, 0, LogEnd{}))
	next := r.entry().Group
	if r.Advance(t.Context(), Live, next); r.entry().Stage == Live {
		t.Fatal("it went live with no log")
	}
	for _, last := range []uint64{7, 8} {
		check(t, r.Choose(t.Context(), next, group.Source{Last: last}))
	}
	check(t, r.Succeed(t.Context(), next, 0, LogEnd{}))
	if e := r.entry(); e.ID != next.ID || e.Source.Last != 7 {
		t.Fatalf("its log has changed to %+v", e.Source)
	}

	check(t, r.ChooseAgain(t.Context(), next))
	check(t, r.Choose(t.Context(), next, group.Source{Last: 7}))
	check(t, r.Advance(t.Context(), Live, next))
	e := r.entry()
	if abandoned, listed := e.Predecessor(next.ID); !e.Succeeding() || e.Source != nil || !listed || abandoned.Dropped {
		t.Errorf("after a new choice the entry is %+v", e)
	}
}

func TestAPredecessorStaysUntilItIsDropped(t *testing.T) {
	r := newRoute(t)
	first := r.entry()
	second := r.succeed(0)
	check(t, r.Unlist(t.Context(), first.Group))
	r.refuses(r.Drop(t.Context(), "a", second.ID), ErrNoPredecessor)
	r.refuses(r.Drop(t.Context(), "b", first.ID), ErrNotFound)
	check(t, r.Drop(t.Context(), "a", first.ID))
	r.refuses(r.Succeed(t.Context(), second.Group, first.ID, LogEnd{}), ErrNoPredecessor)
	check(t, r.Unlist(t.Context(), first.Group))

	check(t, r.Succeed(t.Context(), second.Group, 0, LogEnd{}))
	r.refuses(r.Drop(t.Context(), "a", second.ID), ErrSucceeding)
	if e := r.entry(); len(e.Predecessors) != 1 || e.Ended().ID != second.ID {
		t.Errorf("the predecessors are %+v", e.Predecessors)
	}
}

// Bug K151.
func TestNoReplacedSuccessorIsDroppedForWantOfAPlace(t *testing.T) {
	r := newRoute(t)
	for range MaxPredecessors - 1 {
		r.succeed(0)
	}
	check(t, r.Succeed(t.Context(), r.entry().Group, 0, LogEnd{}))
	replace := func() error {
		check(t, r.Choose(t.Context(), r.entry().Group, group.Source{Node: 1, Last: 9}))
		return r.ChooseAgain(t.Context(), r.entry().Group)
	}
	for range MaxPredecessors {
		copied := r.entry().ID
		check(t, replace())
		if p, ok := r.entry().Predecessor(copied); !ok || p.Dropped {
			t.Fatal("the last copies are given up")
		}
	}
	r.refuses(replace(), ErrTooManyPredecessors)
	e := r.entry()
	r.refuses(r.Drop(t.Context(), "a", e.From), ErrSucceeding)
	r.refuses(r.Drop(t.Context(), "a", e.Ended().ID), ErrSucceeding)
	check(t, r.Drop(t.Context(), "a", e.Predecessors[0].ID))
	check(t, r.Unlist(t.Context(), e.Predecessors[0].Group))
	check(t, replace())
}

func TestTheLongestEntriesFitInCommandsPagesAndCopies(t *testing.T) {
	t.Parallel()
	d, shards := newDirect(), memstore.NewShards(7)
	d.now, d.program[0].Name = 1_800_000_000_000, strings.Repeat("m", state.MaxName)
	r := route{t, clientWithCopies(d, shards), strings.Repeat("a", 64)}
	establish(t, r.Client, []string{r.name})
	for range MaxPredecessors - 1 {
		r.succeed(0)
	}
	check(t, r.Succeed(t.Context(), r.entry().Group, 0, LogEnd{}))
	for range MaxPredecessors {
		check(t, r.Choose(t.Context(), r.entry().Group, group.Source{Node: 1, Last: 9}))
		check(t, r.ChooseAgain(t.Context(), r.entry().Group))
	}
	e := r.succeed(0)
	r.refuses(r.Succeed(t.Context(), e.Group, 0, LogEnd{}), ErrTooManyPredecessors)

	const routes = 1024
	var many []Entry
	for i, name := range names("%064d", routes) {
		e.Name, e.Number, e.Revision = name, group.Number(i+1), e.Revision+1
		many = append(many, e)
	}
	check(t, NewCopies(shards).Save(t.Context(), Snapshot{Catalog: group.Catalog.ID, List: ListOf(many...)}))
	entries := slices.Collect(snapshot(t, NewClient(refound(t, d, shards), Config{})).List.All())
	if got := len(WithRecords(entries)); got != routes*(2*MaxPredecessors+1) {
		t.Errorf("%d groups are listed", got)
	}
}

func TestALiveGroupEndsOnlyIfItHasAPlaceAmongThePredecessors(t *testing.T) {
	r := newRoute(t)
	for range MaxPredecessors {
		r.succeed(0)
	}
	r.refuses(r.Succeed(t.Context(), r.entry().Group, 0, LogEnd{}), ErrTooManyPredecessors)
}
