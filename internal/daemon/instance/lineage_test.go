package instance

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The folders are of format 3, where a restore on an outside store kept the cluster's ID.
func TestAMachineThatAStoredRestoreLeftOutStaysOut(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	for i, last := range []string{"before-1", "x_aaaaaabbbbbb-1", "x_aaaaaabbbbbb-1", "y_bbbbbbcccccc-1", "", "z_dddddd-1", ""} {
		boxes[i].cluster, boxes[i].last = "ours", last
	}
	startAll(boxes[1:4], boxes)
	agreed(t, boxes[1:4])
	startAll([]*box{boxes[0], boxes[4], boxes[5], boxes[6]}, boxes)
	for _, leftOut := range []*box{boxes[0], boxes[5]} {
		eventually(t, func() error {
			if s, _ := leftOut.member.Load().snapshot(); s.Instance != "" {
				t.Fatalf("%s has joined the restored cluster", leftOut.host)
			}
			leftOut.mu.Lock()
			defer leftOut.mu.Unlock()
			if leftOut.cause == nil {
				return errLeftOut
			}
			return nil
		})
		leftOut.staysOut("parted by a restore")
	}
	if s := agreed(t, []*box{boxes[1], boxes[2], boxes[3], boxes[4], boxes[6]}); !group.SameLineage(group.LineageOf(s.Instance), "bbbbbb") {
		t.Errorf("instance %s has lost its lineage, so the next start would let them in", s.Instance)
	}
}
