package timecheck

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// The chiefs are few, so most of them may be wrong alike while most machines are right. A clock that is new, or has been
// set, must therefore pass the other machines too. They can only refuse it, and are not asked about one that has run
// on: most machines may have hidden a freeze, and the chiefs are then right.

// mostBystanders is how many of the other machines are asked. With the chiefs, that is all of a cluster of 26.
const mostBystanders = 16

// bystanders returns some of the machines that are not chiefs, at random.
func (c Checker) bystanders(chiefs []topology.Machine) []topology.Machine {
	rest := slices.DeleteFunc(slices.Clone(c.Topology().Machines), func(m topology.Machine) bool { return m.Host == c.Self || slices.Contains(chiefs, m) })
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return rest[:min(len(rest), mostBystanders)]
}

// A reading is what the machine's clock showed at an instant of the monotonic one.
type reading struct{ wall, at time.Time }

// runsOn reports whether the clock has not been set since an earlier reading.
func (r reading) runsOn(earlier reading) bool {
	return (r.wall.Sub(earlier.wall) - r.at.Sub(earlier.at)).Abs() < tolerance
}

// aheadOfAll returns by how much this clock is ahead of most machines', as ahead does.
func (c Checker) aheadOfAll(ctx context.Context, j jury) time.Duration {
	now := reading{c.Now().Round(0), time.Now()}
	if passed := c.past.passed.Load(); len(j.Bystanders) == 0 || passed != nil && now.runsOn(*passed) {
		return 0
	}
	all := slices.Concat(j.Chiefs, j.Bystanders)
	answers := make(chan answer, len(all))
	c.ask(ctx, all, answers)
	leads, agreeing := []time.Duration{0}, 1
	for range all {
		a := <-answers
		if a.err != nil {
			continue
		}
		if leads = append(leads, a.ahead); a.ahead == 0 {
			agreeing++
		}
		if 2*agreeing > len(all)+1 {
			c.past.passed.Store(&now)
			return 0
		}
	}
	ahead, _ := judge(leads)
	return ahead
}
