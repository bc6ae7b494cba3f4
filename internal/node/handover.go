package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/replica"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A handover is a leadership transfer (thesis 3.10) with one more step, so that it leaves
// no gap: the transferee loads the state while the leader still serves, and only then is
// told to stand for election.
type handover struct {
	leader      *leader
	tried       [group.MaxNodes + 1]bool
	transferee  group.Node
	transferred bool // the transferee has been told to stand; the leader takes no more work
	timer       *elasticTimer
}

// retire stops the node as soon as its group can do without it.
func (m *member) retire() {
	if m.retiring {
		return
	}
	m.retiring = true
	// A transferee's election might need this node's vote, and only a successor could store it.
	// A candidate stays to the end of its election, or the group would need another.
	//guard:retired-candidate-ends-its-election m.replica.Role != replica.Candidate => true
	//guard:retiring-leader-hands-over true
	if m.leader == nil && m.replica.Role != replica.Candidate || m.cfg.Group.Size() == 1 || m.stalled() {
		m.stop()
		return
	}
	newElasticTimer(m.job.Loop, m.stop).reset(func() time.Duration {
		if m.stalled() {
			return 0
		}
		//guard:retiring-leader-does-not-wait-long-for-heir 10 * health.Handover(m.StoreLatency())
		return health.Handover(m.StoreLatency())
	})
	if m.leader != nil && m.leader.handover == nil {
		m.leader.handOver()
	}
}

// GiveWay has the node pass on its leadership and stay as a follower. It reports whether
// there was any to pass on.
func (n *Node) GiveWay() bool {
	if n.phase != joined || n.member.leader == nil || n.member.leader.handover != nil {
		return false
	}
	n.reached("leader is slower than its crew")
	n.member.leader.handOver()
	return true
}

// Shed is GiveWay, if that would even out the work of the crew's workers.
func (n *Node) Shed() bool {
	if n.phase != joined || n.member.leader == nil || n.member.leader.handover != nil || n.member.demand <= idleWork {
		return false
	}
	h, load := handover{leader: n.member.leader}, n.cfg.Crew.Load
	// A group that is most of the work would only take that along, and then be passed on again.
	if to := h.best(h.candidates()); to == 0 || 2*load(to)+3*n.member.demand > load(n.cfg.Self) {
		return false
	}
	n.reached("leader has more work than its crew")
	n.member.leader.handOver()
	return true
}

func (l *leader) handOver() {
	h := &handover{leader: l}
	h.timer = newElasticTimer(l.job.Loop, h.choose)
	l.handover = h
	h.choose()
}

// transferred reports whether a follower has been told to stand.
func (l *leader) transferred() bool { return l.handover != nil && l.handover.transferred }

// choose asks the next follower to take over.
func (h *handover) choose() {
	l := h.leader
	h.transferee, h.transferred = h.best(h.candidates()), false
	l.schedule()
	switch {
	case h.transferee != 0:
		h.tried[h.transferee] = true
		l.node.send(h.transferee, mail.Peer{Signal: mail.SignalWarm, Load: l.member.demand})
		h.timer.reset(func() time.Duration { return health.Calls(health.LoadCalls, h.transfereeLatency()) + health.Doubt })
	case l.member.retiring:
		clear(h.tried[:])
		h.timer.reset(func() time.Duration { return health.Retry })
	default:
		l.node.reached("no heir")
		l.handover = nil
	}
}

// candidates lists the followers that could take over at once, and have not been asked.
func (h *handover) candidates() (candidates []group.Node) {
	l := h.leader
	for _, n := range l.node.cfg.Group.Nodes() {
		p := &l.node.peers[n]
		if n == l.node.cfg.Self || h.tried[n] || !p.heardSince(l.now()-health.Silence) || !l.replica.Replicating(n) {
			continue
		}
		if !p.stalled && !l.node.cfg.Crew.Slow(n) {
			candidates = append(candidates, n)
		}
	}
	// A leader fetches its state from its own shard, so a slow one is a last resort.
	fastest := store.Timeout
	for _, n := range candidates {
		fastest = min(fastest, l.node.peers[n].latency)
	}
	return slices.DeleteFunc(candidates, func(n group.Node) bool { return health.Slower(l.node.peers[n].latency, fastest, slowShard) })
}

// heir returns the candidate that has stored the most of the log, or 0. Among equals it is the first in the group's ring.
func (l *leader) heir() (heir group.Node) {
	candidates, next, self := (&handover{leader: l}).candidates(), l.member.election.next, l.node.cfg.Self
	for n := next(self); n != self; n = next(n) {
		if slices.Contains(candidates, n) && (heir == 0 || l.replica.Match(n) > l.replica.Match(heir)) {
			heir = n
		}
	}
	return heir
}

// best returns the candidate whose worker has the least to lead, so that no one core does
// all the leading for a crew. Among equals it is the one with the longest life ahead, so that
// leadership moves as seldom as it can, and one that is about to retire itself does not count.
func (h *handover) best(candidates []group.Node) group.Node {
	l := h.leader
	if len(candidates) == 0 {
		return 0
	}
	life := func(n group.Node) time.Duration { return l.node.peers[n].deadline - l.now() }
	slices.SortStableFunc(candidates, func(a, b group.Node) int { return cmp.Compare(life(b), life(a)) })
	best := candidates[0]
	for _, n := range candidates[1:] {
		if life(n) > life(candidates[0])/3 && l.node.cfg.Crew.Load(n) < l.node.cfg.Crew.Load(best) {
			best = n
		}
	}
	return best
}

// transfereeLatency returns the latency of the transferee's shard, as long as it is worth waiting for.
// One that stands keeps saying so, unless its shard has fallen silent. The group serves nobody meanwhile.
func (h *handover) transfereeLatency() time.Duration {
	l := h.leader
	if p := &l.node.peers[h.transferee]; !p.gone && !p.stalled && (!h.transferred || p.heardSince(l.now()-electionWait-l.node.cfg.Crew.Delay())) {
		return p.latency
	}
	return 0
}

func (h *handover) warmed(from group.Node) {
	if l := h.leader; from == h.transferee && !h.transferred {
		l.node.reached("handed over")
		h.transferred = true
		l.replica.TransferLeader(h.transferee)
		h.timer.reset(func() time.Duration { return health.Calls(health.ElectionCalls, h.transfereeLatency()) })
	}
}

// warm loads the state on the leader's word, and says when it is done or has had its time.
func (m *member) warm(from group.Node) {
	if from != m.replica.Leader || !m.electable() {
		return
	}
	a := m.openApplier()
	var limit *loop.Timer
	warmed := func() {
		limit.Stop()
		a.warmed = nil
		if !a.broken {
			m.signal(from, mail.SignalWarmed)
		}
	}
	limit, a.warmed = m.job.Loop.After(health.Calls(health.LoadCalls, m.cfg.Shard.Typical()), warmed), warmed
	a.advance()
}
