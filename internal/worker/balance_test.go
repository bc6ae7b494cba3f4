package worker_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// moved trades on some groups, and returns how many of them then have another leader.
func (c *crew) moved(t *testing.T, busy func() []group.Group) (count int) {
	c.listeners[c.groups[0].Crew.Keeper().Name] = c.countLeaders
	c.pass(2 * health.Tick)
	before := maps.Clone(c.leader)
	c.groups = busy()
	c.trade(t, 50_000)
	return len(slices.DeleteFunc(slices.Clone(c.groups), func(g group.Group) bool { return c.leader[g.ID] == before[g.ID] }))
}

func TestAWorkerThatDoesMostOfTheLeadingPassesSomeOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	c := newCrew(t, 200)
	if moved := c.moved(t, func() []group.Group { return c.ledBy(2) }); moved < 10 || moved == len(c.groups) {
		t.Errorf("%d of its %d groups have another leader", moved, len(c.groups))
	}
}

func TestOneBusyGroupIsNotPassedRound(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	c := newCrew(t, 20)
	if c.moved(t, func() []group.Group { return c.groups[:1] }) != 0 {
		t.Error("it has another leader")
	}
}
