package witness

import (
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

const (
	// slowFor is how long a machine is remembered to have been late, or its clock to have leapt.
	slowFor = 10 * time.Second
	// delayCost limits how much of the time one machine can hold up every shard: a twentieth.
	delayCost = 20
	// maxLeap is how far another clock may move ahead of the shard's between two readings.
	maxLeap = 250 * time.Millisecond
)

// An other is what a lookout has learnt of another machine.
type other struct {
	topology.Machine
	isSeed     bool
	open       []*question // oldest first
	sent       time.Time   // when the last of those was
	resent     bool
	quietSince time.Time // when it began to owe a datagram
	answered   time.Time // when it last sent one
	tried      time.Time // when it was last called
	calls      int       // that have got through since its last datagram
	served     int       // those of them that were not refused

	last                 time.Duration // that its last question took
	slowSince, slowUntil time.Time     // between which every answer has been slow
	failed               bool          // its last question did
	owes                 time.Time     // when its delays will have been made up for
	lateAt               time.Time     // when it last took longer than mutePatience

	since   time.Time // its clock has kept pace with the shard's from then on
	read    time.Time // when it was last asked for that clock,
	showed  time.Time // and what that showed
	leaptAt time.Time

	steady   time.Time // what its steady clock showed
	ranAhead bool      // by an absence or more, since a look last passed
}

// took is told how long a question took. A machine that always just meets its deadline
// must count as slow, as must one that is prompt between its pauses. So delays add up.
func (o *other) took(d time.Duration) {
	now := time.Now()
	if o.slowUntil = now; d < slowPatience || o.last < slowPatience {
		o.slowSince = now
	}
	if o.last = d; d > mutePatience {
		o.lateAt = now
	}
	//guard:machines-delays-add-up delayCost*max(d-slowPatience, 0)
	debt := max(o.owes.Sub(now), 0) + delayCost*max(d-slowPatience, 0)
	o.owes = now.Add(min(debt, slowFor))
}

// giveUp has the machine count as slow before its questions have ended.
func (o *other) giveUp() {
	if !o.isSlow() {
		o.owes = time.Now().Add(slowFor)
	}
}

func (o *other) isSlow() bool { return time.Until(o.owes) > slowFor/2 }

func (o *other) wasLate() bool { return time.Since(o.lateAt) < slowFor }

// isFar reports whether the machine has been slow for longer than a stall would explain.
func (o *other) isFar() bool { return o != nil && o.slowUntil.Sub(o.slowSince) > 3*CountEvery/2 }

// isMute reports whether the machine has left its last question unanswered. The shard's own, which is nil, is asked none.
func (o *other) isMute(now time.Time) bool {
	return o != nil && (o.failed && now.Sub(o.answered) > mutePatience || len(o.open) > 0 && now.Sub(o.quietSince) > lookPatience)
}

// leaps is told what its clock showed, and reports whether that has leapt ahead of the shard's. It does not matter what
// time it shows. A clock that keeps leaping is reported only now and then, or it would stop every shard.
func (o *other) leaps(asked, showed time.Time) (news bool) {
	now, isFirst := time.Now(), o.since.IsZero()
	leapt := !isFirst && showed.Sub(o.showed)-now.Sub(o.read) > maxLeap
	o.read, o.showed = asked, showed
	if isFirst || leapt {
		o.since = now
	}
	if news = leapt && time.Since(o.leaptAt) > slowFor; news {
		o.leaptAt = now
	}
	return news
}
