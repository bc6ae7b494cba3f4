package keeper

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// zoned returns a world of three zones, each with three launchers and at most two shards, and its keeper.
func zoned(t *testing.T) (w *world, k *fakeKeeper, abroad func() int) {
	w = newWorld(t, 4, 1, 9)
	zones, homes := map[string]string{}, []string{"zone-0", "zone-1", "zone-2", "zone-0", "zone-1"}
	for i := range w.launchers {
		l := &w.launchers[i]
		l.Zone = fmt.Sprint("zone-", i%3)
		zones[l.Name] = l.Zone
	}
	k = w.start("a")
	k.opt.ShardZones = homes
	w.until("all staffed", 3*time.Second, w.staffed)
	w.run(4 * time.Second)
	return w, k, func() (count int) {
		w.each(func(f *fakeWorker) {
			if !f.paused && zones[f.launcher] != homes[f.Slot.Node-1] {
				count++
			}
		})
		return count
	}
}

// loseZone has the first zone's machines fall silent for a time.
func (w *world) loseZone(length time.Duration) {
	w.hung = map[string]bool{"launcher-0": true, "launcher-3": true, "launcher-6": true}
	w.each(func(f *fakeWorker) { f.paused = w.hung[f.launcher] })
	w.run(length)
	w.hung = nil
	w.each(func(f *fakeWorker) {
		if f.paused {
			f.exit(false)
		}
	})
}

// Bug BJ2. They stayed abroad for the rest of their lives, and the zone's hosts were shunned for minutes.
func TestWorkersGoHomeOnceTheirZoneIsBack(t *testing.T) {
	w, _, abroad := zoned(t)
	w.loseZone(25 * time.Second)
	if abroad() == 0 {
		t.Fatal("no worker has been replaced")
	}
	w.until("all are at home", 20*time.Second, func() bool { return abroad() == 0 && w.staffed() })
}

func TestAWorkerThatFindsNoRoomAtHomeIsNotReplacedAgainAndAgain(t *testing.T) {
	w, _, abroad := zoned(t)
	w.loseZone(25 * time.Second)
	w.full = map[string]bool{"launcher-0": true, "launcher-3": true, "launcher-6": true}
	born, away := w.born, abroad()
	if w.run(2 * time.Minute); w.born-born > away {
		t.Errorf("%d workers were abroad, and %d have been started", away, w.born-born)
	}
}

// Bug BJ2. One keeper's calls, or connections, take longer to find that out than another's.
func TestAShardThatComesBackHasNoKeeperCoveredFor(t *testing.T) {
	w := newWorld(t, 30, 1, 5)
	keepers := w.startKeepers("a", "b", "c")
	w.deadShard = 4
	w.each(func(f *fakeWorker) {
		if f.Slot.Node == 5 {
			f.exit(false)
		}
	})
	w.run(25 * time.Second)
	w.deadShard, keepers[0].lostShards = -1, []int{4}
	w.each(func(f *fakeWorker) { f.paused = f.Slot.Node == 5 }) // so that the shard is still needed
	w.loop.After(1500*ms, func() { keepers[0].lostShards = nil })
	for range 200 {
		w.run(20 * ms)
		held := 0
		for _, k := range keepers {
			held += k.Summary().Buckets
		}
		if held != group.Buckets {
			t.Fatalf("the keepers hold %d buckets, of %d", held, group.Buckets)
		}
	}
}
