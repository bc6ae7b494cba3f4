package admin

import (
	"context"
	"testing"

	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// One keeper's short letters get through, so it keeps its buckets. Its answers to the admin port do not.
func TestAKeeperThatCannotBeAskedLeavesTheClusterReady(t *testing.T) {
	ready := func(othersHave int) error {
		c := &lateCatalog{values: map[string][]byte{}, reads: -1}
		s := New(Config{Courier: c}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		s.means.gather = wellMeans
		s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
			return []reply[keeper.Summary]{{value: keeper.Summary{Ready: true, Buckets: othersHave}}}
		}
		return s.Ready(t.Context())
	}
	if err := ready(group.Buckets); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "PR1", "known to be serving", ready(group.Buckets*4/5))
}
