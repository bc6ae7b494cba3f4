package catalog

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestNoNewGroupStartsBelowItsMachinesLeastVersion(t *testing.T) {
	d := newDirect()
	c := NewClient(d, Config{ShardHosts: names("host-%d", 5)})
	if old := create(t, c, []string{"old"}, 5)[0]; old.Version != 1 {
		t.Fatalf("the first group starts at version %d", old.Version)
	}
	d.program = state.Program{{Name: "other", Oldest: 1, Newest: 7, Least: 5}, {Name: "m", Oldest: 1, Newest: 3, Least: 2}}
	create(t, c, []string{"new"}, 5)
	if g, err := c.Lookup(t.Context(), "new"); err != nil || g.Version != 2 {
		t.Errorf("a new group starts at version %d, %v", g.Version, err)
	}
}
