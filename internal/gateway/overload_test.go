package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// In a model each worker serves one queue, after which a call waits for the store. Refused calls are tried three times.
type model struct {
	*stage // with ten routes to a worker

	capacity []float64       // calls a second, by worker
	free     []time.Duration // when each will have emptied its queue
	store    time.Duration   // the median wait
	// refusalCost, if set, is what a refusal takes of its worker's time. Its customer then never gives up.
	refusalCost time.Duration
	pause       time.Duration // before such a customer tries again
	tries       int           // that any other makes
	customers   int           // that have neither had an answer nor given up
	result
}

type result struct {
	refusals []int // by worker
	waits    []time.Duration
}

func newModel(seed uint64, capacity ...float64) *model {
	m := &model{
		stage:    newStage(seed, 10*len(capacity), len(capacity)),
		capacity: capacity, free: make([]time.Duration, len(capacity)), store: 20 * time.Millisecond,
		pause: 300 * time.Millisecond, tries: 3,
	}
	m.work = func(r *route) (end, lag time.Duration) {
		m.free[r.Crew] = max(m.free[r.Crew], m.now) + time.Duration(float64(time.Second)/m.capacity[r.Crew])
		return m.free[r.Crew] + m.about(m.store), m.free[r.Crew] - m.now
	}
	m.lateness = func() time.Duration {
		if m.refusalCost == 0 { // the gateway has cores of its own
			return 0
		}
		return slices.Min(m.free) - m.now
	}
	return m
}

func (m *model) try(r *route, tries int) {
	m.call(r, func(err error, took time.Duration) {
		if err == nil {
			m.waits = append(m.waits, took)
			m.customers--
			return
		}
		m.refusals[r.Crew]++
		switch {
		case m.refusalCost > 0:
			m.free[r.Crew] = max(m.free[r.Crew], m.now) + m.refusalCost
			m.at(m.now+m.pause, func() { m.try(r, tries+1) })
		case tries < m.tries:
			m.at(m.now+time.Duration(tries-1)*75*time.Millisecond, func() { m.try(r, tries+1) })
		default:
			m.customers--
		}
	})
}

// offer returns what became of so many calls a second.
func (m *model) offer(rate float64, length time.Duration) result {
	m.result = result{refusals: make([]int, len(m.capacity))}
	m.arrivals(rate, length, func() {
		m.customers++
		m.try(m.routes[m.dice.IntN(len(m.routes))], 1)
	})
	return m.result
}

func (r result) refused() bool { return slices.Max(r.refusals) > 0 }

func (r result) p99() time.Duration {
	slices.Sort(r.waits)
	return r.waits[len(r.waits)*99/100]
}

func TestThreeTimesTheLoadEveryTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	m := newModel(1, 1400, 1400, 1400, 1400)
	m.offer(4000, 10*time.Second)
	for range 3 {
		over := m.offer(12_000, 30*time.Second)
		if len(over.waits) < 30*5600*95/100 || over.p99() > 200*time.Millisecond {
			t.Errorf("%d answers a second of 5600, at p99 %v", len(over.waits)/30, over.p99())
		}
		m.offer(4000, time.Second)
		if after := m.offer(4000, 5*time.Second); after.refused() || after.p99() > 50*time.Millisecond {
			t.Errorf("afterwards: refusals %v, p99 %v", after.refusals, after.p99())
		}
	}
}

func TestBurstsAndStallsAreNotRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for seed := range uint64(5) {
		m := newModel(seed, 1400, 1400, 1400, 1400)
		m.offer(4000, 10*time.Second)
		for _, trouble := range []struct {
			name   string
			rate   float64
			length time.Duration
			begin  func()
		}{
			{"a burst", 5200, 4 * time.Second, func() {}},
			{"a killed worker", 4000, 4 * time.Second, func() { m.free[0] = m.now + 900*time.Millisecond }},
			{"a kill in a burst", 5200, 3 * time.Second, func() { m.free[1] = m.now + 500*time.Millisecond }},
			{"all paused", 4000, 3 * time.Second, func() { m.free = slices.Repeat([]time.Duration{m.now + 400*time.Millisecond}, 4) }},
			{"an heir at half speed", 4000, 700 * time.Millisecond, func() { m.capacity[2] = 700 }},
			{"a slow store", 4000, 10 * time.Second, func() { m.store = 200 * time.Millisecond }},
		} {
			trouble.begin()
			during := m.offer(trouble.rate, trouble.length)
			m.capacity[2], m.store = 1400, 20*time.Millisecond
			after := m.offer(4000, 3*time.Second)
			if during.refused() || after.refused() {
				t.Errorf("seed %d, %s: refusals %v, then %v", seed, trouble.name, during.refusals, after.refusals)
			}
		}
	}
}

// A pause every second would find the quota small, and so keep it small, if any
// refusal at all were a sign of overload.
func TestPausesAfterAnOverloadAreNotRefused(t *testing.T) {
	t.Parallel()
	m := newModel(1, 1400, 1400, 1400, 1400)
	m.offer(4000, 10*time.Second)
	m.offer(12_000, 5*time.Second)
	for second := range 8 {
		m.free[0] = max(m.free[0], m.now+120*time.Millisecond)
		if r := m.offer(4000, time.Second); second >= 3 && r.refused() {
			t.Errorf("refusals %v, %d s after the overload", r.refusals, second)
		}
	}
}

func TestOnlyAnOverloadedWorkersCallsAreRefused(t *testing.T) {
	t.Parallel()
	m := newModel(1, 1400, 1400, 1400, 1400)
	m.offer(4000, 10*time.Second)
	m.capacity[3] = 800
	m.offer(4000, 3*time.Second)
	r := m.offer(4000, 10*time.Second)
	if slices.Max(r.refusals[:3]) > 0 || len(r.waits) < 10*3700 || r.p99() > 200*time.Millisecond {
		t.Errorf("refusals %v, %d answers a second, p99 %v", r.refusals, len(r.waits)/10, r.p99())
	}
}

// Here a round takes 150 ms however many calls share it, once more than a few do.
// Refusing some would make none of the others faster.
func TestSheddingThatBuysNothingIsUndone(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	m := newModel(1, 1e9)
	m.store = 10 * time.Millisecond
	m.offer(20_000, 5*time.Second)
	m.store = 150 * time.Millisecond
	if r := m.offer(40_000, 10*time.Second); len(r.waits) < 10*18_000 {
		t.Errorf("%d answers a second, after 20000", len(r.waits)/10)
	}
	if r := m.offer(40_000, 2*time.Second); r.refused() {
		t.Errorf("still %v refusals", r.refusals)
	}
}

// offerLate offers 1,400 calls a second to a cluster with room for any number, whose calls
// take about so long. That wanders, as it does when a varying number of hops are late.
func (m *model) offerLate(wait, length time.Duration) (refusals int) {
	const step = 100 * time.Millisecond
	for range length / step {
		m.store = time.Duration(float64(wait) * (0.85 + 0.3*m.dice.Float64()))
		refusals += m.offer(1400, step).refusals[0]
	}
	return refusals
}

func TestALateNetworkIsNotOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for seed := range uint64(20) {
		m := newModel(seed, 1e9)
		m.offerLate(25*time.Millisecond, 20*time.Second)
		if refusals := m.offerLate(600*time.Millisecond, 20*time.Second); refusals > 0 {
			t.Errorf("seed %d: %d refusals", seed, refusals)
		}
	}
}

// A delay that grows for two seconds cannot be told from a queue, but for trying to shorten it.
func TestADelayThatWasTakenForOverloadIsSoonFoundOut(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for seed := range uint64(20) {
		m := newModel(seed, 1e9)
		m.offerLate(25*time.Millisecond, 20*time.Second)
		for wait := range time.Duration(20) {
			m.offerLate((1+wait)*35*time.Millisecond, 100*time.Millisecond)
		}
		m.offerLate(700*time.Millisecond, 4*time.Second)
		if refusals := m.offerLate(700*time.Millisecond, 20*time.Second); refusals > 0 {
			t.Errorf("seed %d: %d refusals", seed, refusals)
		}
	}
}

