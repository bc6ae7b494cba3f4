package succession

import (
	"fmt"
	"strings"

	"github.com/ferrybook/mayfly/internal/verify/model/search"
)

// A Step is one thing that may happen. One that the rules forbid does nothing.
type Step struct {
	words string // shards are A to E, and keepers p and q
	apply func(*state) bool
}

// steps lists every step within the bounds.
func (m *Model) steps() (steps []Step) {
	add := func(apply func(*state) bool, format string, args ...any) {
		steps = append(steps, Step{fmt.Sprintf(format, args...), apply})
	}
	add(m.repair, "the loss is accepted in place")
	add(m.abandon, "the successor is abandoned")
	for i := range m.Nodes {
		add(func(s *state) bool { return m.mount(s, &s.shards[i]) }, "%c changes disks", 'A'+i)
	}
	for g := range id(m.Groups) {
		add(func(s *state) bool { return m.order(s, g) }, "a succession from %d is ordered", g)
		for i := range m.Nodes {
			add(func(s *state) bool { return m.ask(s, &s.shards[i], g) }, "%d asks on %c", g, 'A'+i)
			add(func(s *state) bool { return m.join(s, &s.shards[i], g) }, "%d joins on %c", g, 'A'+i)
		}
		for names, voters := range m.majorities {
			add(func(s *state) bool { return m.save(s, g, voters) }, "%d saves on %s", g, names)
		}
	}
	for k := range m.Keepers {
		name := 'p' + k
		add(func(s *state) bool { return m.beginClosing(s, k) }, "%c begins to close", name)
		add(func(s *state) bool { return m.choose(s, k) }, "%c chooses", name)
		add(func(s *state) bool { return m.propose(s, k) }, "%c stores its choice", name)
		add(func(s *state) bool { return m.beginCopying(s, k) }, "%c begins to copy", name)
		add(func(s *state) bool { return m.activate(s, k) }, "%c activates", name)
		add(func(s *state) bool { return s.forget(k) }, "%c dies", name)
		for i := range m.Nodes {
			add(func(s *state) bool { return m.closeRecord(s, k, &s.shards[i]) }, "%c closes %c", name, 'A'+i)
			add(func(s *state) bool { return m.copyRecord(s, k, &s.shards[i]) }, "%c copies to %c", name, 'A'+i)
		}
	}
	return steps
}

// majorities yields every majority of the shards, with their names.
func (m *Model) majorities(yield func(names string, shards []int) bool) {
	for members := range 1 << m.Nodes {
		var names []rune
		var shards []int
		for i := range m.Nodes {
			if members&(1<<i) != 0 {
				names, shards = append(names, rune('A'+i)), append(shards, i)
			}
		}
		if len(shards) >= m.quorum() && !yield(string(names), shards) {
			return
		}
	}
}

// take takes a step and judges the outcome. It reports whether the rules allowed the step.
func take(s *state, st Step) bool {
	before := *s
	if !st.apply(s) {
		return false
	}
	s.fence(&before)
	if s.kept() != 1<<s.writes-1 {
		s.violation |= Overwritten
	}
	return true
}

// A Story is a sequence of steps from a new route.
type Story []Step

func (story Story) String() string {
	words := make([]string, len(story))
	for i, st := range story {
		words[i] = st.words
	}
	return strings.Join(words, ", ")
}

// A Result is what a search found.
type Result struct {
	Violation Violation // 0 for none
	Story     Story     // that leads to it
	States    int
}

// Exhaust visits every state within the bounds, or stops at the first with one of the wanted violations.
func (m *Model) Exhaust(wanted Violation) Result {
	play := func(story Story) Violation {
		s := m.start()
		for _, st := range story {
			take(&s, st)
		}
		return s.violation & wanted
	}
	story, states := search.Space[state, Step]{
		Start:     m.start(),
		Steps:     m.steps(),
		Take:      take,
		Wanted:    func(s *state) bool { return s.violation&wanted != 0 },
		Canonical: m.canonical,
	}.Exhaust()
	return Result{play(story), search.Shorten(Story(story), play), states}
}
