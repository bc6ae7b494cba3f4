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
	launchLost
	launchThrottled
	launchRepeated
	launchLate
)

var mishapNames = [...]string{
	mailLost:        "letter lost",
	mailRepeated:    "letter repeated",
	mailLate:        "letter overtaken",
	mailHeld:        "letter held for a later incarnation",
	mailGarbled:     "letter garbled",
	storeSlow:       "store call slow",
	storeFails:      "store call fails",
	storeCallLost:   "store call lost",
	storeLandsLate:  "store call fails, then lands late",
	storeReplyLost:  "store call lands, reply lost",
	storePageShort:  "store page cut short",
	launchLost:      "launch lost",
	launchThrottled: "launch throttled",
	launchRepeated:  "launch repeated",
	launchLate:      "launch late",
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
	atSend moment = iota
	atRead
	atWrite
	atDelete
	atClaim
	atVote // asking for one or giving one
	atLead
	atRejoin
	atRarePath
	moments
)

// allure is the highest chance of a strike at each moment. The rarer the moment,
// the higher it is.
var allure = [moments]float64{
	atSend: 0.004, atRead: 0.01, atWrite: 0.01, atDelete: 0.2, atClaim: 0.2,
	atVote: 0.15, atLead: 0.8, atRejoin: 0.2, atRarePath: 0.2,
}

// tempt may strike at p, now or very soon.
func (w *world) tempt(p *process, at moment) {
	if !w.stormy || w.plan.budget == 0 || p.dead || !w.chance(w.plan.temptations[at]) {
		return
	}
	i := slices.IndexFunc(w.workers, func(k *instance) bool { return k.process == p })
	if i < 0 {
		return
	}
	w.plan.budget--
	if victim := w.workers[i]; w.chance(0.6) {
		w.strike(victim)
	} else {
		w.after(w.span(ms/10, 100*ms), func() { w.strike(victim) })
	}
}

// storm strikes now and then for as long as faults last, at leaders above all.
func (w *world) storm() {
	w.after(time.Duration(w.ExpFloat64()*float64(w.plan.strikeEvery)), func() {
		if !w.stormy {
			return
		}
		if leader := pick(w.dice, w.routes...).leader; leader != nil && w.chance(0.5) {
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
	k := pick(w.dice, w.plan.strikes...)
	orders := pick(w.dice, victim.Assignments...)
	t := target{victim, w.routes[orders.Group.Number-1].member(victim.Slot.Node)}
	if k.hit(w, t) {
		w.say("FAULT", "%s (aimed at %s, %s)", k.name, victim, t.member)
		w.result.Faults[k.name]++
	}
	if w.chance(0.2) { // troubles come together
		w.after(w.span(ms, 500*ms), func() {
			if len(w.workers) > 0 {
				w.strike(pick(w.dice, w.workers...))
			}
		})
	}
}

// trouble returns how long a fault lasts. Most are about as long as a store call,
// an election or a replacement; some outlast everything.
func (w *world) trouble() time.Duration { return w.span(5*ms, 40*time.Second) }

// heal ends every fault. Lifetimes still run out, what was lost stays lost, and
// what was sent late still arrives.
func (w *world) heal() {
	w.say("HEAL", "all faults end")
	w.stormy, w.cuts, w.mailCuts = false, nil, nil
	for _, s := range w.shards {
		s.down, s.hung, s.slow, s.full = 0, min(s.hung, w.now), 0, 0
	}
	for i := range w.clocks {
		w.clocks[i] = clock{rate: 1}
	}
	for _, p := range slices.Clone(w.processes) {
		p.resume()
	}
}
