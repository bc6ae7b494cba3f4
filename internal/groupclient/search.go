package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
)

const (
	// findLeaderEvery is the least time between two searches of one group.
	findLeaderEvery = firstRetry * 9 / 10
	// searchPace is the time between two searches of any groups, once searchBurst's worth have gone at once.
	searchPace  = time.Millisecond
	searchBurst = health.Doubt
)

// A searchQueue paces the searches for leaders.
//
// A search costs a group of five up to 18 letters, which is more than a call does. If every
// late call had one at once, a cluster that was merely slow would have several times its
// usual mail, and that would keep it slow. So groups take turns. One that is only slow
// has usually answered before its turn comes, and is not searched at all.
type searchQueue struct {
	waiting []search
	spent   time.Duration // when the searches so far would have ended, at searchPace
	timer   *loop.Timer
}

type search struct {
	of    *destination
	since time.Duration
}

// A searchTrip times a group's searches, one at a time, until the first reply.
type searchTrip struct {
	serial uint64 // 0 unless one is being timed
	began  time.Duration
	took   time.Duration // the last
}

func (t *searchTrip) begin(serial uint64, now time.Duration) {
	if t.serial == 0 || now > t.began+health.Absence {
		t.serial, t.began = serial, now
	}
}

// replied is told of each reply. One to something later shows that the search was lost.
func (t *searchTrip) replied(serial uint64, now time.Duration) {
	if t.serial == 0 || serial < t.serial {
		return
	}
	if t.took = 0; serial == t.serial {
		t.took = now - t.began
	}
	t.serial = 0
}

// pause returns the least time between two searches. While their replies are late, more would only
// make them later. It stays under outOfReach, so that followers that answer count as within reach.
func (t *searchTrip) pause() time.Duration {
	return min(max(health.Threshold(t.took), findLeaderEvery), 2*health.Doubt)
}

// findLeader has every node of a group asked who leads. Followers probe their leader on
// hearing that, and all of them tell this group client when a new one is elected.
func (c *Core) findLeader(d *destination) {
	now := c.loop.Now()
	if d.queued || now-d.answered < c.usualGap(d) || now-d.searched < max(d.trip.pause(), c.mailAllowance(d)) {
		return
	}
	d.queued = true
	c.searches.waiting = append(c.searches.waiting, search{d, now})
	c.runSearches()
}

// usualGap returns how long after one of a group's answers the next is not yet missed. Where both
// searches and answers are slow, a leader commits once in a slow round trip, and is silent in between.
func (c *Core) usualGap(d *destination) time.Duration {
	return max(min(d.trip.pause(), c.congestion.Allowance(c.loop.Now())), findLeaderEvery)
}

// runSearches begins the searches whose turn has come.
func (c *Core) runSearches() {
	q, now := &c.searches, c.loop.Now()
	for len(q.waiting) > 0 {
		wait := q.spent - searchBurst - now
		if wait > 0 {
			q.timer.Within(wait)
			return
		}
		next := q.waiting[0]
		q.waiting = q.waiting[1:]
		next.of.queued = false
		if next.of.answered < next.since {
			q.spent = max(q.spent, now) + c.searchCost()
			c.askWhoLeads(next.of, next.of.slots...)
			c.askOtherCrew(next.of)
		}
	}
}

// searchCost is searchPace, or longer if the groups are few: their cluster is small too. It
// lets each be searched about once a second.
func (c *Core) searchCost() time.Duration {
	return min(max(health.Tick/time.Duration(len(c.groups)), searchPace), findLeaderEvery/2)
}
