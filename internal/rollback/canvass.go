package rollback

import (
	"slices"
	"time"
)

const (
	// canvassBurst is how many canvasses may follow each other at once, as an election's do. Beyond that
	// the calls that wait share the next, since a storm of elections must not feed an overload.
	canvassBurst = 4
	// canvassStep is how many datagrams leave in one turn of the shard's loop.
	canvassStep = 32
)

// A canvass has a large cluster's shard ask every machine itself, for the calls by which one forgetful record does harm.
// Those are claims, votes, a rejoin's reads, and the calls of anyone whose clock has leapt ahead of the shard's.
type canvassing struct {
	canvass       *poll  // nil unless one is under way
	calls         uint64 // that it can clear
	cleared       uint64
	owes          time.Duration // when the questions so far will have been made up for
	cursor        int           // those before it have been sent to, in this pass
	sent          time.Duration // when the first pass ended
	resent        bool          // the second has begun
	quiet         time.Duration // when the last answer came
	passed        int           // those before it have been called, if they need to be
	turn, awaited time.Duration // when the next call may begin, and when the last did that is waited for
}

func (a *Asker) tendCanvass(now time.Duration, calls uint64) (again time.Duration) {
	c := &a.canvassing
	if c.canvass == nil {
		if calls <= c.cleared || a.fate != Serves {
			return Longest
		}
		cost, debt := canvass.after(len(a.members)+len(a.circle.Rest)), max(c.owes-now, 0)
		if wait := debt - (canvassBurst-1)*cost; wait > 0 {
			//guard:critical-call-beyond-burst-waits-its-turn insert c.cleared = calls
			return wait
		}
		//guard:canvass-asks-every-machine a.circle.Rest => nil
		to := slices.Concat(a.members, a.peersOf(a.circle.Rest))
		p := a.poller.open(now, Question{Duty: ToLook, Standings: a.standingForAll()}, to, canvass)
		*c = canvassing{canvass: p, calls: calls, cleared: c.cleared, owes: now + debt + cost, sent: never, quiet: never, turn: never, awaited: never}
	}
	p := c.canvass
	for sent := 0; c.cursor < len(p.to) && sent < canvassStep; c.cursor++ {
		if !p.to[c.cursor].ended {
			a.send(now, p, c.cursor)
			sent++
		}
	}
	switch {
	case c.cursor < len(p.to):
	case c.sent == never:
		c.sent = now
	//guard:canvass-gives-each-machine-its-time true
	case p.left == 0 || a.callUnheard(now):
		c.canvass, c.cleared, p.over = nil, c.calls, true
		a.forgetSoon(now, p)
	//guard:canvass-repeats-question-that-may-be-lost false
	case !c.resent && now-c.sent >= canvass.again:
		c.cursor, c.resent = 0, true
	}
	return 0
}

// callUnheard calls the machines that datagrams may not reach, and reports whether each has had its time. It begins
// once no answer has come for a while. Some machine is always dead, so as a rule that is what a canvass takes.
// One that has left a call unanswered is called once a second, and not waited for.
func (a *Asker) callUnheard(now time.Duration) (done bool) {
	c, p := &a.canvassing, a.canvass
	if c.passed == 0 && (now-c.sent < canvass.ifSlow || now-c.quiet < canvass.ifSlow && now-c.sent < canvass.patience) {
		return false
	}
	for ; c.passed < len(p.to); c.passed++ {
		s := &p.to[c.passed]
		//guard:canvass-calls-machine-that-gets-no-datagrams true
		if s.ended || now-s.datagramAt < Remembered || s.unreached && now-s.calledAt < Longest {
			continue
		}
		if now < c.turn {
			return false
		}
		if s.due = 0; !s.unreached {
			s.due, c.awaited = canvass.patience, now
		}
		s.unreached, c.turn = true, now+callEach
		a.call(now, p, c.passed)
	}
	return now-c.awaited >= canvass.patience || !slices.ContainsFunc(p.to, func(s slot) bool { return s.called && !s.ended && s.due > 0 })
}
