package e2e

import (
	"errors"
	"iter"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
)

// The route keeps its ID, as after a restore, and gives the same indexes to other writes.
func TestAfterAnAcceptedLossOldNamesLeadNowhereAndFollowersAreTold(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "1", "--store-latency", "0,0")
	route := c.client().Route("route-1")
	sailing := route.Sailing("dawn")
	book := func(customer string, n int) (names []string) {
		must(sailing.Open(deadline(t), 20))
		for range n {
			names = append(names, must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: customer})).Name)
		}
		return names
	}
	lost := book("ada", 3)
	byHTTP, byLibrary := pull(t, route.Follow(t.Context(), 1)), pull(t, c.library().Follow(t.Context(), "route-1", 1))
	for range 1 + len(lost) {
		check(t, errors.Join(byHTTP(), byLibrary()))
	}

	c.wipe(shardsOf(c.route("route-1"))...)
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("The loss is accepted", "route-1")
	book("grace", 10)

	for _, name := range lost {
		if b, err := sailing.Release(deadline(t), name); !errors.Is(err, client.ErrNoSuchBooking) {
			t.Errorf("ada's release of %s gets %+v, %v", name, b, err)
		}
	}
	if err := byHTTP(); !errors.Is(err, client.ErrRewound) {
		t.Errorf("the Go client's follower gets %v", err)
	}
	if err := byLibrary(); !errors.Is(err, mayfly.ErrRewound) {
		t.Errorf("the library's follower gets %v", err)
	}
}

// pull returns a function that takes a follower one entry on.
func pull[T any](t *testing.T, entries iter.Seq2[T, error]) func() error {
	next, stop := iter.Pull2(entries)
	t.Cleanup(stop)
	return func() error {
		if _, err, ok := next(); ok {
			return err
		}
		return errors.New("the follower has stopped")
	}
}
