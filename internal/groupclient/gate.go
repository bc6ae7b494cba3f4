package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

const (
	// batch is how many calls a group sends in its turn. They share an entry, so a backlog is cheaper than the usual load.
	batch = 8
	// See greet.
	greeting = 3
	// See open.
	rounds = 3
	// Once a group's oldest call has waited so long at a gate whose lines grow, its newest go first.
	standingAfter = 4 * targetLag
)

// A gate is where the writes and reads for one worker wait until its window has room.
//
// In the cluster a backlog would hold up the votes and probes that end an outage. Refused at once, it would come
// back as retries, which take the same cores. Here it costs nothing. Groups take turns, so each of them goes on writing.
type gate struct {
	window
	trend
	turns    []*line       // one whose group has moved to another gate is skipped
	heard    time.Duration // when a call was last answered
	newest   time.Duration // when the latest of those was sent
	tellers  mail.Tellers  // as that answer named them
	pump     func()
	deferred bool
}

// open reports whether a call may pass. However narrow the window, each line has its turn within a few rounds.
func (g *gate) open() bool { return float64(g.inFlight) < g.size+float64(len(g.turns))/rounds }

// gated reports whether a call waits for a window. The others are few, or are paced by their callers.
func (k *call) gated() bool {
	return k.Verb == mail.Write && k.queue != &k.to.held || k.Verb == mail.Read
}

// hold takes a write that waits for other groups out of its window and its line. How long it takes says nothing of its leader.
func (c *Core) hold(k *call, lag time.Duration) {
	k.passed.heardOf(k, lag, c.loop.Now())
	k.to.acquit(k)
	c.unqueue(k)
	c.endTrial(k)
	k.queue, k.passed, k.wait = &k.to.held, nil, lastRetry
	k.queue.push(k)
	k.timer.Reset(min(k.wait, k.ends-c.loop.Now()))
}

// A line is one group's reads, or its writes of about one length, that wait at a gate. Reads can go on while no write does.
type line struct {
	queue
	turn  *gate         // at which it has one, if any
	late  int           // calls that have left it, and are overdue
	heard time.Duration // when one was last answered
	bytes int           // in the calls that have left it
	room  room
}

// silent reports whether enough of the line's calls go unanswered. More would only be worked on when their callers have gone.
func (l *line) silent(now time.Duration) bool { return l.late >= batch && now >= l.heard+health.Doubt }

// A group's lines. A leader turns longer writes away sooner, and shorter ones must not wait behind those.
const (
	shortWrites = iota
	mediumWrites
	longWrites
	allReads
	lineCount
)

func (k *call) line() *line {
	switch lines, size := &k.to.lines, len(k.Body); {
	case k.Verb != mail.Write:
		return &lines[allReads]
	case size <= 2<<10:
		return &lines[shortWrites]
	case size <= 16<<10:
		return &lines[mediumWrites]
	default:
		return &lines[longWrites]
	}
}

func (k *call) inLine() bool { return k.queue == &k.line().queue }

// aim finds the gate of the worker that is believed to lead a group.
func (c *Core) aim(d *destination) {
	slot := d.Slot(d.leader)
	g := c.gates[slot]
	if g == nil {
		g = &gate{window: window{size: firstWindow}}
		g.pump = func() { g.deferred = false; c.pump(g) }
		c.gates[slot] = g
	}
	d.gate = g
	for i := range d.lines {
		c.awaitTurn(&d.lines[i], g)
	}
}

// offer sends a call that is in no queue, or else puts it in its group's line.
func (c *Core) offer(k *call) {
	l, g := k.line(), k.to.gate
	g.advance(c.loop.Now(), len(g.turns) > 0)
	silent := l.silent(c.loop.Now())
	if !silent {
		g.came++
	}
	if g.open() && len(g.turns) == 0 && !silent && l.fits() {
		c.pass(k)
		return
	}
	k.queue = &l.queue
	k.queue.push(k)
	c.waiting.Add(1)
	k.timer.Reset(k.ends - c.loop.Now())
	c.awaitTurn(l, g)
}

