package sim

import (
	"cmp"
	"math"
	"time"
)

// A nemesis strikes in step with the protocol, where the storm strikes by the clock.
//
// The deep bugs are races: something is on its way, the world changes, and then it
// arrives. Each part must come within a millisecond or two of some step of a node. So the
// nemesis plays rounds of just that shape. At one step it holds something up, at a later
// one it does harm, and at a third it lets go. Which steps, what is held, what harm and to
// whom are all drawn. It knows no bug and no story.
type nemesis struct {
	*world
	victims []*instance // of this round

	// The next move is made at the step that it awaits, or at the first step of some kind
	// after so many others. Going by kinds gives a vote the same chance as the thousand
	// appends around it.
	passed [moments]bool // the kinds that will not do
	skip   int
	move   func(step) // nil once it is made
}

// A step is something that a worker has just done.
type step struct {
	actor *instance // nil if time ran out with no leader
	sent  traffic
}

// trafficAt is what each kind of step sends.
var trafficAt = [moments]traffic{
	atRead: storeReads, atConfirm: storeReads, atPeek: storeReads, atLoad: storeReads,
	atWrite: storeWrites, atDelete: storeWrites, atClaim: storeWrites, atRejoin: storeWrites,
	atCampaign: voteMail, atVote: voteMail, atLead: appendMail, atAppend: appendMail,
	atAcknowledge: ackMail, atRaise: signalMail,
}

// hunt plays rounds for as long as faults last.
func (n *nemesis) hunt() {
	for n.stormLasts() {
		n.round()
		n.runFor(n.upto(time.Second), n.settled)
	}
}

func (n *nemesis) stormLasts() bool {
	return n.now < n.plan.calm+n.plan.stormy && n.result.Failure == nil
}

func (n *nemesis) round() {
	if n.chance(n.plan.lasting) {
		n.hinderForLong()
	}
	n.victims = nil
	n.race(n.atACue)
	for n.chance(n.plan.depth) && n.stormLasts() {
		if len(n.hindrances) > 1 && n.chance(0.3) {
			n.atAStep(n.relent)
		}
		n.race(n.atAStep)
	}
	for len(n.hindrances) > 0 && n.result.Failure == nil {
		n.atAStep(n.relent)
	}
}

// hinderForLong blocks links for several rounds, so that some node lags in them.
func (n *nemesis) hinderForLong() {
	if len(n.workers) == 0 {
		return
	}
	t := n.aimAt(pick(n.dice, n.workers...))
	b := n.randomBlock(t, appendMail, voteMail, storeReads, storeReads)
	if n.chance(0.5) {
		b.far, b.room = everyEnd, math.MaxInt
	}
	n.blockFor(b, n.span(time.Second, 6*time.Second))
}

// race holds something up and does harm, at one step or at two.
func (n *nemesis) race(start func(func(step))) {
	together := n.chance(0.5)
	start(func(s step) {
		for again := true; again; again = n.chance(0.25) {
			n.strike(n.plan.hindrances, s)
		}
		if together {
			n.strike(n.plan.harms, s)
			n.straggle()
		}
	})
	if n.chance(0.4) || !together {
		n.atAStep(func(s step) {
			n.strike(n.plan.harms, s)
			n.straggle()
		})
	}
}

// relent ends one hindrance, or all.
func (n *nemesis) relent(step) {
	n.straggle()
	if len(n.victims) > 0 && n.chance(0.25) {
		n.breakConnections(pick(n.dice, n.victims...))
	}
	all := n.chance(0.5)
	for again := true; again && len(n.hindrances) > 0; again = all {
		n.release(pick(n.dice, n.hindrances...))
	}
}

// breakConnections fails a worker's next reads of some records, as after a long silence.
func (n *nemesis) breakConnections(k *instance) {
	b := &block{worker: k.process, out: storeReads, far: n.someEnds(n.route().Group), fate: refused, room: 1 + n.IntN(6)}
	n.blockFor(b, 200*ms)
}

