package witness

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A large cluster's shard does this well: see TestASilentMachineLosesItsSeatUntilItIsBack.
func TestASilentMachineOfASmallClusterSoonHoldsUpNoCall(t *testing.T) {
	watch(t, 8, func(t *testing.T, w *watched) {
		w.keepsClearing(t, 2*lookEvery)
		w.peers[7].takes(time.Hour)
		for range 60 {
			w.clears(time.Second)
		}
		var err error
		if !w.clears(2 * lookEvery) {
			err = errors.New("after a minute, a call still waits for it")
		}
		knownissue.Expect(t, "A250", "a call still waits", err)
	})
}
