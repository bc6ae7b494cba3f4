package keeper

import (
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// The nodes of a group that joins a crew are newcomers. The keeper reads each one's counter, and offers it to the
// slot's worker. Until that has answered, the slot does not lack the node, so its other nodes notice nothing.
// A node that is declined, or not taken in time, is lacking like any other, and the worker is replaced.

// offerFor is how long a newcomer waits for a running worker to take it on.
const offerFor = 2 * health.Stall

// A newcomer is a node that no worker has listed, and no launch has been given.
type newcomer struct {
	since   time.Duration // when there was first a worker to offer it to, or 0
	read    time.Duration // when its counter was last asked for, or 0
	counted bool          // that has been answered
	covered bool          // a launch has read it too
	offered bool          // it is in the slot's offer
}

// An offer is a letter to which a slot's worker owes an answer.
type offer struct {
	to   *worker // nil if there is none
	call rollCall
}

// offerFor leaves a dynamic crew's keeper the time to find that a shard is dead.
func (s *slot) offerFor() time.Duration {
	if s.Crew.IsDynamicCrew() {
		return offerFor + health.Stall
	}
	return offerFor
}

// due returns how many nodes the slot's worker should have by now.
func (s *slot) due() int { return s.size - s.newcomers }

// admit ends a node's time as a newcomer, if it is one.
func (s *slot) admit(n *node) {
	if n.newcomer != nil {
		n.newcomer = nil
		s.newcomers--
	}
}

// heir returns the worker that is to end up with all the slot's nodes, or nil.
func (s *slot) heir() (youngest *worker) {
	for _, w := range s.workers {
		if w.has > 0 && !w.straggler() && (youngest == nil || w.deadline > youngest.deadline) {
			youngest = w
		}
	}
	return youngest
}

// offerNewcomers takes the next step for each of a slot's newcomers.
func (k *Keeper) offerNewcomers(s *slot) {
	if s.newcomers == 0 || s.staff == 0 || s.launching() {
		return // a successor is offered what its orders lack
	}
	now, heir, before := k.loop.Now(), s.heir(), s.newcomers
	answered := s.offer.to != nil && k.answers(&s.offer.to.Report, s.offer.call)
	if heir != nil && s.offer.to == heir && !answered && now < s.offer.call.first+2*health.Retry+k.allowance() {
		return
	}
	s.offer = offer{}
	var nodes []invocation.Assignment
	inHand := 0
	for _, g := range s.crew.groups {
		n := &g.nodes[s.Node-1]
		c := n.newcomer
		if c == nil {
			continue
		}
		if n.shardless && s.Crew.IsDynamicCrew() {
			c.since = 0 // no other worker would do better, and groups may wake all the time
			continue
		}
		if inHand++; inHand > mail.MaxTakeOn {
			break
		}
		declined := answered && c.offered
		if c.offered = false; c.since == 0 {
			c.since = now
		}
		switch {
		case declined, heir == nil, k.alone(), now >= c.since+s.offerFor()+k.allowance():
			s.admit(n)
		case now < s.leaving, n.closedAt != 0:
		case c.counted:
			c.offered, n.offer = true, max(n.counter, n.reported)+1
			nodes = append(nodes, g.assignment(n.offer))
		case c.read == 0 || now >= c.read+max(health.Retry, (now-c.since)/2):
			c.read = now
			k.readCounter(k.opt.Shards.Read, s, g, func() {
				c.counted = true
				s.crew.timer.Within(0)
			})
		}
	}
	if s.newcomers != before {
		s.settle()
	}
	if len(nodes) > 0 {
		s.offer = offer{heir, rollCall{open: true, first: now}}
		k.out.Send(s.Address(), &mail.TakeOn{Worker: heir.Worker, Assignments: nodes, RollCall: k.rollNumber()})
	}
}

// recall follows each report. It tells a worker to give up the nodes of groups that are now in other crews.
// Their claims there would fence it too, but its place may be the one that those workers wait for.
func (k *Keeper) recall(w *worker) {
	if len(w.Nodes) == w.has {
		return
	}
	left := map[group.ID]uint32{}
	for i := range w.Nodes {
		r := &w.Nodes[i]
		switch g, listed := k.byID[r.Group]; {
		case w.slot.crew.byID[r.Group] != nil:
		case w.Slot.Crew.IsDynamicCrew() && k.idleGroups != nil:
			//guard:keeper-that-abstains-recalls-nothing-from-dynamic-crews false
			if !k.judges() {
				continue // another keeper may want it there, and would start it again and again
			}
			//guard:seat-without-workers-yields-to-a-rivals-sleeper !next.reported() => false
			if next := k.idleGroups.awake[r.Group]; next != nil && !next.reported() {
				continue // it serves until its next workers are there
			}
			left[r.Group] = r.Moves + 1
			k.idleGroups.moves = max(k.idleGroups.moves, r.Moves+1)
		case k.listed && w.Slot.Crew.IsDynamicCrew() != k.sleeps: // sleep has been turned on or off
			left[r.Group] = r.Moves + 1
			if k.sleeps {
				left[r.Group] = math.MaxUint32
			}
		case listed && !k.sleeps && g.Crew != w.Slot.Crew:
			left[g.ID] = g.Moves
		}
	}
	if len(left) > 0 {
		k.out.Send(w.Slot.Address(), &mail.GiveUp{Moves: left})
	}
}
