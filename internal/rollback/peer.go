package rollback

import "time"

const (
	// delayCost limits how much of the time one machine can hold up every shard: a twentieth.
	delayCost = 20
	// maxLates is after how many slow answers in a row a census treats a machine as a silent one.
	maxLates = 3
)

// A peer is what has been learnt of another machine.
type peer struct {
	Machine
	datagramAt     time.Duration // when it last answered by one
	lateDatagramAt time.Duration // when it last did after the question had expired
	calledAt       time.Duration
	calls          int // that have got through since that datagram
	served         int // those of them that were not refused

	silent              bool // it has left a canvass or a census unanswered, or keeps being late for them
	lates               int
	lateFrom, lateUntil time.Duration // when it was asked for the last of those answers, and gave it
	unreached           bool          // it has left a canvass's call unanswered

	reportedAt  time.Duration // when it last answered a petition, however late
	stutteredAt time.Duration // when such an answer last said that it keeps pausing

	// These are about a shard's looks.
	newest               *poll // that has asked it
	place                int   // in that
	resent               bool
	owing                time.Duration // since when it has owed an answer, or never
	settled              time.Duration // when the last question was asked that has ended
	failed               bool          // that question did
	last                 time.Duration // and took so long
	slowSince, slowUntil time.Duration // between which every answer has been slow
	owes                 time.Duration // when its delays will have been made up for
	lateAt               time.Duration
	tripGauge
	clock
	witness
}

func newPeer(m Machine) *peer {
	return &peer{
		Machine: m, datagramAt: never, lateDatagramAt: never, reportedAt: never, stutteredAt: never, calledAt: never, owing: never, settled: never, owes: never, lateAt: never,
		clock: clock{since: never, leaptAt: never},
	}
}

// took is told of a look's question that has ended. A machine that always just meets its deadline
// must count as slow, as must one that is prompt between its pauses. So delays add up.
func (o *peer) took(now, asked time.Duration, failed bool) {
	d := now - asked
	if o.slowUntil = now; d < Prompt || o.last < Prompt {
		o.slowSince = now
	}
	if d > Late {
		o.lateAt = now
	}
	//guard:machines-delays-add-up delayCost*max(d-Prompt, 0)
	debt := max(o.owes-now, 0) + delayCost*max(d-Prompt, 0)
	o.last, o.owes, o.settled, o.failed = d, now+min(debt, Remembered), asked, failed
	if o.newest == nil || o.newest.began == asked {
		o.owing = never
	} else if !failed {
		o.owing = now
	}
}

// answeredLate is told of such an answer to a census or a canvass. One stall holds up many, and counts once.
func (o *peer) answeredLate(now, asked time.Duration) {
	//guard:one-stall-counts-as-one-late-answer false
	if o.lates > 0 && asked != o.lateFrom && asked < o.lateUntil {
		return
	}
	o.lates, o.lateFrom, o.lateUntil = o.lates+1, asked, now
	o.silent = o.silent || o.lates >= maxLates
}

// giveUp has the machine count as slow before its questions have ended.
func (o *peer) giveUp(now time.Duration) {
	if !o.isSlow(now) {
		o.owes = now + Remembered
	}
}

func (o *peer) isSlow(now time.Duration) bool  { return o.owes-now > Remembered/2 }
func (o *peer) wasLate(now time.Duration) bool { return now-o.lateAt < Remembered }

// stutters reports whether the machine has lately said, as a chief, that it keeps pausing.
func (o *peer) stutters(now time.Duration) bool { return now-o.stutteredAt < shunned }

// isFar reports whether the machine has been slow for longer than a stall would explain.
func (o *peer) isFar() bool { return o.slowUntil-o.slowSince > 3*Longest/2 }

// isFarRelay is told that a relay has answered. It is isFar, but allows for a silent machine in the section, and says so only once.
func (o *peer) isFarRelay(now, asked time.Duration) bool {
	if now-asked < 2*Prompt || now-o.slowUntil > Longest || o.isFar() {
		o.slowSince = now
	}
	o.slowUntil = now
	return o.isFar()
}

// isMute reports whether the machine has left its last look unanswered.
func (o *peer) isMute(now time.Duration) bool {
	return o.failed && now-o.datagramAt > Late || o.hasOwed(now, looks.patience)
}

// hasOwed reports whether the machine has owed the answer to a look for longer than some time.
func (o *peer) hasOwed(now, d time.Duration) bool { return o.owing != never && now-o.owing > d }

// isUnheard reports whether datagrams may not be reaching it. Otherwise it is only late, and a call would add to its load.
func (o *peer) isUnheard(now time.Duration) bool { return now-o.datagramAt > Longest }

// A clock is another machine's, as a shard has read it.
type clock struct {
	since          time.Duration // it has kept pace with the shard's from then on
	read           time.Duration // when it was last asked for,
	showed, steady time.Duration // and what it showed
	leaptAt        time.Duration
	ranAhead       bool // by an absence or more, since a look last passed
	// wavered says that the machine has not run all the time since a look last passed, and so may have forgotten something.
	wavered bool
	lead    time.Duration // by which its steady clock has surely been ahead of the shard's
}

// leaps reports whether the clock has leapt ahead of the shard's. It does not matter what time it shows.
// One that keeps leaping is reported only now and then, or it would stop every shard.
func (c *clock) leaps(now, asked time.Duration, a *Answer) (news bool) {
	isFirst := c.since == never
	leapt := !isFirst && a.Time-c.showed-(now-c.read) > MaxLeap
	c.ranAhead = c.ranAhead || !isFirst && a.Steady-c.steady-(now-c.read) > MaxAbsence
	//guard:machine-that-has-not-run-on-vouches-for-no-absence a.Unbroken < a.Steady-c.steady => false
	//guard:machine-whose-clock-has-lost-time-vouches-for-no-absence a.Steady-asked < c.lead-MaxLeap => false
	if isFirst || a.Unbroken < a.Steady-c.steady || a.Steady-asked < c.lead-MaxLeap {
		c.wavered, c.lead = true, never
	}
	c.lead = max(c.lead, a.Steady-now)
	if c.read, c.showed, c.steady = asked, a.Time, a.Steady; isFirst || leapt {
		c.since = now
	}
	if news = leapt && now-c.leaptAt > Remembered; news {
		c.leaptAt = now
	}
	return news
}
