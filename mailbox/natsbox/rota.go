package natsbox

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
)

// A ping costs as much as a letter, and many servers come with many hubs. So while every server is prompt,
// a hub's next round waits for lettersEach letters for each server beyond fewServers, or for longestLull.
const (
	fewServers  = 4
	lettersEach = 8
	longestLull = health.Tick / 2
)

// A rota says when a hub pings its servers.
type rota struct {
	next      time.Duration // the earliest
	letters   int           // since the last round
	waryUntil time.Duration
	rest      time.Duration // added to the time between rounds
}

// sent is told of each letter, and reports whether that calls for a round.
func (r *rota) sent(servers int, now time.Duration) (due bool) {
	r.letters++
	lull := r.letters < lettersEach*(servers-fewServers) && now >= r.waryUntil && now < r.next+longestLull
	if servers == 1 || now < r.next || lull {
		return false
	}
	r.next, r.letters = now+roundGap(servers)+r.rest, 0
	return true
}

// usually is told how long most servers take. If that is long, the machines are overloaded, and pings must not add to that.
func (r *rota) usually(delay time.Duration) {
	r.rest = min(max(16*(delay-shedDelay/2), 0), health.Tick)
}

// timed is told how long a ping took. One that is slow ends the lulls, since it takes many to tell loss from chance.
func (r *rota) timed(took, now time.Duration) {
	if took >= shedDelay {
		r.waryUntil = now + health.Absence
	}
}