// blockFor blocks links for a time, whatever the rounds do, but not beyond the storm.
func (n *nemesis) blockFor(b *block, d time.Duration) {
	n.blocks = append(n.blocks, b)
	n.after(min(d, n.plan.calm+n.plan.stormy-n.now), func() { n.lift(b) })
}

// atACue makes a move at one of the run's cues. A route at rest takes few kinds of step,
// so it is stirred with calls and with harm until that one comes.
func (n *nemesis) atACue(move func(step)) {
	n.move = move
	n.awaitOnly(pick(n.dice, n.plan.cues...))
	for tries := 0; tries < 3 && n.move != nil; tries++ {
		if tries > 0 || n.chance(0.3) {
			n.strike(n.plan.harms, step{actor: n.route().leader})
			n.victims = nil
		}
		n.call()
		n.runFor(time.Duration(1+4*tries)*30*ms, n.moved)
	}
	n.force()
}

// atAStep makes a move after a few kinds of step, whichever they are.
func (n *nemesis) atAStep(move func(step)) {
	n.move, n.skip, n.passed = move, n.IntN(n.plan.horizon), [moments]bool{}
	for at := range n.passed {
		n.passed[at] = n.chance(dullness[at])
	}
	if n.chance(0.3) {
		n.awaitOnly(pick(n.dice, milestones...))
	}
	if n.chance(0.5) {
		n.call()
	}
	n.runFor(n.span(100*ms, time.Second), n.moved)
	n.force()
}

func (n *nemesis) awaitOnly(cue moment) {
	n.skip = 0
	for at := range n.passed {
		n.passed[at] = moment(at) != cue
	}
}

// milestones are the steps that show that the route has moved on without a victim.
var milestones = []moment{atLead, atLead, atFirstCommit, atFirstAnswer, atTrusted}

// dullness is the chance that a kind of step is not counted.
var dullness = [moments]float64{atSend: 1, atRarePath: 1, atRead: 0.8, atDelete: 0.8, atWrite: 0.5}

func (n *nemesis) call() { n.begin(n.invent(n.route()), pick(n.dice, n.gateways...), func() {}) }

func (n *nemesis) moved() bool { return n.move == nil }

// force makes a move whose step has not come, as if the leader had taken one.
func (n *nemesis) force() {
	if move := n.move; move != nil {
		n.move = nil
		move(step{actor: n.route().leader})
	}
	n.runFor(0, nil)
}

// saw is told of each step that a worker takes. A move comes in the middle of the
// worker's turn, or just after it.
func (n *nemesis) saw(actor *instance, at moment) {
	if n.move == nil || n.passed[at] || n.chance(0.25) {
		return
	}
	n.passed[at] = true
	n.skip--
	if n.skip >= 0 {
		return
	}
	move, s := n.move, step{actor, trafficAt[at]}
	n.move = nil
	if n.chance(0.4) {
		move(s)
	} else {
		n.after(0, func() { move(s) })
	}
}

func (n *nemesis) straggle() {
	if n.chance(n.plan.straggling) {
		n.askTheDeposed(n.route())
	}
}

// strike aims at the actor, at an earlier victim of the round, or at anyone.
func (n *nemesis) strike(among []*strike, s step) {
	if len(n.workers) == 0 {
		return
	}
	victim := pick(n.dice, n.workers...)
	switch draw := n.Float64(); {
	case len(n.victims) == 0 && draw < 0.9, draw < 0.4:
		victim = cmp.Or(s.actor, victim)
	case len(n.victims) > 0 && draw < 0.6:
		victim = pick(n.dice, n.victims...)
	}
	t := n.aimAt(victim)
	t.sent = s.sent
	n.victims = append(n.victims, victim)
	n.hit(pick(n.dice, among...), t)
}

func (n *nemesis) route() *route { return n.routes[0] }

// settled reports whether the route has a leader, and may lose a disk again.
func (n *nemesis) settled() bool {
	return n.route().led() && !n.route().hasLost()
}
