package sim

import (
	"slices"
	"time"
)

// A mishap is a fault that befalls one letter, store call or launch.
type mishap int

const (
	mailLost mishap = iota
	mailRepeated
	mailLate
	mailHeld
	mailGarbled
	storeSlow
	storeFails
	storeCallLost
	storeLandsLate
	storeReplyLost
	storePageShort
	deleteLandsLate
	provisionerStops
	launchLost
	launchThrottled
	launchRepeated
	launchLate
)

var mishapNames = [...]string{
	mailLost:         "letter lost",
	mailRepeated:     "letter repeated",
	mailLate:         "letter overtaken",
	mailHeld:         "letter held for a later incarnation",
	mailGarbled:      "letter garbled",
	storeSlow:        "store call slow",
	storeFails:       "store call fails",
	storeCallLost:    "store call lost",
	storeLandsLate:   "store call fails, then lands late",
	storeReplyLost:   "store call lands, reply lost",
	storePageShort:   "store page cut short",
	deleteLandsLate:  "delete fails, then lands much later",
	provisionerStops: "keeper stops while it creates records",
	launchLost:       "launch lost",
	launchThrottled:  "launch throttled",
	launchRepeated:   "launch repeated",
	launchLate:       "launch late",
}

func (w *world) befalls(m mishap) bool {
	if !w.stormy || !w.chance(w.plan.mishaps[m]) {
		return false
	}
	w.result.Faults[mishapNames[m]]++
	return true
}

// A moment is a point in a process's work at which a strike is likeliest to
// find a bug.
type moment int

const (
	atSend    moment = iota
	atRead           // of a snapshot
	atPeek           // at the head of a record
	atConfirm        // the same, by a leader
	atLoad           // of a whole log
	atWrite
	atDelete
	atClaim
	atCampaign
	atVote
	atLead
	atAppend
	atAcknowledge
	atFirstCommit // of a term
	atFirstAnswer // to a write, in a term
	atRaise       // asking for a higher term
	atRejoin      // a suspect's write
	atTrusted
	atRarePath
	moments
)

// allure is the highest chance of a strike at each moment. The rarer the moment,
// the higher it is.
var allure = [moments]float64{
	atSend: 0.004, atRead: 0.01, atPeek: 0.01, atConfirm: 0.01, atLoad: 0.05, atWrite: 0.01, atDelete: 0.2, atClaim: 0.2,
	atCampaign: 0.15, atVote: 0.15, atLead: 0.8, atAppend: 0.004, atAcknowledge: 0.004, atFirstCommit: 0.3,
	atFirstAnswer: 0.3, atRaise: 0.05, atRejoin: 0.2, atTrusted: 0.2, atRarePath: 0.2,
}

// tempt may strike at p, now or very soon.
func (w *world) tempt(p *process, at moment) {
	if !w.stormy || p.dead {
		return
	}
	if p.node == 0 {
		w.temptKeeper(p, at)
		return
	}
	victim := w.workers[slices.IndexFunc(w.workers, func(k *instance) bool { return k.process == p })]
	if w.nemesis != nil {
		w.nemesis.saw(victim, at)
		return
	}
	if w.plan.budget == 0 || !w.chance(w.plan.temptations[at]) {
		return
	}
	w.plan.budget--
	if w.chance(0.6) {
		w.strike(victim)
	} else {
		w.after(w.span(ms/10, 100*ms), func() { w.strike(victim) })
	}
}

// temptKeeper may stop the first keeper in the middle of creating a route's records. A
// second, if there is one, is left to finish the job.
func (w *world) temptKeeper(p *process, at moment) {
	if p != w.keepers[0] || at != atClaim && at != atWrite || !w.befalls(provisionerStops) {
		return
	}
	if w.chance(0.3) {
		p.kill()
		return
	}
	p.pause(false)
	w.after(pick(w.dice, w.trouble(), forever, forever), p.resume)
}

// storm strikes now and then for as long as faults last, at leaders above all.
func (w *world) storm() {
	w.after(time.Duration(w.ExpFloat64()*float64(w.plan.strikeEvery)), func() {
		if !w.stormy {
			return
		}
		if leader := pick(w.dice, w.groups()...).leader; leader != nil && w.chance(0.5) {
			w.strike(leader)
		} else if len(w.workers) > 0 {
			w.strike(pick(w.dice, w.workers...))
		}
		w.storm()
	})
}

func (w *world) strike(victim *instance) {
	if !w.stormy {
		return
	}
	w.hit(pick(w.dice, w.plan.strikes...), w.aimAt(victim))
	if w.chance(0.2) { // troubles come together
		w.after(w.span(ms, 500*ms), func() {
			if len(w.workers) > 0 {
				w.strike(pick(w.dice, w.workers...))
			}
		})
	}
}

// aimAt picks one of a worker's nodes.
func (w *world) aimAt(victim *instance) target {
	m := w.memberOf(pick(w.dice, victim.Assignments...), victim)
	if m != m.current() && w.chance(0.8) {
		m = m.current()
	}
	return target{worker: victim, member: m}
}

func (w *world) hit(k *strike, t target) {
	if k.hit(w, t) {
		w.say("FAULT", "%s (aimed at %s, %s)", k.name, t.worker, t.member)
		w.result.Faults[k.name]++
	}
}

// trouble returns how long a fault lasts. Most are about as long as a store call,
// an election or a replacement; some outlast everything.
func (w *world) trouble() time.Duration { return w.span(5*ms, 40*time.Second) }

// heal ends every fault. Lifetimes still run out, what was lost stays lost, and
// what was sent late still arrives.
func (w *world) heal() {
	w.say("HEAL", "all faults end")
	w.stormy, w.cuts, w.mailCuts, w.launchCuts = false, nil, nil, nil
	w.catalogDown = 0
	w.redeploy()
	w.speedUp()
	for len(w.hindrances) > 0 {
		w.release(w.hindrances[0])
	}
	for _, s := range w.shards {
		s.down, s.hung, s.slow, s.full = 0, min(s.hung, w.now), 0, 0
	}
	for _, h := range w.hosts {
		h.clock.setRight()
	}
	for n := range w.nodeClocks {
		w.nodeClocks[n].setRight()
	}
	for _, p := range slices.Clone(w.processes) {
		p.resume()
	}
}
