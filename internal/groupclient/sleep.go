package groupclient

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Where groups sleep, only a keeper knows which crew runs one. The group client asks it whenever a call is late, or is the first
// for long, and that wakes the group. Followers that are at the log's end let it sleep. Their requests are then
// held here, and the keeper says when the group wakes.

// ErrAsleep answers a recheck of a group that sleeps: see mail.Request.
var ErrAsleep = errors.New("the group is asleep")

const (
	// renewEvery is how often the keeper is told that followers still wait.
	renewEvery = mail.Vigil / 3
	// forgetAfter gives each node of a group its turn to answer a reminder.
	forgetAfter = (group.MaxNodes + 2) * remindEvery
)

// A sleeper is what a group client knows of one group's sleep.
type sleeper struct {
	located, called time.Duration // when the keeper was last asked, and when a call that keeps the group awake last began
	asleepUntil     time.Duration // the keeper's word holds until then
	inLineUntil     time.Duration // likewise, that it waits for a seat

	// A leader has said that its log, up to end, has no decision from one index on, and no change from another.
	end                  mail.End
	undecided, unchanged uint64
	claimed              bool // or rather, a caller says that one has: see takeEnd
}

// lacksNothing reports whether a follower at an index has all up to s.end. A decision may change nothing, so a feed's may be further back.
func (s *sleeper) lacksNothing(feed bool, from uint64) bool {
	//guard:feeds-end-is-not-logs feed && from >= s.unchanged => from >= s.unchanged
	return from >= s.undecided || feed && from >= s.unchanged
}

// takeEnd is told of each follower's request. One caller's word of where the log ends stands only while all have the same.
func (c *Core) takeEnd(d *destination, r *mail.Request) {
	switch none := (mail.End{}); {
	case r.Glances():
	case d.end == none && r.End != none && d.streams == [2]*stream{} && len(d.feeds) == 0:
		d.end, d.undecided, d.unchanged, d.claimed = r.End, 0, 0, true
	//guard:callers-word-of-logs-end-binds-no-other false
	case d.claimed && r.End != d.end:
		d.end, d.undecided, d.unchanged, d.claimed = none, math.MaxUint64, math.MaxUint64, false
		c.unpark(d)
	}
}

func (c *Core) asleep(d *destination) bool { return c.loop.Now() < d.asleepUntil }

// rouse is told of each new call where groups sleep, once it is in a queue.
func (c *Core) rouse(k *call) {
	d, now := k.to, c.loop.Now()
	lost := !d.Crew.IsDynamicCrew() && !c.asleep(d)
	switch {
	case k.KeepsAwake():
		first := c.asleep(d) || d.called == 0 || now-d.called >= c.idleAfter/2
		if d.called = now; first {
			c.unpark(d)
			c.locate(d)
		}
	case k.Recheck && c.asleep(d):
		c.finish(k, state.Outcome{}, ErrAsleep)
	case lost, c.asleep(d) && !d.reachedEnd(k), c.asleep(d) && k.Verb == mail.Follow:
		c.locate(d)
	}
}

// relocate is told of each call that is late. Until some keeper has said that groups sleep, they take turns to ask.
func (c *Core) relocate(d *destination) {
	switch now := c.loop.Now(); {
	case !c.Wakes || d.IsCatalog() || now < d.inLineUntil:
	case c.idleAfter > 0 || d.Crew.IsDynamicCrew():
		if now-d.located >= findLeaderEvery {
			c.locate(d)
		}
	case now >= c.wakeTurn:
		c.wakeTurn = now + findLeaderEvery
		c.locate(d)
	}
}

// locate asks the keeper on behalf of all that wait for a group.
func (c *Core) locate(d *destination) {
	if d.IsCatalog() {
		return
	}
	d.located = c.loop.Now()
	w := &mail.Wake{Group: d.ID, GroupClient: c.name, Crew: d.Crew, End: d.end}
	glances, others := false, false
	for k := range d.calls {
		glances, others = glances || k.Glances(), others || !k.Glances()
		if w.Called = k.KeepsAwake(); w.Called {
			break
		}
		if k.Verb.Waits() && !d.reachedEnd(k) {
			w.End = mail.End{}
		}
		if k.Verb == mail.Follow {
			w.Prove = k.Tag
		}
	}
	if glances && !others {
		w.End = mail.AnyEnd
	}
	c.out.Send(group.DynamicCrews.Keeper(), w)
}

// calls yields all that wait for the group.
func (d *destination) calls(yield func(*call) bool) {
	for _, q := range [...]queue{d.owed, d.lines[shortWrites].queue, d.lines[mediumWrites].queue, d.lines[longWrites].queue, d.lines[allReads].queue, d.aside, d.held} {
		for k := q.first; k != nil; k = k.next {
			if !yield(k) {
				return
			}
		}
	}
}

