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
//
// As a rule all of a lane's letters come by one server, and none can be a copy. Those are only listed.
// Looking each up would cost a busy listener several cache misses.
type sieve struct {
	recent, older sightings
	turned        time.Duration
	via           map[mailbox.Lane]uint64 // the subject of each lane's last letter
	mixedUntil    time.Duration           // some lane's letters that are remembered may have come by different servers
}

// sightings are the letters of one period.
type sightings struct {
	first  map[digest]uint64 // the hash of the subject, which names the server
	listed []sighting        // later ones, which are not yet in first
}

type sighting struct {
	digest
	subject uint64
}

type digest struct {
	lane   mailbox.Lane
	letter uint64 // its hash
}

// passes notes a letter that has arrived, and reports whether it is not a copy.
func (s *sieve) passes(d digest, subject uint64, now time.Duration) bool {
	s.forget(now)
	if last, known := s.via[d.lane]; !known || last != subject {
		if s.via[d.lane] = subject; known {
			s.mixedUntil = now + 2*copiesWithin
		}
	}
	if now < s.mixedUntil {
		for _, period := range [...]*sightings{&s.recent, &s.older} {
			if first, seen := period.find(d); seen {
				return first == subject
			}
		}
	}
	s.recent.listed = append(s.recent.listed, sighting{d, subject})
	return true
}

func (p *sightings) find(d digest) (subject uint64, seen bool) {
	if p.first == nil {
		p.first = map[digest]uint64{}
	}
	for _, l := range p.listed {
		p.first[l.digest] = l.subject
	}
	p.listed = p.listed[:0]
	subject, seen = p.first[d]
	return subject, seen
}

func (s *sieve) forget(now time.Duration) {
	switch age := now - s.turned; {
	case s.via == nil || age >= 2*copiesWithin:
		*s = sieve{turned: now, via: map[mailbox.Lane]uint64{}}
	case age >= copiesWithin:
		s.recent, s.older, s.turned = sightings{listed: s.older.listed[:0]}, s.recent, s.turned+copiesWithin
	}
}
