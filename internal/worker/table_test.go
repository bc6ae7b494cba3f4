package worker

import (
	"math/rand/v2"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

func TestATableOfNodesAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for size := 1; size < 100; size += 7 {
		ids := make([]group.ID, size)
		for i := range ids {
			ids[i] = group.ID(random.Uint64())
		}
		var table nodeTable
		want := map[group.ID]*hostedNode{}
		for range 1000 {
			if id := ids[random.IntN(size)]; random.IntN(2) == 0 {
				want[id] = &hostedNode{id: id}
				table.put(want[id])
			} else {
				delete(want, id)
				table.remove(id)
			}
			for _, id := range ids {
				if table.get(id) != want[id] || table.count != len(want) {
					t.Fatalf("among %d groups, %v is not found as it should be", size, id)
				}
			}
		}
	}
}
