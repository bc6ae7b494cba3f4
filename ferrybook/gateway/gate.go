package gateway

import "sync/atomic"

// A gate bounds how many calls wait on routes, and refuses the rest at once.
//
// A route may have twice as many calls inside as there is room left: the dynamic
// thresholds with which a switch shares its buffer among ports. One hot or dead
// route stops at two thirds of the gate, and n of them at 2n/(2n+1), so a route
// that answers promptly, and so has few inside, always finds room.
type gate struct {
	limit, inside atomic.Int64
}

// A share is one route's calls inside a gate.
type share struct{ inside atomic.Int64 }

func newGate(limit int) *gate {
	g := new(gate)
	g.limit.Store(int64(limit))
	return g
}

// enter reports whether a call may go in. One that does must leave.
func (g *gate) enter(s *share) bool {
	room := g.limit.Load() - g.inside.Add(1) + 1
	if s.inside.Add(1) > 2*room {
		g.leave(s)
		return false
	}
	return true
}

// shut reports whether enter would fail just now.
func (g *gate) shut(s *share) bool { return s.inside.Load() >= 2*(g.limit.Load()-g.inside.Load()) }

func (g *gate) leave(s *share) {
	s.inside.Add(-1)
	g.inside.Add(-1)
}
