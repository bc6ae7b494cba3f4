// Package journeys is an exhaustive model of Ferrybook's journeys, and of the messages under them.
// With -large its tests search the plans that take minutes, and a few GB.
//
// A group is one state that changes by whole commits, so Raft is taken on trust. There is a home,
// and three routes, whose stock a rival customer also wants. Journey 0 has legs 0 and 1. Journey 1
// is its change: it keeps half of leg 0, and has leg 2 in place of leg 1. Stock is counted, as a pool's is,
// and a seat is a pool of one.
//
// There are no clocks. A timer may fire at any moment, which covers every skew and leap.
// Only the timer for word of a cancellation, which is due at once, is taken to come before its home's next era.
// If it came several commits after, a leg whose cancellation a setback had undone could read as lost.
// Sleep and moves only delay a step. Left out are tokens, erasure, flow control, expiring IDs, the
// change of a plain booking, and what a client does with a leg once it is detached.
//
// Two losses in a row are searched only from a sold journey. From the start, that search outgrew 18 GB.
//
// This file has the library and the ledger. world.go has what may happen, feed.go what a consumer
// is told, and promises.go what must hold.
package journeys

import "slices"

// A state is a journey's or a leg's. Either only rises.
type state uint8

const (
	none    state = iota
	pending       // a journey that lacks votes
	held
	dropped // refused, released or expired
	sold
	refunded

	// These are only replies.
	gone // the sailing is retired, or its route deleted
	known
	unknown
)

func (s state) occupies() bool { return s == held || s == sold }
func (s state) open() bool     { return s == pending || s == held }

const (
	legs   = 3
	home   = legs // its number among the groups
	groups = legs + 1
)

// madeBy is the journey that first holds each leg.
var madeBy = [legs]uint8{0, 0, 1}

// stock is what each route has. The journey that first holds a leg takes all of it, and any other one.
var stock = [legs]uint8{2, 1, 1}

func amount(l int, journey uint8) uint8 {
	if journey == madeBy[l] {
		return stock[l]
	}
	return 1
}

// An op is a client's call, which is one of these on one of the journeys.
type op uint8

const (
	hold op = iota
	sell
	release
	refund
	verbs

	ops  = 2 * verbs
	noOp = ops
)

func call(journey uint8, verb op) op { return op(journey)*verbs + verb }

// A stand is a leg's state, with the journey and the state of that journey which call for it.
type stand struct {
	state   state
	journey uint8
	cause   state
	turn    uint8 // of two journeys that want it sold, the later has the higher
}

// A message is a Set from the home, or an Ask from a leg.
type message struct {
	id    uint8 // 0 if there is none
	want  stand
	route uint8 // the life of the route that it is for, or 0 for any
	op    op    // whose answer waits for it

	cancelled bool // an Ask says that the leg's sailing is
}

// noRoute is the life in a reply that the catalog gives, for a name that has no route.
const noRoute = 255

type reply struct {
	stand
	route uint8
}

// A thread is the unanswered messages of one name. Only the first is ever sent.
// It has room for one for each of four wanted states, and one more for each of two eras.
type thread [6]message

type receipt struct {
	id uint8
	reply
}

// A node is what the library stores for a group.
type node struct {
	era      uint8
	recheck  uint8 // a bit for each group whose setback has yet to be given to the machine
	closed   bool  // retired or deleted
	receipts [6]receipt
}

type homeState struct {
	node
	out      [legs]thread
	journeys [2]state
	sent     [legs]stand
	sentIn   [legs]uint8 // the era
	turn     [legs]uint8 // the least for its next Set
	heard    [legs]bool  // it has answered the last Set, or has since said that it is cancelled
	word     [legs]bool  // it has said that, and a timer has yet to act on it
	lost     [legs]bool
	wasSold  [legs]bool
	wasHeld  [legs]bool // it had confirmed its hold in the era of its last Set
	shown    [2]shownJourney
	route    [legs]uint8
	decided  [ops]bool // these have receipts
	spoilt   [ops]bool // a logged reply to one was not what it asked for
}

type legState struct {
	node
	out thread
	stand
	detached bool
	rival    bool  // another customer has one of the stock
	taken    uint8 // as the sailing counts it

	cancelled bool
	untold    bool // its home has yet to be sent word of that
	shown     shownLeg
	unshown   bool // the feed has yet to read what the cancellation has ended
}

// has returns how much the stored leg occupies.
func (g *legState) has(l int) uint8 {
	if !g.state.occupies() {
		return 0
	}
	return amount(l, g.journey)
}

// present returns the leg as it is read. A cancellation writes no booking.
func (g *legState) present() stand {
	s := g.stand
	if g.cancelled && s.state.occupies() {
		s.state++
	}
	return s
}

