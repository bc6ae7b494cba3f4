package sim

import "github.com/ferrybook/mayfly/internal/shard/tally"

// takeStep covers the change that a call has just made, as a shard does before it answers. Here that takes no time.
//
// Only some stories have a disk judged by its step. All other rollbacks go unseen, as if the
// witnesses had gone back too, so that the nodes' own defences are tested alone.
func (s *shard) takeStep() {
	t := tally.New(s.current.before.stepOf())
	t.Seat(tally.Panel{})
	t.Begin()
	awaited := t.End(true)
	for !t.IsClear(awaited) {
		s.current.step = t.Take()
		t.Stored(s.current.step)
		s.witnessed = t.ToTell()
		t.SavedAtHome(s.witnessed)
	}
}

// stepOf returns the step of a disk that is at v.
func (v *version) stepOf() tally.Step {
	for ; v != nil; v = v.before {
		if v.step != 0 {
			return v.step
		}
	}
	return tally.First
}
