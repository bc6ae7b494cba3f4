package keeper

import (
	"container/list"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A crewGroup is one of a crew's groups, with what is known of its nodes.
type crewGroup struct {
	group.Group
	nodes [group.MaxNodes]node
}

// down reports whether no node is known to serve the group. It may then need
// every one of them, as it does after its shards have restarted.
func (g *crewGroup) down() bool {
	return !slices.ContainsFunc(g.nodes[:], func(n node) bool { return n.report != nil && n.report.Serving })
}

type node struct {
	reported store.Incarnation // the highest that any worker has reported
	counter  store.Incarnation // the highest that was read from the store
	proven   bool              // it has been seen past recovering
	worker   *worker           // who runs it, or else is about to claim it
	report   *mail.NodeReport  // that worker's
}

// A slot is what the keeper knows of, and means to do about, one worker's job.
type slot struct {
	group.Slot
	crew    *crew
	size    int       // how many nodes it has
	workers []*worker // in the order first heard; the dead are kept a while

	// What settle makes of the workers.
	holder   *worker // has every node, or is about to; the youngest, if two have
	staff    int     // workers that have any node
	voting   int     // nodes that are past recovering
	unproven int     // nodes that have never been
	lacking  bool    // there is staff, but no holder

	knownVacant bool     // if it has no staff, the keeper saw them die
	rollCall    rollCall // asks whether it has staff after all
	lacksSince  time.Duration

	reason      launchReason
	wantedSince time.Duration
	counterRead *counterRead  // reads the counters for that launch
	place       *list.Element // in the queue
	line        *list.List
	launch      *launching    // asked for, and not yet heard from
	launched    time.Duration // when the last one was
	busyUntil   time.Duration // the latest that its handover can still be going on
	failures    int           // launches in a row that came to nothing
	notBefore   time.Duration // the back-off for those
	moves       moveBackoff
	lostOn      []*hostState // where its workers were not heard, or were cut off; the latest last
}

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
			if n := s.node(w.Nodes[i].Group); n != nil {
				n.reported = max(n.reported, w.Nodes[i].Incarnation)
			}
		}
	}
	s.holder, s.staff, s.voting = nil, 0, 0
	for _, w := range s.workers {
		if w.has, w.runs = 0, 0; w.state != alive {
			continue
		}
		for i := range w.Nodes {
			s.credit(w, &w.Nodes[i])
		}
		if w.has > 0 {
			s.staff++
		}
		if s.size > 0 && w.has >= s.size && (s.holder == nil || w.deadline > s.holder.deadline) {
			s.holder = w
		}
	}
}

func (s *slot) credit(w *worker, r *mail.NodeReport) {
	n := s.node(r.Group)
	if n == nil || r.Incarnation != 0 && r.Incarnation < n.reported {
		return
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

// node returns nil unless the slot has a node of the group.
func (s *slot) node(number group.Number) *node {
	if g := s.crew.byNumber[number]; g != nil && g.Has(s.Node) {
		return &g.nodes[s.Node-1]
	}
	return nil
}

// stranded reports whether the slot has staff, but nobody to run the node of some
// group that is down. That happens when a bid loses to a dead worker's late one.
func (s *slot) stranded() bool {
	return s.lacking && slices.ContainsFunc(s.crew.groups, func(g *crewGroup) bool {
		return g.Has(s.Node) && g.nodes[s.Node-1].worker == nil && g.down()
	})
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
	return s.launch == nil && s.holder != nil && s.staff == 1 && s.holder.runs >= s.size && s.voting >= s.size-s.unproven
}

const (
	// rollCallTimeout is how long the workers have to answer a roll call.
	rollCallTimeout = 400 * time.Millisecond
	// rollCallRetry is when an unanswered roll call is repeated.
	rollCallRetry = rollCallTimeout / 2
)

// A rollCall is a question that has been put to a slot. The zero value has not.
type rollCall struct {
	open        bool
	first, last time.Duration
}

// call asks the slot's workers to report, again if they have not, and returns
// when it first asked.
func (k *Keeper) call(s *slot, r *rollCall, a *agenda) time.Duration {
	// What was asked before a spell of deafness may have been answered in it.
	fresh := !r.open || r.first < k.membership.since
	if fresh {
		r.open, r.first = true, a.now
	}
	if fresh || a.now-r.first < silence && a.now >= r.last+rollCallRetry {
		r.last = a.now
		k.out.Send(s.Address(), &mail.RollCall{})
	}
	if a.now-r.first < silence {
		a.reached(r.last + rollCallRetry)
	}
	return r.first
}

// fail notes a launch that came to nothing. The first two may be bad luck;
// after that each doubles the gap between launches. It runs from the last launch,
// so that stragglers, which come late only to lose their bids, hold up nothing.
func (s *slot) fail() {
	const first, longest = 100 * time.Millisecond, 1500 * time.Millisecond
	if s.failures++; s.failures > 2 {
		s.notBefore = s.launched + min(first<<min(s.failures-3, 8), longest)
	}
}
