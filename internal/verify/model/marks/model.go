// Package marks is an abstract model of the rule by which machines witness a shard. See journal/decisions/marks.md.
//
// It has one shard, with its disk and its machine's folder, and some other machines. The adversary has the rest:
//
//   - Any machine may be asked at any time about any mark that has been told, or be silent for as long as it likes.
//   - One answer may come however late, and any number of times.
//   - The shard may crash, and the power may fail. Its disk may then come back at any earlier commit.
//   - Some machines, the shard's own among them, may forget all that they had saved.
//   - The shard's machine may be resumed at any earlier commit, with its memory. Other clocks may or may not show that.
//   - The panel may change once, and machines that it no longer has may depart.
//
// Tags that are drawn after a disk has gone back differ from those before. There are no clocks, relays or runs.
package marks

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/ferrybook/mayfly/internal/verify/model/search"
)

// A Rule is one that the witnesses cannot do without, or a set of them.
type Rule uint32

const (
	ToldOnceDurable      Rule = 1 << iota // no machine hears of a mark while its commit is under way
	SavedAtHome                           // the shard's own machine is one of those that save each mark
	SavedByEnough                         // and not by one fewer
	WitnessSyncs                          // before it says that it has saved
	ReadsWait                             // for the marks that they can show
	StartWaits                            // a new run has its disk's last mark saved again
	Tags                                  // a mark is more than its step
	TagsAreDrawn                          // a write that is made again gets another
	MarkIsKept                            // a machine takes no mark that does not follow its own
	RoundFollowsCall                      // an earlier one will not do
	RoundsAreDrawn                        // a counter would go back with the memory
	FewAreSilent                          // a disk is not proved whole beside one silent machine too many
	AbsenceIsRestart                      // unless few are silent
	AbsenceKeepsItsPanel                  // it is accounted for by the one that the snapshot had
	OnlyThoseThatRanOn                    // let an absence do without one machine more
	OldPanelHandsOver                     // it saves the commit that names the new one
	DebtOutlivesRestart                   // a shard that restarts in a change still owes the old panel that
	NewPanelSaves                         // every mark from that commit on
	DiskNamesItsPanel                     // and is not judged by the panel that a reverted list of machines gives
	DepartedCountsSilent                  // in a proof
)

// A Violation is a broken promise.
type Violation string

const (
	LostWrite Violation = "an answer lacks a confirmed write"
	Unseen    Violation = "a disk lacks a confirmed write, every machine answers, and it is not found behind"
	Condemned Violation = "a whole disk is found behind"
)

// Forgetful is how many machines may have gone back whole, when a disk is proved whole.
const Forgetful = 2

// A Panel is the machines that save a shard's marks.
type Panel struct {
	Machines int // the shard's own included
	Saves    int // how many of them each answer waits for
}

// spare is how many may be silent when a disk is proved whole. If it is negative, no disk is.
func (m *Model) spare(p Panel) int { return p.Saves - m.forgetful() - 1 }

func (m *Model) forgetful() int { return cmp.Or(m.Bears, Forgetful) }

// A Model is a rule, a cluster, and how much befalls it.
type Model struct {
	Without Rule
	Panel
	// Next, unless it is zero, takes the panel's place. The two share the shard's machine, and Stay others.
	Next       Panel
	Stay       int
	Departures bool

	// Bears, unless it is zero, takes the place of Forgetful.
	Bears int

	Commits, Calls int // in all
	Overlap        bool
	Restarts       uint8
	Forget         uint8 // how many machines may lose what they have saved
	Resumes        bool
	// Coarse has a machine take a mark, save it and be heard in one event.
	Coarse bool

	beside int // one more than ServesBeside asks for
}

func (m *Model) has(r Rule) bool { return m.Without&r == 0 }

// A chain is the one-bit tags of the commits so far, below a leading one. It stands for a disk, and for a mark.
type chain uint8

const empty chain = 1

func (c chain) step() uint8         { return uint8(bits.Len8(uint8(c))) - 1 }
func (c chain) upTo(s uint8) chain  { return c >> (c.step() - min(s, c.step())) }
func (c chain) has(mark chain) bool { return c.upTo(mark.step()) == mark }

