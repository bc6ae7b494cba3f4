package node

import "github.com/ferrybook/mayfly/internal/health"

// A window bounds the bytes of the writes that a leader has logged, and not yet committed.
//
// After an outage every group has a backlog. If each logged all of its own at once, the crew's links would be seconds behind,
// the nodes would look stalled, and their groups would change leaders in place of answering. So each begins with an
// even share of a link, which doubles for as long as that is too little, commits are prompt and the link has room.
// See journal/bugs/a403-a-backlog-is-logged-at-once.md.
//
// None of this bears on safety.
type window struct {
	logged  int
	widened int
}

// windowRoom returns how many more bytes may be logged. Any room at all takes a write.
func (l *leader) windowRoom() int {
	share := l.job.Scheduler.Carries(health.Doubt) / l.node.cfg.Siblings()
	return min(max(share, 1), maxBacklog) + l.window.widened - l.window.logged
}

// leaveWindow is told of each entry that is committed.
func (l *leader) leaveWindow(e *execution) {
	w, held := &l.window, len(l.next) > 0 && l.windowRoom() <= 0
	w.logged -= e.bytes
	if l.now()-e.proposed > max(health.Doubt, health.Threshold(l.node.cfg.Shard.Typical())) {
		w.widened /= 2
	} else if held && l.job.Scheduler.Spare() {
		w.widened += e.bytes
	}
	if held {
		l.schedule()
	}
}
