package node

import "time"

const (
	// maxLead is by how many milliseconds logged time may be ahead of the group's clocks, and
	// wait for them. A minority of wrong clocks cannot part the two by so much.
	maxLead = 5000
	// Beyond that it runs on, slower than they do by one part in slew, until they have caught up.
	slew = 100
	// leadTick is how often an idle group logs the time meanwhile. A leader on another machine can only go
	// on from the last entry, so with no entries a hold could outlast one leader after another.
	leadTick = 10 * time.Second
)

// The simulator is told when the time rests on so few clocks that it may be wrong.
const (
	PathOneClock  = "one machine tells the time"
	PathTwoClocks = "two machines tell the time"
)

// loggedTime returns the time to log, if it is known. It is the group's time, unless a wrong clock
// has left the log far ahead of that. To wait for the clocks then would keep every hold until
// they had caught up, so logged time runs on by the monotonic clock.
func (l *leader) loggedTime() (int64, bool) {
	t, known := l.node.clock.now(l.began)
	if !known {
		return 0, false
	}
	l.traceClocks()
	at := l.applier.state.At()
	//guard:logged-time-that-is-far-ahead-runs-on at-t > maxLead => false
	if l.ahead = at-t > maxLead; !l.ahead {
		l.lead = reading{}
		return t, true
	}
	if l.applier.state.LogIndex() < l.termStart { // there may be later stamps
		return at, true
	}
	if at > l.runOn() {
		//guard:logged-time-that-is-ahead-runs-on-between-leaders l.sinceStamp() => 0
		l.lead = reading{wall: at, heard: l.now() - l.sinceStamp()}
	}
	return l.runOn(), true
}

func (l *leader) runOn() int64 {
	passed := (l.now() - l.lead.heard).Milliseconds()
	return l.lead.wall + passed - passed/slew
}

// keepTimeLogged follows each tick.
func (l *leader) keepTimeLogged() {
	if l.ahead && l.now()-l.last >= leadTick {
		l.logTick()
	}
}

func (l *leader) traceClocks() {
	if l.node.cfg.Trace == nil {
		return
	}
	switch l.node.clock.machines(l.now()) {
	case 1:
		l.node.reached(PathOneClock)
	case 2:
		l.node.reached(PathTwoClocks)
	}
}
