package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper/plan"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A crewGroup is one of a crew's groups, with what is known of its nodes.
type crewGroup struct {
	group.Group
	nodes       [group.MaxNodes]node
	ailingSince time.Duration // 0 unless it is down, or has a node that is of no use
	downSince   time.Duration // 0 unless it is down
	suspected   bool          // a record was when it last had workers, and it has not been viable since
	stoodIn     plan.Set      // see checkUnstaffed
	stay                      // in a dynamic crew
}

// down reports whether no node is known to serve the group. It may then need
// every one of them, as it does after its shards have restarted.
func (g *crewGroup) down() bool {
	return !slices.ContainsFunc(g.nodes[:], func(n node) bool { return n.report != nil && n.report.Serving })
}

type node struct {
	reported   store.Incarnation // the highest that any worker has reported
	counter    store.Incarnation // the highest that was read from the store
	bid        store.Incarnation // of the latest launch
	offer      store.Incarnation // the bid of the latest offer
	newcomer   *newcomer         // nil unless it is one
	closedAt   time.Duration     // since when its record has been read as closed, or 0
	knowsUntil time.Duration     // see readRecords
	proven     bool              // it has been seen past recovering
	shardless  bool              // no worker would be of use to it; see checkShards
	worker     *worker           // who runs it, or else is about to claim it
	report     *mail.NodeReport  // that worker's
}

// A slot is what the keeper knows of, and means to do about, one worker's job.
type slot struct {
	group.Slot
	crew    *crew
	size    int       // how many nodes it has
	workers []*worker // in the order first heard; the dead are kept a while

	newcomers int // nodes
	offer     offer

	staffing // what settle makes of them

	knownVacant bool          // if it has no staff, the keeper saw them die or has asked
	rollCall    rollCall      // asks whether it has staff after all
	spoke       time.Duration // when a worker that was given up spoke again, or 0; see awaitReturn
	listed      bool          // a launcher runs a worker for it, and none has been heard
	heard       time.Duration // when any of its workers last reported
	unread      int           // counters, when they were last asked for
	lacksSince  time.Duration // 0 unless it is lacking

	state  slotState
	launch launch // unless the state is content

	launched    time.Duration // when the last launch was
	busyUntil   time.Duration // the latest that its handover can still be going on
	erredTill   time.Duration // a launcher has lately answered neither yes nor no
	unheardTill time.Duration // a launch has lately been given up
	failures    int           // launches in a row that came to nothing
	notBefore   time.Duration // the back-off for those
	moves       moveBackoff
	leaving     time.Duration // until when its worker counts as sent away
}

// A staffing is who runs a slot's nodes.
type staffing struct {
	holder   *worker // has every node that is due, or is about to; the youngest, if two have
	staff    int     // workers that have any node
	voting   int     // nodes that are past recovering
	unproven int     // nodes that have never been
}

// lacking reports whether there is staff, but no worker that has every node.
func (s *staffing) lacking() bool { return s.staff > 0 && s.holder == nil }

// settle works out who has which node. It is called whenever a worker's report
// or state changes, and costs as much as reading the slot's reports.
//
// A worker has a node if it lists it and no higher incarnation has been seen,
// or lists it with none because it is about to claim it. A zombie, a duplicate
// that lost and a predecessor that has handed over all have nothing.
func (s *slot) settle() {
	for _, g := range s.crew.groups {
		n := &g.nodes[s.Node-1]
		n.worker, n.report = nil, nil
	}
	for _, w := range s.workers {
		for i := range w.Nodes {
			if n := s.node(w.Nodes[i].Group); n != nil && !s.runsOldRecord(&w.Nodes[i]) && !s.fromEarlierStay(&w.Nodes[i]) {
				n.reported = max(n.reported, w.Nodes[i].Incarnation)
				s.admit(n)
			}
		}
	}
	s.holder, s.staff, s.voting = nil, 0, 0
	for _, w := range s.workers {
		w.has, w.runs = 0, 0
		if w.state != alive {
			continue
		}
		for i := range w.Nodes {
			s.credit(w, &w.Nodes[i])
		}
		if w.has > 0 {
			s.staff++
		}
		if w.has > 0 && w.has >= s.due() && (s.holder == nil || w.deadline > s.holder.deadline) {
			s.holder = w
		}
	}
}

func (s *slot) credit(w *worker, r *mail.NodeReport) {
	n := s.node(r.Group)
	if n == nil || s.fromEarlierStay(r) || r.Incarnation != 0 && r.Incarnation < n.reported {
		return
	}
	if s.runsOldRecord(r) {
		if n.newcomer == nil {
			return
		}
		r = new(*r) // it is about to be offered the new one, which cannot vote yet
		//guard:old-record-is-not-shown-as-well skip
		r.Role = mail.Recovering
	}
	w.has++
	if r.Incarnation != 0 {
		w.runs++
		if r.Role != mail.Recovering {
			s.voting++
			if !n.proven {
				n.proven = true
				s.unproven--
			}
		}
	}
	if n.worker == nil || r.Incarnation != 0 {
		n.worker, n.report = w, r
	}
}

// fromEarlierStay reports whether a report of one of the slot's nodes is from before its group last woke.
func (s *slot) fromEarlierStay(r *mail.NodeReport) bool {
	//guard:node-that-falls-asleep-does-not-pass-for-woken r.Moves != 0 => false
	return r.Moves != 0 && r.Moves < s.crew.byID[r.Group].Moves
}

// assignment returns the order to run one of the group's nodes.
func (g *crewGroup) assignment(bid store.Incarnation) invocation.Assignment {
	return invocation.Assignment{Group: g.Group, Incarnation: bid, Waking: g.Crew.IsDynamicCrew() && g.served == 0, Callers: g.callers}
}

// node returns nil unless the slot has a node of the group.
func (s *slot) node(id group.ID) *node {
	if g := s.crew.byID[id]; g != nil && g.Has(s.Node) {
		return &g.nodes[s.Node-1]
	}
	return nil
}

// stranded reports whether the slot has staff, but nobody to run the node of some
// group that is down. That happens when a bid loses to a dead worker's late one.
func (s *slot) stranded() bool {
	return s.lacking() && slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		return g.Has(s.Node) && g.nodes[s.Node-1].worker == nil && g.nodes[s.Node-1].newcomer == nil && g.down()
	})
}

// stalled reports whether one worker has the slot, and none of its nodes is answered by its shard.
func (s *slot) stalled() bool {
	return s.staff == 1 && s.holder != nil && !slices.ContainsFunc(s.holder.Nodes, func(n mail.NodeReport) bool { return !n.ShardSilent })
}

// storeLatency returns the longest that the slot's workers have reported.
func (s *slot) storeLatency() (longest time.Duration) {
	for _, w := range s.workers {
		if w.has > 0 {
			longest = max(longest, w.StoreLatency)
		}
	}
	return longest
}

// settled reports whether one worker runs all the slot's nodes, and they vote.
// A new group's cannot until every slot is repaired, so they are not waited for.
func (s *slot) settled() bool {
	return !s.launching() && s.holder != nil && s.staff == 1 && s.holder.runs >= s.size && s.voting >= s.size-s.unproven
}

// fail notes a launch that came to nothing. The first two may be bad luck;
// after that each doubles the gap between launches. It runs from the last launch,
// so that stragglers, which come late only to lose their bids, hold up nothing.
func (s *slot) fail() {
	s.failures++
	if s.failures > 2 {
		s.notBefore = s.launched + doubled(health.Retry, s.failures-3, 5*health.Doubt)
	}
}
