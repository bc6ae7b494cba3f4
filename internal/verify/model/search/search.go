// Package search visits every state of a small model.
package search

import (
	"hash/maphash"
	"slices"
)

// A Space is the states that some steps lead to.
type Space[State comparable, Step any] struct {
	Start State
	Steps []Step
	// Take takes a step. If the model forbids it, Take changes nothing and returns false.
	Take func(*State, Step) bool
	// Wanted picks the states that are searched for.
	Wanted func(*State) bool
	// Canonical, if not nil, maps all the states that differ only by a symmetry to one of them.
	Canonical func(State) State
}

// Exhaust visits every state, or stops at the first that is wanted and returns the steps that lead there.
// It remembers states by a 64-bit hash.
func (sp Space[State, Step]) Exhaust() (story []Step, states int) {
	var (
		seed  = maphash.MakeSeed()
		seen  = map[uint64]struct{}{}
		visit func(s State) bool
	)
	visit = func(s State) (found bool) {
		key := s
		if sp.Canonical != nil {
			key = sp.Canonical(s)
		}
		hash := maphash.Comparable(seed, key)
		if _, ok := seen[hash]; ok {
			return false
		}
		seen[hash] = struct{}{}
		next := s
		if sp.Wanted(&next) {
			return true
		}
		for _, st := range sp.Steps {
			if !sp.Take(&next, st) {
				continue
			}
			if next != s && visit(next) {
				story = append(story, st)
				return true
			}
			next = s
		}
		return false
	}
	visit(sp.Start)
	slices.Reverse(story)
	return story, len(seen)
}

// Shorten drops steps from a story for as long as it ends in the same way.
func Shorten[Story ~[]Step, Step any, Ending comparable](story Story, play func(Story) Ending) Story {
	ending := play(story)
	for before := 0; before != len(story); {
		before = len(story)
		for i := len(story) - 1; i >= 0; i-- {
			shorter := slices.Concat(story[:i], story[i+1:])
			if play(shorter) == ending {
				story = shorter
			}
		}
	}
	return story
}
