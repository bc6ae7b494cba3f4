package catalog

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Bug SM13.
func TestTheDefaultMachineIsTheProgramsFirstWhicheverRouteComesFirst(t *testing.T) {
	d := newDirect()
	d.program = state.Program{{Name: "counter", Oldest: 1, Newest: 1}, {Name: "locks", Oldest: 1, Newest: 1}}
	r := route{t, clientWithCopies(d, memstore.NewShards(7)), "invoices"}
	check(t, r.Create(t.Context(), "locks", []string{"doors"}, 5))
	check(t, r.Create(t.Context(), "", []string{r.name}, 5))
	if got := r.entry().Machine; got != "counter" {
		t.Errorf("it runs %s", got)
	}
}

// Bug TE6.
func TestAMachineThatWasDroppedUnusedIsNotTheDefault(t *testing.T) {
	d := newDirect()
	d.program = state.Program{{Name: "counter", Oldest: 1, Newest: 1}, {Name: "locks", Oldest: 1, Newest: 1}}
	r := route{t, clientWithCopies(d, memstore.NewShards(7)), "gates"}
	check(t, r.Create(t.Context(), "locks", []string{"doors"}, 5))
	d.program = d.program[1:]
	check(t, r.Create(t.Context(), "", []string{r.name}, 5))
	if got := r.entry().Machine; got != "locks" {
		t.Errorf("it runs %s", got)
	}
	if r.Create(t.Context(), "counter", []string{"visits"}, 5) == nil {
		t.Error("a route is made for a machine that no worker has")
	}
}
