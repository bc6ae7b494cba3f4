package rollback

import (
	"slices"
	"time"
)

// A look finds out that its shard's machine has been resumed from a snapshot of its memory.
//
// The machine's own clocks may hide that, and its lease then seems to hold. Any other machines may have gone back with it, and
// see nothing amiss. So a call is answered only once every member of the shard's circle has been asked, after the call came.
// A dead machine must not stop the cluster, so each has only a limited time. One that has been silent is asked all
// the same, since that may be the snapshot's memory of it.
//
// Those that answer in time may have been cut off, and know no better. But their clocks have leapt ahead. The
// last count must then be noted again, as after any long pause. That needs a witness, and waits longer for the rest.
//
// In a large cluster a glance will do as a rule, which asks only the machine in each seat. A census asks the others.
type look struct {
	*poll
	calls    uint64 // that it can clear
	isGlance bool
	widened  bool // it is a glance that has called for a whole look
	// awaited are the machines that had been prompt. They have all their time until most seeds have answered.
	// So have those without shards, if there are many, until one of those has.
	awaited []bool
	fronts  bool
}

// manyFronts is how many machines without shards are unlikely to fall silent together. Those are the least likely to
// be in a snapshot with a shard, and to a machine that has just been resumed, all of them may seem slow.
const manyFronts = 4

type looking struct {
	open             []*look
	covered, cleared uint64        // the last call that a look has been begun for, and that one has cleared
	last, next       time.Duration // when one began, and when another may but for the slack
	retry            time.Duration // when one is due for the calls that have been left waiting
	wary             time.Duration // when a glance last fell short; never once a whole look has passed since
	swept            time.Duration // when the whole circle was last asked
	roundTrip        time.Duration // to the last look's first answer

	noted   time.Duration // when the shard began to tell of the last count that was noted
	leapt   time.Duration // when a clock was last seen to leap
	absence absence
}

// Noted is told that a count has been noted, and when the shard began to tell of it.
// steady is for how long the machine's `up` had then run without a gap.
func (a *Asker) Noted(now, began, steady time.Duration) {
	a.noted, a.retry = began, never
	a.absence.excuse(now, began, steady)
}

// InDoubt reports whether a clock has leapt since the last count was noted. Every machine must then hear of the next.
func (a *Asker) InDoubt() bool { return a.leapt != never && a.leapt >= a.noted }

// Slept is told how long ago the last turn was, by the machine's own clocks. A large cluster's
// shard doubts a long pause, though its lease outlasts that.
func (a *Asker) Slept(now, since time.Duration) {
	//guard:pause-that-clocks-show-has-every-machine-asked false
	if len(a.seats) > 0 && since > maxPause {
		a.leapt = now
		a.shard.Recount()
	}
}

func (a *Asker) tendLooks(now time.Duration, d Demand) (again time.Duration) {
	l := &a.looking
	l.open = slices.DeleteFunc(l.open, func(k *look) bool { return a.conclude(now, k) })
	again = Longest
	if (d.Calls > l.cleared || l.absence.open) && a.fate == Serves && (d.Calls > l.covered || len(l.open) == 0) {
		if again = max(l.next, l.last+min(a.slack, maxWait)) - now; d.Calls <= l.covered {
			again = max(again, l.retry-now)
		}
		if again <= 0 {
			a.beginLook(now, d)
		}
	}
	for _, o := range a.members {
		if o.owing != never {
			again = min(again, stragglerPoll)
			a.chase(now, o)
		}
	}
	if len(l.open) > 0 {
		return 0
	}
	return again
}

func (a *Asker) ask(now time.Duration, to []*peer) *poll {
	p := a.poller.open(now, Question{Duty: ToLook, Standings: a.standingFor(to...)}, to, looks)
	p.isLook, p.isTimed = true, len(a.seats) > 0
	for i, o := range to {
		if o.newest, o.place, o.resent = p, i, false; o.owing == never {
			o.owing = now
		}
		a.send(now, p, i)
	}
	return p
}

