package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/mail"
)

const (
	warmLimit  = 400 * time.Millisecond // an heir takes over after this, warm or not
	heirWait   = warmLimit + 250*time.Millisecond
	retireWait = 2 * time.Second // a worker that must go does, heir or no heir
)

// A handover passes leadership on without a gap: the heir loads the state while
// the leader still serves, and only then stands for election.
type handover struct {
	r      *reign
	tried  [group.MaxNodes + 1]bool
	heir   group.Node
	handed bool // the heir has been told to stand; the leader takes no more work
	timer  *loop.Timer
}

// retire stops the node as soon as its group can do without it.
func (m *member) retire() {
	if m.retiring {
		return
	}
	m.retiring = true
	if m.reign == nil || m.cfg.Group.Size() == 1 {
		m.stop()
		return
	}
	m.job.Loop.After(retireWait, m.stop)
	if m.handover == nil {
		m.reign.handOver()
	}
}

func (r *reign) handOver() {
	h := &handover{r: r}
	h.timer = r.job.Loop.NewTimer(h.choose)
	r.handover = h
	h.choose()
}

// choose picks the follower with the longest life ahead, so that leadership
// moves as seldom as it can.
func (h *handover) choose() {
	r := h.r
	h.heir, h.handed = 0, false
	r.schedule()
	for _, n := range r.cfg.Group.Nodes() {
		p := r.peers[n]
		if n == r.cfg.Self || h.tried[n] || p.heard == 0 || r.now()-p.heard > silence || !r.replica.Keeping(n) {
			continue
		}
		if h.heir == 0 || p.deadline > r.peers[h.heir].deadline {
			h.heir = n
		}
	}
	switch {
	case h.heir != 0:
		h.tried[h.heir] = true
		r.signal(h.heir, mail.SignalWarm)
		h.timer.Reset(heirWait)
	case r.retiring:
		clear(h.tried[:])
		h.timer.Reset(resendAfter)
	default:
		r.reached("no heir")
		r.handover = nil
	}
}

func (h *handover) warmed(from group.Node) {
	if r := h.r; from == h.heir && !h.handed {
		r.reached("handed over")
		h.handed = true
		r.replica.HandTo(h.heir)
		h.timer.Reset(electionWait)
	}
}

// warm loads the state on the leader's word, and says when it is done.
func (m *member) warm(leader group.Node) {
	if leader != m.replica.Leader || m.stalled() {
		return
	}
	a := m.openApplier()
	var limit *loop.Timer
	warmed := func() {
		limit.Stop()
		a.warmed = nil
		m.signal(leader, mail.SignalWarmed)
	}
	limit, a.warmed = m.job.Loop.After(warmLimit, warmed), warmed
	a.apply()
}
