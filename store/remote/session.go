package remote

import (
	"slices"
	"sync"
)

// The fence cannot tell a process from its own earlier self. One that is resumed from an image of its
// memory would write under its claims as if its later writes had never been, and so undo them.
// But it cannot go on with a connection that has been used since. So a client that has made a bid
// opens a session. At each new connection the shard says which call of the session it had last,
// and nothing is sent unless the client remembers making that one.

// A session is the calls to one shard, since the first bid.
type session struct {
	id uint64

	mu    sync.Mutex
	marks []uint32 // of the last call that the shard is known to have had, and of all since
	first int      // how many came before those
}

// note adds a call's mark, and returns its place.
func (s *session) note(mark uint32) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marks = append(s.marks, mark)
	return s.first + len(s.marks) - 1
}

// arrived forgets the calls before one that the shard has had.
func (s *session) arrived(place int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place > s.first {
		s.marks, s.first = s.marks[place-s.first:], place
	}
}

// unsent forgets the last calls, which have never left.
func (s *session) unsent(calls int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marks = s.marks[:len(s.marks)-calls]
}

// remembers reports whether a mark may be that of the shard's last call. It has none, 0, if the session holds no claim.
func (s *session) remembers(mark uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	//guard:resumed-process-writes-nothing true
	return mark == 0 || slices.Contains(s.marks, mark)
}

// halt ends a process that has forgotten its calls. Nothing else that it remembers can be trusted either.
func halt() {
	panic("a shard has had calls from this process that it does not remember: it has been resumed from an image of its memory")
}
