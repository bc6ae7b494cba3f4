package journeys

type outcome uint8

const (
	undecided outcome = iota
	succeeded
	refused
)

// answer returns what a call, or its retry, would be told now. It waits until every reply is logged.
func (w *world) answer(o op) outcome {
	h := &w.home
	if !h.decided[o] || h.closed {
		return undecided
	}
	a := succeeded
	if h.spoilt[o] {
		a = refused
	}
	for t := range legs {
		for i, m := range h.out[t] {
			if m.id == 0 || m.op != o || w.fault == answersBeforeLegs && o%verbs != hold {
				continue
			}
			if w.fault != answersOnceHeard || a == refused || i > 0 || !w.hears[t] || !satisfies(m, w.heard[t]) {
				return undecided
			}
		}
	}
	return a
}

// cancellationIsAnswered reports whether its client may have been told, with no setback since. That waits for the home's reply.
func (w *world) cancellationIsAnswered(l int) bool {
	g := &w.leg[l]
	return g.cancelled && w.era == 0 && !w.deleted && (!g.untold && g.out == thread{} || w.fault == cancellationIsAnsweredAtOnce)
}

// legsOf lists each journey's legs.
var legsOf = [2][2]int{{0, 1}, {0, 2}}

// check holds every step to the promises.
func (w *world) check(before *world) {
	for l := range legs {
		g, was := &w.leg[l], &before.leg[l]
		owned := g.has(l)
		if g.rival {
			owned++
		}
		if owned > stock[l] {
			w.fail("a seat has two owners")
		}
		if owned != g.taken {
			w.fail("a pool's count is not what its bookings take")
		}
		steady := w.era == before.era && w.life == before.life
		if was.cancelled && g.stand != was.stand && steady {
			w.fail("a booking has changed since its sailing was cancelled")
		}
		askedFor := w.ever[call(madeBy[l], refund)] || l == 0 && w.ever[call(1, refund)] || l == 1 && w.ever[call(1, sell)]
		if was.state == sold && g.state != sold && !askedFor && steady {
			w.fail("a sold seat was freed, and nobody had asked for that")
		}
		if was.state == sold && g.state == sold && g.has(l) < was.has(l) && !w.ever[call(1, sell)] {
			w.fail("a sold seat was freed, and nobody had asked for that")
		}
		if was.journey > g.journey && g.state == sold && w.home.journeys[was.journey] != none && steady {
			w.fail("a leg has been taken back from a change that its home knows")
		}
		if g.state == sold && !w.ever[call(madeBy[l], sell)] {
			w.fail("a seat was sold, and nobody had asked for that")
		}
	}
	if w.whole {
		w.checkWhole()
	}
}

// checkWhole has the promises that a setback, a deletion or a cancellation suspends.
func (w *world) checkWhole() {
	h := &w.home
	if w.ever[call(0, refund)] && w.ever[call(1, sell)] {
		w.fail("a journey was both refunded and changed")
	}
	for j, s := range h.journeys {
		for _, l := range legsOf[j] {
			if g := &w.leg[l]; (s == held || s >= sold) && (g.state == none || g.state == dropped) {
				w.fail("a journey that is held or sold lacks a leg")
			}
		}
	}
	for o := range ops {
		a, j, verb := w.answer(o), uint8(o/verbs), o%verbs
		switch {
		case w.told[o] == succeeded && verb == hold && h.journeys[j] == dropped && !w.ended[j] && !w.ever[call(j, release)]:
			w.fail("an acknowledged hold ended before its time")
		case a == undecided:
			continue
		case w.retired: // a leg's sailing has taken its receipts with it
		case w.told[o] != undecided && w.told[o] != a:
			w.fail("a retry got another answer")
		case a == refused && verb != hold:
			w.fail("a journey broke with no setback")
		}
		if w.told[o] = a; a != succeeded {
			continue
		}
		if h.journeys[j] == pending {
			w.fail("a journey can be read as it was before its hold was acknowledged")
		}
		least := [verbs]state{held, sold, dropped, refunded}[verb]
		for _, l := range legsOf[j] {
			moves := madeBy[l] == j || least >= sold // a kept leg is the change's only from its sale
			if g := &w.leg[l]; moves && g.state < least && !g.closed {
				w.fail("a leg can be read as it was before an acknowledged call")
			}
		}
		if kept, g := &w.leg[0], &w.leg[1]; o == call(1, sell) && (g.state != refunded && !g.closed || kept.has(0) > 1 && !kept.closed) {
			w.fail("a leg can be read as it was before an acknowledged call")
		}
	}
}

// checkRest lets the system finish by itself, and compares the journeys with their legs.
func (w *world) checkRest() {
	if !w.calm() {
		return
	}
	r := *w
	if !r.finish() {
		w.fail("the system never comes to rest")
	}
	if r.broken != 0 {
		w.fail(failures[r.broken])
	}
	if !r.feedIsRight() {
		w.fail("a feed that has caught up differs from what is read")
	}
	h := &r.home
	if h.journeys[0] == sold && h.journeys[1].open() && h.lost[0] && !h.closed {
		w.fail("a change is held, and the leg that it keeps is lost")
	}
	for l := range int(r.legs) {
		g, want := &r.leg[l], h.want(l).state
		switch {
		case g.cancelled && g.state.occupies() && !h.closed && !r.deleted && (!g.closed || r.era == 0):
			if want == held || want == sold && !h.lost[l] {
				w.fail("a journey has not followed a cancellation")
			}
		case g.closed || g.cancelled && !want.occupies():
		case g.cancelled && (h.closed || r.deleted):
		case g.state == held && (h.closed || want != held):
			w.fail("a seat is held for ever")
		case h.closed && !r.whole: // a sold leg can be detached
		case h.route[l] != 0 && h.route[l] != r.life[l]: // its route was deleted, which the next call will find
		case want == none:
			if g.state == sold && !g.detached {
				w.fail("a sold leg is tied to a journey that does not exist")
			}
		case g.state == sold && want != sold:
			w.fail("a leg is sold, and its journey is not")
		case want == held && g.state != held:
			w.fail("a journey reads as held, and lacks a leg")
		case want == sold && !h.lost[l] && (g.state != sold || g.has(l) != amount(l, h.want(l).journey)):
			w.fail("a journey reads as sold and whole, and lacks a leg")
		case want == sold && h.lost[l]:
			reached["a journey is broken"] = true
			if !g.rival && !g.cancelled && !r.deleted && !r.retired && !(g.state == refunded && r.ever[call(1, sell)]) {
				w.fail("a journey is broken, and could have been mended")
			}
		}
		if g.detached {
			reached["a sold leg is detached"] = true
		}
	}
}

// reached has the outcomes that are allowed, but that the design must own up to.
var reached = map[string]bool{}

// finish takes the system's own steps until there are none.
func (w *world) finish() bool {
next:
	for range 200 {
		for _, s := range steps {
			if s.system {
				if n := *w; s.do(&n, s.of) {
					*w = n
					continue next
				}
			}
		}
		return true
	}
	return false
}
