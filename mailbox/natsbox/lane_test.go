package natsbox

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/mailbox"
)

// A party is a process on made-up time, whose lines are all up.
type party struct {
	servers []*server
	dealer  *dealer
	lanes   map[mailbox.Lane]*lane
}

func newParty(list []Server) *party {
	p := &party{dealer: newDealer(list), lanes: map[mailbox.Lane]*lane{}}
	for _, s := range list {
		known := newServer(s)
		known.line = &line{state: up}
		p.servers = append(p.servers, known)
	}
	return p
}

func (p *party) lane(id mailbox.Lane) *lane {
	if p.lanes[id] == nil {
		ln := &lane{id: id}
		for _, i := range p.dealer.order(id) {
			ln.order = append(ln.order, p.servers[i])
		}
		for _, s := range ln.order[:ln.reach()] {
			ln.ways = append(ln.ways, way{server: s})
		}
		p.lanes[id] = ln
	}
	return p.lanes[id]
}

// tell sends a letter, and returns the tags of the servers that it took and whether it was heard.
func (p *party) tell(to *party, id mailbox.Lane, now time.Duration) (tags []string, heard bool) {
	servers, m := p.lane(id).choose(now)
	for _, s := range servers {
		tags = append(tags, s.tag)
		heard = heard || slices.ContainsFunc(to.lane(id).ways, func(w way) bool { return w.tag == s.tag && w.isUp() })
	}
	if heard {
		to.lane(id).heed(m, now)
	}
	return tags, heard
}

// A timing runs a hub's rounds of pings on made-up time.
type timing struct {
	*party
	now      time.Duration
	dice     *rand.Rand
	usual    usualDelay
	answered []time.Duration // when each server answers its latest ping
}

// A weather says how long a ping to a server takes.
type weather func(t *timing, server int) time.Duration

func newTiming(servers int, seed uint64) *timing {
	return &timing{party: newParty(fleet(servers, 1, 0)), dice: rand.New(rand.NewPCG(seed, 0)), answered: make([]time.Duration, servers)}
}

// run calls look after each round.
func (t *timing) run(length time.Duration, w weather, look func()) {
	every := roundGap(len(t.servers))
	for range length / every {
		start := t.now
		t.now += time.Duration(t.dice.Int64N(int64(every)))
		like := t.usual.update(t.servers, t.now)
		for i, s := range t.servers {
			if t.now >= t.answered[i] {
				took := w(t, i)
				t.answered[i] = t.now + took
				s.timed(took, like, t.now)
			}
		}
		t.now = start + every
		look()
	}
}

func (t *timing) shed(server int) float64 { return min(1, t.servers[server].shedding.level(t.now)) }

// healthy has a long tail: one ping in 500 meets a pause of 30 ms.
func healthy(t *timing, _ int) time.Duration {
	if t.dice.IntN(500) == 0 {
		return 30 * time.Millisecond
	}
	return 200*time.Microsecond + time.Duration(t.dice.ExpFloat64()*float64(300*time.Microsecond))
}

func stuttering(t *timing, server int) time.Duration {
	phase := (t.now + time.Duration(server)*17*time.Millisecond) % (80 * time.Millisecond)
	return healthy(t, server) + max(0, 60*time.Millisecond-phase)
}

func lagging(t *timing, server int) time.Duration { return healthy(t, server) + 60*time.Millisecond }

// lossy loses 5% of the packets each way, and TCP repeats one after 200 ms.
func lossy(t *timing, server int) time.Duration {
	if t.dice.IntN(10) == 0 {
		return 200 * time.Millisecond
	}
	return healthy(t, server)
}

func onlyFirst(w weather) weather {
	return func(t *timing, server int) time.Duration {
		if server == 0 {
			return w(t, server)
		}
		return healthy(t, server)
	}
}

// Loss does not always meet that aim. Its misses are counted exactly, so that they can only
// become fewer: see journal/decisions/mailboxes.md.
func TestASlowServerIsLeftWithinFiveSecondsAndForAsLongAsItLasts(t *testing.T) {
	for name, c := range map[string]struct {
		weather weather
		misses  map[int]int // seeds of a hundred, by the number of servers
	}{
		"stuttering": {stuttering, nil},
		"lagging":    {lagging, nil},
		"lossy":      {lossy, map[int]int{2: 3, 4: 2, 27: 7, 200: 67}},
	} {
		for _, n := range []int{2, 4, 27, 200} {
			missed := 0
			for seed := range uint64(100) {
				hub := newTiming(n, seed)
				hub.run(10*time.Second, healthy, func() {})
				hub.run(5*time.Second, onlyFirst(c.weather), func() {})
				least := hub.shed(0)
				hub.run(time.Minute, onlyFirst(c.weather), func() { least = min(least, hub.shed(0)) })
				if least < 1 {
					missed++
				}
				if seed > 2 {
					continue
				}
				hub.run(2*returnOver, healthy, func() {})
				if hub.shed(0) > 0.2 {
					t.Errorf("%s, one of %d, seed %d: it is well again, and is still spared %.2f", name, n, seed, hub.shed(0))
				}
			}
			t.Logf("%s, one of %d: missed in %d seeds", name, n, missed)
			if missed > c.misses[n] {
				t.Errorf("%s, one of %d: it had lanes after 5 s in %d seeds of 100", name, n, missed)
			}
		}
	}
}

