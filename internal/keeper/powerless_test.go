package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// A walledOff platform is one that its keeper cannot reach, though others can.
type walledOff struct{ *fakeKeeper }

func (p walledOff) Launch(_ string, _ invocation.Orders, done func(error)) {
	p.world.later(ms, func() { p.do(func() { done(errDown) }) })
}

func (p walledOff) ListWorkers(_ string, done func([]string, error)) {
	p.world.later(ms, func() { p.do(func() { done(nil, errDown) }) })
}

func TestAKeeperThatReachesNoLauncherLeavesItsCrewsToTheOthers(t *testing.T) {
	w := newWorld(t, 30, 1, 5)
	w.lifetime = time.Minute
	a, _, _ := w.start("a"), w.start("b"), w.start("c")
	w.until("all staffed", 3*time.Second, w.staffed)
	w.run(4 * time.Second)

	a.opt.Platform = walledOff{a}
	w.run(3 * w.lifetime)
	w.until("all staffed", 5*time.Second, w.staffed)

	a.opt.Platform = a
	w.until("it has buckets again", 5*time.Second, func() bool { return a.Summary().Buckets > 0 })
}