func (a *Asker) beginLook(now time.Duration, d Demand) {
	l := &a.looking
	//guard:look-asks-every-machine a.members => a.members[:min(4, len(a.members))]
	asked, seated := a.members, a.inSeats(now)
	if seated != nil {
		//guard:glance-needs-every-seat seated => seated[:1]
		asked = seated
	}
	if l.absence.open {
		asked = a.withWitnesses(asked)
	}
	k, fronts := &look{poll: a.ask(now, asked), calls: d.Calls, isGlance: seated != nil, awaited: make([]bool, len(asked))}, 0
	for i, o := range asked {
		if o.isSlow(now) {
			//guard:machine-that-has-been-silent-is-still-waited-for looks.ifSlow => 0
			k.to[i].due = looks.ifSlow
		}
		if l.absence.open {
			k.to[i].due = Longest
		}
		if k.awaited[i] = !o.wasLate(now) && !o.failed; o.Front {
			fronts++
		}
	}
	//guard:look-waits-longer-for-first-of-many-machines-without-shards false
	k.fronts = fronts >= manyFronts
	// Nothing waits for these. They show who is prompt, and have each clock read, before any is needed.
	if now-l.swept >= Longest || a.slack > 0 && now-l.swept >= slackEvery {
		if l.swept = now; k.isGlance {
			a.ask(now, slices.DeleteFunc(slices.Clone(a.members), func(o *peer) bool { return o.newest == k.poll }))
		}
	}
	l.last = now
	gap := looks.after(len(asked))
	if len(a.seats) > 0 && !k.isGlance {
		gap = looks.gap + circleEach*time.Duration(len(asked))
	}
	// If even the first answers are slow, the machines are overloaded, and are asked less. A quiet shard's
	// look need only be over a little before its first call is, which it cannot be beside a slow machine.
	if slices.ContainsFunc(asked, func(o *peer) bool { return o.isSlow(now) }) {
		d.Leisure = 0
	}
	l.open, l.covered, l.next = append(l.open, k), d.Calls, now+max(gap, min(l.roundTrip, Late), d.Leisure-l.roundTrip-ms)
}

// inSeats returns the first prompt machine of each seat, or nil if a glance will not do.
func (a *Asker) inSeats(now time.Duration) (seated []*peer) {
	//guard:glance-that-falls-short-calls-for-whole-look a.wary != never => false
	if a.wary != never || a.absence.open {
		return nil
	}
	for _, seat := range a.seats {
		i := slices.IndexFunc(seat, func(o *peer) bool { return !o.failed && !o.isSlow(now) })
		if i < 0 { // all have been slow, as after a stall of this machine
			i = slices.IndexFunc(seat, func(o *peer) bool { return !o.failed && o.last < Prompt })
		}
		if i < 0 {
			return nil
		}
		seated = append(seated, seat[i])
	}
	return seated
}

// chase follows up a machine's last question. Calls must not add to an overload. So they are rare,
// unless one has got through where datagrams have not, or a small cluster's machine is silent.
func (a *Asker) chase(now time.Duration, o *peer) {
	p, quiet := o.newest, now-o.owing
	if !o.resent && now-p.began >= looks.again+p.Slack/2 {
		o.resent, p.to[o.place].repeatedAt = true, now
		a.send(now, p, o.place)
	}
	//guard:calls-do-not-add-to-overload now-o.calledAt >= Longest => true
	tries := quiet >= looks.again && now-o.calledAt >= Longest
	// A small cluster's look must reach a silent machine that is back, though datagrams may not.
	//guard:small-clusters-silent-machine-is-called false
	silent := len(a.seats) == 0 && (o.failed || quiet >= Late)
	//guard:machine-whose-datagrams-are-late-is-called false
	if !p.to[o.place].called && (o.calls > 0 || tries || silent) {
		a.call(now, p, o.place)
	}
}

