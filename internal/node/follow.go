package node

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/mail"
	"github.com/ferrybook/mayfly/internal/snapshot"
)

// maxFollowerTail bounds the log of a follower whose copies lag, so that the
// whole of it always fits one store write.
const maxFollowerTail = 3 << 20

// A copier keeps a follower's snapshot the same as its leader's. That is both
// how its log is trimmed and how it catches up from far behind.
type copier struct {
	member *member
	leader snapshot.Root // as last announced
	cancel func()        // while copying
	failed snapshot.Root // not tried again until a heartbeat brings it
}

func (c *copier) behind(root snapshot.Root) bool {
	own := c.member.log.Head().Root
	return root != own && root.Position >= own.Position
}

// caughtUp reports whether no table on the shelf is part of an unfinished copy.
func (c *copier) caughtUp() bool {
	m := c.member
	return m.replica.Leader != 0 && c.leader.Position <= m.replica.Commit
}

// swamped reports whether the node should take no more entries for now.
func (c *copier) swamped(leader snapshot.Root) bool {
	m := c.member
	return m.logStalled() || m.log.Tail() > maxFollowerTail && leader.Position > m.log.Head().Root.Position
}

// follow takes note of the root in an append or a heartbeat from the leader.
func (c *copier) follow(p *mail.Peer) {
	m := c.member
	c.leader = p.Root
	if p.Raft.GetType() == raftpb.MsgHeartbeat {
		c.failed = snapshot.Root{}
		if own := m.log.Head().Root; p.Raft.GetCommit() < p.Root.Position && p.Root.Position <= own.Position {
			// The leader may have trimmed all that it could probe with. Say again
			// how far this node has come.
			m.replica.Install(own)
		}
	}
	c.start()
}

func (c *copier) start() {
	m, root := c.member, c.leader
	// An open state rests on the node's own root, and may be about to extend it.
	if c.cancel != nil || m.applier != nil || m.replica.Leader == 0 || root == c.failed || !c.behind(root) {
		return
	}
	c.cancel = m.shelf.Copy(root, m.replica.Leader, func(err error) {
		c.cancel, c.failed = nil, root
		if err != nil {
			m.reached("copy failed")
		} else {
			if root.Position > m.log.Head().Last {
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
	c.cancel, c.leader = nil, snapshot.Root{}
}
