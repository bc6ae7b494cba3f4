package model

import (
	"math/rand/v2"
	"slices"

	"github.com/ferrybook/mayfly/internal/verify/model/search"
)

// A Result is what a search found.
type Result struct {
	Violation Violation
	Story     Story // that leads to it
	States    int   // distinct for Exhaust; with repeats for Sample
	Schedules int   // that Sample tried
}

// Exhaust visits every state within the bounds, or stops at the first violation.
func (m *Model) Exhaust() Result {
	story, states := search.Space[state, Step]{
		Start:  m.start(),
		Steps:  m.Steps(),
		Take:   m.take,
		Wanted: func(s *state) bool { return m.verdict(s) != None },
	}.Exhaust()
	return Result{Violation: m.Play(story), Story: search.Shorten(Story(story), m.Play), States: states}
}

// Sample runs the schedules of so many seeds, from a first, or stops at the first violation.
func (m *Model) Sample(first uint64, schedules int) (result Result) {
	w := walk{Model: m}
	for result.Schedules < schedules && result.Violation == None {
		result.Violation = w.run(first + uint64(result.Schedules))
		result.States += len(w.story)
		result.Schedules++
	}
	if result.Violation != None {
		result.Story = search.Shorten(w.story, m.Play)
	}
	return result
}

// A walk is one random schedule. Steps drawn one by one would seldom finish an election, let alone
// several. So it draws whole plots, such as an election or a rejoin, and cuts between them at random.
type walk struct {
	*Model
	dice  *rand.Rand
	state state
	story Story
	plots []Story // what is left of each
}

const (
	maxCuts  = 40
	maxPlots = 6
)

func (w *walk) run(seed uint64) Violation {
	w.dice = rand.New(rand.NewPCG(seed, 0))
	w.state, w.story, w.plots = w.start(), w.story[:0], w.plots[:0]
	cut := w.among(0.02, 0.1, 0.25)
	resume := w.among(0.1, 0.3, 0.5)
	moves := w.among(0.1, 0.3) * float64(min(w.Moves, 1))
	faults := w.among(0.1, 0.3, 0.5)
	for range maxCuts {
		var plot Story
		switch {
		case len(w.plots) > 0 && (w.chance(resume) || len(w.plots) == maxPlots):
			i := w.dice.IntN(len(w.plots))
			plot = w.plots[i]
			w.plots = slices.Delete(w.plots, i, i+1)
		case w.chance(moves):
			plot = w.moving()
		case w.chance(faults):
			plot = w.fault()
		default:
			plot = w.work()
		}
		w.follow(plot, cut)
		if w.state.violation != None {
			break
		}
	}
	return w.verdict(&w.state)
}

// follow takes a plot's steps until a cut, and keeps the rest for later.
func (w *walk) follow(plot Story, cut float64) {
	for i, st := range plot {
		if !w.take(&w.state, st) {
			continue
		}
		w.story = append(w.story, st)
		if w.state.violation != None {
			return
		}
		if i+1 < len(plot) && w.chance(cut) {
			w.plots = append(w.plots, plot[i+1:])
			return
		}
	}
}

func (w *walk) chance(p float64) bool { return w.dice.Float64() < p }

func (w *walk) among(values ...float64) float64 { return values[w.dice.IntN(len(values))] }

// some returns so many of the records, in any order.
func (w *walk) some(records set, n int) []uint8 {
	list := slices.AppendSeq(make([]uint8, 0, maxRecords), records.all)
	w.dice.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list[:min(n, len(list))]
}

func (w *walk) one(records set) uint8 { return w.some(records, 1)[0] }

// moving as a rule lets a lost record refill first, or most groups would soon stop for good.
func (w *walk) moving() Story {
	placement := w.state.placements[w.state.newest]
	if w.state.those(placement, isLost) != 0 && w.chance(0.8) {
		return w.work()
	}
	return Story{{verb: move, record: w.one(placement)}}
}

