package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

const (
	warmLimit     = 400 * time.Millisecond // a transferee takes over after this, warm or not
	warmCalls     = 4                      // or after this many calls of a slow store
	transferSlack = 250 * time.Millisecond // for the mail to the transferee and back
	retireWait    = 2 * time.Second        // a worker that must go does, whether or not anyone takes over
	slowShard     = 50 * time.Millisecond  // the least latency that counts against a transferee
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
	if m.leader == nil || m.cfg.Group.Size() == 1 || m.cutOff() {
		m.stop()
		return
	}
	newElasticTimer(m.job.Loop, m.stop).reset(func() time.Duration {
		if m.cutOff() {
			return 0
		}
		return retireWait + HandoverCalls*m.StoreLatency()
	})
	if m.handover == nil {
		m.leader.handOver()
	}
}

func (l *leader) handOver() {
	h := &handover{leader: l}
	h.timer = newElasticTimer(l.job.Loop, h.choose)
	l.handover = h
	h.choose()
}

// choose asks the next follower to take over.
func (h *handover) choose() {
	l := h.leader
	h.transferee, h.transferred = h.best(h.candidates()), false
	l.schedule()
	switch {
	case h.transferee != 0:
		h.tried[h.transferee] = true
		l.signal(h.transferee, mail.SignalWarm)
		h.timer.reset(func() time.Duration { return stretch(warmLimit, warmCalls, h.transfereeLatency()) + transferSlack })
	case l.retiring:
		clear(h.tried[:])
		h.timer.reset(func() time.Duration { return resendAfter })
	default:
		l.reached("no heir")
		l.handover = nil
	}
}

// candidates lists the followers that could take over at once, and have not been asked.
func (h *handover) candidates() (candidates []group.Node) {
	l := h.leader
	for _, n := range l.cfg.Group.Nodes() {
		p := l.peers[n]
		if n == l.cfg.Self || h.tried[n] || p.heard == 0 || l.now()-p.heard > silence || !l.replica.Replicating(n) {
			continue
		}
		if p.stalled || stallCalls*p.latency > 2*l.commitLimit() {
			continue // its shard is so much slower than the rest that it would soon hand over too
		}
		candidates = append(candidates, n)
	}
	// A leader fetches its state from its own shard, so a slow one is a last resort.
	fastest := store.Timeout
	for _, n := range candidates {
		fastest = min(fastest, l.peers[n].latency)
	}
	return slices.DeleteFunc(candidates, func(n group.Node) bool { return slower(l.peers[n].latency, fastest) })
}

// best returns the candidate whose worker leads the fewest groups, so that no one core does
// all the leading for a crew. Among equals it is the one with the longest life ahead, so that
// leadership moves as seldom as it can, and one that is about to retire itself does not count.
func (h *handover) best(candidates []group.Node) group.Node {
	l := h.leader
	if len(candidates) == 0 {
		return 0
	}
	life := func(n group.Node) time.Duration { return l.peers[n].deadline - l.now() }
	slices.SortStableFunc(candidates, func(a, b group.Node) int { return cmp.Compare(life(b), life(a)) })
	best := candidates[0]
	for _, n := range candidates[1:] {
		if life(n) > life(candidates[0])/3 && l.cfg.Leaders[n] < l.cfg.Leaders[best] {
			best = n
		}
	}
	return best
}

// transfereeLatency returns the latency of the transferee's shard, as long as it is worth waiting for.
func (h *handover) transfereeLatency() time.Duration {
	if p := &h.leader.peers[h.transferee]; !p.gone && !p.stalled {
		return p.latency
	}
	return 0
}

func (h *handover) warmed(from group.Node) {
	if l := h.leader; from == h.transferee && !h.transferred {
		l.reached("handed over")
		h.transferred = true
		l.replica.TransferLeader(h.transferee)
		h.timer.reset(func() time.Duration { return stretch(electionWait, preVoteCalls, h.transfereeLatency()) })
	}
}

// warm loads the state on the leader's word, and says when it is done.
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
	limit, a.warmed = m.job.Loop.After(stretch(warmLimit, warmCalls, m.latency.Typical()), warmed), warmed
	a.advance()
}
