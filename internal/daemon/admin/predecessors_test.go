package admin

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
)

func TestTheDisksOfAnEarlierLossAreSeenToBeBack(t *testing.T) {
	first, second := group.Group{ID: 1, Shards: []int{0, 1, 2}}, group.Group{ID: 2, Shards: []int{0, 1, 2}}
	e := catalog.Entry{From: second.ID, Predecessors: []catalog.Predecessor{{Group: first}, {Group: second}}}
	for last, want := range map[uint64]bool{2: false, 3: false, 4: true} {
		closed, back := records.Record{Node: 1, Condition: records.Closed}, records.Record{Node: 2, Condition: records.Intact}
		closed.Last, back.Last = 3, last
		if got := describePredecessor(e, records.Inventory{Group: first, Records: []records.Record{closed, back}}).Returned; got != want {
			t.Errorf("the route went on from 3 entries, a disk is back with %d, and Returned is %v", last, got)
		}
	}
}
