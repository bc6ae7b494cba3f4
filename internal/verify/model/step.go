package model

import (
	"fmt"
	"strings"
)

// A Step is one thing that may happen. One that the rules forbid does nothing.
type Step struct {
	verb     verb
	record   uint8
	witness  uint8
	campaign uint8
	term     term
}

type verb uint8

const (
	advance verb = iota
	stand
	vote
	win
	acknowledge
	begin
	witness
	ask
	join
	restart
	rollBack
	rollBackTo
	lose
	fallBehind
	stray
	recall
	move
	inherit
)

// phrases has the words for each verb. Records are A to E, and then F to J as moves add them.
// Campaigns are p to s.
var phrases = [...]string{
	advance:     "{record} stores {term}",
	stand:       "{record} stands as {campaign} in {term}",
	vote:        "{record} votes {campaign}",
	win:         "{campaign} wins",
	acknowledge: "{record} acks {campaign}",
	begin:       "{record} begins in {placement}",
	witness:     "{record} reads {witness}",
	ask:         "{record} asks",
	join:        "{record} joins",
	restart:     "{record} restarts",
	rollBack:    "{record} rolls back",
	rollBackTo:  "{record} rolls back to {campaign}",
	lose:        "{record} is lost",
	fallBehind:  "{record} is behind at {campaign}",
	stray:       "{record} strays from {term}",
	recall:      "{record} recalls {campaign}",
	move:        "{record} moves",
	inherit:     "{record} inherits",
}

func (st Step) String() string {
	return strings.NewReplacer(
		"{record}", string(rune('A'+st.record)),
		"{witness}", string(rune('A'+st.witness)),
		"{campaign}", string(rune('p'+st.campaign)),
		"{term}", fmt.Sprint(st.term),
		"{placement}", fmt.Sprint(st.term.generation()),
	).Replace(phrases[st.verb])
}

// object returns the record whose shard the step goes to.
func (st Step) object() uint8 {
	if st.verb == witness {
		return st.witness
	}
	return st.record
}

// Steps lists every step within the bounds.
func (m *Model) Steps() (steps []Step) {
	records := set(1<<m.Nodes-1) | set(1<<m.Moves-1)<<maxNodes
	for c := range uint8(m.Campaigns) {
		steps = append(steps, Step{verb: win, campaign: c})
	}
	for r := range records.all {
		for _, v := range []verb{ask, join, restart, rollBack, lose, move, inherit} {
			steps = append(steps, Step{verb: v, record: r})
		}
		for w := range records.all {
			steps = append(steps, Step{verb: witness, record: r, witness: w})
		}
		for c := range uint8(m.Campaigns) {
			for _, v := range []verb{vote, acknowledge, rollBackTo, fallBehind} {
				steps = append(steps, Step{verb: v, record: r, campaign: c})
			}
			if m.SavedTails {
				steps = append(steps, Step{verb: recall, record: r, campaign: c})
			}
		}
		for g := range generation(m.Moves + 1) {
			steps = append(steps, Step{verb: begin, record: r, term: g.firstTerm()})
			for t := g.firstTerm() + 1; t.count() <= m.Terms; t++ {
				steps = append(steps, Step{verb: advance, record: r, term: t}, Step{verb: stray, record: r, term: t})
				for c := range uint8(m.Campaigns) {
					steps = append(steps, Step{verb: stand, record: r, campaign: c, term: t})
				}
			}
		}
	}
	return steps
}

// take takes a step and judges the outcome. It reports whether the rules allowed the step.
func (m *Model) take(s *state, st Step) bool {
	if !s.existing().has(st.record) || !m.apply(s, st) {
		return false
	}
	m.judge(s)
	return true
}

func (m *Model) apply(s *state, st Step) bool {
	r, c := st.record, &s.campaigns[st.campaign]
	switch st.verb {
	case advance:
		return m.advance(s, r, st.term)
	case stand:
		return m.stand(s, r, c, st.term)
	case vote:
		return m.vote(s, r, c)
	case win:
		return m.win(s, c)
	case acknowledge:
		return m.acknowledge(s, r, c)
	case begin:
		return m.begin(s, r, st.term.generation())
	case witness:
		return m.witness(s, r, st.witness)
	case ask:
		return m.ask(s, r)
	case join:
		return m.join(s, r)
	case restart:
		return m.restart(s, r)
	case rollBack, lose:
		return m.rollBack(s, r, campaign{}, st.verb == lose)
	case rollBackTo, fallBehind:
		return m.rollBack(s, r, *c, st.verb == fallBehind)
	case stray:
		return m.stray(s, r, st.term)
	case recall:
		return m.recall(s, r, *c)
	case inherit:
		return m.inherit(s, r)
	default:
		return m.move(s, r)
	}
}

// A Story is a sequence of steps from a new group.
type Story []Step

func (story Story) String() string {
	words := make([]string, len(story))
	for i, st := range story {
		words[i] = st.String()
	}
	return strings.Join(words, ", ")
}

// Play returns the first promise that a story breaks.
func (m *Model) Play(story Story) Violation {
	s := m.start()
	for _, st := range story {
		m.take(&s, st)
		if s.violation != None {
			break
		}
	}
	return m.verdict(&s)
}

// verdict returns the promise that is broken if the faults stop here.
func (m *Model) verdict(s *state) Violation {
	if s.violation == None && !m.recovers(*s) {
		return Stuck
	}
	return s.violation
}