func (c *Core) awaitTurn(l *line, g *gate) {
	if l.turn != g && l.first != nil && !l.silent(c.loop.Now()) && l.fits() {
		l.turn, g.turns = g, append(g.turns, l)
		c.wake(g)
	}
}

// greet sends a new leader the newest few writes that wait, however narrow its window. So a group that has been down
// writes again before any backlog is served, and those writes' fetches overlap the leader's replay.
func (c *Core) greet(d *destination) {
	n := 0
	for i := range allReads {
		for l := &d.lines[i]; n < greeting && l.last != nil; n++ {
			k := l.last
			c.unqueue(k)
			c.pass(k)
		}
	}
}

// pass sends a call that is in no queue.
func (c *Core) pass(k *call) {
	g := k.to.gate
	k.queue, k.passed, k.counted, k.sent = &k.to.owed, g, true, c.loop.Now()
	k.queue.push(k)
	g.send()
	k.line().bytes += k.Size()
	k.timer.Reset(min(k.wait, k.ends-k.sent))
	c.cue(k)
	c.ask(k)
	k.Nonce = 0
}

// release gives up a call's place in its window. One that is late has none, or a group that is down would shut out the rest.
func (c *Core) release(k *call) {
	if k.counted {
		k.counted = false
		k.passed.inFlight--
		c.wake(k.passed)
	}
}

// overdue is told of a call that is late. It keeps its place only while earlier ones are being answered, as in a queue.
//
// A worker that answers nothing may be dead, and its groups find that out only by calling it. So what its last answers said no longer holds.
func (c *Core) overdue(k *call) {
	switch g := k.passed; {
	case !k.counted:
		return
	case c.loop.Now() >= g.heard+firstRetry:
		g.size = max(g.size, firstWindow)
	case g.newest <= k.sent:
		return
	}
	k.passed.came-- // it waits for something other than room
	k.line().late++
	k.passed.tellers = mail.Tellers{}
	c.release(k)
}

func (c *Core) wake(g *gate) {
	if !g.deferred && len(g.turns) > 0 && g.open() {
		g.deferred = true
		c.loop.Defer(g.pump)
	}
}

// pump lets calls through for as long as the window has room.
func (c *Core) pump(g *gate) {
	for g.open() && len(g.turns) > 0 {
		l := g.turns[0]
		if g.turns = g.turns[1:]; l.turn != g {
			continue
		}
		l.turn = nil
		if l.first == nil || l.first.to.gate != g {
			continue
		}
		for n := 0; n < batch && l.first != nil && l.fits(); n++ {
			k := g.next(l, c.loop.Now())
			l.remove(k)
			c.waiting.Add(-1)
			c.pass(k)
		}
		c.shed(l, g)
		c.awaitTurn(l, g)
	}
}

// next returns the oldest call of a line that drains in time. Otherwise it returns the newest, whose caller will still be there for the answer.
func (g *gate) next(l *line, now time.Duration) *call {
	age := now - l.first.began
	if (g.overloaded || g.growing > 0) && age >= standingAfter || age >= Deadline-health.Tick {
		return l.last
	}
	return l.first
}

// unqueue takes a call out of its queue, and out of its window.
func (c *Core) unqueue(k *call) {
	k.queue.remove(k)
	if !k.gated() || k.isAside() {
		return
	}
	if k.inLine() {
		c.waiting.Add(-1)
	} else if k.line().bytes -= k.Size(); !k.counted {
		k.line().late--
	}
	c.release(k)
	c.awaitTurn(k.line(), k.to.gate)
}

// heardOf takes note of the answer to a call that has passed the gate.
func (g *gate) heardOf(k *call, lag, now time.Duration) {
	g.heard, k.line().heard = now, now
	g.newest = max(g.newest, k.sent)
	g.answers++
	k.line().room.widen(k.Size())
	g.answered(now-k.sent, lag, now)
}

// Waiting returns how many calls are in line. Any goroutine may ask.
func (c *Core) Waiting() int { return int(c.waiting.Load()) }
