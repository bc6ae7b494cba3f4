package admin

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/keeper/provision"
)

func TestWhenAShardCanBeSpared(t *testing.T) {
	conditions := map[rune]provision.Condition{'i': provision.Intact, 'e': provision.Empty, 'd': provision.Damaged, 'u': provision.Unreachable}
	for _, c := range []struct {
		groups                        []string // each one's records, that on shard 0 first
		spare, othersIntact, refilled bool
	}{
		{nil, true, true, true},
		{[]string{"iiiii", "iii"}, true, true, true},
		{[]string{"uiiii", "eii"}, true, true, false},
		{[]string{"uiiid"}, true, false, false},
		{[]string{"iiieu"}, false, false, true},
		{[]string{"uiiuu"}, false, false, false},
		{[]string{"iie", "iiiii"}, false, false, true},
		{[]string{"i", "iiiii"}, false, false, true},
	} {
		var inventories []provision.Inventory
		for _, records := range c.groups {
			var inv provision.Inventory
			for shard, letter := range records {
				inv.Group.Shards = append(inv.Group.Shards, shard)
				inv.Records = append(inv.Records, provision.Record{Condition: conditions[letter]})
			}
			inventories = append(inventories, inv)
		}
		if r := redundancy(0, inventories); (r.Needed == "") != c.spare || r.OthersIntact != c.othersIntact || r.Refilled != c.refilled {
			t.Errorf("%v: %+v", c.groups, r)
		}
	}
}