// hearLook takes a machine's answer, which also answers the looks before it.
func (a *Asker) hearLook(now time.Duration, p *poll, s *slot, got *Answer) {
	o := s.peer
	if p.began > o.settled {
		if o.leaps(now, p.began, got) {
			a.shard.Warn(ClockLeapt, o.Machine)
			a.leapt = now
		}
		o.took(now, p.began, false)
	}
	// It vouches for the shard only if its clock is known to have kept pace since the last count.
	//guard:another-clocks-leap-clears-no-call-until-count-is-noted-again o.since >= a.noted => false
	if o.failed = o.since >= a.noted; o.failed {
		a.shard.Recount()
	}
	for _, k := range a.looking.open {
		//guard:answer-settles-no-later-question k.began <= p.began => true
		if i := slices.IndexFunc(k.to, func(s slot) bool { return s.peer == o }); i >= 0 && k.began <= p.began && !k.to[i].ended {
			if k.to[i].heard, k.to[i].answered = !o.failed, true; k.first == nil {
				k.first, a.roundTrip = o, now-k.began
			}
			k.end(&k.to[i])
		}
	}
	p.end(s)
}

// failLook ends a question, and those before it that no call of their own may yet answer.
func (a *Asker) failLook(now time.Duration, p *poll, s *slot) {
	if !s.ended && p.began > s.settled {
		s.took(now, p.began, true)
	}
	for _, k := range a.looking.open {
		if i := slices.IndexFunc(k.to, func(other slot) bool { return other.peer == s.peer }); i >= 0 && k.began < p.began && !k.to[i].called {
			k.end(&k.to[i])
		}
	}
	p.end(s)
}

func (a *Asker) expireLook(now time.Duration, p *poll) {
	for i := 0; i < len(p.to) && p.isLook && p.left > 0; i++ {
		a.failLook(now, p, &p.to[i])
	}
}

// conclude reports whether a look is over. If it has passed, its calls may be answered. Otherwise they wait for the next.
func (a *Asker) conclude(now time.Duration, k *look) (over bool) {
	l, given := &a.looking, k.given(now, k.began)
	var heard, seeds, fronts int
	for _, s := range k.to {
		if !s.heard {
			continue
		}
		if heard++; s.Seed {
			seeds++
		}
		if s.Front {
			fronts++
		}
	}
	failed, passed := heard+k.left < len(k.to), false
	switch {
	case k.isGlance:
		// Silence and failure are just what a resumed machine meets outside its snapshot.
		if !k.widened && (failed || k.left > 0 && now-k.began >= Prompt) {
			k.widened, l.wary, l.covered = true, now, 0
		}
		over, passed = k.left == 0 || failed || l.cleared >= k.calls, k.left == 0 && !failed
	case k.left == 0:
		//guard:look-needs-answer heard > 0 => true
		over, passed = true, heard > 0
	//guard:only-most-seeds-cut-machines-time-short seeds < a.circle.Quorum => false
	case heard > 0 && k.isOverdue(given, seeds < a.circle.Quorum, k.fronts && fronts == 0):
		for _, s := range k.to {
			if !s.ended {
				s.giveUp(now)
			}
		}
		over, passed = true, true
	}
	if passed && !k.isGlance && k.began >= l.wary {
		l.wary = never
	}
	//guard:another-clocks-leap-clears-no-call-until-count-is-noted-again !a.InDoubt() => true
	if passed && !a.InDoubt() && a.accountForAbsence(now, k) {
		l.cleared = max(l.cleared, k.calls)
	} else if over {
		l.retry = now + Late
	}
	return over
}

// isOverdue reports whether every machine that has yet to answer has had its time.
func (k *look) isOverdue(given time.Duration, fewSeeds, noFront bool) bool {
	for i, s := range k.to {
		//guard:overload-gives-each-machine-its-time-after-repeat s.due+k.Slack => s.due
		if !s.ended && (given < s.due+k.Slack || k.awaited[i] && (fewSeeds || noFront && s.Front)) {
			return false
		}
	}
	return true
}