// A stall halves the throughput too, and its calls wait long. Taken for a delay, it would
// leave the limit aiming at seconds.
func TestAStallDoesNotEndTheShedding(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	m := newModel(1, 1400, 1400)
	m.offer(2000, 10*time.Second)
	m.offer(6000, 3*time.Second)
	for range 40 {
		m.free = slices.Repeat([]time.Duration{m.now + 1500*time.Millisecond}, 2)
		m.offer(6000, 2*time.Second)
		length := time.Second + time.Duration(m.dice.Int64N(int64(time.Second/2)))
		if p99 := m.offer(6000, length).p99(); p99 > 200*time.Millisecond {
			t.Fatalf("p99 is %v at %v", p99, m.now)
		}
	}
}

// The calls that gathered during an outage come all at once, to workers that are still cold.
// They do so too at a gateway that has only just started.
func TestALightLoadIsNotRefusedAfterAnOutage(t *testing.T) {
	t.Parallel()
	const rate, rush = 80, 400 * time.Millisecond
	for _, uptime := range []time.Duration{0, time.Minute} {
		for outage := 2 * time.Second; outage <= 20*time.Second; outage += 2 * time.Second {
			m := newModel(uint64(outage), 500)
			m.offer(rate, uptime)
			m.offer(1/outage.Seconds(), outage)
			during := m.offer(rate*outage.Seconds()/rush.Seconds(), rush)
			after := m.offer(rate, 10*time.Second)
			if during.refused() || after.refused() {
				t.Errorf("up for %v, out for %v: refusals %v, then %v", uptime, outage, during.refusals, after.refusals)
			}
		}
	}
}

// A gateway that has been kept from its sockets finds a rush of calls there.
func TestTheRushAfterTheGatewaysOwnPauseIsNotRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	const rate, pause, rush = 4000, 300 * time.Millisecond, 60 * time.Millisecond
	for seed := range uint64(5) {
		m := newModel(seed, 1400, 1400, 1400, 1400)
		m.offer(rate, 20*time.Second)
		m.now += pause
		during := m.offer(rate*(pause+rush).Seconds()/rush.Seconds(), rush)
		after := m.offer(rate, 3*time.Second)
		if during.refused() || after.refused() {
			t.Errorf("seed %d: refusals %v, then %v", seed, during.refusals, after.refusals)
		}
	}
}

func TestAWorkerThatLeadsAgainHasNoOldQuota(t *testing.T) {
	t.Parallel()
	m := newModel(1, 1400, 1400, 1400, 1400)
	m.offer(4000, 10*time.Second)
	m.capacity[0] = 500
	m.offer(4000, 8*time.Second)
	m.capacity[0] = 1400
	all := m.routes
	m.routes = slices.DeleteFunc(slices.Clone(all), func(r *route) bool { return r.Crew == 0 })
	m.offer(3000, 10*time.Second)
	m.routes = all
	m.free[0] = m.now + 200*time.Millisecond
	if r := m.offer(4000, 3*time.Second); r.refused() {
		t.Errorf("refusals %v", r.refusals)
	}
}

// outage has the workers stand still, while calls go on arriving or are held back until the end.
func (m *model) outage(rate float64, length time.Duration, heldBack bool) (during result) {
	m.free = slices.Repeat([]time.Duration{m.now + length}, len(m.free))
	if !heldBack {
		return m.offer(rate, length)
	}
	const rush = 500 * time.Millisecond
	m.offer(rate, 20*time.Millisecond)
	m.offer(1/length.Seconds(), length)
	return m.offer(rate*length.Seconds()/rush.Seconds(), rush)
}

func TestTheBacklogOfAnOutageIsNotRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for _, heldBack := range []bool{false, true} {
		for length := time.Second; length <= 4*time.Second; length += time.Second {
			m := newModel(uint64(length), 1000, 1000)
			m.offer(1400, 20*time.Second)
			during := m.outage(1400, length, heldBack)
			if after := m.offer(1400, 20*time.Second); during.refused() || after.refused() {
				t.Errorf("out for %v, held back %v: refusals %v, then %v", length, heldBack, during.refusals, after.refusals)
			}
		}
	}
}

func TestOverloadIsShedAfterALullAndSoonAfterAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	m := newModel(1, 1400, 1400)
	m.offer(2000, 10*time.Second)
	m.offer(0.1, 5*time.Second)
	m.offer(2000, 2*time.Second)
	if p99 := m.offer(6000, 20*time.Second).p99(); p99 > 300*time.Millisecond {
		t.Errorf("after a lull, p99 is %v", p99)
	}

	for length := time.Second; length <= 4*time.Second; length += time.Second {
		m.offer(2000, 30*time.Second)
		m.outage(2000, length, false)
		m.offer(6000, 4*length+10*time.Second)
		if p99 := m.offer(6000, 5*time.Second).p99(); p99 > 200*time.Millisecond {
			t.Errorf("well after an outage of %v, p99 is %v", length, p99)
		}
	}
}

// The overload is real while other programs have the cores. Afterwards only the refusals keep it up.
func TestTheBacklogOfAnOverloadDrains(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for seed := range uint64(10) {
		m := newModel(seed, 1400, 1400)
		m.refusalCost = 70 * time.Microsecond
		m.offer(2000, 20*time.Second)
		m.capacity = []float64{300, 300}
		m.offer(2000, 4*time.Second)
		m.capacity = []float64{1400, 1400}
		m.offer(2000, 20*time.Second)
		if r := m.offer(2000, 5*time.Second); r.refused() || m.Gateway.refusals.count() > 0 {
			t.Errorf("seed %d: still %v refusals, %d that are held, and %d answers a second", seed, r.refusals, m.Gateway.refusals.count(), len(r.waits)/5)
		}
	}
}

// Bug G10. The customers come back a second and a quarter after a refusal reaches them, as the Go client does on average.
func TestTheBacklogOfALongOutageDrains(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	m := newModel(1, 1400, 1400)
	m.pause = 1250 * time.Millisecond
	if err := m.drainsAfterAnOutageOf(15 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestTheBacklogOfAVeryLongOutageDrains(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	m := newModel(1, 1400, 1400)
	m.pause = 1250 * time.Millisecond
	knownissue.Expect(t, "G10", "the backlog has grown", m.drainsAfterAnOutageOf(45*time.Second))
}

// No customer gives up. The workers have room for 800 more calls a second.
func (m *model) drainsAfterAnOutageOf(length time.Duration) error {
	m.refusalCost = 70 * time.Microsecond
	m.offer(2000, 20*time.Second)
	m.outage(2000, length, false)
	backlog := m.customers
	m.offer(2000, 30*time.Second)
	if left := m.customers; left > backlog {
		return fmt.Errorf("the backlog has grown from %d to %d", backlog, left)
	}
	return nil
}

// One route has all the calls.
func TestOverloadIsShedAndForgotten(t *testing.T) {
	t.Parallel()
	m := newModel(1, 5000)
	m.routes, m.store, m.tries = m.routes[:1], 10*time.Millisecond, 1
	// offer returns how many of a second's answers came within 150 ms, and how many did not.
	offer := func(rate float64) (prompt, others int) {
		r := m.offer(rate, time.Second)
		slices.Sort(r.waits)
		prompt, _ = slices.BinarySearch(r.waits, 150*time.Millisecond)
		return prompt, len(r.waits) - prompt + r.refusals[0]
	}
	offer(1000)
	for range 3 {
		offer(10_000)
	}
	overloaded, _ := offer(10_000)
	offer(1000)
	if _, others := offer(4000); overloaded < 4500 || others > 0 {
		t.Errorf("%d prompt answers a second under overload, and then %d calls were late or refused", overloaded, others)
	}
}
