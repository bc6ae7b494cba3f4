package admin

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/records"
)

func TestWhenAShardCanBeSpared(t *testing.T) {
	conditions := map[rune]records.Condition{'i': records.Intact, 'e': records.Empty, 'd': records.Damaged, 'u': records.Unreachable}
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
		var inventories []records.Inventory
		for _, letters := range c.groups {
			var inv records.Inventory
			for shard, letter := range letters {
				inv.Group.Shards = append(inv.Group.Shards, shard)
				inv.Records = append(inv.Records, records.Record{Condition: conditions[letter]})
			}
			inventories = append(inventories, inv)
		}
		if r := redundancy(0, inventories); (r.Needed == "") != c.spare || r.OthersIntact != c.othersIntact || r.Refilled != c.refilled {
			t.Errorf("%v: %+v", c.groups, r)
		}
	}
}