// fault favours a record that has just made a promise, or that a paused worker is about to read.
func (w *walk) fault() Story {
	st := Step{record: w.one(w.state.existing()), campaign: uint8(w.dice.IntN(w.Campaigns))}
	switch {
	case len(w.plots) > 0 && w.chance(0.3):
		st.record = w.plots[w.dice.IntN(len(w.plots))][0].object()
	case len(w.story) > 0 && w.chance(0.5):
		st.record = w.story[max(0, len(w.story)-1-w.dice.IntN(4))].object()
	}
	verbs := [...]verb{restart, rollBack, rollBack, rollBack, rollBackTo, lose, fallBehind}
	st.verb = verbs[w.dice.IntN(len(verbs))]
	if w.Strays && st.verb == fallBehind && !w.state.campaigns[st.campaign].won { // which would be only one more empty disk
		st.verb, st.term = stray, w.state.newest.firstTerm()+term(1+w.dice.IntN(w.Terms))
	}
	return Story{st}
}

// work has a worker do what it would, under the newest placement that it happens to know.
func (w *walk) work() Story {
	s := &w.state
	g := s.newest
	if w.chance(0.3) {
		g = generation(w.dice.IntN(int(g) + 1))
	}
	suspects := s.placements[g] &^ s.those(s.placements[g], isTrusted)
	if suspects != 0 && w.chance(0.7) {
		return w.rejoining(w.one(suspects), g)
	}
	return w.election(w.one(s.placements[g]), g)
}

func (w *walk) rejoining(r uint8, g generation) Story {
	witnesses, n := w.state.placements[g], w.Nodes
	trusted := w.state.those(witnesses, isTrusted)
	if trusted.size() >= w.quorum() && w.chance(0.8) {
		witnesses, n = trusted, w.quorum()
	}
	plot := make(Story, 0, 2*n+5)
	if w.state.records[r].replaces != 0 && (n == w.Nodes || w.chance(0.1)) {
		plot = append(plot, Step{verb: inherit, record: r})
	}
	if w.state.records[r].permit == 0 || w.chance(0.7) {
		plot = append(plot, Step{verb: ask, record: r})
	}
	plot = append(plot, Step{verb: begin, record: r, term: g.firstTerm()})
	for range 2 {
		for _, other := range w.some(witnesses, n) {
			plot = append(plot, Step{verb: witness, record: r, witness: other})
		}
	}
	if w.SavedTails && w.chance(0.5) {
		plot = append(plot, Step{verb: recall, record: r, campaign: uint8(w.dice.IntN(w.Campaigns))})
	}
	return append(plot, Step{verb: join, record: r})
}

// election has r stand, or carries on with an earlier campaign. As a rule, only a bare majority hears of it.
func (w *walk) election(r uint8, g generation) Story {
	s := &w.state
	c := uint8(w.dice.IntN(w.Campaigns))
	count := max(s.records[r].term, w.termIn(g.firstTerm())).count() + 1 + w.dice.IntN(3)/2
	plot := make(Story, 0, 2*maxRecords)
	if s.campaigns[c].term != 0 {
		r, g = s.campaigns[c].candidate, s.campaigns[c].placement
	} else if count <= w.Terms {
		plot = append(plot, Step{verb: stand, record: r, campaign: c, term: g.firstTerm() + term(count)})
	}
	hearers := s.placements[g]
	if w.chance(0.3) {
		hearers = s.existing()
	}
	others := w.some(hearers.without(r), w.quorum()-1+w.dice.IntN(4)/3)
	for _, other := range others {
		plot = append(plot, Step{verb: vote, record: other, campaign: c})
	}
	plot = append(plot, Step{verb: win, campaign: c}, Step{verb: acknowledge, record: r, campaign: c})
	for _, other := range others {
		plot = append(plot, Step{verb: acknowledge, record: other, campaign: c})
	}
	return plot
}