// No lane should move. But the first server to lose two packets is like one that alone loses
// any, so some do. Those moves are counted exactly, so that they can only become fewer.
func TestWhenAllServersAreAlikeNothingFlaps(t *testing.T) {
	const seeds, lanes = 20, 50
	type moves struct{ early, late int } // in the first 5 s, and in the rest of a minute
	for name, c := range map[string]struct {
		weather weather
		known   map[int]moves // by the number of servers
	}{
		"healthy":    {healthy, nil},
		"stuttering": {stuttering, map[int]moves{4: {0, 5}}},
		"lagging":    {lagging, nil},
		"lossy":      {lossy, map[int]moves{2: {137, 38}, 4: {17, 0}, 27: {25, 0}}},
	} {
		for _, n := range []int{2, 4, 27} {
			var left moves
			for seed := range uint64(seeds) {
				hub := newTiming(n, seed)
				hub.run(10*time.Second, healthy, func() {})
				var away [lanes]bool
				count := func(moved *int) {
					for id := range mailbox.Lane(lanes) {
						chosen, _ := hub.lane(id).choose(hub.now)
						was := away[id]
						away[id] = chosen[0] != hub.lane(id).order[0]
						if away[id] && !was {
							*moved++
						}
					}
				}
				hub.run(5*time.Second, c.weather, func() { count(&left.early) })
				hub.run(55*time.Second, c.weather, func() { count(&left.late) })
			}
			t.Logf("%s, all of %d: of %d lanes, %+v left home", name, n, seeds*lanes, left)
			if known := c.known[n]; left.early > known.early || left.late > known.late {
				t.Errorf("%s, all of %d: of %d lanes, %+v left home, and %+v are known to", name, n, seeds*lanes, left, known)
			}
		}
	}
}

// Each server is a queue, and the lanes of one of them become popular enough to fill it.
func TestMailFollowsPopularityWithoutHerding(t *testing.T) {
	const servers, lanes = 6, 300
	hub := newTiming(servers, 1)
	for _, popular := range []int{0, 3} {
		load := make([]float64, servers)
		weigh := func() {
			clear(load)
			for id := range mailbox.Lane(lanes) {
				ln, mail := hub.lane(id), 0.4*servers/lanes
				if ln.order[0] == hub.servers[popular] {
					mail *= 3
				}
				chosen, _ := ln.choose(hub.now)
				load[slices.Index(hub.servers, chosen[0])] += mail
			}
		}
		queue := func(t *timing, server int) time.Duration {
			return time.Duration(t.dice.ExpFloat64() * float64(300*time.Microsecond) / max(0.01, 1-load[server]))
		}
		weigh()
		hub.run(5*time.Second, queue, weigh)
		hub.run(3*time.Minute, queue, func() {
			weigh()
			if slices.Max(load) >= 1 {
				t.Fatalf("at %v a server is full: %.2f", hub.now, load)
			}
		})
		for i := range servers {
			if spared := hub.shed(i); (spared > 0) != (i == popular) || spared > 0.7 {
				t.Errorf("server %d is the popular one, and server %d is spared %.2f", popular, i, spared)
			}
		}
	}
}

func TestAComplaintGoesTwoHopsAndThenDiesOut(t *testing.T) {
	list := fleet(4, 1, 0)
	gateway, leader, follower, other := newParty(list), newParty(list), newParty(list), newParty(list)
	home, second := gateway.lane(1).order[0], gateway.lane(1).order[1]
	expect := func(from, to *party, now time.Duration, by *server) {
		t.Helper()
		if tags, _ := from.tell(to, 1, now); !slices.Equal(tags, []string{by.tag}) {
			t.Fatalf("at %v a letter went by %v, want %v", now, tags, by.tag)
		}
	}
	home.shedding.was = maxShedding
	expect(gateway, leader, 0, second)
	expect(leader, follower, 0, second)
	expect(follower, other, 0, second)
	expect(other, leader, 0, home)

	now := time.Duration(0)
	for ; now < 2*heedFor+health.Tick; now += health.Tick {
		leader.tell(follower, 1, now)
		follower.tell(leader, 1, now)
	}
	expect(leader, follower, now, home)
	expect(follower, leader, now, home)
}

