package rollback

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A database commits in any order, and can go back to any earlier commit. Each seed draws the order, the failures and the restarts.
func TestADatabaseThatLacksAConfirmedTransactionLacksItsStep(t *testing.T) {
	for seed := range uint64(200) {
		var (
			dice      = rand.New(rand.NewPCG(seed, 0))
			drawTag   = func() Tag { return Tag(dice.IntN(1<<16-1) + 1) }
			tags      = map[Step]Tag{}
			past      = []Rows{{}} // after each commit
			ring      = NewRing(&past[0], drawTag)
			events    []func()
			committed = map[Step]int{} // where in the past, for those that their callers were told had
			told      Step
			lost      bool // a filling has, and another step is to follow
		)
		run := func(e Entry) {
			r, fails, slow := ring, dice.IntN(40) == 0, dice.IntN(150) == 0
			var commit func()
			commit = func() {
				if slow && dice.IntN(500) > 0 {
					events = append(events, commit)
					return
				}
				rows := past[len(past)-1]
				won := rows[e.Index] <= e.Step
				rows[e.Index] = max(rows[e.Index], e.Step)
				if tag, has := tags[e.Step]; has && tag != e.Tag { // an earlier process has landed that step, so the bid loses
					won = false
				} else if won {
					tags[e.Step] = e.Tag
				}
				at := len(past)
				if past = append(past, rows); !fails {
					events = append(events, func() {
						if r.End(e, won); r == ring && e.Index != Base {
							committed[e.Step] = at
						} else if r == ring && !won {
							lost = true
						}
					})
				}
			}
			if fails {
				events = append(events, func() { r.End(e, false) })
			}
			if !fails || dice.IntN(2) == 0 {
				events = append(events, commit)
			}
		}
		const turns = 4000
		for turn := 0; turn < turns || ring.Ready().Step < ring.Begun(); turn++ {
			if e, is := ring.Fill(); is && dice.IntN(10) == 0 {
				run(e)
			}
			if lost || turn < turns && dice.IntN(3) == 0 {
				if e, ok := ring.Begin(); ok {
					lost = false
					run(e)
				}
			}
			if turn < turns && dice.IntN(2000) == 0 {
				ring = NewRing(&past[len(past)-1], drawTag)
				clear(committed)
			}
			if len(events) > 0 {
				i := dice.IntN(len(events))
				event := events[i]
				events = slices.Delete(events, i, i+1)
				event()
			}
			if told = max(told, ring.Ready().Step); past[len(past)-1].Step() < told {
				t.Fatalf("seed %d: a whole database would be found behind", seed)
			}
			if m := ring.Ready(); m.Tag != 0 && tags[m.Step] != m.Tag {
				t.Fatalf("seed %d: a whole database lacks the tag of %v", seed, m)
			}
			for step, at := range committed {
				if past[at-1].Step() >= step {
					t.Fatalf("seed %d: a database that lacks transaction %d passes for whole", seed, step)
				}
				delete(committed, step)
			}
			if turn > 100*turns {
				t.Fatalf("seed %d: step %d is never ready", seed, ring.Begun())
			}
		}
	}
}

// Either of two that overlap may be the later, and the database may go back to between them.
func TestATransactionComesAfterEachThatMayBeTheLast(t *testing.T) {
	r := NewRing(new(Rows), func() Tag { return 1 })
	a, _ := r.Begin()
	b, _ := r.Begin()
	r.End(b, true)
	r.End(a, true)
	c, _ := r.Begin()
	r.End(c, true)
	if d, _ := r.Begin(); !slices.Equal(c.After, []Row{b.Row, a.Row}) || !slices.Equal(d.After, []Row{c.Row}) {
		t.Errorf("they come after %v and %v", c.After, d.After)
	}
}
