package gateway

import "sync/atomic"

// A limiter bounds how many calls wait on routes, and refuses the rest at once.
//
// A route may have twice as many calls inside as there is room left: the dynamic
// thresholds with which a switch shares its buffer among ports. One hot or dead
// route stops at two thirds of the limit, and n of them at 2n/(2n+1), so a route
// that answers promptly, and so has few inside, always finds room.
type limiter struct {
	limit  int64
	inside atomic.Int64
}

// A share is one route's calls inside a limit.
type share struct{ inside atomic.Int64 }

func newLimiter(limit int) *limiter { return &limiter{limit: int64(limit)} }

// full reports whether a call would be refused just now.
func (l *limiter) full(s *share) bool { return s.inside.Load() >= 2*(l.limit-l.inside.Load()) }

// enter reports whether a call may go in. One that does must leave.
func (l *limiter) enter(s *share) bool {
	room := l.limit - l.inside.Add(1) + 1
	if s.inside.Add(1) > 2*room {
		l.leave(s)
		return false
	}
	return true
}

func (l *limiter) leave(s *share) {
	s.inside.Add(-1)
	l.inside.Add(-1)
}
