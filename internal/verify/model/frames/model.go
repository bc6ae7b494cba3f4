// Package frames is an abstract model of what a worker's frames promise: an acknowledgment of an entry,
// and the proof of a read. See journal/decisions/frames.md.
//
// It has one group of three nodes, whose first leader may be deposed at any time. The adversary has the rest:
//
//   - Whatever the leader has sent may reach any node's first worker at any time, a zombie too.
//   - A frame lands at any time and any number of times, and any copy's verdict may come back however late.
//   - Each frame also has a part of another group, whose claim always stands.
//   - Any node may get successors, which only store the next term. One that did more would be a first worker again.
//   - One disk may go back to the start, fence and all. Its record is then suspect for good: see package model for rejoins.
package frames

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/ferrybook/mayfly/internal/verify/model/search"
)

// A Rule is one that frames cannot do without, or a set of them.
type Rule uint8

const (
	EachPartIsFenced      Rule = 1 << iota // by its own node's incarnation, and not by its frame's or its slot's
	BootFences                             // a claim from before a restart
	CopyWaitsForFirst                      // to land, before it is given a verdict
	ProofWaitsForTest                      // of the claim
	TestFollowsQuestion                    // a frame's verdict is only for the questions before its first copy left
	LaterTermGivesNoProof                  // in the worker's memory
	ProofNamesItsRead                      // and is for no later one
)

// A Violation is a broken promise.
type Violation string

const (
	LostWrite Violation = "a committed entry is not in the next leader's log"
	StaleRead Violation = "a read is proved that began after the next leader was elected"
)

const nodes, quorum = 3, 2

// A Model is a protocol, and what its leader is asked.
type Model struct {
	Without Rule
	Entry   bool  // it proposes one
	Reads   uint8 // so many arrive
}

type node struct {
	// The record.
	stored, laterTerm bool // it has the entry, and the next term
	succeeded         bool // its incarnation is no longer the first worker's
	rolledBack        bool

	// The first worker.
	appended, knowsLaterTerm bool
	asked                    uint8 // the last read that it owes a proof
	frame                    frame

	// What the leader has counted.
	acknowledged bool
	proved       uint8
}

// A frame is a worker's newest.
type frame struct {
	sent, entry bool
	asked       uint8
	passed      bool // some copy has
}

type state struct {
	nodes          [nodes]node
	arrived, stale uint8 // reads, and the first of them since the election
	elected, holds bool  // the next leader, and whether it has the entry
}

// A Step is one thing that may happen to a node.
type Step struct {
	Verb string
	Node uint8
	Arg  uint8
}

func (m Model) has(r Rule) bool { return m.Without&r == 0 }

func (m Model) steps() []Step {
	steps := []Step{{Verb: "a read arrives"}}
	for n := range uint8(nodes) {
		for _, verb := range []string{"appends", "sends", "lands", "is answered", "is succeeded", "stores the next term", "rolls back"} {
			steps = append(steps, Step{verb, n, 0})
		}
		for read := range m.Reads {
			steps = append(steps, Step{"is asked", n, read + 1})
		}
		for voter := range uint8(nodes) {
			steps = append(steps, Step{"is elected", n, voter})
		}
	}
	return steps
}

// Search returns a story that breaks a promise, if there is one, and how many states it has visited.
func (m Model) Search() (v Violation, story []Step, states int) {
	story, states = search.Space[state, Step]{
		Steps: m.steps(), Take: m.take, Canonical: canonical,
		Wanted: func(s *state) bool { v = s.violation(); return v != "" },
	}.Exhaust()
	return v, story, states
}

// canonical puts the nodes in order, since they are all alike.
func canonical(s state) state {
	slices.SortFunc(s.nodes[:], func(a, b node) int { return cmp.Compare(maphash.Comparable(order, a), maphash.Comparable(order, b)) })
	return s
}

var order = maphash.MakeSeed()

func (s *state) violation() Violation {
	acknowledged, proved := 0, 0
	for _, n := range s.nodes {
		if n.acknowledged {
			acknowledged++
		}
		if s.stale != 0 && n.proved >= s.stale {
			proved++
		}
	}
	switch {
	case acknowledged >= quorum && s.elected && !s.holds:
		return LostWrite
	case proved >= quorum:
		return StaleRead
	}
	return ""
}

func (m Model) take(s *state, st Step) bool {
	was, n := *s, &s.nodes[st.Node]
	switch st.Verb {
	case "a read arrives":
		s.arrived = min(s.arrived+1, m.Reads)
		if s.elected && s.stale == 0 && s.arrived > was.arrived {
			s.stale = s.arrived
		}
	case "appends":
		n.appended = n.appended || m.Entry && !n.knowsLaterTerm
	case "is asked":
		if st.Arg <= s.arrived && !(n.knowsLaterTerm && m.has(LaterTermGivesNoProof)) {
			n.asked = max(n.asked, st.Arg)
		}
		if !m.has(ProofWaitsForTest) {
			n.proved = max(n.proved, n.asked)
		}
	case "sends":
		if n.appended != n.frame.entry || n.asked != n.frame.asked {
			n.frame = frame{sent: true, entry: n.appended, asked: n.asked}
		}
	case "lands":
		m.land(n)
	case "is answered":
		m.answer(s, n)
	case "is succeeded":
		n.succeeded = !n.rolledBack
	case "stores the next term":
		m.raise(n)
	case "rolls back":
		if !s.nodes[0].rolledBack && !s.nodes[1].rolledBack && !s.nodes[2].rolledBack {
			n.stored, n.laterTerm, n.succeeded, n.rolledBack = false, false, false, true
		}
	case "is elected":
		voter := s.nodes[st.Arg]
		if st.Arg != st.Node && !s.elected && n.laterTerm && voter.laterTerm && (n.stored || !voter.stored) {
			s.elected, s.holds = true, n.stored
		}
	}
	return *s != was
}

// raise stores the next term under the node's present claim. The first worker's value has its entry too.
func (m Model) raise(n *node) {
	if n.rolledBack {
		return
	}
	if n.laterTerm = true; !n.succeeded {
		n.knowsLaterTerm, n.stored = true, n.appended
	}
}

func (m Model) land(n *node) {
	fenced := n.succeeded && m.has(EachPartIsFenced) || n.rolledBack && m.has(BootFences)
	if n.frame.sent && !fenced {
		// A successor has read the record already, so what lands now is not in its log.
		n.frame.passed, n.stored = true, n.stored || n.frame.entry && !n.succeeded
	}
}

func (m Model) answer(s *state, n *node) {
	if !n.frame.sent || !n.frame.passed && m.has(CopyWaitsForFirst) {
		return
	}
	read := n.frame.asked
	if !m.has(TestFollowsQuestion) {
		read = n.asked
	}
	if read != 0 && !m.has(ProofNamesItsRead) {
		read = s.arrived
	}
	n.acknowledged, n.proved = n.acknowledged || n.frame.entry, max(n.proved, read)
}
