package rsm

import "time"

// Writing reports whether a checkpoint is under way, and when that last came nearer its end.
func (s *State) Writing() (moved time.Duration, ok bool) { return s.tree.Writing() }
