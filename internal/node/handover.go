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
	warmLimit  = 400 * time.Millisecond // an heir takes over after this, warm or not
	warmCalls  = 4                      // or after this many calls of a slow store
	heirSlack  = 250 * time.Millisecond // for the mail to the heir and back
	retireWait = 2 * time.Second        // a worker that must go does, heir or no heir
	slowShard  = 50 * time.Millisecond  // the least latency that counts against an heir
)

// A handover passes leadership on without a gap: the heir loads the state while
// the leader still serves, and only then stands for election.
type handover struct {
	r      *reign
	tried  [group.MaxNodes + 1]bool
	heir   group.Node
	handed bool // the heir has been told to stand; the leader takes no more work
	timer  *elasticTimer
}

// retire stops the node as soon as its group can do without it.
func (m *member) retire() {
	if m.retiring {
		return
	}
	m.retiring = true
	// An heir's election might need this node's vote, and only a successor could store it.
	if m.reign == nil || m.cfg.Group.Size() == 1 || m.cutOff() {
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
		m.reign.handOver()
	}
}

func (r *reign) handOver() {
	h := &handover{r: r}
	h.timer = newElasticTimer(r.job.Loop, h.choose)
	r.handover = h
	h.choose()
}

// choose asks the next follower to take over.
func (h *handover) choose() {
	r := h.r
	h.heir, h.handed = h.best(h.candidates()), false
	r.schedule()
	switch {
	case h.heir != 0:
		h.tried[h.heir] = true
		r.signal(h.heir, mail.SignalWarm)
		h.timer.reset(func() time.Duration { return stretch(warmLimit, warmCalls, h.heirLatency()) + heirSlack })
	case r.retiring:
		clear(h.tried[:])
		h.timer.reset(func() time.Duration { return resendAfter })
	default:
		r.reached("no heir")
		r.handover = nil
	}
}

// candidates lists the followers that could take over at once, and have not been asked.
func (h *handover) candidates() (candidates []group.Node) {
	r := h.r
	for _, n := range r.cfg.Group.Nodes() {
		p := r.peers[n]
		if n == r.cfg.Self || h.tried[n] || p.heard == 0 || r.now()-p.heard > silence || !r.replica.Keeping(n) {
			continue
		}
		if p.stalled || stallCalls*p.latency > 2*r.commitLimit() {
			continue // its shard is so much slower than the rest that it would soon hand over too
		}
		candidates = append(candidates, n)
	}
	// A leader fetches its state from its own shard, so a slow one is a last resort.
	fastest := store.Timeout
	for _, n := range candidates {
		fastest = min(fastest, r.peers[n].latency)
	}
	return slices.DeleteFunc(candidates, func(n group.Node) bool { return slower(r.peers[n].latency, fastest) })
}

// best returns the candidate whose worker leads the fewest groups, so that no one core does
// all the leading for a crew. Among equals it is the one with the longest life ahead, so that
// leadership moves as seldom as it can, and one that is about to retire itself does not count.
func (h *handover) best(candidates []group.Node) group.Node {
	r := h.r
	if len(candidates) == 0 {
		return 0
	}
	life := func(n group.Node) time.Duration { return r.peers[n].deadline - r.now() }
	slices.SortStableFunc(candidates, func(a, b group.Node) int { return cmp.Compare(life(b), life(a)) })
	best := candidates[0]
	for _, n := range candidates[1:] {
		if life(n) > life(candidates[0])/3 && r.cfg.Leaders[n] < r.cfg.Leaders[best] {
			best = n
		}
	}
	return best
}

// heirLatency returns the latency of the heir's shard, as long as it is worth waiting for.
func (h *handover) heirLatency() time.Duration {
	if p := &h.r.peers[h.heir]; !p.gone && !p.stalled {
		return p.latency
	}
	return 0
}

func (h *handover) warmed(from group.Node) {
	if r := h.r; from == h.heir && !h.handed {
		r.reached("handed over")
		h.handed = true
		r.replica.HandTo(h.heir)
		h.timer.reset(func() time.Duration { return stretch(electionWait, preVoteCalls, h.heirLatency()) })
	}
}

// warm loads the state on the leader's word, and says when it is done.
func (m *member) warm(leader group.Node) {
	if leader != m.replica.Leader || !m.electable() {
		return
	}
	a := m.openApplier()
	var limit *loop.Timer
	warmed := func() {
		limit.Stop()
		a.warmed = nil
		if !a.broken {
			m.signal(leader, mail.SignalWarmed)
		}
	}
	limit, a.warmed = m.job.Loop.After(stretch(warmLimit, warmCalls, m.latency.Typical()), warmed), warmed
	a.advance()
}
