package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

// Bug A401. The keeper visits one sleeper at a time here, and the one with a move is the last in its line.
func TestASleepersMoveDoesNotWaitForTheOthersToCatchUp(t *testing.T) {
	w := newWorld(newDice(0), plan{
		sizes: slices.Repeat([]int{5}, 24), nodesPerWorker: 10, keepers: 1, scale: 1, catalog: true, wary: true, moves: true, spareShards: 1,
		idleAfter: 2 * time.Second, crewCalls: 10_000, mostAwake: 10,
		retention: time.Hour, lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
	}, options())
	w.startKeeper(0, w.newHost("keeper1"))
	w.useCatalog()
	w.recoverCatalog()
	last := slices.MaxFunc(w.routes, func(a, b *route) int { return cmp.Compare(a.ID, b.ID) })
	d := idleGroups{&service{w, t, last}}
	caughtUp := func() (routes int) {
		for _, r := range w.routes {
			if !slices.ContainsFunc(r.members, func(m *member) bool { return !m.trusted() }) {
				routes++
			}
		}
		return routes
	}
	d.demand("every route has caught up, and sleeps", 5*time.Minute, func() bool { return d.allAsleep() && caughtUp() == len(w.routes) })
	d.runFor(recovery, nil)

	w.keepers[0].kill()
	restartAll(w)
	began := w.now
	spare := slices.DeleteFunc(w.Perm(len(w.shards)), func(n int) bool { return slices.Contains(last.Shards, n) })[0]
	w.beginMove(last, 2, spare)
	d.demand("the record has moved", 5*time.Minute, func() bool { return last.member(2).shard == w.shards[spare] })
	var err error
	if n := caughtUp(); n > len(w.routes)*3/4 {
		err = fmt.Errorf("the move waited for %d sleepers, which took %v", n, (w.now - began).Round(time.Second))
	}
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
	if err != nil {
		t.Error(err)
	}
}
