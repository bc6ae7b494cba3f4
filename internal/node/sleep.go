package node

import (
	"cmp"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A group falls asleep when its keeper has all its nodes leave. They agree on nothing, and may as well have been killed,
// so nothing here bears on safety. They only say beforehand what work is left, and clear up as they go.

// atOnce is the Due of a node that is at work.
const atOnce = time.Millisecond

// FallAsleep is MakeRoom for a node that will have no successor for long. So it first deletes its garbage.
func (n *Node) FallAsleep(note wal.Bedtime) {
	if n.phase != joined {
		n.MakeRoom()
		return
	}
	n.makingRoom, n.tidyUntil = true, n.now()+health.Absence
	leave := func() {
		if n.tidyUntil = 0; n.makingRoom {
			n.MakeRoom()
		}
	}
	n.reached("a node falls asleep")
	n.access.TryWrite(store.Batch{Puts: []store.Item{note.Item(n.access.Claim.Partition)}}, func(error) {
		if m := n.member; m != nil && n.log.Head().Root.LogIndex != 0 && (m.leader != nil || m.copier.caughtUp()) {
			//guard:node-deletes-its-garbage-before-it-sleeps n.tables.TidyNow(leave) => leave()
			n.tables.TidyNow(leave)
		} else {
			leave()
		}
	})
}

// StayAwake takes back FallAsleep or MakeRoom.
func (n *Node) StayAwake() { n.makingRoom = false }

// Stint returns what the node adds to its report in a dynamic crew, but for Moves.
func (n *Node) Stint() mail.Stint {
	s := mail.Stint{Leaving: n.makingRoom, Calls: n.calls}
	m := n.member
	if m == nil {
		return s
	}
	root := m.log.Head().Root
	s.Covered, s.Snapshot = root.LogIndex, uint32(root.Manifest.Maker)+root.Manifest.Serial
	if m.leader != nil {
		clock, known := n.clock.now(m.leader.began)
		if s.Due = m.leader.due(); !known {
			s.Due = atOnce
		} else if s.Due > atOnce {
			s.Clock, s.Watchful = clock, m.leader.doubtIsLogged() && m.leader.applier.state.Timeline().Awaited > clock
		}
		s.Waited, s.Awaits = m.leader.waited()
	}
	return s
}

// waited returns for how long the leader has only waited for its messages, and the group that has been silent for longest, if any has been asked.
// Calls that it holds or refuses meanwhile are no work, however often they are repeated. Nor are polls and retries.
func (l *leader) waited() (_ time.Duration, awaits string) {
	b := l.outbox
	if b == nil || !b.loaded || b.state.Outbox().Rows == 0 || b.state.Busy() ||
		len(b.settling) > 0 || l.requests.len() > len(b.held)+l.polls || len(l.applier.uncommitted) > 0 {
		return 0, ""
	}
	since, first := max(l.began, l.used), time.Duration(0)
	for name, to := range b.peers {
		if to.asked != 0 && (awaits == "" || cmp.Or(cmp.Compare(to.asked, first), cmp.Compare(name, awaits)) < 0) {
			awaits, first = name, to.asked
		}
		since = max(since, to.asked)
	}
	return l.now() - since, awaits
}

// due returns how long the group can do without a leader if nobody calls it, or 0 for ever.
func (l *leader) due() time.Duration {
	s := l.applier.state
	now, known := l.loggedTime()
	if !known || !l.replayed || s.Busy() || l.requests.len() > 0 || len(l.applier.uncommitted) > 0 {
		return atOnce
	}
	//guard:sender-stays-awake false
	if box := s.Outbox(); box.Rows > 0 || box.Alarms > 0 && l.outbox == nil || s.OwesEra() {
		return atOnce
	}
	//guard:group-stays-awake-where-sleep-would-stop-its-time false
	if l.ahead && l.mustCountTime() {
		return atOnce
	}
	due := s.WorkDue()
	// Only an anchor would show, after a reboot, that the deadlines of a lone machine or of a doubted stamp have passed.
	if line := s.Timeline(); (l.needsAnchors() || l.doubtIsLogged()) && max(s.At(), line.Anchor.Time) < line.Awaited && (due == 0 || line.Awaited < due) {
		due = line.Awaited
	}
	if due == 0 {
		return 0
	}
	const longest = 365 * 24 * time.Hour
	return time.Duration(min(max(due-now, 1), longest.Milliseconds())) * time.Millisecond
}

// mustCountTime reports whether a group must stay awake while its logged time is ahead. In sleep that
// stands still, unless the next leader is under the boot of the last anchor.
func (l *leader) mustCountTime() bool {
	s := l.applier.state
	if l.needsAnchors() {
		return s.Timeline().Anchor.Boot != l.node.cfg.Boot.ID
	}
	return s.At() < s.Timeline().Awaited || s.Due() != 0
}
