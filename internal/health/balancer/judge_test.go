package balancer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

const ms = time.Millisecond

// A manner says how long a server takes over a ping, given how many servers share the load with it.
type manner func(rng *rand.Rand, sharers int) time.Duration

func well(rng *rand.Rand, _ int) time.Duration { return time.Duration(rng.Int64N(int64(2 * ms))) }
func late(rng *rand.Rand, _ int) time.Duration { return 60*ms + well(rng, 0) }
func gone(*rand.Rand, int) time.Duration       { return time.Hour }
func stutters(rng *rand.Rand, _ int) time.Duration {
	return max(0, time.Duration(rng.Int64N(int64(80*ms)))-20*ms) + well(rng, 0)
}

// A trial pings every server ten times a second, on made-up time.
type trial struct {
	judge
	rng   *rand.Rand
	now   time.Duration
	inUse []int
}

func newTrial(servers int) *trial {
	return &trial{judge: judge{servers: make([]record, servers)}, rng: rand.New(rand.NewPCG(1, 2))}
}

// run returns how often the servers in use changed.
func (tr *trial) run(length time.Duration, manners ...manner) (changes int) {
	for end := tr.now + length; tr.now < end; tr.now += health.Retry {
		for i, m := range manners {
			sharers := 0
			if slices.Contains(tr.inUse, i) {
				sharers = len(tr.inUse)
			}
			tr.servers[i].Ask(tr.now)
			took := m(tr.rng, sharers)
			if took < health.Stall {
				tr.answered(i, took)
			}
		}
		was := tr.inUse
		tr.inUse = tr.review(tr.now)
		if !slices.Equal(was, tr.inUse) {
			changes++
		}
	}
	return changes
}

func TestABadServerIsAvoidedForAsLongAsItIsBad(t *testing.T) {
	for name, bad := range map[string]manner{"stutters": stutters, "late": late, "gone": gone} {
		for _, others := range [][]int{{1}, {1, 2, 3}} {
			allWell := slices.Repeat([]manner{well}, 1+len(others))
			oneBad := append([]manner{bad}, allWell[1:]...)
			tr := newTrial(len(allWell))
			tr.run(time.Minute, allWell...)
			tr.run(2*time.Second, oneBad...)
			changes := tr.run(time.Hour, oneBad...)
			if changes > 0 || !slices.Equal(tr.inUse, others) {
				t.Errorf("%s: %v are in use, after %d changes", name, tr.inUse, changes)
			}
			tr.run(5*time.Second, allWell...)
			if len(tr.inUse) != len(allWell) {
				t.Errorf("%s: only %v are in use after its recovery", name, tr.inUse)
			}
		}
	}
}

func TestNoneIsAvoidedWhenAllAreAlike(t *testing.T) {
	for name, m := range map[string]manner{"well": well, "stutters": stutters, "late": late, "gone": gone} {
		tr := newTrial(3)
		tr.run(time.Minute, well, well, well)
		tr.run(5*time.Second, m, m, m)
		changes := tr.run(10*time.Minute, m, m, m)
		if changes > 0 || len(tr.inUse) != 3 {
			t.Errorf("%s: %v are in use, after %d changes", name, tr.inUse, changes)
		}
	}
}

func TestASlowServerIsBetterThanNone(t *testing.T) {
	tr := newTrial(2)
	tr.run(time.Minute, late, well)
	tr.run(time.Second, late, gone)
	if !slices.Equal(tr.inUse, []int{0}) {
		t.Errorf("%v are in use", tr.inUse)
	}
}

// Neither of two servers can carry the load alone, and one is slow for a second.
func TestLoadIsNotChasedFromServerToServer(t *testing.T) {
	halfEnough := func(rng *rand.Rand, sharers int) time.Duration {
		if sharers == 1 {
			return 200 * ms
		}
		return well(rng, 0)
	}
	tr := newTrial(2)
	tr.run(time.Minute, halfEnough, halfEnough)
	changes := tr.run(time.Second, late, halfEnough) + tr.run(time.Minute, halfEnough, halfEnough)
	if changes != 2 || len(tr.inUse) != 2 {
		t.Errorf("%v are in use, after %d changes", tr.inUse, changes)
	}
}

// Bug QC1. Each server is stopped for a tenth of the time, as on a host that has other tenants.
func TestHiccupsThatAllHaveLeaveTheLoadSpread(t *testing.T) {
	hiccups := func(rng *rand.Rand, _ int) time.Duration {
		if rng.IntN(10) == 0 {
			return time.Duration(rng.ExpFloat64() * float64(40*ms))
		}
		return well(rng, 0)
	}
	for _, servers := range []int{2, 6} {
		tr, avoided := newTrial(servers), 0
		const looks = 10_000
		for range looks {
			tr.run(health.Retry, slices.Repeat([]manner{hiccups}, servers)...)
			avoided += servers - len(tr.inUse)
		}
		if share := float64(avoided) / float64(looks*servers); share > 0.03 {
			t.Errorf("each of %d was avoided for %.1f%% of the time", servers, 100*share)
		}
		manners := append(slices.Repeat([]manner{hiccups}, servers-1), stutters)
		if tr.run(4*time.Second, manners...); slices.Contains(tr.inUse, servers-1) {
			t.Errorf("one of %d that stutters is still in use", servers)
		}
	}
}

func TestABalancerMayHaveNoServer(t *testing.T) {
	b := New(0, nil)
	defer b.Close()
	if inUse := b.judge.review(time.Minute); len(inUse) > 0 {
		t.Errorf("it would use %v", inUse)
	}
}
