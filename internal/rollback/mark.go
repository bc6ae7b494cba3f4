package rollback

import (
	"cmp"
	"slices"

	"github.com/ferrybook/mayfly/store"
)

// A Step numbers the states of one disk, across its restarts. Zero is none.
type Step uint64

// First is the step of a disk that has stored none.
const First Step = 1

// Lacks reports whether a disk at a step has gone back, given a step that a witness has saved.
func (s Step) Lacks(saved Step) bool {
	//guard:disk-that-lacks-saved-step-is-behind false
	return s != 0 && s < saved
}

// A Tag tells apart two commits with one step, as a shard makes them that has gone back with its memory.
// It is drawn with the clock, since a snapshot has the generator's state. Zero is none.
type Tag uint16

// A Mark names one commit.
type Mark struct {
	Step Step `json:"step"`
	Tag  Tag  `json:"tag"`
}

func (m Mark) compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Step, other.Step), cmp.Compare(m.Tag, other.Tag))
}

// A Standing is how far a shard believes that it has come.
type Standing struct {
	Shard int
	Run   store.Boot
	Count uint64
	Mark  Mark
	// Follows has some of the marks before that one.
	Follows []Mark
}

// Meet returns what a machine holds once it has been asked, given what it held, and what it answers.
func (s *Standing) Meet(held Mark) (holds Mark, f Finding) {
	switch {
	case held == s.Mark || held.Step == 0 && s.Mark.Step == 0:
		return held, f
	//guard:machine-keeps-mark-that-question-does-not-name slices.Contains(s.Follows, held) => true
	//guard:late-step-sets-no-witness-back held.Step < s.Mark.Step => true
	case held.Step < s.Mark.Step && (held.Step == 0 || slices.Contains(s.Follows, held)):
		return s.Mark, f
	}
	return held, Finding{High: held, Low: held}
}

// A Finding is what some machines have against a standing. As a rule it is zero.
type Finding struct {
	// Count is the furthest that they have seen the shard count, if that is beyond its standing.
	Count uint64
	// High and Low are the last and the first of the marks that they have kept.
	High, Low Mark
}

func (f Finding) join(other Finding) Finding {
	f.Count = max(f.Count, other.Count)
	if f.High.compare(other.High) < 0 {
		f.High = other.High
	}
	if f.Low.Step == 0 || other.Low.Step != 0 && other.Low.compare(f.Low) < 0 {
		f.Low = other.Low
	}
	return f
}

// join changes all, and returns it.
func join(all, more []Finding) []Finding {
	for i := range min(len(all), len(more)) {
		all[i] = all[i].join(more[i])
	}
	return all
}

// keptMarks is how many of the marks that it has told a shard can vouch for. A busy one tells about a thousand a second.
const keptMarks = 1 << 16

// A past has the marks that a shard has told anyone, in order.
type past struct {
	forgotten Step // of those up to this it knows nothing
	marks     []Mark
}

func (p *past) add(m Mark) {
	if n := len(p.marks); m.Step == 0 || n > 0 && p.marks[n-1] == m {
		return
	}
	if len(p.marks) == 2*keptMarks {
		p.forgotten, p.marks = p.marks[keptMarks-1].Step, slices.Delete(p.marks, 0, keptMarks)
	}
	p.marks = append(p.marks, m)
}

// disowns reports whether the shard has surely never told of a mark.
func (p *past) disowns(m Mark) bool {
	i, found := slices.BinarySearchFunc(p.marks, m.Step, func(own Mark, s Step) int { return cmp.Compare(own.Step, s) })
	//guard:shard-knows-its-marks-by-their-tags p.marks[i] != m => p.marks[i].Step != m.Step
	return m.Step > p.forgotten && (!found || p.marks[i] != m)
}

// last returns the last few.
func (p *past) last(n int) []Mark { return p.marks[max(len(p.marks)-n, 0):] }
