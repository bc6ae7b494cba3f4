package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The faults in this file let routes sleep, while their followers go on waiting.

func sleepFaults() []fault {
	const sets = "safety sleep"
	return []fault{
		{"naps", sets, "calls come just as routes fall asleep, while keepers, gateways and workers are killed", naps},
		{"wipe-sleepers", sets, "while routes sleep, as many shards as may be lost come back empty, twice", wipeSleepers},
		{"cut-sleepers", sets, "kill -9 of every process while routes sleep, and up again", cutSleepers},
	}
}

const napAfter = "--idle-after=1s"

// lull stops the load until the trial heals, and waits until a share of the routes are asleep.
func (t *trial) lull(share float64) {
	t.load.SetPace(0)
	t.undo = append(t.undo, func() { t.load.SetPace(1) })
	broken := map[string]bool{} // a broken journey keeps its route awake, but a false alarm must not
	for began := time.Now(); t.err == nil; t.sleep(50 * time.Millisecond) {
		routes := slices.DeleteFunc(t.viewNow(), func(r admin.Route) bool {
			alarmed := r.Messages != nil && r.Messages.Alarms > 0
			broken[r.Route] = alarmed && (broken[r.Route] || t.hasBrokenJourney(r.Route))
			return group.BuiltIn(r.Route) || broken[r.Route]
		})
		all := len(routes)
		if awake := slices.DeleteFunc(routes, func(r admin.Route) bool { return r.Asleep }); all > 0 && float64(all-len(awake)) >= share*float64(all) {
			return
		} else if time.Since(began) > rebuild {
			t.do(func() error { return fmt.Errorf("%w in %v: %d routes are still awake", errBroken, rebuild, len(awake)) })
		}
	}
}

// hasBrokenJourney reports whether a route can be seen to have one just now.
func (t *trial) hasBrokenJourney(route string) bool {
	api, err := t.load.Client()
	if t.do(func() error { return err }); err != nil {
		return false
	}
	defer api.Close()
	r := api.Route(route)
	for sailing, err := range r.Sailings(t.ctx, "") {
		if err != nil {
			return false
		}
		for _, err := range r.Sailing(sailing.Name).Journeys(t.ctx, client.JourneyFilter{Broken: true}) {
			if err == nil {
				return true
			}
		}
	}
	return false
}

func naps(t *trial) {
	t.under(napAfter)
	for _, kind := range []string{"", admin.KindKeeper, admin.KindGateway, admin.KindWorker} {
		if t.lull(0.01); kind != "" {
			t.kill(t.all(kind))
		}
		t.recovers(0)
		t.sleep(time.Duration(t.rng.Int64N(int64(time.Second))))
	}
}

func wipeSleepers(t *trial) {
	t.disks()
	t.under(napAfter)
	t.lull(1)
	for range 2 { // the second are spared only once the first have been refilled, with no call to prompt that
		shards := t.expendable()
		t.offline(shards, empty)
		t.do(func() error { return t.resume(t.ctx, ids(shards)) })
		t.settle()
	}
	t.recovers(0)
}

func cutSleepers(t *trial) {
	t.under(napAfter)
	t.lull(1)
	killEverything(t)
}
