package rollback

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"
)

// This file gives the simulated world the round trips and hiccups of real machines: see journal/decisions/steady-census.md.

// A climate is a kind of hosts.
type climate struct {
	name      string
	roundTrip time.Duration // the least
	stalled   float64       // the share of its time that the median machine loses
}

var (
	oneHost   = climate{"one-host", ms / 10, .002}
	quiet     = climate{"quiet", 2 * ms, .004}
	busyHosts = climate{"busy", 2 * ms, .08}
	crowded   = climate{"crowded", 3500 * time.Microsecond, .25}
	distant   = climate{"distant", 9 * ms, .02}
)

type network struct {
	climate
	*rand.Rand
	sent [ToCensus + 1]int // questions, by their duty
}

// sendCost is how long a machine takes to send a datagram.
const sendCost = 15 * time.Microsecond

// leg returns how long a datagram takes one way.
func (n *network) leg() time.Duration {
	if n == nil {
		return 0
	}
	return time.Duration(float64(n.roundTrip/2) * (1 + n.ExpFloat64()/5))
}

// send returns how soon a question arrives.
func (n *network) send(now time.Duration, from *hardware, d Duty) time.Duration {
	if n == nil {
		return 0
	}
	n.sent[d]++
	from.sentAt = max(from.sentAt, now) + sendCost
	return from.sentAt - now + n.leg()
}

// hardware is what a machine runs on.
type hardware struct {
	stalls [][2]time.Duration // from when until when, in order
	sentAt time.Duration      // when its last datagram will have left

	beforeAsking func(time.Duration, *Question) // may be nil
	heldUntil    time.Duration                  // by that
}

func (h *hardware) stalledAt(t time.Duration) time.Duration {
	i := sort.Search(len(h.stalls), func(i int) bool { return h.stalls[i][1] > t })
	if i == len(h.stalls) || h.stalls[i][0] > t {
		return 0
	}
	return h.stalls[i][1] - t
}

// drawStalls gives a machine stalls of a median 2 ms, until some time. Hosts differ.
func (n *network) drawStalls(h *hardware, until time.Duration) {
	const median, spread = float64(2 * ms), 1.1
	share := min(n.stalled*math.Exp(n.NormFloat64()*.7), .6)
	between := median * math.Exp(spread*spread/2) * (1 - share) / share
	for t := time.Duration(0); t < until; {
		began := t + time.Duration(n.ExpFloat64()*between)
		t = began + time.Duration(median*math.Exp(n.NormFloat64()*spread))
		h.stalls = append(h.stalls, [2]time.Duration{began, t})
	}
}

// A peak is a large cluster whose shards each have a write in every millisecond.
type peak struct {
	*world
	shards []*host
	// These are how long calls have waited for their rounds, and for their saves too.
	asked, answered []time.Duration
}

// storeTakes is how long after its call the median write is committed.
const storeTakes = 7 * ms

func newPeak(t *testing.T, machines, shards int, c climate, seed uint64, until time.Duration) *peak {
	w := newWorldOf(t, machines-1, seed)
	w.network, w.loss = &network{climate: c, Rand: rand.New(rand.NewPCG(seed, 1))}, .0005
	p, all := &peak{world: w}, w.circle.Members
	for _, m := range w.machines {
		w.network.drawStalls(&m.hardware, until)
	}
	for i := range shards {
		others := slices.Concat(all[9+9*i%(len(all)-9):], all[9:9+9*i%(len(all)-9)])
		w.circle = Circle{Chiefs: all[:9], Members: slices.Concat(all[:9], others[:9]), Rest: others[9:], Shards: shards}
		for seat := range slices.Chunk(others[:9], 3) {
			w.circle.Seats = append(w.circle.Seats, []string{seat[0].Host, seat[1].Host, seat[2].Host})
		}
		w.startShard(i)
		panel := Panel{Witnesses: w.hosts(w.machines[1:9]...), Need: 1}
		if machines <= MostMachines {
			panel = Panel{Witnesses: w.hosts(w.machines[1:]...), Need: mostSaves - 1, Ranked: 8}
		}
		w.asker.SavedBy(panel)
		w.network.drawStalls(&w.host.hardware, until)
		p.shards = append(p.shards, w.host)
		p.keepWriting(w.host)
	}
	return p
}

func (p *peak) keepWriting(h *host) {
	type write struct {
		at   time.Duration
		call uint64
		step Step // zero until it is committed
	}
	var unasked, unanswered []*write
	var turns int
	var turn func()
	turn = func() {
		h.inputs, h.draws = nil, nil // it is never resumed
		for ; len(unasked) > 0 && unasked[0].call <= h.grant.Calls; unasked = unasked[1:] {
			p.asked = append(p.asked, p.now-unasked[0].at)
		}
		unanswered = slices.DeleteFunc(unanswered, func(k *write) bool {
			isClear := k.call <= h.grant.Calls && k.step != 0 && k.step <= h.grant.Step
			if isClear {
				p.answered = append(p.answered, p.now-k.at)
			}
			return isClear
		})
		if turns++; turns%int(ms/tick) == 0 {
			h.demand.Calls++
			k := &write{at: p.now, call: h.demand.Calls}
			unasked, unanswered = append(unasked, k), append(unanswered, k)
			p.after(time.Duration(float64(storeTakes)*math.Exp(p.NormFloat64()/2)), func() {
				h.mark = Mark{h.mark.Step + 1, Tag(1 + p.IntN(1<<16-1))}
				h.asker.Committed(h.mark)
				k.step, h.demand.Step = h.mark.Step, h.mark.Step
				h.wake(0)
			})
			h.wake(0)
		}
		p.after(tick, turn)
	}
	p.after(Late, turn)
}

