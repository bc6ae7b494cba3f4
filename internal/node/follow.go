package node

import (
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// These bound the log of a follower whose copies lag. A majority that is so far behind
// slows the leader down to the pace of their copies.
const (
	maxFollowerTail = wal.MaxTail // bytes of log
	// maxReplayWeight is in bytes of state, which the node would have to work out and store
	// again before it could serve as leader.
	maxReplayWeight = 32 << 20
)

// A copier keeps a follower's snapshot the same as its leader's. That is both
// how its log is trimmed and how it catches up from far behind.
type copier struct {
	member     *member
	leaderRoot state.Root // as last announced
	cancel     func()     // while copying
	failed     state.Root // not tried again until a heartbeat brings it
	tail       tailWeight
}

func (c *copier) behind(root state.Root) bool {
	own := c.member.log.Head().Root
	return root != own && root.LogIndex >= own.LogIndex
}

// caughtUp reports whether none of the node's tables is part of an unfinished copy.
func (c *copier) caughtUp() bool {
	m := c.member
	return m.replica.Leader != 0 && c.leaderRoot.LogIndex <= m.replica.Commit
}

// tooFarBehind reports whether the node should take no more entries for now.
func (c *copier) tooFarBehind(leaderRoot state.Root) bool {
	m := c.member
	if m.stalled() && m.storeOwed() >= health.Absence { // after a short stall, what was dropped would all be sent again
		return true
	}
	lagging := leaderRoot.LogIndex > m.log.Head().Root.LogIndex
	return lagging && (m.log.Tail() > maxFollowerTail || c.tail.weigh(m.log) > maxReplayWeight)
}

// A tailWeight adds up the weights of the entries that a log's snapshot lacks. It looks at each
// entry once for each root. One that is overwritten meanwhile keeps its first weight, which
// is near enough.
type tailWeight struct {
	root, last uint64 // log indexes
	weight     int
}

func (s *tailWeight) weigh(log *wal.Log) int {
	head := log.Head()
	if s.root != head.Root.LogIndex {
		*s = tailWeight{root: head.Root.LogIndex, last: head.Root.LogIndex}
	}
	for s.last < head.Last {
		s.last++
		s.weight += state.PeekBatch(log.Entry(s.last).Data).Weight
	}
	return s.weight
}

// follow takes note of the root in an append or a heartbeat from the leader.
func (c *copier) follow(p *mail.Peer) {
	m := c.member
	c.leaderRoot = p.Root
	c.tail.weigh(m.log) // while the new entries are in the processor's cache
	if p.Raft.Type == mail.MsgHeartbeat {
		c.failed = state.Root{}
		if own := m.log.Head().Root; p.Raft.Commit < p.Root.LogIndex && p.Root.LogIndex <= own.LogIndex {
			// The leader may have trimmed all that it could probe with. Say again
			// how far this node has come.
			m.replica.Install(own)
		}
	}
	c.start()
}

func (c *copier) start() {
	m, root := c.member, c.leaderRoot
	// An open state rests on the node's own root, and may be about to extend it.
	if c.cancel != nil || m.applier != nil || m.replica.Leader == 0 || root == c.failed || !c.behind(root) {
		return
	}
	c.cancel = m.tables.Copy(root, m.replica.Leader, func(err error) {
		c.cancel, c.failed = nil, root
		if err != nil {
			m.reached("copy failed")
		} else {
			if root.LogIndex > m.log.Head().Last {
				m.reached("caught up by snapshot")
			}
			m.replica.Install(root)
		}
		c.start()
	})
}

func (c *copier) stop() {
	if c.cancel != nil {
		c.cancel()
	}
	c.cancel, c.leaderRoot = nil, state.Root{}
}
