package sim

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// Without the limits in this file, mail and processor time are free. A timer that takes lateness
// for loss then costs nothing, though in a real cluster it is what keeps everything late.

// A counter serves one job at a time, in order. The zero counter has no limit.
type counter struct {
	perJob    time.Duration
	busyUntil time.Duration
	jobs      int // ever
	forTime   int // of those, the ones that asked the time
}

// take queues so many jobs, and returns when they will be done.
func (c *counter) take(jobs int, now time.Duration) (done time.Duration) {
	c.jobs += jobs
	c.busyUntil = max(c.busyUntil, now) + time.Duration(jobs)*c.perJob
	return c.busyUntil
}

// behind returns how long a new job would wait.
func (c *counter) behind(now time.Duration) time.Duration { return max(c.busyUntil-now, 0) }

// A capacity is what all of a cluster's processes share.
type capacity struct {
	postOffice counter // the mailbox servers, whose jobs are letters
	processor  counter // whose jobs are turns, and the events in them
	table      *table  // nil if the store has no limit
	// mostWorkers, if not 0, is how many the launchers have room for.
	mostWorkers int
	// ownLaunchers says that they may exceed that, as Mayfly's own do. Otherwise the limit is as hard as Lambda's.
	ownLaunchers bool
	coldWorkers  int // that have been launched, and have yet to start
}

func (w *world) launchersFull(o invocation.Orders) bool {
	most := w.mostWorkers
	if w.ownLaunchers {
		most += o.Excess()
	}
	return w.mostWorkers > 0 && len(w.workers)+w.coldWorkers >= most
}

// startJobs is what it costs the processor to start a worker, and to connect it.
const startJobs = 150

// sortLetter calls sorted once the post office has come to a letter.
func (w *world) sortLetter(sorted func()) {
	if done := w.postOffice.take(1, w.now); done > w.now {
		w.after(done-w.now, sorted)
		return
	}
	sorted()
}

// awaitProcessor queues p's turn, unless it is queued already, and returns how long it must wait.
// What arrives meanwhile shares that turn.
func (p *process) awaitProcessor() time.Duration {
	w := p.w
	if !p.queued {
		p.queued, p.servedAt = true, w.processor.take(1+p.debt, w.now)
		p.debt = 0
	}
	if w.now < p.servedAt {
		return p.servedAt - w.now
	}
	p.queued = false
	w.processor.take(len(p.inbox), w.now)
	return 0
}

// noteRound counts the least that a leader needs to ask the time: a letter to and from each peer of a
// quorum, a turn and an event for each of those, and one job for its timer.
func (c *capacity) noteRound(r *route) {
	letters := 2 * (r.Quorum() - 1)
	c.postOffice.forTime += letters
	c.processor.forTime += 2*letters + 1
}

// limitCapacity lets a time pass, and then leaves the cluster so many times the capacity for mail, and
// for processor time, that it has used meanwhile. A room of 0 is no limit.
//
// The rounds that ask the time must fit in that room. They came after the limits were chosen, and would have raised them.
func (w *world) limitCapacity(mailRoom, processorRoom float64, length time.Duration) {
	was := w.capacity
	w.runFor(length, nil)
	limit := func(c *counter, before counter, room float64) {
		if jobs := c.jobs - before.jobs - (c.forTime - before.forTime); room > 0 {
			c.perJob = time.Duration(float64(length) / float64(max(jobs, 1)) / room)
		}
	}
	limit(&w.postOffice, was.postOffice, mailRoom)
	limit(&w.processor, was.processor, processorRoom)
	w.say("CAPACITY", "a letter takes %v, and an event %v", w.postOffice.perJob, w.processor.perJob)
}

// A jolt disturbs a busy cluster once. It is over when hit returns.
type jolt struct {
	name string
	hit  func(*world)
}

var jolts = []jolt{
	{"when busy: the mail stops", func(w *world) { w.stall(&w.postOffice) }},
	{"when busy: the processor is taken", func(w *world) { w.stall(&w.processor) }},
	{"when busy: three workers in ten are killed", func(w *world) {
		for _, k := range slices.Clone(w.workers) {
			if w.chance(0.3) {
				k.kill()
			}
		}
	}},
	{"when busy: every shard restarts", (*world).rebootShards},
}

func (w *world) stall(c *counter) {
	length := w.span(100*ms, 2*time.Second)
	c.busyUntil = max(c.busyUntil, w.now) + length
	w.runFor(length, nil)
}

// rushedSeeds says that one seed in so many has a rush.
const rushedSeeds = 7

// rush is the act in which capacity is limited. The routes are under a steady load that waits for no
// answer, and needs only a part of it. After a jolt each must answer in time, and the queues must drain.
func (w *world) rush() {
	if w.catalog != nil || len(w.viable()) < len(w.routes) {
		return
	}
	over := false
	for _, r := range w.routes {
		w.trade(r, &over)
	}
	w.runFor(time.Second, nil)
	w.limitCapacity(w.spread(3, 10), w.spread(3, 10), 2*time.Second)
	j := pick(w.dice, jolts...)
	w.say("FAULT", "%s", j.name)
	w.result.Faults[j.name]++
	j.hit(w)

	w.probe()
	drained := func() bool { return w.postOffice.behind(w.now)+w.processor.behind(w.now) < 100*ms }
	if !w.runFor(recovery, drained) {
		w.fail(Liveness, "the mail stays %v behind, and the processor %v", w.postOffice.behind(w.now), w.processor.behind(w.now))
	}
	over, w.capacity = true, capacity{}
	for _, r := range w.viable() {
		w.await(patience, r.operations)
	}
}

// trade calls on a route a few times a second, until that is over.
func (w *world) trade(r *route, over *bool) {
	if *over {
		return
	}
	c := pick(w.dice, ledger.Command{Op: ledger.Open, Capacity: 1}, ledger.Command{Op: ledger.ReadSeats})
	w.begin(r.operation("rush", c), pick(w.dice, w.gateways...), func() {})
	w.after(w.upto(200*ms), func() { w.trade(r, over) })
}
