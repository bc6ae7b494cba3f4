package node

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// maxPlaces bounds the places that a leader remembers having checked, and those that it has yet to.
const maxPlaces = 1024

// A majority of a group's disks may go back unseen, and take with them every worker that knew better. A group client
// may still know. So each answer names the last committed write, and each request the latest that its group client has been told of.
//
// A leader that lacks that entry answers nothing more. As a rule it is a zombie. But if it then confirms that it
// still leads, it must hold all that was committed before the request was sent, unless a majority of the records
// have lost something. It then has the records marked as lost.
type highWater struct {
	leader *leader
	since  int64 // the logged time of this leader's first proposal, or 0

	found     map[mail.Place]bool // in the history
	unchecked []mail.Place        // these wait for the replay, or for a fetch
	held      []heldWrite         // and so do the answers to those who named them

	lacking     mail.Place
	read        uint64 // whose confirmation would show that it is lost; 0 if nothing is lacking
	discredited bool
}

// committed returns the place of the last write that this leader has committed, if it knows of one. An
// entry without a write is not named: the disks that had stood in for the real ones may take it with them.
func (l *leader) committed() mail.Place {
	w, _ := l.written()
	if w.LogIndex == 0 {
		return mail.Place{}
	}
	if !w.Decided {
		w.Scope, w.ID = "", ""
	}
	return mail.Place(w)
}

// written returns that write. ok is false while it is being fetched from the history.
func (l *leader) written() (w rsm.Written, ok bool) {
	a := l.applier
	if min(l.replica.Commit, a.state.LogIndex()) < l.termStart {
		return w, true
	}
	w = a.state.Written()
	if len(a.uncommitted) > 0 {
		w = a.uncommitted[0].written
	}
	//guard:leader-names-last-decision-in-its-snapshot w, true
	return a.state.Name(w)
}

// know notes a place that a leader has named, if this log has it. Another may be from after a loss, and would hide that.
func (m *member) know(p mail.Place) {
	if !m.logDenies(p) {
		m.knew.Advance(p)
	}
}

// logDenies reports whether the log's terms show that it does not have an entry.
func (m *member) logDenies(p mail.Place) bool {
	start := m.log.First() - 1
	switch {
	case p.LogIndex > m.log.Head().Last:
		return true
	case p.LogIndex >= start:
		return m.log.Term(p.LogIndex) != p.Term
	}
	return m.log.Term(start) < p.Term
}

// lacks reports whether the log or the history shows that an entry is not there. ok is false until that can be told.
func (h *highWater) lacks(p mail.Place) (lacks, ok bool) {
	l := h.leader
	switch {
	case p.LogIndex == 0:
		return false, true
	case l.member.logDenies(p):
		return true, true
	// The terms agree, or a snapshot hides them. A term that was lost whole can be won again, but at another time.
	//guard:entry-is-known-by-its-time-too case p.At == 0, => case true,
	case p.At == 0,
		p.Term == l.term && h.since != 0 && p.At >= h.since, h.found[p],
		p.LogIndex >= l.log.First() && state.PeekBatch(l.log.Entry(p.LogIndex).Data).Stamp == p.At:
		return false, true
	case l.applier.state.LogIndex() < p.LogIndex:
		return false, false
	}
	//guard:behind-trim-receipt-that-is-missing-is-loss false
	if lacks, ok = l.applier.state.Contradicts(p.Index, p.At, p.Decided); ok && !lacks && p.ID != "" {
		lacks, ok = l.applier.state.LacksReceipt(p.Scope, p.ID, p.Index, p.At)
	}
	if ok && !lacks {
		if len(h.found) == maxPlaces {
			clear(h.found)
		}
		h.found[p.Clone()] = true
	}
	return lacks, ok
}

// admits reports whether whoever names a place may be answered now.
func (h *highWater) admits(p mail.Place) bool {
	if h.disputed() {
		return false
	}
	l := h.leader
	//guard:leader-answers-no-group-client-that-knows-of-entry-which-it-lacks h.lacks(p) => false, true
	lacks, ok := h.lacks(p)
	//guard:answers-wait-for-name-of-last-decision false
	if _, named := l.written(); !named {
		ok = false // the answer would name no write, although it may show some
	}
	switch {
	case lacks:
		h.lacking, h.read = p, l.readIndex.number()
		l.readIndex.schedule()
	case !ok && len(h.unchecked) < maxPlaces && !slices.Contains(h.unchecked, p):
		l.node.reached("a group client's word waits for the history")
		h.unchecked = append(h.unchecked, p.Clone())
	}
	return ok && !lacks
}

func (h *highWater) disputed() bool { return h.read != 0 }

// retry goes on with the checks that had to wait.
func (h *highWater) retry() {
	places, held := h.unchecked, h.held
	h.unchecked, h.held = nil, nil
	for _, p := range places {
		h.admits(p)
	}
	for _, w := range held {
		h.leader.answer(w.request, w.outcome)
	}
}

// confirmed is told that the leader still led after some read came. If that one was numbered once an entry was
// found lacking, it stops the group. If too few of the followers hear of it, the rest are refilled as after any
// loss, and the group client's next request has the same effect on the next leader.
func (h *highWater) confirmed(read uint64) {
	if !h.disputed() || read < h.read || h.discredited {
		return
	}
	h.discredited = true
	l := h.leader
	l.job.Logger.Error("a gateway has had an answer from an entry that the route's log lacks", "position", h.lacking.LogIndex, "term", h.lacking.Term)
	for _, n := range l.node.cfg.Group.Nodes() {
		if n != l.node.cfg.Self {
			l.node.send(n, mail.Peer{Signal: mail.SignalBehind, Term: l.term})
		}
	}
	l.member.job.Loop.Defer(l.node.markBehind)
}

// markBehind marks the record as lost, and starts over once that is stored. The log stays, for an operator who accepts the loss.
func (n *Node) markBehind() {
	n.access.Logger.Error("the route has lost writes that a gateway had confirmed, so the record counts as lost")
	n.reached("a group client knows of an entry that the log lacks")
	n.leave()
	n.phase = abandoning
	n.log.Lose()
}

// testifier stands for the group client in a request that is a worker's. Nobody listens under that name.
const testifier = "replaced"

// testify tells the group what this worker knew to be committed, as a group client would. Its shard has restarted, and
// another worker has had the record since, so this one can neither mend that nor leave a saved tail.
func (n *Node) testify() {
	knew := n.knew.Take()
	//guard:replaced-worker-says-what-it-knew true
	if knew.LogIndex == 0 {
		return
	}
	n.reached("a replaced worker says what it knew")
	g := n.cfg.Group
	for _, to := range g.Nodes() {
		n.cfg.Outbox.Send(n.address(to), &mail.Request{Group: g.ID, GroupClient: testifier, Verb: mail.Remind, Committed: knew})
	}
}

// hearTestimony keeps it for when this node leads, since the group may have no leader now, and it is not repeated.
func (n *Node) hearTestimony(p mail.Place) {
	if n.heard.Before(p) {
		n.heard = p.Clone()
	}
	if n.phase == joined && n.member.leader != nil {
		n.member.leader.highWater.admits(p)
	}
}
