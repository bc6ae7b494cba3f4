package journeys

// What a consumer of the feed holds is kept beside each group's state, since a setback resets both. A command
// tells of what it has changed in its answer. A cancellation's bookings are read later, from the rows as they are then.

type shownJourney struct {
	state  state
	broken bool
}

type shownLeg struct {
	state state
	has   uint8
}

func (h *homeState) read() (js [2]shownJourney) {
	for j, s := range h.journeys {
		if js[j].state = s; s == sold {
			js[j].broken = h.lost[legsOf[j][0]] || h.lost[legsOf[j][1]]
		}
	}
	return js
}

func (g *legState) read(l int) shownLeg { return shownLeg{g.present().state, g.has(l)} }

func (w *world) showJourneys() { w.home.shown = w.home.read() }
func (w *world) showLeg(l int) { w.leg[l].shown = w.leg[l].read(l) }

func (w *world) showCancelled(l int) bool {
	g := &w.leg[l]
	can := g.unshown
	if g.unshown = false; can && g.state.occupies() {
		w.showLeg(l)
	}
	return can
}

func (w *world) feedIsRight() bool {
	for l := range legs {
		if g := &w.leg[l]; g.shown != g.read(l) {
			return false
		}
	}
	return w.home.shown == w.home.read()
}
