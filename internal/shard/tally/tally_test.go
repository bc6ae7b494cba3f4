package tally

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A world is a shard with a disk and witnesses, whose every next event is drawn from all that are possible.
type world struct {
	*testing.T
	*rand.Rand
	tally  *Tally
	panel  Panel
	events []func()
	faulty bool

	writes int          // that have reached the disk
	bid    int          // the last of those that was one
	step   Step         // on the disk
	had    map[Step]int // the writes that the disk had when it took each step
	saved  map[string]Step
	held   []answer
}

type answer struct {
	step  Step
	shows int // writes
}

const home = "home"

func (w *world) later(event func()) { w.events = append(w.events, event) }
func (w *world) fails() bool        { return w.faulty && w.IntN(4) == 0 }

func (w *world) call() {
	begin, end, read, shows := w.tally.Begin, w.tally.End, w.tally.Read, w.writes
	ofCounter := w.IntN(3) == 0
	if ofCounter {
		begin, end, read, shows = w.tally.BeginBid, w.tally.EndBid, w.tally.ReadCounter, w.bid
	}
	if w.IntN(2) == 0 {
		w.later(func() { w.held = append(w.held, answer{read(), shows}) })
		return
	}
	begin()
	w.later(func() {
		changed := !w.fails()
		if changed {
			if w.writes++; ofCounter {
				w.bid = w.writes
			}
		}
		shows := w.writes
		w.later(func() { w.held = append(w.held, answer{end(changed), shows}) })
	})
}

func (w *world) take() {
	s := w.tally.Take()
	land := func() (won bool) {
		if won = s > w.step; won {
			w.step, w.had[s] = s, w.writes
		}
		return won
	}
	w.later(func() {
		if !w.fails() && land() {
			w.later(func() { w.tally.Stored(s) })
			return
		}
		w.tally.Failed(s)
		w.later(func() { land() })
	})
}

func (w *world) tell(whom string) {
	s := w.tally.ToTell()
	if w.fails() {
		return
	}
	w.later(func() {
		w.saved[whom] = max(w.saved[whom], s)
		w.later(func() {
			if whom == home {
				w.tally.SavedAtHome(s)
			} else if w.tally.Saved(whom, s) {
				w.Fatal("a shard that has not gone back is told so")
			}
		})
	})
}

// turn lets one event happen, and checks the answers that may then leave.
func (w *world) turn() {
	if w.tally.IsDue() && w.IntN(3) == 0 {
		w.take()
	}
	if w.IntN(4) == 0 {
		w.tell([]string{home, "a", "b", "c", "stranger"}[w.IntN(5)])
	}
	if len(w.events) > 0 {
		i := w.IntN(len(w.events))
		event := w.events[i]
		w.events = slices.Delete(w.events, i, i+1)
		event()
	}
	for _, s := range w.saved {
		if w.step.Lacks(s) {
			w.Fatal("a whole disk would be found behind")
		}
	}
	w.held = slices.DeleteFunc(w.held, func(a answer) bool {
		if !w.tally.IsClear(a.step) {
			return false
		}
		misses := func(who string) bool { return w.had[w.saved[who]] < a.shows }
		if misses(home) || len(slices.DeleteFunc(slices.Clone(w.panel.Witnesses), misses)) < w.panel.Need {
			w.Fatalf("an answer shows write %d, whose loss too few would see", a.shows)
		}
		return true
	})
}

func TestNoAnswerShowsAWriteThatCouldBeLostUnseen(t *testing.T) {
	for seed := range uint64(600) {
		w := &world{
			T: t, Rand: rand.New(rand.NewPCG(seed, 0)), tally: New(7), panel: Panel{[]string{"a", "b", "c"}, int(seed % 4)}, faulty: true,
			writes: 1, bid: 1, step: 7, had: map[Step]int{}, saved: map[string]Step{},
		}
		w.later(func() { w.tally.Seat(w.panel) })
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
		if len(w.held) > 0 || !w.tally.IsIdle() || w.tally.IsDue() {
			t.Fatalf("seed %d: once faults have stopped, %d answers are held, and the tally is %+v", seed, len(w.held), w.tally)
		}
	}
}

func TestAStepThatTheShardHasNotTakenShowsThatItHasGoneBack(t *testing.T) {
	tally := New(7)
	tally.Seat(Panel{[]string{"a"}, 1})
	s := tally.Take()
	tally.SavedAtHome(s)
	if !tally.Saved("a", s+1) || tally.IsClear(s) {
		t.Error("the shard answers on")
	}
}

// Bug S19. A keeper moves a worker whose probes are late.
func TestAProbeWaitsForNoWrite(t *testing.T) {
	tally := New(7)
	tally.Seat(Panel{})
	tally.SavedAtHome(tally.Take())
	tally.Begin()
	if tally.End(true); !tally.IsClear(tally.ReadCounter()) {
		t.Error("the probe is held")
	}
}
