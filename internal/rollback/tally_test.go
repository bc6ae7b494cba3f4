package rollback

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A shuffle is a shard with a disk, whose every next event is drawn from all that are possible.
type shuffle struct {
	*testing.T
	*rand.Rand
	tally  *Tally
	marks  bool // the store marks its own commits
	events []func()
	faulty bool

	writes        int          // that have reached the disk
	bid           int          // the last of those that was one
	step          Step         // on the disk
	had           map[Step]int // the writes that the disk had when it took each step
	ended         Step         // the last whose call has returned
	stored, saved Step         // the last that the shard knows the disk to have, and that the witnesses have
	held          []held
}

type held struct {
	step  Step
	shows int // writes
}

func (w *shuffle) later(event func()) { w.events = append(w.events, event) }
func (w *shuffle) fails() bool        { return w.faulty && w.IntN(4) == 0 }

func (w *shuffle) call() {
	begin, end, read, shows := w.tally.Begin, w.tally.End, w.tally.Read, w.writes
	ofCounter := w.IntN(3) == 0
	if ofCounter {
		begin, end, read, shows = w.tally.BeginBid, w.tally.EndBid, w.tally.ReadCounter, w.bid
	}
	if w.IntN(2) == 0 {
		w.later(func() { w.held = append(w.held, held{read(), shows}) })
		return
	}
	begin()
	w.later(func() {
		changed := !w.fails()
		if changed {
			if w.writes++; ofCounter {
				w.bid = w.writes
			}
			if w.marks {
				w.mark()
			}
		}
		shows, step := w.writes, w.step
		if w.marks && !changed { // its verdict shows only a counter
			shows = w.bid
		}
		w.later(func() { w.ended = max(w.ended, step); w.held = append(w.held, held{end(changed), shows}) })
	})
}

func (w *shuffle) mark() {
	w.step++
	w.stored, w.had[w.step] = w.step, w.writes
}

func (w *shuffle) take() {
	if w.marks {
		w.later(w.mark)
		return
	}
	s := w.tally.Take()
	land := func() (won bool) {
		if won = s > w.step; won {
			w.step, w.had[s] = s, w.writes
		}
		return won
	}
	w.later(func() {
		if !w.fails() && land() {
			w.later(func() { w.stored = max(w.stored, s) })
			return
		}
		w.tally.Failed(s)
		w.later(func() { land() })
	})
}

func (w *shuffle) tell() {
	if s := w.stored; !w.fails() {
		w.later(func() {
			w.saved = max(w.saved, s)
			w.later(func() { w.tally.Clear(s) })
		})
	}
}

// turn lets one event happen, and checks the answers that may then leave.
func (w *shuffle) turn() {
	if w.tally.IsDue() && w.IntN(3) == 0 {
		w.take()
	}
	if w.IntN(4) == 0 {
		w.tell()
	}
	if len(w.events) > 0 {
		i := w.IntN(len(w.events))
		event := w.events[i]
		w.events = slices.Delete(w.events, i, i+1)
		event()
	}
	w.held = slices.DeleteFunc(w.held, func(a held) bool {
		if !w.tally.IsClear(a.step) {
			return false
		}
		if w.had[w.saved] < a.shows {
			w.Fatalf("an answer shows write %d, whose loss too few would see", a.shows)
		}
		return true
	})
}

func TestNoAnswerShowsAWriteThatCouldBeLostUnseen(t *testing.T) {
	for seed := range uint64(600) {
		w := &shuffle{
			T: t, Rand: rand.New(rand.NewPCG(seed, 0)), tally: NewTally(7), marks: seed%2 == 0, faulty: true,
			writes: 1, bid: 1, step: 7, had: map[Step]int{},
		}
		if w.marks {
			w.tally.Follow(func() Numbered { return Numbered{Begun: w.step, Ended: w.ended} })
		}
		for range 300 {
			if w.IntN(12) == 0 {
				w.call()
			}
			w.turn()
		}
		w.faulty = false
		for range 1000 {
			w.turn()
		}
		if len(w.held) > 0 || w.tally.Awaited() != 0 || w.tally.IsDue() {
			t.Fatalf("seed %d: once faults have stopped, %d answers are held, and the tally is %+v", seed, len(w.held), w.tally)
		}
	}
}

// Bug S19. A keeper moves a worker whose probes are late.
func TestAProbeWaitsForNoWrite(t *testing.T) {
	tally := NewTally(7)
	tally.Clear(tally.Take())
	tally.Begin()
	if tally.End(true); !tally.IsClear(tally.ReadCounter()) {
		t.Error("the probe is held")
	}
}
