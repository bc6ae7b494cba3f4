package groupclient

import (
	"cmp"
	"maps"
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A call for which the state machine hangs, or ends its process, takes the leader with it. Sent to each new
// leader with all the others, it would keep the group down. Only the group client outlives those leaders, so it finds that call.
//
// A call that has outlasted two leaders is set aside until the next has answered something, so that other calls go
// first. Such suspects are then tried together, and if that leader is lost too, by halves. The leader names one that is tried alone, for
// as long as it may be running it: see node/trial.go. One that stands named when the leader is lost is barred, and for longer each time.
// All this only delays: a suspect is never told that it has had no effect.

const (
	suspectAfter = 2 // leaders
	// A suspect that a lost leader has named waits for this long, and for eight times as long after each further one.
	firstBar, longestBar = health.Stall, time.Minute
	// One that was tried alone and not named waits only for this long. It is probably harmless, but the notice may have been lost.
	unnamedBar = health.Doubt
	// maxSuspicions is how many commands a group's docket remembers, before it forgets those that have never been barred.
	maxSuspicions = 4096
)

// A suspicion is what is known against a command or a query. It outlives a call, since the caller will try again.
type suspicion struct {
	sent    bool // to this term's leader
	tried   bool // there
	lost    int  // leaders that were sent it, and did not answer
	failed  int  // trials
	bar     time.Duration
	barEnds time.Duration
}

// A docket is one group's suspects.
type docket struct {
	suspicions map[uint64]*suspicion // by the sums of their commands
	aside      queue
	named      *suspicion // that this term's leader may be running
	onTrial    int        // calls
	serving    uint64     // the last term whose leader has answered a probe
	probing    bool
}

// sumOf leaves out the ID, which no state machine sees.
func sumOf(k *call) uint64 { return sum(uint64(k.Verb), &state.Command{Scope: k.Scope, Body: k.Body}) }

// recognize is told of a new call, and reports whether it has been set aside.
func (c *Core) recognize(k *call) bool {
	if len(k.to.suspicions) == 0 {
		return false
	}
	k.suspicion = k.to.suspicions[sumOf(k)]
	return c.setAside(k)
}

// unanswered notes that the present leader has not answered a call, if it was sent that.
func (d *destination) unanswered(k *call) {
	if !k.gated() || k.queue != &d.owed {
		return
	}
	if d.suspicions == nil {
		d.suspicions = map[uint64]*suspicion{}
	}
	if len(d.suspicions) >= maxSuspicions {
		maps.DeleteFunc(d.suspicions, func(_ uint64, s *suspicion) bool { return s.bar == 0 })
	}
	key := sumOf(k)
	k.suspicion = cmp.Or(d.suspicions[key], k.suspicion, new(suspicion))
	k.suspicion.sent, d.suspicions[key] = true, k.suspicion
}

// acquit is told of a call that has been answered.
func (d *destination) acquit(k *call) {
	if k.suspicion != nil {
		if *k.suspicion = (suspicion{}); d.named == k.suspicion {
			d.named = nil
		}
		delete(d.suspicions, sumOf(k))
	}
}

// hearNotice takes the leader's word that it is about to run a call, or no longer.
func (d *destination) hearNotice(k *call, v mail.Verdict) {
	if d.named = nil; v == mail.Running {
		d.named = k.suspicion
	}
}

// leaderLost is told that a new term has begun.
func (c *Core) leaderLost(d *destination) {
	// A lone node that hangs takes seconds to replace, and stops all the groups of its worker. So once is enough, and those go first.
	hung := d.Size() == 1 && d.owed.first != nil && c.loop.Now() >= d.owed.first.sent+health.Silence
	for k := d.owed.first; k != nil; k = k.next {
		d.unanswered(k)
	}
	var failed []*suspicion
	for _, s := range d.suspicions {
		if s.sent {
			s.lost++
		}
		if s.sent && hung {
			s.lost, s.barEnds = max(s.lost, suspectAfter), c.loop.Now()+unnamedBar
		}
		if s.sent && s.tried {
			s.failed, failed = s.failed+1, append(failed, s)
		}
		s.sent, s.tried = false, false
	}
	if s := d.named; s != nil {
		s.bar = min(max(8*s.bar, firstBar), longestBar)
		s.barEnds, d.named = c.loop.Now()+c.loop.Jitter(s.bar), nil
	} else if len(failed) == 1 {
		failed[0].barEnds = c.loop.Now() + c.loop.Jitter(unnamedBar)
	}
}

// setAside takes a call that is in no queue, if it is a suspect.
func (c *Core) setAside(k *call) bool {
	s, d := k.suspicion, k.to
	if s == nil || s.lost < suspectAfter {
		return false
	}
	k.queue = &d.aside
	k.queue.push(k)
	k.timer.Reset(0)
	return true
}

// review runs once a call has been set aside, and again when its bar ends.
func (c *Core) review(k *call) {
	next := k.ends
	//guard:message-that-ends-leaders-has-failed false
	if ends := k.suspicion.barEnds; c.TellsBars && ends > c.loop.Now()+health.Tick {
		d := k.to
		c.finish(k, state.Outcome{}, ErrBarred)
		c.nextTrial(d)
		return
	} else if ends > c.loop.Now() {
		next = min(next, ends)
	}
	k.timer.Reset(next - c.loop.Now())
	c.nextTrial(k.to)
}

func (k *call) isAside() bool { return k.queue == &k.to.aside }

// nextTrial sends the suspects whose turn it is, unless others are on trial.
func (c *Core) nextTrial(d *destination) {
	if d.aside.first == nil || d.onTrial > 0 || d.probing {
		return
	}
	if d.serving != d.term {
		c.probe(d)
		return
	}
	chosen := d.choose(c.loop.Now())
	for k, next := d.aside.first, (*call)(nil); k != nil; k = next {
		s := k.suspicion
		if next = k.next; !chosen[s] {
			continue
		}
		c.unqueue(k)
		k.onTrial, k.Trial = true, len(chosen) == 1 && s.lost >= suspectAfter
		s.tried = true
		d.onTrial++
		if c.offer(k); k.Trial {
			return // others with its command would each have to be named
		}
	}
}

// probe finds out when the leader serves.
func (c *Core) probe(d *destination) {
	d.probing = true
	c.start(d.Group, harmless, func(_ state.Outcome, err error) {
		c.loop.Defer(func() { c.nextTrial(d) })
		if d.probing = false; err != ErrTimeout {
			d.serving = d.term
		}
	})
}

// choose returns the suspects that are not barred, and have failed the fewest trials. If they have failed any, or another
// loss would be dear, it returns the newer half: the older were there when the trouble began.
func (d *destination) choose(now time.Duration) map[*suspicion]bool {
	var due []*suspicion
	chosen, least := map[*suspicion]bool{}, math.MaxInt
	for k := d.aside.first; k != nil; k = k.next {
		if s := k.suspicion; s.barEnds <= now {
			least = min(least, s.failed)
		}
	}
	for k := d.aside.first; k != nil; k = k.next {
		if s := k.suspicion; s.barEnds <= now && s.failed == least && !chosen[s] {
			due, chosen[s] = append(due, s), true
		}
	}
	if least > 0 || d.Size() == 1 {
		for _, s := range due[:len(due)/2] {
			delete(chosen, s)
		}
	}
	return chosen
}

// endTrial is told of a call that has ended, or whose leader has gone.
func (c *Core) endTrial(k *call) {
	if d := k.to; k.onTrial {
		k.onTrial, k.Trial = false, false
		if d.onTrial--; d.onTrial == 0 {
			c.loop.Defer(func() { c.nextTrial(d) })
		}
	}
}
