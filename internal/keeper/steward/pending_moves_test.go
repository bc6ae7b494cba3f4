package steward

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestARouteThatIsCreatedAsItsShardDiesIsHealed(t *testing.T) {
	inWard(t, func(w *ward) {
		w.check(w.client.Create(w.ctx, "", []string{"late"}, 5))
		shards := w.entry("late").Shards
		dead := shards[slices.IndexFunc(shards, func(n int) bool { return n != w.spare })]
		disk := w.disks[dead].Swap(nil)
		w.start(&post{busy: true})
		if e := w.after(2 * moveAfter); e.Generation() == 0 {
			w.Fatalf("not even the older route is healed: %+v", e)
		}
		w.rejoin()
		var err error
		if w.after(2 * moveAfter); w.entry("late").Stage != catalog.Live {
			err = fmt.Errorf("the new route still waits for store-%d", dead)
		}
		knownissue.Expect(t, "A391", "still waits", err)

		w.disks[dead].Store(disk.Restart())
		if w.after(moveAfter); w.entry("late").Stage != catalog.Live {
			w.Error("the route is not created when its shard returns")
		}
	})
}
