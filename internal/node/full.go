package node

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A shard's answers say when its disk is low. While a group has no majority without such disks, its leader takes only
// the commands that make room. So the disks keep what is left for snapshots and elections, and do not become full.
//
// They may all the same, as when another program fills them. A full disk takes terms and ticks, and nothing longer. If most of
// a group's are so, a write can never be committed, and every read would wait behind it. So its leader steps down, those
// nodes drop what they could not store, and one of them is elected. It turns writes away until there is room.
//
// None of this bears on safety: a node may start over from its record at any time.

// shardsRoom returns what the node's shard has said last. The catalog heeds no such word: it is small, and every remedy needs it.
func (n *Node) shardsRoom() store.Room {
	if n.cfg.Rooms == nil || n.cfg.Group.IsCatalog() {
		return store.Ample
	}
	return n.cfg.Rooms.Room(n.cfg.Group.Shard(n.cfg.Self))
}

func (n *Node) isFull() bool { return n.diskFull || n.room == store.Full }

// noticeLowDisk does not wait for a tick, in which a flood would use up all that is below the mark.
func (n *Node) noticeLowDisk() {
	//guard:low-disk-is-told-with-the-next-mail false
	if n.room == store.Ample {
		n.room = n.shardsRoom()
	}
}

// heedRoom follows each tick.
func (m *member) heedRoom() {
	if room := m.shardsRoom(); room != m.room {
		m.room = room
		m.tellOfRoom()
	}
	if m.room != store.Ample {
		m.job.TryWrite(store.Batch{}, func(error) {}) // or an idle worker would never hear that there is room again
	}
}

// probeRoom follows each tick. It asks the shard, once that has refused the log and until it has room again.
func (m *member) probeRoom() {
	if !m.diskFull && (!m.log.Refused() || m.log.Stalled() < health.Doubt) {
		return
	}
	m.job.TryWrite(store.Batch{}, func(err error) {
		if err != nil {
			m.setFull(false) // it is down
			return
		}
		asked := m.now()
		m.job.TryWrite(store.Batch{Puts: []store.Item{wal.RoomProbe(m.job.Claim.Partition)}}, func(err error) {
			m.setFull(err != nil && m.now()-asked < health.Stall)
			m.checkRoom()
		})
	})
}

func (m *member) setFull(full bool) {
	if m.diskFull != full {
		m.diskFull = full
		m.tellOfRoom()
	}
}

func (m *member) tellOfRoom() {
	if m.leader == nil && m.replica.Leader != 0 {
		m.signal(m.replica.Leader, mail.SignalPing) // which carries the news
	}
}

// countRoom returns how many of the group's nodes are low, counting those that are full, how many are full,
// and how many others store nothing, as far as is known. It counts none of those while all have ample.
func (l *leader) countRoom() (low, full, absent int) {
	n := l.node
	if n.noticeLowDisk(); n.isFull() {
		full++
	}
	if n.isFull() || n.room == store.Low {
		low++
	}
	if n.anyScant {
		n.anyScant = slices.ContainsFunc(n.peers[:], func(p peer) bool { return p.low || p.full })
	}
	if low == 0 && !n.anyScant {
		return 0, 0, 0
	}
	for _, other := range n.cfg.Group.Nodes() {
		switch p := &n.peers[other]; {
		case other == n.cfg.Self:
		case p.news == 0 || p.news < l.now()-health.Silence: // and not one that has only just gone, as at each handover
			absent++
		case p.full:
			low, full = low+1, full+1
		case p.stalled:
			absent++
		case p.low:
			low++
		}
	}
	return low, full, absent
}

// lacksRoom reports whether there is no majority without the shards that are full.
func (l *leader) lacksRoom() bool {
	_, full, absent := l.countRoom()
	//guard:full-shards-beside-a-dead-one-turn-writes-away full+absent => full+0*absent
	return full > 0 && full+absent >= l.node.cfg.Group.Quorum()
}

// savesRoom reports whether there is none without those that are low.
func (l *leader) savesRoom() bool {
	low, _, absent := l.countRoom()
	return low > 0 && low+absent >= l.node.cfg.Group.Quorum()
}

// refusal returns the verdict on a call that is Overloaded. Low disks last, and so are named if they are the cause.
// A node that is absent may soon be back.
func (l *leader) refusal(o state.Outcome) mail.Verdict {
	if low, _, _ := l.countRoom(); string(o.Answer) == rsm.NoRoomReason && low >= l.node.cfg.Group.Quorum() {
		return mail.NoRoom
	}
	return mail.Busy
}

// isMostlyFull reports whether a majority is full. Only those can elect a leader that lacks what they have refused.
func (l *leader) isMostlyFull() bool {
	_, full, _ := l.countRoom()
	return full >= l.node.cfg.Group.Quorum()
}

// checkRoom has a leader end a term whose last commands cannot be committed. If the disks refuse even a tick, an election would not help.
func (m *member) checkRoom() {
	l := m.leader
	if l == nil || l.commitOwed() < health.Stall || !l.isMostlyFull() || !l.hasUncommittedCommands() {
		return
	}
	m.reached("a majority has no room for the leader's entries")
	for _, n := range m.cfg.Group.Nodes() {
		if n != m.cfg.Self {
			m.send(n, mail.Peer{Signal: mail.SignalNoRoom, Term: l.term})
		}
	}
	l.resign()
	m.dropRefused()
}

func (l *leader) hasUncommittedCommands() bool {
	for i := max(l.replica.Commit+1, l.log.First()); i <= l.log.Head().Last; i++ {
		if len(l.applier.batch(i).Commands) > 0 {
			return true
		}
	}
	return false
}

// dropRefused has a node whose disk is full start over from its record. Any other has stored
// those entries, and would propose them again, so it leaves the election to the rest.
func (m *member) dropRefused() {
	if m.isFull() || m.log.Refused() {
		m.diskFull = true // until its next probe
		m.reclaim()
	} else {
		m.abstainsUntil = m.now() + health.Absence
	}
}
