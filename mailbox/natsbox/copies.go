package natsbox

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
)

// copiesWithin is how long a letter is remembered, at least. It is forgotten within twice that.
const copiesWithin = health.Tick

// A sieve drops the copies of a letter that went by several servers. Each would be answered,
// and each answer copied, so one heartbeat would become dozens of letters just when the
// mail is in trouble.
//
// Letters have no numbers, so a copy is the same bytes by another server. A sender that repeats
// itself and changes servers meanwhile loses the repeat, of which the listener has just had the like.
type sieve struct {
	recent, older map[digest]uint64 // the hash of the subject, which names the server
	turned        time.Duration
}

type digest struct {
	lane   mailbox.Lane
	letter uint64 // its hash
}

// passes notes a letter that has arrived, and reports whether it is not a copy.
func (s *sieve) passes(d digest, subject uint64, now time.Duration) bool {
	s.forget(now)
	first, seen := s.recent[d]
	if !seen {
		first, seen = s.older[d]
	}
	if !seen {
		s.recent[d] = subject
	}
	return !seen || first == subject
}

func (s *sieve) forget(now time.Duration) {
	switch age := now - s.turned; {
	case s.recent == nil || age >= 2*copiesWithin:
		s.recent, s.older, s.turned = map[digest]uint64{}, map[digest]uint64{}, now
	case age >= copiesWithin:
		clear(s.older)
		s.recent, s.older, s.turned = s.older, s.recent, s.turned+copiesWithin
	}
}
