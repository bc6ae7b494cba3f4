package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// The faults in this file break nothing. They make a part slow, by less than any timeout
// would notice, and they stay until the next healing.

// A slowness is what holds up a host or a process. The zero slowness is none.
type slowness struct {
	stutters bool          // it is stopped for stutterStop in every stutterPeriod
	phase    time.Duration // of the stutter
	lag      time.Duration // by which all that it sends is late
	loss     float64       // the share of the packets it sends that are lost
}

const (
	stutterStop   = 60 * ms
	stutterPeriod = 80 * ms
)

var (
	stuttering = slowness{stutters: true}
	lagging    = slowness{lag: 60 * ms}
	lossy      = slowness{loss: 0.05}
)

func (s slowness) String() string {
	return fmt.Sprintf("stutters: %v, lag %v, loss %v", s.stutters, s.lag, s.loss)
}

// slowDown slows some hosts, with all that runs on them now or later. A shard has a host too.
func (w *world) slowDown(s slowness, hosts ...*host) {
	for _, h := range hosts {
		s.phase = w.upto(stutterPeriod)
		h.slowness = s
		w.say(h.name, "slows down: %v", s)
	}
}

// stutter slows one process, and leaves the rest of its host alone.
func (p *process) stutter() {
	p.slowness = slowness{stutters: true, phase: p.w.upto(stutterPeriod)}
}

// speedUp ends every slowness.
func (w *world) speedUp() {
	for _, h := range w.hosts {
		h.slowness = slowness{}
	}
	for _, p := range w.processes {
		p.slowness = slowness{}
	}
}

// stoppedFor returns how much of a stop is left at a time.
func (s slowness) stoppedFor(now time.Duration) time.Duration {
	if !s.stutters {
		return 0
	}
	return max(stutterStop-(now+s.phase)%stutterPeriod, 0)
}

// stoppedFor returns how long p must wait for its next turn. Its host's stutter takes the
// place of its own, since two that are out of phase might never let it run.
func (p *process) stoppedFor() time.Duration {
	if p.host.slowness.stutters {
		return p.host.slowness.stoppedFor(p.w.now)
	}
	return p.slowness.stoppedFor(p.w.now)
}

// emit calls sent once a packet has left one host for another. Mail is for no host in
// particular, so all of it shares one connection.
func (w *world) emit(from, to *host, sent func()) {
	s := from.slowness
	if s == (slowness{}) {
		sent()
		return
	}
	w.after(s.stoppedFor(w.now)+s.lag, func() {
		if from.connections[to] == nil {
			from.connections[to] = &connection{w: w, from: from}
		}
		from.connections[to].send(sent)
	})
}

// emitCall is emit for a store call or its reply. The caller gives up at the timeout.
func (w *world) emitCall(c *call, from, to *host, timeout time.Duration, sent func()) {
	if from.slowness != (slowness{}) {
		w.after(timeout-w.now, func() { c.answer(c.failure(errTimeout), 0) })
	}
	w.emit(from, to, sent)
}

// A connection shows the loss of packets as TCP does. Everything arrives, and in order, so
// a lost packet holds up all behind it. It is sent again as soon as a later one shows the
// gap. If none does, or if it is lost again, that takes a timeout, which then doubles.
type connection struct {
	w       *world
	from    *host
	stalled []func() // the packet that was lost, and those behind it
	resent  bool     // so only the timeout can help
	timer   *event
}

const (
	roundTrip         = ms
	retransmitTimeout = 200 * ms // the least that Linux allows
)

func (c *connection) send(arrive func()) {
	lost := c.w.chance(c.from.slowness.loss)
	if !lost && len(c.stalled) == 0 {
		arrive()
		return
	}
	c.stalled = append(c.stalled, arrive)
	switch {
	case len(c.stalled) == 1:
		c.resent = false
		c.awaitTimeout(retransmitTimeout)
	case !lost && !c.resent:
		c.w.move(c.timer, c.w.now+roundTrip)
		c.resent = true
	}
}

func (c *connection) awaitTimeout(timeout time.Duration) {
	c.timer = &event{index: -1, do: func() { c.retransmit(timeout) }}
	c.w.move(c.timer, c.w.now+timeout)
}

func (c *connection) retransmit(timeout time.Duration) {
	if c.w.chance(c.from.slowness.loss) {
		c.resent = true
		c.awaitTimeout(min(2*timeout, store.Timeout))
		return
	}
	stalled := c.stalled
	c.stalled = nil
	for _, arrive := range stalled {
		arrive()
	}
}

// slowFaults are aimed at a node, and strike its worker, its worker's host or its shard.
var slowFaults = []lastingFault[*member]{
	{"for good: worker stutters", func(w *world, _ *illness, m *member) {
		if k := w.workerOf(m); k != nil {
			k.stutter()
		}
	}},
	{"for good: machine stutters", func(w *world, _ *illness, m *member) { w.slowDown(stuttering, w.machineOf(m)) }},
	{"for good: shard stutters", func(w *world, _ *illness, m *member) { w.slowDown(stuttering, m.shard.host) }},
	{"for good: machine and shard send late", func(w *world, _ *illness, m *member) {
		w.slowDown(lagging, w.machineOf(m), m.shard.host)
	}},
	{"for good: machine and shard lose packets", func(w *world, _ *illness, m *member) {
		w.slowDown(lossy, w.machineOf(m), m.shard.host)
	}},
	{"for good: everything slow", func(w *world, _ *illness, _ *member) {
		w.slowDown(pick(w.dice, stuttering, lagging, lossy), w.hosts...)
	}},
}

// slowShare is the share of the storms, and of the acts in which faults stay, that have
// slow parts as well. These excuse no route from any promise.
const slowShare = 0.2

// slowSomeParts aims at the nodes of a route, and mostly at its leader first.
func (w *world) slowSomeParts(r *route) {
	m := pick(w.dice, r.members...)
	if r.leader != nil && w.chance(0.6) {
		m = r.member(r.leader.Slot.Node)
	}
	for again := true; again; again = w.chance(0.3) {
		inflict(w, nil, slowFaults, m, m.name)
		m = pick(w.dice, r.members...)
	}
}

// workerOf returns a node's newest worker, or nil if it has none.
func (w *world) workerOf(m *member) *instance {
	for _, k := range slices.Backward(w.workers) {
		if k.Slot == m.route.slot(m.node) {
			return k
		}
	}
	return nil
}
