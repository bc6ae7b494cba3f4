package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A write needs a quorum of clocks that were read after it began. It does not matter who asked them. So its
// group client cues two followers as it sends the write, and they tell the leader one letter after that arrives,
// where the clock wait's round takes two. A nonce ties their readings to the write.
//
// Such readings can only let a write out of the clock wait, when they bear out the time that the leader has already.
// They set no time. If they are late, or disagree, the write waits for a round like any other.

// The simulator is told of each write that comes with cues, and of each that they let through.
const (
	PathCued     = "a write comes with cues"
	PathBorneOut = "cued clocks bear out the time"
)

const (
	// cuePatience is how long cued times are waited for, beyond two round trips.
	cuePatience = 4 * time.Millisecond
	// slowMail is the round trip from which no cues are asked for. Rounds are shared, so they add less to a congestion.
	slowMail = 25 * time.Millisecond
	// sharedRound is the work in a round trip, as Crew.Load counts it, from which most writes would share a round.
	sharedRound = 4
	// tellersLife is how long a choice of tellers stands.
	tellersLife = 10 * time.Millisecond
	// maxCued is the room for cued times, and how far back in the clock wait their writes are looked for.
	maxCued = 256
)

// cues is a clock wait's part in that.
type cues struct {
	told    *[maxCued]telling // by nonce, since a time may overtake its write; a later one takes the place
	tellers mail.Tellers
	chooses time.Duration // when those are chosen again
}

// A telling is the clocks that have been read for one write, by node.
type telling struct {
	nonce uint64
	walls [group.MaxNodes + 1]int64
	hosts [group.MaxNodes + 1]uint32
}

// Cue tells a leader the time, as a group client asks.
func (n *Node) Cue(m *mail.Cue) {
	if n.phase > unstarted && !n.waking() && n.cfg.Group.Has(m.Leader) && m.Leader != n.cfg.Self {
		n.cfg.Outbox.SendCuedTime(n.address(m.Leader), &mail.CuedTime{
			Group: m.Group, Nonce: m.Nonce, From: n.cfg.Self, Host: n.cfg.Host, Wall: n.cfg.Loop.Wall(),
		})
	}
}

// CuedTime takes what a follower has told on a cue.
func (n *Node) CuedTime(m *mail.CuedTime) {
	if !n.cfg.Group.Has(m.From) || m.From == n.cfg.Self || m.Nonce == 0 || n.waking() {
		return
	}
	b := n.clockWait
	b.note(m)
	for i := len(b.waiting) - 1; i >= max(len(b.waiting)-maxCued, 0); i-- {
		if a := b.waiting[i]; a.nonce == m.Nonce {
			if b.borneOut(a.nonce) {
				b.waiting = slices.Delete(b.waiting, i, i+1)
				b.timer.Within(0)
				n.reached(PathBorneOut)
				a.leave()
			}
			return
		}
	}
}

func (q *cues) note(m *mail.CuedTime) {
	if q.told == nil {
		q.told = new([maxCued]telling)
	}
	t := &q.told[m.Nonce%maxCued]
	if t.nonce != m.Nonce {
		*t = telling{nonce: m.Nonce}
	}
	t.walls[m.From], t.hosts[m.From] = m.Wall, m.Host
}

// borneOut reports whether the group's time allows for any freeze before the write with a nonce began. As in confirmSince,
// that takes a quorum of clocks that have been read since, of which none is well past that time. Here each must be another machine's.
func (b *clockWait) borneOut(nonce uint64) bool {
	if nonce == 0 || b.told == nil {
		return false
	}
	c, t := b.clock, &b.told[nonce%maxCued]
	var hosts hostSet
	hosts.add(c.host)
	for n, wall := range t.walls {
		if wall != 0 {
			//guard:cued-clocks-count-once-for-each-machine t.hosts[n] => t.hosts[n] & 0
			hosts.add(t.hosts[n])
		}
	}
	//guard:cued-time-is-for-its-own-write t.nonce != nonce => false
	//guard:cued-clocks-are-quorum c.group.Quorum() => 2
	if t.nonce != nonce || hosts.size < c.group.Quorum() {
		return false
	}
	now := c.look()
	at, known := c.estimate(now)
	//guard:cued-clocks-bear-out-time slices.Max(t.walls[:]) => at
	return known && !c.tooFew(c.heard(now)) && slices.Max(t.walls[:])-at <= maxDoubt-maxNews
}

// giveUpCues has a round asked for the writes whose cued times are overdue. It goes to all, since a teller may have stopped.
func (b *clockWait) giveUpCues() (overdue bool) {
	now, patience := b.clock.loop.Now(), cuePatience+2*b.crew.Delay()
	for _, a := range slices.Backward(b.waiting) {
		switch {
		case a.at <= b.wanted:
			return false
		case a.nonce == 0:
		case now < a.at+patience:
			b.timer.Within(a.at + patience - now)
		default:
			b.wanted = a.at
			return true
		}
	}
	return false
}

// tellers returns the followers that group clients are to cue, if cues are of use.
func (l *leader) tellers() mail.Tellers {
	b, now := l.node.clockWait, l.now()
	if now >= b.chooses {
		b.tellers, b.chooses = mail.Tellers{}, now+tellersLife
		if l.node.cuesPay() && !b.clock.selfSufficient(now) {
			followers := b.clock.since(l.began)
			copy(b.tellers[:], followers.quickest(now))
		}
	}
	return b.tellers
}

// cuesPay reports whether cues would add little to the worker's mail. Each write has its own, where
// busy ones share a round. A crowded worker's answers to them ride in its frames.
func (n *Node) cuesPay() bool {
	trip := n.cfg.Crew.Delay()
	return trip < slowMail && (n.crowded() || time.Duration(n.cfg.Crew.Load(n.cfg.Self))*trip < sharedRound*time.Second)
}