func (c chain) common(other chain) chain {
	for !other.has(c) {
		c >>= 1
	}
	return c
}

// knows is has, as far as the rule can tell.
func (m *Model) knows(disk, mark chain) bool {
	return disk.has(mark) || !m.has(Tags) && disk.step() >= mark.step()
}

const maxOthers = 8

// The panels, as bits.
const first, second = 1, 2

type machine struct {
	holds, saved chain
	in           uint8 // panels
	gone         bool
	wavered      bool // it has restarted, as it must to forget
	prompt       bool // it was outside the snapshot, and answers in time

	// These are what the shard has heard.
	acked uint8 // the step that it has saved
	fresh uint8 // a bit for each call after whose coming it was asked; and one for the absence

	lateHolds, lateSaved chain // its answer that is on its way, if any
}

func (w machine) rank() uint64 {
	r := uint64(0)
	for _, b := range [...]uint8{uint8(w.holds), uint8(w.saved), w.in, w.acked, w.fresh, uint8(w.lateHolds), uint8(w.lateSaved)} {
		r = r<<8 | uint64(b)
	}
	for _, is := range [...]bool{w.gone, w.prompt, w.wavered} {
		if r <<= 1; is {
			r++
		}
	}
	return r
}

type stage uint8

const (
	idle stage = iota
	toRead
	toWrite
	hasRead
	hasWritten
)

type call struct {
	stage
	shows, floor chain // floor is what had been confirmed when it came
}

// sinceAbsence is a bit of machine.fresh.
const sinceAbsence = 1 << 2

type state struct {
	others [maxOthers]machine
	calls  [2]call

	disk, home chain
	changedAt  uint8 // the step of the commit that names the second panel, if the disk has one
	cleared    uint8 // the step up to which answers need no save
	forgave    bool  // the first panel is owed nothing
	down       bool
	absent     bool  // and has yet to account for that
	absentFrom uint8 // changedAt, as it was then
	stopped    bool

	confirmed                     chain
	commits, begun                uint8
	restarts, forgot              uint8
	wentBack, resumed, homeForgot bool
	changed                       bool // the second panel has been named, if only on a disk that is lost
	proved, served                bool // beside as many as ServesBeside asks for
	broken                        Violation
}

func (m *Model) others() int { return m.Machines - 1 + max(m.Next.Machines-1-m.Stay, 0) }

func (m *Model) start() state {
	s := state{disk: empty, home: empty, confirmed: empty}
	for i := range m.Machines - 1 {
		s.others[i] = machine{holds: empty, saved: empty, in: first}
	}
	for i := range max(m.Next.Machines-1, 0) {
		if i >= m.Stay {
			i += m.Machines - 1 - m.Stay
		}
		s.others[i] = machine{holds: empty, saved: empty, in: s.others[i].in | second}
	}
	return s
}

func (m *Model) space(wanted func(*state) bool) search.Space[state, Step] {
	return search.Space[state, Step]{
		Start: m.start(), Steps: m.steps(), Take: m.take, Wanted: wanted,
		Canonical: func(s state) state {
			slices.SortFunc(s.others[:m.others()], func(a, b machine) int { return cmp.Compare(a.rank(), b.rank()) })
			return s
		},
	}
}

// Search visits every state, or stops at the first broken promise and tells its story.
func (m *Model) Search() (v Violation, story []Step, states int) {
	story, states = m.space(func(s *state) bool { return s.broken != "" }).Exhaust()
	story = search.Shorten(story, m.play)
	return m.play(story), story, states
}

// ServesBeside reports whether a disk can be proved whole, or an absence accounted for, beside so many silent machines, and then answer.
func (m *Model) ServesBeside(silent int) bool {
	m.beside = silent + 1
	story, _ := m.space(func(s *state) bool { return s.served }).Exhaust()
	return story != nil
}

func (m *Model) play(story []Step) Violation {
	s := m.start()
	for _, st := range story {
		m.take(&s, st)
	}
	return s.broken
}
