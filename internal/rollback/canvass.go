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
	canvasses []*openCanvass // oldest first, and they end in that order
	cleared   uint64
	owes      time.Duration // when the questions so far will have been made up for,
	cost      time.Duration // at so much for each canvass
}

type openCanvass struct {
	*poll
	calls         uint64        // that it can clear
	cursor        int           // those before it have been sent to, in this pass
	sent          time.Duration // when the first pass ended
	waited        time.Duration // how long the machines have had since
	resent        bool          // the second has begun
	passed        int           // those before it have been called, if they need to be
	turn, awaited time.Duration // when the next call may begin, and when the last did that is waited for
}

func (a *Asker) tendCanvass(now time.Duration, calls uint64) (again time.Duration) {
	v := &a.canvassing
	if again = Longest; calls > v.cleared && a.fate == Serves && v.mayBegin(now, calls) {
		cost := a.canvassCost()
		debt := v.debtAt(now, cost)
		//guard:critical-call-beyond-burst-waits-its-turn insert if debt > (canvassBurst-1)*cost { v.cleared = calls }
		if again = debt - (canvassBurst-1)*cost; again <= 0 {
			//guard:canvass-asks-every-machine a.circle.Rest => nil
			to := slices.Concat(a.members, a.peersOf(a.circle.Rest))
			p := a.poller.open(now, Question{Duty: ToLook, Standings: a.standingForAll()}, to, canvass)
			v.canvasses, v.owes = append(v.canvasses, &openCanvass{poll: p, calls: calls, sent: never, turn: never, awaited: never}), now+debt+cost
		}
	}
	if len(v.canvasses) == 0 {
		return again
	}
	for _, c := range v.canvasses {
		a.sendCanvass(now, c)
	}
	// Only the oldest calls anyone. Another would not wait for a machine whose call is still under way.
	//guard:canvass-gives-each-machine-its-time c.left == 0 || a.callUnheard(now, c) => true
	if c := v.canvasses[0]; c.cursor == len(c.to) && (c.left == 0 || a.callUnheard(now, c)) {
		v.canvasses, v.cleared, c.over = v.canvasses[1:], c.calls, true
		a.forgetSoon(now, c.poll)
	}
	return 0
}

// canvassCost returns the time between two canvasses, beyond a burst. An overload brings elections, and each asks every machine.
// But a lost zone passes for one too, and its elections need several canvasses in a row.
func (a *Asker) canvassCost() time.Duration {
	cost := canvass.after(len(a.members) + len(a.circle.Rest))
	return max(cost, 2*a.slack, min(cost*(1+a.Pause()/canvassYield), maxYield))
}

// debtAt returns what is owed at a new cost. The canvasses of an overload must not hold up those that follow it.
func (v *canvassing) debtAt(now, cost time.Duration) time.Duration {
	debt := max(v.owes-now, 0)
	if v.cost > 0 {
		debt = debt/v.cost*cost + debt%v.cost*cost/v.cost // debt*cost would overflow in the largest clusters
	}
	v.owes, v.cost = now+debt, cost
	return debt
}

// mayBegin reports whether a canvass is wanted, and would feed no overload. One that only waits for a
// few machines holds up no other, or beside a dead machine each call would wait for two.
func (v *canvassing) mayBegin(now time.Duration, calls uint64) bool {
	if len(v.canvasses) == 0 {
		return true
	}
	last := v.canvasses[len(v.canvasses)-1]
	return calls > last.calls && len(v.canvasses) <= canvassBurst && last.sent != never && 2*last.left <= len(last.to) &&
		now-last.began >= canvass.ifSlow/canvassBurst
}

// sendCanvass sends a turn's datagrams.
func (a *Asker) sendCanvass(now time.Duration, c *openCanvass) {
	//guard:canvass-repeats-question-that-may-be-lost false
	if c.sent != never && !c.resent && now-c.sent >= canvass.again+c.Slack/2 {
		c.cursor, c.resent = 0, true
	}
	for sent := 0; c.cursor < len(c.to) && sent < canvassStep; c.cursor++ {
		if !c.to[c.cursor].ended {
			a.send(now, c.poll, c.cursor)
			sent++
		}
	}
	if c.sent == never && c.cursor == len(c.to) {
		c.sent = now
	}
	if c.sent != never {
		c.waited = c.given(now, c.sent)
	}
}

// callUnheard calls the machines that datagrams may not reach, and reports whether each has had its time. It begins
// once no answer has come for a while. Some machine is always dead, so as a rule that is what a canvass takes.
// One that has left a call unanswered is called once a second, and not waited for.
func (a *Asker) callUnheard(now time.Duration, c *openCanvass) (done bool) {
	p := c.poll
	if c.passed == 0 && (c.waited < canvass.ifSlow+p.Slack || now-p.heardAt < canvass.ifSlow && c.waited < canvass.patience+p.Slack) {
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
	if now-c.awaited < canvass.patience && slices.ContainsFunc(p.to, func(s slot) bool { return s.called && !s.ended && s.due > 0 }) {
		return false
	}
	return c.hasAwaitedLate()
}

// hasAwaitedLate reports whether the machines whose last answer was late have had all their time. A census hardly
// waits for those, so only a canvass may hear them. One that lets its time pass may have died, and is not waited for again.
func (c *openCanvass) hasAwaitedLate() bool {
	for _, s := range c.to {
		if s.ended || s.lates == 0 {
			continue
		}
		//guard:canvass-waits-for-machine-that-was-late false
		if c.waited < canvass.patience {
			return false
		}
		s.lates = 0
	}
	return true
}
