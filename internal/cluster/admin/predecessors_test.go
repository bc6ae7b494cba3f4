package admin

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

func TestTheDisksOfAnEarlierLossAreSeenToBeBack(t *testing.T) {
	first, second := group.Group{ID: 1, Shards: []int{0, 1, 2}}, group.Group{ID: 2, Shards: []int{0, 1, 2}}
	e := catalog.Entry{From: second.ID, Predecessors: []catalog.Predecessor{{Group: first}, {Group: second}}}
	for last, want := range map[uint64]bool{2: false, 3: false, 4: true} {
		closed, back := provision.Record{Node: 1, Condition: provision.Closed}, provision.Record{Node: 2, Condition: provision.Intact}
		closed.Last, back.Last = 3, last
		if got := describePredecessor(e, provision.Inventory{Group: first, Records: []provision.Record{closed, back}}).Returned; got != want {
			t.Errorf("the route went on from 3 entries, a disk is back with %d, and Returned is %v", last, got)
		}
	}
}
