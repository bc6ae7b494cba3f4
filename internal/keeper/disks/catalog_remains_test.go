package disks

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// It is kept on purpose, since a worker with old orders would take an empty one for a loss.
func TestTheCatalogsMovedRecordIsErased(t *testing.T) {
	var err error
	inWard(t, func(w *ward) {
		dead := w.first.Shard(1)
		disk, old := w.disks[dead].Swap(nil), group.Catalog.Partition(group.Node(dead+1))
		w.start(&post{busy: true})
		w.after(moveAfter + 10*time.Second)
		w.rejoin()
		w.after(5 * time.Second)
		disk, w.partitions = disk.Restart(), []string{old, w.first.Partition(1)}
		w.disks[dead].Store(disk)
		w.after(time.Minute)
		w.check(w.gleaner().Step(w.ctx))
		if w.client.Own().Moving() || slices.Contains(w.client.Group().Shards, dead) || w.items(disk, w.first.Partition(1)) > 0 {
			w.Fatalf("the catalog has not left the shard, or the route's record stays too: %+v", w.client.Own())
		}
		if w.items(disk, old) > 0 {
			err = errors.New("the old record stays")
		}
	})
	knownissue.Expect(t, "K143", "the old record stays", err)
}
