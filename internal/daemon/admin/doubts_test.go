package admin

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
)

func TestANodeWhoseDiskIsInDoubtIsNotShownAsWell(t *testing.T) {
	t.Parallel()
	g := keeper.GroupView{Group: group.Group{Name: "r", Shards: []int{0, 1, 2}}, Serving: true, Nodes: []keeper.NodeView{
		{Node: 1, Shard: 0, Role: mail.Leader}, {Node: 2, Shard: 1, Role: mail.Follower}, {Node: 3, Shard: 2, Role: mail.Follower},
	}}
	r := describe(g, nil)
	doubts{damaged: map[shardPartition]bool{placeOf(g.Group, 1): true}, unchecked: map[shardPartition]bool{placeOf(g.Group, 2): true}}.mark(r)
	for i, role := range []string{"leader", "recovering", "follower"} {
		if n := r.Nodes[i]; n.Role != role || (n.Trouble == "") != (role == "follower") {
			t.Errorf("node %d is %s, and its trouble %q", n.Node, n.Role, n.Trouble)
		}
	}
}

func TestNoFilesAreDeletedOnTheStrengthOfADiskInDoubt(t *testing.T) {
	t.Parallel()
	g := group.Group{Name: "r", Shards: []int{0, 1, 2}}
	for name, test := range map[string]struct {
		doubts doubts
		want   shard.Redundancy
	}{
		"none":                    {doubts{}, shard.Redundancy{Refilled: true, OthersIntact: true}},
		"its own is unchecked":    {doubts{unchecked: map[shardPartition]bool{placeOf(g, 1): true}}, shard.Redundancy{Refilled: true, OthersIntact: true, InDoubt: true}},
		"another is damaged":      {doubts{damaged: map[shardPartition]bool{placeOf(g, 2): true}}, shard.Redundancy{Refilled: true}},
		"another does not answer": {doubts{silent: []string{"store-2"}}, shard.Redundancy{Refilled: true}},
		"a deleted route's":       {doubts{damaged: map[shardPartition]bool{{"store-1", "gone"}: true}}, shard.Redundancy{Refilled: true, OthersIntact: true}},
	} {
		if got := test.doubts.discount(shard.Redundancy{Refilled: true, OthersIntact: true}, 0, []records.Inventory{{Group: g}}); got != test.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
