package natsbox

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
)

const (
	// A hub pings all its servers in one round, so that a pause of its own delays them
	// alike. Rounds are roundEvery apart, or pingEvery for each server if that is longer.
	roundEvery = health.Retry / 2
	pingEvery  = 1250 * time.Microsecond

	// A booking passes through its server four times. Under slowFloor that is too little to act on.
	slowFloor = 3 * time.Millisecond
	// The longer this is, the longer a pause of all servers hides one that is slow after it.
	usualHalfLife = 3 * health.Tick / 2
	// A server whose pings take shedDelay loses all its lanes in a second, and one that is
	// less slow loses them less quickly. They come back over returnOver.
	shedDelay  = 15 * time.Millisecond
	returnOver = time.Minute
	// The level rises past 1, so that a server which is slow only now and then stays empty.
	maxShedding = 1.25
)

// A server is what a post knows of one.
type server struct {
	url, address string
	name         string // see [mailbox.ServerName]
	hash         uint64 // of its address
	tag          string // its name in subjects and marks
	nearness     int    // to the post; see place

	line    *line // while it has holders
	holders int

	// A hub pings by its line, and by one that carries nothing else. Letters can repair a
	// lost packet at once, which hides what the loss costs on a worker's quiet line.
	pingLine *line
	pinging  bool
	delay    health.Latency
	shedding shedding
}

func newServer(s Server) *server {
	hash := xxhash.Sum64String(s.address())
	return &server{url: s.URL, address: s.address(), name: mailbox.ServerName(s.Host), hash: hash, tag: fmt.Sprintf("%08x", uint32(hash))}
}

func (s *server) state() state {
	if s.line == nil {
		return opening
	}
	return s.line.state
}

func (s *server) isUp() bool        { return s.state() == up }
func (s *server) isConnected() bool { return s.state() == up || s.state() == silent }
func (s *server) mayWork() bool     { return s.state() == up || s.state() == opening }

// A shedding is the share of its lanes that a server is spared. It rises quickly while
// the server is slow, and falls slowly. So one that is merely loaded gives up lanes until
// it is as quick as the rest, and no herd comes back to it at once.
type shedding struct {
	was float64
	at  time.Duration
}

func (s shedding) level(now time.Duration) float64 {
	return max(0, s.was-(now-s.at).Seconds()/returnOver.Seconds())
}

// sheds reports whether a lane should keep off the server. All hubs shed the lanes in the same order.
func (s *server) sheds(lane mailbox.Lane, now time.Duration) bool {
	return float64(draw(^s.hash, lane))/math.MaxUint64 < s.shedding.level(now)
}

// timed notes how long a ping took, when servers usually take like, which is zero at first.
func (s *server) timed(took, like, now time.Duration) {
	s.delay.Observe(took)
	level := s.shedding.level(now)
	if like > 0 && health.Slower(min(took, s.delay.Average()), like, slowFloor) {
		level += min(now-s.shedding.at, health.Tick).Seconds() * took.Seconds() / shedDelay.Seconds()
	}
	s.shedding = shedding{min(level, maxShedding), now}
}

// A usualDelay is what a server is compared with: the median delay, and of two the shorter.
// Every doubt goes in the server's favour. A part of the others' longest delay counts, though
// its own does not, and the median falls slowly. Otherwise, when all lose packets,
// each would be slow in its turn.
type usualDelay struct{ was, at time.Duration }

func (u *usualDelay) update(servers []*server, now time.Duration) time.Duration {
	var delays []time.Duration
	for _, s := range servers {
		delays = append(delays, max(s.delay.Average(), s.delay.Longest()/5))
	}
	slices.Sort(delays)
	left := math.Exp2(-(now - u.at).Seconds() / usualHalfLife.Seconds())
	u.was, u.at = max(delays[(len(delays)-1)/2], time.Duration(left*float64(u.was))), now
	return u.was
}

func roundGap(servers int) time.Duration { return max(roundEvery, time.Duration(servers)*pingEvery) }

// planRound has the servers pinged soon, unless they just were. Only a letter calls for
// that, so an idle hub has no timer. The moment is random, because a letter is often sent
// just when a server that stutters has woken.
func (p *Post) planRound(now time.Duration) {
	if p.rota.sent(len(p.servers), now) {
		time.AfterFunc(rand.N(roundGap(len(p.servers))), p.pingAll)
	}
}

func (p *Post) pingAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return
	}
	var connected []*server
	for _, s := range p.servers {
		if s.pingLine == nil {
			s.pingLine = open(p, s, 0)
		}
		if s.isUp() && s.pingLine.state == up {
			connected = append(connected, s)
		}
	}
	if len(connected) == 0 {
		return
	}
	like := p.usual.update(connected, p.now())
	p.rota.usually(like)
	for _, s := range connected {
		if !s.pinging {
			p.ping(s, like)
		}
	}
}

func (p *Post) ping(s *server, like time.Duration) {
	s.pinging = true
	conns := []*nats.Conn{s.pingLine.conn, s.line.conn}
	p.tasks.Go(func() {
		var longest time.Duration
		for _, conn := range conns {
			sent := p.now()
			conn.FlushTimeout(health.Doubt) // one that is given up has taken long enough
			longest = max(longest, p.now()-sent)
		}

		p.mu.Lock()
		defer p.mu.Unlock()
		s.pinging = false
		if longest >= health.Doubt && p.life.Err() == nil {
			// No letter will go by these lines now, and the kernel's keep-alives stop
			// while a ping is unacknowledged. Nothing else would find them dead.
			s.line.doubt()
			s.pingLine.doubt()
		}
		s.timed(longest, like, p.now())
		p.rota.timed(longest, p.now())
	})
}

// Avoided returns the host:port of each server that the post keeps most lanes off.
func (p *Post) Avoided() (addresses []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.servers {
		if s.shedding.level(p.now()) > 0.5 {
			addresses = append(addresses, s.address)
		}
	}
	return addresses
}