// send is tx.Send. It takes an ID that nothing refers to, as an index that is never given twice would be.
func (w *world) send(t *thread, m message) {
	used := w.idsInUse()
	for m.id = 1; used&(1<<m.id) != 0; m.id++ {
	}
	w.forgetReceipts(used)
	for i := range t {
		if t[i].id == 0 {
			t[i] = m
			return
		}
	}
	w.fail("an outbox grows without bound")
}

// receive carries a message of thread t to its group. ok is false if it must be sent again.
func (w *world) receive(t int, m message, era uint8) (r reply, ok bool) {
	from, to := ends(t)
	n := w.node(to)
	if to != home {
		if r.route = w.life[to]; w.absent[to] {
			r.route = noRoute
		}
	}
	switch {
	case n.closed || m.route != 0 && m.route != r.route && w.fault != addressedByName:
		r.state = gone
		return r, true
	case n.era != era && w.fault != noEras:
		return r, false
	}
	for _, k := range n.receipts {
		if k.id == m.id && w.fault != noReceipts {
			return k.reply, true
		}
	}
	if to == home {
		r.state = w.onAsk(from, m)
	} else {
		r.stand = w.onSet(to, m)
	}
	w.remember(n, receipt{m.id, r})
	return r, true
}

// onSet moves a leg up to what its home wants. It never takes what is taken.
func (w *world) onSet(l int, m message) stand {
	g, want := &w.leg[l], m.want
	if g.cancelled && w.fault != cancelledLegMoves {
		return g.present()
	}
	g.detached = false
	passes := want.state == sold && g.state == sold && want.journey != g.journey && (want.turn >= g.turn || w.fault == noTurns)
	fits := g.taken-g.has(l)+amount(l, want.journey) <= stock[l]
	switch {
	case want.state == dropped && g.state == sold && w.fault == dropFreesSold:
		w.move(l, want)
	case want.state <= g.state && (!passes || w.fault == keptLegStaysWhole):
	case want.state.occupies() && !fits && (want.state == held || w.fault != retakesBlindly):
	case g.state == none && !want.state.occupies(): // there is nothing to remember
	default:
		if w.move(l, want); m.route != 0 && m.route != w.life[l] {
			w.fail("a journey took a seat on a route that only has its route's name")
		}
	}
	return g.present()
}

// move stores a leg, and counts what it takes.
func (w *world) move(l int, to stand) {
	g := &w.leg[l]
	if g.taken -= g.has(l); w.fault == shrinkingFreesAll && g.state == sold {
		g.stand = to
	} else {
		g.stand = to
		g.taken += g.has(l)
	}
	w.showLeg(l)
}

func (w *world) onAsk(l int, m message) state {
	h := &w.home
	// A late copy of a leg's first message may have reached a later route of its name.
	if h.journeys[madeBy[l]] == none || h.route[l] != 0 && h.route[l] != w.life[l] && w.fault != askIgnoresRoute {
		return unknown
	}
	if m.cancelled {
		h.word[l] = true
	} else {
		w.set(l, noOp)
	}
	return known
}

// lose is the timer that follows word of a cancellation, or a gateway's word of a deletion.
func (w *world) lose(l int) bool {
	h := &w.home
	if !h.word[l] || h.closed {
		return false
	}
	h.word[l], h.heard[l], h.lost[l] = false, true, true
	w.weigh(l)
	w.sync(noOp)
	w.showJourneys()
	return true
}

// lacks reports whether a journey could only be sold broken.
func (w *world) lacks(j uint8) bool {
	h := &w.home
	return slices.ContainsFunc(legsOf[j][:], func(l int) bool { return h.lost[l] || h.word[l] && w.fault != saleIgnoresWord })
}

func (w *world) onAskReply(l int, r reply) {
	switch g := &w.leg[l]; {
	case r.state == known || g.cancelled:
	case g.state == held || g.state == sold && w.fault == orphanIsFreed:
		w.move(l, stand{dropped, madeBy[l], dropped, 0})
	case g.state == sold:
		g.detached = true
	}
}

func (w *world) onSetReply(l int, m message, r reply) {
	h := &w.home
	if m.op != noOp && !satisfies(m, r) {
		h.spoilt[m.op] = true
	}
	retired := r.route == h.route[l] && r.route != noRoute // if it is gone
	switch {                                               // the first route to reply is the leg's for good
	case h.route[l] == 0:
		h.route[l] = r.route
	case h.route[l] != r.route:
		r.stand = stand{state: gone}
	}
	h.wasSold[l] = h.wasSold[l] || r.state == sold
	// A leg that is ahead shows a decision which the home has forgotten.
	if j := &h.journeys[r.journey]; *j != none && r.cause > held && w.fault != ignoresLegsAhead {
		*j = max(*j, r.cause)
	} else if *j == none && r.journey != madeBy[l] && r.cause == sold { // only a sold journey can have been changed
		h.journeys[0] = max(h.journeys[0], sold)
	}
	// Only the reply to the last Set says how the leg stands.
	if want := h.want(l); h.out[l][0].id == 0 && !h.heard[l] && want == m.want || w.fault == lateReplyCounts {
		switch h.heard[l] = true; {
		case r.state == gone && h.wasSold[l]: // it has sailed
		case r.state == gone && want.state == sold && retired && h.wasHeld[l] && h.sentIn[l] == h.era: // likewise, as no held leg is retired
			h.wasSold[l] = true
		case want.state == sold && r.state == sold && r.turn > want.turn && r.journey != want.journey && w.fault != forgottenChangeKeepsLeg:
			h.turn[l] = r.turn + 1 // it belongs to a change that the home has never heard of
		default:
			h.lost[l] = want.state.occupies() && !satisfies(m, r)
		}
		w.weigh(l)
	}
	if w.sync(noOp); w.fault != repliesAreNotFed {
		w.showJourneys()
	}
}

