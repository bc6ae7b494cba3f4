package node

import (
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// After a move the old record may still be there, trusted and writable, and its shard may never answer again.
// It cannot be fenced, so its peers are:
//
//   - A node hears only peers that know the same placement as it does. It tells the others, or asks them.
//   - A record enters a placement together with a new term, and only if that placement has it.
//   - The new record rejoins, and so has a majority enter its placement before it promises anything.
//
// No majority is then left for the old one. See docs/internals/moves.md.

// displacedFor is how long a node whose record has been replaced waits to be given the new one.
const displacedFor = 2 * health.Absence

// A Destination is a node's new record, as its keeper has offered it. The fields are as in Config.
type Destination struct {
	Group       group.Group
	Incarnation store.Incarnation
	Shard       *health.Gauge
	Queue       *record.Queue
}

// Move has the node run another record, if that is younger than its own. A leader first hands over.
func (n *Node) Move(to Destination) {
	if to.Group.Record(n.cfg.Self).Born <= n.Report().Born || n.handingOver {
		return
	}
	n.destination = &to
	if n.cfg.Changed(); n.phase == joined {
		n.member.retire()
	} else {
		n.depart()
	}
}

// depart leaves the old record for the new. What the worker remembers of the old one goes along, as a saved tail.
func (n *Node) depart() {
	to := n.destination
	n.reached("a node leaves for its new record")
	n.drop()
	n.phase, n.life, n.destination = unstarted, n.cfg.Loop.Child(), nil
	n.had, n.restarted, n.rejoinAt = n.had.Elsewhere(), 0, 0
	n.cfg.Incarnation, n.cfg.Shard, n.cfg.Queue = to.Incarnation, to.Shard, to.Queue
	n.report.Born, n.incarnation, n.report.Trouble = to.Group.Record(n.cfg.Self).Born, 0, ""
	n.setGroup(to.Group.In(n.placement))
	if n.started {
		n.Start()
	}
}

func (n *Node) setGroup(g group.Group) {
	if n.cfg.Group, n.generation = g, g.Generation(); n.generation != 0 {
		n.placement = g.Placement()
	}
}

// replaced reports whether a placement has a younger record for the node than the one that it runs.
func (n *Node) replaced(p *group.Placement) bool {
	//guard:record-enters-no-placement-that-lacks-it false
	return p != nil && p[n.cfg.Self-1].Born > n.report.Born
}

// learn takes note of a placement, wherever it was found.
func (n *Node) learn(p *group.Placement) {
	if p.Generation() <= n.generation || n.phase == stopped {
		return
	}
	if n.phase == joined && !n.replaced(p) {
		n.reached("a member enters a placement")
		// This comes first, since whatever it still sends is of the old placement.
		//guard:placement-begins-with-new-term skip
		n.member.replica.AdvanceTerm(n.member.replica.Term + 1)
	}
	n.setGroup(n.cfg.Group.In(p))
	n.cfg.Changed()
	switch {
	case !n.started:
	case n.replaced(p):
		n.displace()
	case n.phase == rejoining:
		n.reclaim()
	case n.phase == joined:
		n.log.Place(n.placement)
		n.aim(n.access, n.recordAccess, n.member.job)
	}
}

// aim has the calls that begin from now on go to the records of the node's placement. Its own stays the one that it has claimed.
func (n *Node) aim(accesses ...*record.Access) {
	for _, a := range accesses {
		//guard:votes-and-reads-are-confirmed-in-present-placement skip
		a.Group = n.cfg.Group.With(a.Group.Record(a.Self))
	}
}

// enter brings a record that has just been read into the node's placement.
func (n *Node) enter() {
	n.aim(n.access)
	if head := n.log.Head(); head.Generation() < n.generation {
		//guard:placement-begins-with-new-term skip
		n.log.SetVote(head.Term+1, 0)
		n.log.Place(n.placement)
	}
}

// displace lets go of a record that has been replaced. The node's reports then tell its keeper, which may be behind with the news.
func (n *Node) displace() {
	if n.destination != nil {
		n.depart()
		return
	}
	n.reached("a node finds that its record has been replaced")
	n.drop()
	n.phase, n.life = displaced, n.cfg.Loop.Child()
	n.setTrouble("")
	n.life.After(displacedFor, func() {
		n.testify()
		n.stop()
	})
}

// sharesPlacement reports whether a peer knows the same placement. If not, each gets to hear the other's.
func (n *Node) sharesPlacement(m *mail.Peer) bool {
	if n.learn(m.Placement); m.Generation == n.generation {
		return true
	}
	// A new record keeps the news until it asks for a term, so that the two cost one election.
	p, hasNews := &n.peers[m.From], n.phase == joined
	if (hasNews || m.Generation > n.generation) && n.now() >= p.tellAgain {
		p.tellAgain = n.now() + health.Retry/2
		n.signal(m.From, mail.SignalPlacement)
	}
	//guard:node-hears-only-its-own-placement m.Generation < n.generation || n.phase == joined
	return false
}

// inherited is told that the log has been given what the old record held, and starts over once that is stored.
func (n *Node) inherited() {
	n.leave()
	n.phase = abandoning
}

// remember has a saved tail of the old record's stored beside the new one.
func (n *Node) remember(m wal.SavedTail) {
	n.had = m.Mark()
	n.reclaim()
}