// In a busy cluster each gateway has some complaint of its own, besides the one that all share.
func TestWhenEveryServerIsBlamedMailAvoidsTheOneThatAllBlame(t *testing.T) {
	list := fleet(3, 1, 0)
	gateways, leader, follower := []*party{newParty(list), newParty(list)}, newParty(list), newParty(list)
	for i, g := range gateways {
		order := g.lane(1).order
		order[0].shedding.was, order[1+i].shedding.was = maxShedding, maxShedding
	}
	slow := leader.lane(1).order[0].tag
	for i := range 100 {
		gateways[i%2].tell(leader, 1, 0)
		there, _ := leader.tell(follower, 1, 0)
		back, _ := follower.tell(leader, 1, 0)
		if slices.Contains(there, slow) || slices.Contains(back, slow) {
			t.Fatalf("entry %d went by %v and was answered by %v, although %v is slow", i, there, back, slow)
		}
	}
}

// Each party has a list of its own, dead lines and opinions. If two share a server in
// their hands, then once either has been heard they hear each other for good.
func TestWhoeverSharesAServerKeepsInTouch(t *testing.T) {
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		all, id := fleet(2+dice.IntN(7), 1, 3*dice.IntN(2)), mailbox.Lane(dice.IntN(20))
		parties := make([]*party, 6)
		for i := range parties {
			list := slices.Clone(all)
			if lacks := dice.IntN(2 * len(all)); lacks < len(all) {
				list = slices.Delete(list, lacks, lacks+1)
			}
			parties[i] = newParty(list)
			for _, s := range parties[i].servers {
				switch dice.IntN(8) {
				case 0:
					s.line.state = down
				case 1:
					s.shedding.was = dice.Float64() * maxShedding
				}
			}
			parties[i].lane(id).search(0)
		}
		var met [6][6]bool
		for now := time.Duration(0); now < 10*time.Second; now += health.Tick {
			for _, pair := range dice.Perm(36) {
				from, to := pair/6, pair%6
				if from == to {
					continue
				}
				_, heard := parties[from].tell(parties[to], id, now)
				if met[to][from] && !heard {
					t.Fatalf("seed %d: at %v party %d does not hear party %d, who has heard it", seed, now, to, from)
				}
				met[from][to] = met[from][to] || heard
			}
		}
	}
}

// A gateway has lost the three servers of a lane, and a worker has lost none. Both could reach the other three.
// There is no other hub here, to pass a redirect on.
func TestWhoeverHasLostAWholeHandIsStillHeard(t *testing.T) {
	const id = 1
	gateway, worker := newParty(fleet(6, 1, 0)), newParty(fleet(6, 1, 0))
	for _, i := range gateway.dealer.hand(id) {
		gateway.servers[i].line.state = down
	}
	err := errors.New("the worker hears nothing")
	for now := time.Duration(0); now < 10*time.Second; now += health.Tick {
		gateway.lane(id).search(now)
		if _, heard := gateway.tell(worker, id, now); heard {
			err = nil
		}
		worker.tell(gateway, id, now)
	}
	knownissue.Expect(t, "M7", "the worker hears nothing", err)
}

// A hub passes on every redirect here, but the worker has lost a server too. The two could reach the last.
func TestWhoeverHasLostMostOfAHandIsHeardByAWorkerThatHasLostOneServer(t *testing.T) {
	const id = 1
	for name, c := range map[string]struct {
		gateway []int // the servers that it has lost, by their places in the lane's order
		worker  int
	}{
		"the spare that the gateway sends by": {[]int{0, 1, 2}, 3},
		"the one that the gateway has kept":   {[]int{0, 1}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			gateway, worker := newParty(fleet(5, 1, 0)), newParty(fleet(5, 1, 0))
			order := gateway.dealer.order(id)
			for _, place := range c.gateway {
				gateway.servers[order[place]].line.state = down
			}
			worker.servers[order[c.worker]].line.state = down
			gateway.lane(id).connected = true
			err := errors.New("the worker hears nothing")
			for now := time.Duration(0); now < 10*time.Second; now += health.Tick {
				gateway.redirect(worker, id, now)
				gateway.lane(id).searchUntil = now + time.Nanosecond // as for a letter to one who owes an answer
				if _, heard := gateway.tell(worker, id, now); heard {
					err = nil
				}
				worker.tell(gateway, id, now)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// redirect stands for [Post.redirect], and for a hub that passes it on.
func (p *party) redirect(to *party, id mailbox.Lane, now time.Duration) {
	from, ln := p.lane(id), to.lane(id)
	if !from.stranded() {
		return
	}
	spares, _ := from.choose(now)
	ln.redirected = map[*server]time.Duration{}
	for _, s := range spares {
		ln.redirected[ln.order[slices.Index(from.order, s)]] = now + comeFor
	}
	for len(ln.ways) < ln.reach() {
		ln.ways = append(ln.ways, way{server: ln.order[len(ln.ways)]})
	}
}
