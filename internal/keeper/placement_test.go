package keeper

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestNoZoneHasAMajorityOfACrew(t *testing.T) {
	w := newWorld(t, 100, 1, 30)
	w.lifetime = time.Minute
	zones := map[string]string{}
	for i := range w.launchers {
		l := &w.launchers[i]
		l.Zone = fmt.Sprint("zone-", i%3)
		zones[l.Name] = l.Zone
	}
	w.steady()
	for range 10 {
		w.run(w.lifetime / 4)
		slots := map[string]map[group.Slot]bool{}
		w.each(func(f *fakeWorker) {
			place := fmt.Sprint("crew ", f.Slot.Crew, " in ", zones[f.launcher])
			if slots[place] == nil {
				slots[place] = map[group.Slot]bool{}
			}
			if slices.ContainsFunc(f.nodes, func(n mail.NodeReport) bool { return n.Incarnation != 0 }) {
				slots[place][f.Slot] = true
			}
		})
		for place, there := range slots {
			if len(there) > 2 {
				t.Fatalf("%s has %d workers at %v", place, len(there), w.now())
			}
		}
	}
}

func TestASlowFollowerIsMovedAndItsHostAvoided(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	k := w.steady()
	slow := w.worker(1, 2)
	slow.slow = true
	w.until("a launch", 4*time.Second, func() bool { return len(w.launches) > 0 })
	if l := w.launches[0]; l.Slot != slow.Slot || l.launcher == slow.launcher || !l.Handover {
		t.Errorf("launched %v on %s", l.Slot, l.launcher)
	}
	want := []Avoided{{AvoidedHost, strings.Replace(slow.launcher, "launcher", "host", 1)}, {AvoidedWorker, slow.name}}
	if got := k.Summary().Avoided; !slices.Equal(got, want) {
		t.Errorf("it avoids %v", got)
	}
	w.run(5 * time.Minute)
	if got := k.Summary().Avoided; len(got) > 0 {
		t.Errorf("it still avoids %v", got)
	}
}

// It may only be busy.
func TestASlowLeaderIsNotMoved(t *testing.T) {
	w := newWorld(t, 1, 1, 10)
	w.steady()
	w.worker(1, 1).slow = true
	w.run(time.Minute)
	w.wantLaunches(0)
}

func TestAShardIsSlowOnlyBesideQuickerOnes(t *testing.T) {
	quick, slow := []time.Duration{12 * ms, 90 * ms, 14 * ms}, []time.Duration{40 * ms, 45 * ms, 11 * ms}
	if got := slowShards(map[int][]time.Duration{0: quick, 1: slow, 2: quick}); !slices.Equal(got, []int{1}) {
		t.Errorf("of one slow shard and two quick, %v are slow", got)
	}
	if got := slowShards(map[int][]time.Duration{0: slow, 1: slow, 2: slow}); len(got) > 0 {
		t.Errorf("of three slow shards, %v are slow", got)
	}
}