// reachedEnd reports whether a follower's request lacks nothing up to d.end.
//
//guard:sleeper-answers-only-follower-at-its-end d.lacksNothing(k.Feed, k.From) => true
func (d *destination) reachedEnd(k *call) bool { return d.lacksNothing(k.Feed, k.From) }

// noteEnd is told of an answer to a follower's request.
func (d *destination) noteEnd(k *call, r *mail.Reply) {
	if r.LogIndex == 0 {
		return
	}
	end, from := mail.End{Term: r.Term, LogIndex: r.LogIndex}, k.From
	if k.Verb == mail.Tail {
		from = r.Index + 1
	}
	if end != d.end || d.claimed {
		d.end, d.undecided, d.unchanged, d.claimed = end, math.MaxUint64, math.MaxUint64, false
	}
	if d.unchanged = min(d.unchanged, from); k.Feed {
		from = state.NextOfPage(r.Answer)
	}
	d.undecided = min(d.undecided, from)
}

func (c *Core) seated(s *mail.Seat) {
	if c.idleAfter = s.IdleAfter; s.IdleAfter > 0 {
		c.sweeper.Within(forgetAfter)
	}
	switch d := c.groups[s.Group]; {
	case d == nil:
	case s.Crew == group.DynamicCrews:
		d.inLineUntil = c.loop.Now() + health.Tick
	case s.End == mail.End{}:
		d.inLineUntil = 0
		c.unpark(d)
		if s.Crew != 0 && s.Crew != d.Crew {
			c.moveTo(d, s.Crew)
		}
	case s.End == mail.AnyEnd:
		for _, k := range slices.Collect(d.calls) {
			if k.Glances() && c.calls[k.Serial] == k {
				c.finish(k, state.Outcome{}, ErrAsleep)
			}
		}
	case s.End == d.end:
		c.park(d, s.Proved)
	}
}

// park takes the keeper's word that a group sleeps, and answers what can be answered without it.
func (c *Core) park(d *destination, tag uint64) {
	var proved uint64
	for k := range d.calls {
		if k.Tag == tag {
			proved = k.Serial
		}
	}
	var ended []*call
	for k := range d.calls {
		switch {
		case k.KeepsAwake():
			return // the word is from before that call
		//guard:sleeper-is-proved-only-to-earlier-followers k.Serial <= proved => proved+tag > 0
		case k.Recheck, k.Verb == mail.Follow && k.Serial <= proved && d.reachedEnd(k):
			ended = append(ended, k)
		}
	}
	d.asleepUntil = c.loop.Now() + mail.Vigil
	for _, s := range d.streams {
		if s != nil && d.lacksNothing(s.feed, s.next) {
			for _, w := range s.waiters {
				w.atEnd = true
				w.hurry(d)
			}
		}
	}
	for _, k := range ended {
		switch {
		case c.calls[k.Serial] != k:
		case k.Recheck:
			c.finish(k, state.Outcome{}, ErrAsleep)
		default:
			c.finish(k, state.Outcome{Status: state.Decided, Answer: state.Page{Next: k.From}.Encode()}, nil)
		}
	}
}

// parked reports whether a call that has had no answer needs none for now, and then sees to its next try.
func (c *Core) parked(k *call, left time.Duration) bool {
	if !c.asleep(k.to) && c.loop.Now() >= k.to.inLineUntil {
		return false
	}
	wait := lastRetry
	if k.Verb == mail.Tail && k.to.reachedEnd(k) {
		wait = renewEvery
	}
	k.timer.Reset(min(wait, left))
	return true
}

// unpark has the followers' requests sent again soon.
func (c *Core) unpark(d *destination) {
	if !c.asleep(d) {
		return
	}
	d.asleepUntil = 0
	for k := d.held.first; k != nil; k = k.next {
		k.wait = firstRetry
		k.timer.Within(firstRetry)
	}
	for _, s := range d.streams {
		if s != nil {
			s.heard = c.loop.Now() + lastRetry // or its callers would turn to the history, and so keep the group awake
		}
	}
}

// sweep forgets the groups that have gone to sleep, but for what each is known to have committed: see node/highwater.go.
func (c *Core) sweep() {
	now := c.loop.Now()
	maps.DeleteFunc(c.groups, func(id group.ID, d *destination) bool {
		if d.IsCatalog() || d.inUse() || now < max(d.reached, d.located)+forgetAfter || now < d.answered+c.idleAfter {
			return false
		}
		//guard:group-client-remembers-last-write-of-sleeper false
		if last := d.committed.View(); last.LogIndex != 0 && !d.deleted {
			c.remembered[id] = last.Clone()
		}
		d.deleted = true
		c.crews[d.Crew]--
		return true
	})
	if c.idleAfter > 0 {
		c.sweeper.Reset(forgetAfter / 2)
	}
}

func (d *destination) inUse() bool {
	for range d.calls {
		return true
	}
	return d.queued || d.streams != [2]*stream{} || len(d.feeds) > 0 || d.reads.linger.Active()
}
