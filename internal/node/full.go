package node

import (
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A disk that is nearly full takes terms and ticks, and nothing longer. If most of a group's are so, a write can never be
// committed, and every read would wait behind it. So its leader steps down, those nodes drop what they could not store, and
// one of them is elected. It turns writes away until there is room.
//
// None of this bears on safety: a node may start over from its record at any time.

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
	if m.diskFull == full {
		return
	}
	if m.diskFull = full; m.leader == nil && m.replica.Leader != 0 {
		m.signal(m.replica.Leader, mail.SignalPing) // which carries the news
	}
}

// lacksRoom reports whether a majority of the shards is full.
func (l *leader) lacksRoom() bool {
	full := 0
	if l.node.diskFull {
		full++
	}
	for i := range l.node.peers {
		if p := &l.node.peers[i]; p.full && p.heardSince(l.now()-health.Silence) {
			full++
		}
	}
	return full >= l.node.cfg.Group.Quorum()
}

// checkRoom has a leader end a term whose last commands cannot be committed. If the disks refuse even a tick, an election would not help.
func (m *member) checkRoom() {
	l := m.leader
	if l == nil || l.commitOwed() < health.Stall || !l.lacksRoom() || !l.hasUncommittedCommands() {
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
	if m.diskFull || m.log.Refused() {
		m.diskFull = true // until its next probe
		m.reclaim()
	} else {
		m.abstainsUntil = m.now() + health.Absence
	}
}
