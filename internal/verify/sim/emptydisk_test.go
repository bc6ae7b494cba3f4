package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Bug TZ2. There is room for a majority of each route and two workers more. All shards restart, one of them empty.
func TestShardsRestartInTimeAtFullLaunchersWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	play := func(spare int) (err error) {
		fleet{routes: 8, nodesPerWorker: 1, lifetime: time.Hour, seeds: 1}.serve(t, func(s *service) {
			for _, k := range slices.Clone(s.workers) {
				if k.Slot.Node > 3 {
					k.kill()
				}
			}
			s.mostWorkers = len(s.workers) + spare
			if s.countServing() < len(s.routes) {
				t.Error("routes are down before the restart")
			}
			for _, sh := range s.shards {
				s.reboot(sh)
			}
			s.replaceDisk(s.shards[4], nil)
			if late := len(s.routes) - s.countServing(); late > 0 {
				err = fmt.Errorf("%d routes have no answer after 5s", late)
			}
			s.mostWorkers = 0
		})
		return err
	}
	if err := play(100); err != nil {
		t.Errorf("with room for all: %v", err)
	}
	if err := play(2); err != nil {
		t.Error(err)
	}
}

// Bug DA3. Both spare places are held by routes that have their lost record in the other slot. No route served with four workers,
// so none had one to spare.
func TestAWorkerMakesRoomForTheOneThatItsCrewNeeds(t *testing.T) {
	t.Parallel()
	const empty, spare = 4, 2
	fleet{routes: 8, nodesPerWorker: 1, lifetime: time.Hour, seeds: 4}.serve(t, func(s *service) {
		kept := 0
		for _, k := range slices.Clone(s.workers) {
			if k.Slot.Node <= 3 {
				continue
			}
			if g := k.Assignments[0].Group; kept < spare && g.Shard(4+5-k.Slot.Node) == empty {
				kept++
			} else {
				k.kill()
			}
		}
		s.mostWorkers = len(s.workers)
		if kept < spare || s.countServing() < len(s.routes) {
			t.Errorf("%d such workers are left, or routes are down before the restart", kept)
		}
		for _, sh := range s.shards {
			s.reboot(sh)
		}
		s.replaceDisk(s.shards[empty], nil)
		if late := len(s.routes) - s.countServing(); late > 0 {
			t.Errorf("%d routes have no answer after 5s", late)
		}
		s.mostWorkers = 0
	})
}
