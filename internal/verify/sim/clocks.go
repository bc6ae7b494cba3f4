package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/store"
)

// genesis is the real time at which every run begins, in Unix milliseconds.
const genesis = 1_800_000_000_000

// A clock is a machine's. It runs at some rate against real time, and shows some time of day.
type clock struct {
	machine string
	name    uint32 // see mail.Peer
	rate    float64
	skew    time.Duration // at the time set
	set     time.Duration
	gained  time.Duration // by its monotonic clock, as of then
	boots   uint64
	early   bool                 // it names no boot, so its workers log no anchors, as those of 0.1.0 did not
	noted   []vouch.Uptime       // by its `up`, where a test plays that part
	wrong   bool                 // at some time in the run
	verdict func() vouch.Verdict // of its launcher, where a test plays that part
}

func (c *clock) ahead(now time.Duration) time.Duration {
	return c.skew + time.Duration(float64(now-c.set)*(c.rate-1))
}

func (c *clock) wall(now time.Duration) int64 { return genesis + (now + c.ahead(now)).Milliseconds() }

func (c *clock) uptime(now time.Duration) time.Duration {
	return now + c.gained + c.ahead(now) - c.skew
}

// boot returns that of p's machine. It must be called in a turn of p.
func (p *process) boot() vouch.Boot {
	c := p.clock()
	return vouch.Boot{ID: c.bootID(), Uptime: c.uptime(p.w.now) - p.elapsed, Known: c.noted}
}

func (c *clock) bootID() uint64 {
	if c.early {
		return 0
	}
	return (c.boots+1)<<32 | uint64(c.name)
}

// invoked returns the time that a new worker is given as a function is by its keeper. That also stands in
// for the launchers' checks, which are not simulated. A lone machine has neither.
func (w *world) invoked() int64 {
	if w.plan.machines == 1 {
		return 0
	}
	return genesis + w.now.Milliseconds()
}

// upset makes a clock jump, and gives it a rate.
func (c *clock) upset(now time.Duration, rate float64, jump time.Duration) {
	c.gained = c.uptime(now) - now
	c.rate, c.skew, c.set, c.wrong = rate, c.ahead(now)+jump, now, true
}

func (c *clock) setRight() { c.rate, c.skew = 1, 0 }

// shareClocks puts the launchers and the shards on so many machines, so that a route has several workers to a
// clock, as it has when other machines are down or avoided.
func (w *world) shareClocks(machines int) {
	for i, l := range w.launchers {
		l.host.clock = w.launchers[i%machines].host.clock
	}
	for i, s := range w.shards {
		s.host.clock = w.launchers[i%machines].host.clock
	}
}

// Time makes a process a store.Clocks. A question is lost on a cut link or a hung shard. A stutter holds it up, as it does a call.
func (p *process) Time(number int, done func(store.Time, error)) {
	w, s := p.w, p.w.shards[number]
	answer := func(delay time.Duration, t store.Time, err error) {
		w.after(delay, func() { p.post(func() { done(t, err) }) })
	}
	w.reach(pathAsksShard)
	w.after(w.plan.mailDelay+s.host.slowness.stoppedFor(w.now+w.plan.mailDelay), func() {
		switch {
		case !w.reaches(p.host, s.host), !w.reaches(s.host, p.host), s.hung > w.now:
			answer(store.Timeout, store.Time{}, errTimeout)
		case s.down > w.now:
			answer(w.plan.mailDelay, store.Time{}, errRefused)
		default:
			answer(w.plan.mailDelay, store.Time{Wall: s.host.clock.wall(w.now), Machine: s.host.clock.machine}, nil)
		}
	})
}

const pathAsksShard = "a shard is asked the time"

func (p *process) clock() *clock {
	if p.w.plan.nodeClocks && p.node != 0 {
		return &p.w.nodeClocks[p.node]
	}
	return p.host.clock
}

func (w *world) gatewayClock() *clock { return w.gateways[0].host.clock }

// wrongMachines counts the clocks of workers that have gone wrong.
func (w *world) wrongMachines() int {
	var wrong []*clock
	for _, l := range w.launchers {
		if c := l.host.clock; c.wrong && !slices.Contains(wrong, c) {
			wrong = append(wrong, c)
		}
	}
	return len(wrong)
}

// wrongClocks counts those that have gone wrong, and that r's workers may have read.
func (w *world) wrongClocks(r *route) int {
	wrong := w.wrongMachines()
	for _, n := range r.Nodes() {
		if w.nodeClocks[n].wrong {
			wrong++
		}
	}
	return wrong
}

// setClock upsets the clock of the target's machine, or the first gateway's.
func (w *world) setClock(t target, rate float64, jump time.Duration) bool {
	c := t.worker.clock()
	may := c.wrong || w.wrongMachines() < bits.OnesCount8(w.plan.wrongClocks&^1)
	if w.plan.nodeClocks {
		may = w.plan.wrongClocks&(1<<t.member.node) != 0
	}
	if w.plan.wrongClocks&1 != 0 && w.chance(0.3) {
		c = w.gatewayClock()
	} else if !may {
		return false
	}
	c.upset(w.now, rate, jump)
	return true
}

// noteFewClocks is told of each path that a node reaches, and reports whether it says that the
// node has taken the time from one machine or two. If those may all be wrong, nothing in a route can
// tell. It is for their launchers to find out, which are not simulated.
func (k *instance) noteFewClocks(r *route, path string) bool {
	if path != node.PathOneClock && path != node.PathTwoClocks {
		return false
	}
	if k.host.clock.wrong && (path == node.PathOneClock || k.w.wrongMachines() > 1) && !k.w.strictTime {
		r.misled = true
	}
	return true
}

// timely reports whether too few clocks have ever been wrong to make a quorum of
// r. The gateways' count as one more, where r may ask them and they are on no launcher's machine.
func (w *world) timely(r *route) bool {
	wrong := w.wrongClocks(r)
	if w.gatewayClock().wrong && r.Size() > 1 && w.plan.machines == 0 {
		wrong++
	}
	return wrong < r.Quorum() && !r.misled
}

// mayHideFreeze reports whether an entry's leap covers no more than the time since a stamp that too few
// machines told, and comes from a leader that cannot read that stamp's monotonic clock.
func (w *world) mayHideFreeze(r *route, b state.Batch) bool {
	for _, e := range slices.Backward(r.log) {
		if last := state.PeekBatch(e.Data).Anchor; last.Boot != 0 {
			return last.Doubted && last.Boot != b.Anchor.Boot && b.ClockLeap.From >= last.Time
		}
	}
	return false
}