// weigh counts the votes, now that a leg has given its own.
func (w *world) weigh(l int) {
	h := &w.home
	switch j := &h.journeys[madeBy[l]]; {
	case j.open() && h.lost[l]:
		*j = dropped
	case *j == pending && (l == 2 || h.heard[0] && h.heard[1] || w.fault == oneVoteIsEnough):
		*j = held
	}
	if l == 0 && h.lost[0] && h.journeys[0] == sold && h.journeys[1].open() && w.fault != changeOutlivesKeptLeg {
		h.journeys[1] = dropped
	}
}

// satisfies reports whether a reply lets the call that sent m succeed.
func satisfies(m message, r reply) bool {
	if m.want.state.occupies() {
		return r.state == m.want.state && r.journey == m.want.journey
	}
	return !r.state.occupies()
}

// want returns what the home's journeys call for on a leg.
func (h *homeState) want(l int) stand {
	j := madeBy[l]
	switch change := h.journeys[1]; {
	case change >= sold && l == 1:
		return stand{refunded, 1, sold, 0}
	case change >= sold:
		j = 1
	}
	s := h.journeys[j]
	if s == pending {
		s = held
	}
	return stand{s, j, s, h.turn[l] + j - madeBy[l]}
}

// set tells a leg what is wanted, once for each want and era.
func (w *world) set(l int, o op) {
	h := &w.home
	if h.sent[l] == h.want(l) && h.sentIn[l] == h.era {
		return
	}
	h.wasHeld[l] = h.want(l).state == sold && h.sent[l].state == held && h.heard[l] && !h.lost[l] && h.sentIn[l] == h.era
	h.sent[l], h.sentIn[l], h.heard[l] = h.want(l), h.era, false
	w.send(&h.out[l], message{want: h.sent[l], route: h.route[l], op: o})
}

// sync ends each of the home's commands.
func (w *world) sync(o op) {
	for l := range w.legs {
		if want := w.home.want(int(l)); want.state != none && want != w.home.sent[l] {
			w.set(int(l), o)
		}
	}
}

// decide carries out a client's call. It reports false for one that changes nothing, since it is refused or waits.
func (w *world) decide(o op) bool {
	h, j := &w.home, uint8(o/verbs)
	s := &h.journeys[j]
	oldIsSold := j == 0 || h.journeys[0] == sold
	switch verb := o % verbs; {
	case verb == hold && !w.ever[o] && oldIsSold && (j == 0 || !h.lost[0]): // after a setback, a retry makes a journey of another name
		*s = pending
	case verb == sell && *s == held && oldIsSold && w.lacks(j):
		*s = dropped
	case verb == sell && (*s == held || *s == pending && w.fault == sellsWithoutVotes) && (oldIsSold || w.fault == changeIgnoresRefund):
		if *s = sold; slices.ContainsFunc(legsOf[j][:], w.cancellationIsAnswered) {
			w.fail("a journey is sold after its leg's cancellation was answered")
		}
	case verb == release && *s == held:
		*s = dropped
	case verb == refund && *s == sold && (j == 1 || h.journeys[1] < sold):
		*s = refunded
	default:
		return false
	}
	if w.ever[o] = true; !w.whole {
		o = noOp // nothing will look at its answer
	} else {
		h.decided[o] = true
	}
	w.sync(o)
	w.showJourneys()
	return true
}

// recheck is the machine's Recheck. Each side looks only at what it takes to occupy a seat.
func (w *world) recheck(g int) {
	n := w.node(g)
	setBack := n.recheck
	n.recheck = 0
	if g != home {
		if setBack&(1<<g|1<<home) != 0 && w.leg[g].state.occupies() && w.fault != legsDoNotRecheck {
			w.ask(g)
		}
		return
	}
	for l := range int(w.legs) {
		if setBack&(1<<l|1<<home) != 0 && w.home.want(l).state.occupies() && w.fault != homeDoesNotRecheck {
			w.set(l, noOp)
		}
	}
}

func (w *world) ask(l int) { w.send(&w.leg[l].out, message{op: noOp, cancelled: w.leg[l].cancelled}) }
