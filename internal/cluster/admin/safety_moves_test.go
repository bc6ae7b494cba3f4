package admin

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A route of three nodes has a record on a, and none on e, until a move that begins after the answer.
func TestTwoMachinesThatAreSafeToStopStaySoWhileRecordsMove(t *testing.T) {
	t.Parallel()
	top, servers := fiveWellMachines()
	rm, _ := New(Config{}, top).newRemoval(Question{Stop, []string{"a", "e"}})
	weighOn := func(shards ...int) error {
		e := wellRoute(servers)
		e.entries[0].Shards, e.inventories[0].Group.Shards, e.inventories[0].Records = shards, shards, e.inventories[0].Records[:3]
		_, err := rm.weigh(e)
		return err
	}
	if err := weighOn(0, 1, 2); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "A390", "would be left with 1", weighOn(0, 1, 4))
}
