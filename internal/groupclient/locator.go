package groupclient

import (
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A node is out of reach when it has answered no FindLeader for outOfReach. Followers
// replace a dead leader in less. While calls are relayed, the leader is asked at
// that interval too, to find out when they need not be.
const outOfReach = health.Stall - health.Retry

// A locator is what a group client believes about who leads a group, and about the way there.
// It only reads replies, and sends nothing.
type locator struct {
	group.Group
	leader  group.Node
	term    uint64
	learned time.Duration // when the group client first heard of this leader

	// rivals are the nodes that replies have lately named as leaders of lower terms.
	rivals [group.MaxNodes + 1]bool
	// relay is the follower that calls go through, or mail.ViaKeeper, or 0 if they go to the leader itself.
	relay group.Node
	heard [group.MaxNodes + 1]time.Duration // when each node last named this leader, or 0
	// reached is when a reply last came that the keeper had not relayed.
	reached time.Duration
}

// learn takes in what a reply says of the leader, and reports whether it is news.
func (l *locator) learn(r *mail.Reply, now time.Duration) bool {
	if r.From != mail.ViaKeeper {
		l.reached = now
		if l.relay == mail.ViaKeeper {
			l.relay = 0 // the keeper has other work
		}
	}
	if !l.Has(r.Leader) {
		return false
	}
	if r.Term < l.term {
		l.rivals[r.Leader] = true
		return false
	}
	news := r.Term > l.term
	if news {
		l.follow(r, now)
	}
	if r.From == mail.ViaKeeper && now-l.reached >= outOfReach {
		l.relay = mail.ViaKeeper
	}
	// A new leader announces itself unasked, which does not show that it hears this group client.
	if !l.Has(r.From) || r.From == l.leader && r.Serial == 0 {
		return news
	}
	l.heard[r.From] = now
	switch {
	case r.From == l.leader:
		l.relay = 0
	case now-l.heard[l.leader] < outOfReach: // an answer that was on its way must not bring the relay back
	case r.Verdict != mail.NotLeader: // only a leader says that, so it has been relayed
		l.relay = r.From
	}
	return news
}

// follow takes the leader that a reply names for the group's.
func (l *locator) follow(r *mail.Reply, now time.Duration) {
	if r.Leader != l.leader || l.term == 0 {
		l.learned, l.relay = now, 0
		clear(l.heard[:])
	}
	l.leader, l.term = r.Leader, r.Term
}

// relays returns the followers that still name the leader, if it is out of reach itself.
func (l *locator) relays(now time.Duration) (followers []group.Node) {
	if now-max(l.heard[l.leader], l.learned) < outOfReach {
		return nil
	}
	for _, n := range l.Nodes() {
		if l.heard[n] != 0 && now-l.heard[n] < outOfReach {
			followers = append(followers, n)
		}
	}
	return followers
}