// measure returns the questions a second of the time to come, by their duty, and keeps only its calls' waits.
func (p *peak) measure(d time.Duration) (sent [ToCensus + 1]int) {
	p.asked, p.answered, p.network.sent = nil, nil, sent
	p.pass(d)
	for duty, n := range p.network.sent {
		sent[duty] = int(time.Duration(n) * time.Second / d)
	}
	return sent
}

// arrival returns when a machine has a datagram that is sent at some time.
func (p *peak) arrival(sent time.Duration, to *hardware) time.Duration {
	at := sent + p.network.leg()
	return at + to.stalledAt(at)
}

// limits returns the waits of calls that each have a census to themselves, with no relay and no time to send.
// It also returns the round trips between two machines.
func (p *peak) limits(from, until time.Duration) (waits, roundTrips []time.Duration) {
	for i := range 2000 {
		h, chief, came := &p.shards[i%len(p.shards)].hardware, &p.chief().hardware, from+time.Duration(p.Int64N(int64(until-from)))
		began := p.arrival(came+h.stalledAt(came), chief)
		var over time.Duration
		for _, m := range p.machines[1:] {
			over = max(over, p.arrival(p.arrival(began, &m.hardware), chief))
		}
		waits = append(waits, p.arrival(min(over, began+section.patience), h)-came)
		one, other := &p.machines[p.IntN(len(p.machines))].hardware, &p.machines[p.IntN(len(p.machines))].hardware
		sent := came + one.stalledAt(came)
		roundTrips = append(roundTrips, p.arrival(p.arrival(sent, other), one)-sent)
	}
	return waits, roundTrips
}

func quantile(waits []time.Duration, q float64) time.Duration {
	slices.Sort(waits)
	return waits[int(q*float64(len(waits)-1))]
}

// Run it with -benchtime 1x. Its figures are in simulated time, so they are the same on any machine.
func BenchmarkCensus(b *testing.B) {
	const warmUp, span, seeds = 2 * time.Second, 4 * time.Second, 3
	for _, size := range [][2]int{{42, 12}, {66, 15}, {160, 24}, {1000, 24}} {
		for _, c := range []climate{oneHost, quiet, busyHosts, crowded, distant} {
			b.Run(fmt.Sprint(size[0], "-", c.name), func(b *testing.B) {
				waits := map[string][]time.Duration{}
				questions := map[string]int{}
				for seed := range uint64(seeds) {
					p := newPeak(&testing.T{}, size[0], size[1], c, seed, warmUp+span)
					p.pass(warmUp)
					sent := p.measure(span)
					limits, roundTrips := p.limits(warmUp, warmUp+span)
					for name, d := range map[string][]time.Duration{"census": p.asked, "write": p.answered, "limit": limits, "trip": roundTrips} {
						waits[name] = append(waits[name], d...)
					}
					for duty, name := range []string{"looks", "saves", "meets", "meets", "petitions"} {
						questions[name] += sent[duty] / seeds
					}
				}
				for name, d := range waits {
					b.ReportMetric(quantile(d, .5).Seconds()*1000, name+"-p50-ms")
					b.ReportMetric(quantile(d, .99).Seconds()*1000, name+"-p99-ms")
				}
				for name, n := range questions {
					b.ReportMetric(float64(n), name+"/s")
				}
			})
		}
	}
}

// A call waits for its shard's next petition too, which is half a gap on average.
func TestACensusOnRealHostsTakesLittleMoreThanItsLimit(t *testing.T) {
	const machines, warmUp, span = 66, time.Second, time.Second
	for _, c := range []climate{quiet, crowded, distant} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			p := newPeak(t, machines, 4, c, 1, warmUp+span)
			p.pass(warmUp)
			sent := p.measure(span)
			limits, _ := p.limits(warmUp, warmUp+span)
			if wait, limit := quantile(p.asked, .5), quantile(limits, .5); wait > 11*limit/10+census.after(machines) {
				t.Errorf("the median call waits %v, for %v", wait, limit)
			}
			if most := int(time.Second/census.after(machines)) * machines * 11 / 10; sent[ToMeet] > most {
				t.Errorf("the chief asks %d questions a second, and not %d", sent[ToMeet], most)
			}
		})
	}
}

// Bug QD2.
func TestAChiefThatKeepsPausingOnBusyHostsTakesNoCensus(t *testing.T) {
	t.Parallel()
	p := newPeak(t, 42, 4, busyHosts, 1, 5*time.Second)
	p.pass(time.Second)
	p.chief().pause = stutter
	p.pass(2 * time.Second)
	if _, chiefs := p.traffic(time.Second); p.chief().petitioned > 0 {
		t.Errorf("it is still one of %d chiefs", chiefs)
	}
}
