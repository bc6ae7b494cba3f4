package keeper

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Several keepers staff six large crews, on a few more launchers than those have workers.
func TestLargeWorkersShareNoLauncherWhileOthersAreIdle(t *testing.T) {
	for _, c := range []struct {
		name  string
		zones []string
	}{{"no zones", nil}, {"three zones", []string{"a", "b", "c", "a", "b"}}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 6*heavyNodes, heavyNodes, 39)
			w.lifetime = time.Minute
			for i := 0; c.zones != nil && i < len(w.launchers); i++ {
				w.launchers[i].Zone = c.zones[i%3]
			}
			for i := range 8 {
				k := w.start(fmt.Sprint("keeper-", i))
				k.do(func() { k.SetShardZones(c.zones) })
			}
			sharing := func() (workers int) {
				slots := map[string]map[group.Slot]bool{}
				w.each(func(f *fakeWorker) {
					if slots[f.launcher] == nil {
						slots[f.launcher] = map[group.Slot]bool{}
					}
					if len(f.nodes) == heavyNodes {
						slots[f.launcher][f.Slot] = true
					}
				})
				for _, there := range slots {
					workers += max(len(there)-1, 0)
				}
				return workers
			}
			w.until("every node has a worker", 5*time.Second, w.staffed)
			if n := sharing(); n > 0 {
				t.Errorf("at the start, %d of 30 large workers run beside another", n)
			}
			const looks = 60
			sum := 0
			for range looks {
				w.run(5 * time.Second)
				sum += sharing()
			}
			if mean := float64(sum) / looks; mean > 0.5 {
				t.Errorf("over five lifetimes, %.1f of 30 large workers ran beside another", mean)
			}
		})
	}
}
