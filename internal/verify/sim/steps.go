package sim

import "github.com/ferrybook/mayfly/internal/rollback"

// takeStep marks the commit that a call has just made, and has that saved. Here that takes no time: package rollback has a simulator of its own.
//
// Only some stories have a disk judged by its step. All other rollbacks go unseen, as if the
// witnesses had gone back too, so that the nodes' own defences are tested alone.
func (s *shard) takeStep() {
	s.current.step = s.current.before.stepOf() + 1
	s.witnessed = s.current.step
}

// stepOf returns the step of a disk that is at v.
func (v *version) stepOf() rollback.Step {
	for ; v != nil; v = v.before {
		if v.step != 0 {
			return v.step
		}
	}
	return rollback.First
}
