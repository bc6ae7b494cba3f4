package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestGroupTime(t *testing.T) {
	const right, day = 1_800_000_000_000, 86_400_000
	for _, tc := range []struct {
		name        string
		nodes       int // 0 for five
		own         int64
		peers       []int64
		groupClient int64
		trip        time.Duration
		reign       time.Duration
		want        int64 // 0 for no answer
	}{
		{name: "own clock a day ahead", own: right + day, peers: []int64{right, right, right, right}, want: right},
		{name: "two clocks a day ahead", own: right + day, peers: []int64{right + day, right, right, right}, want: right},
		{name: "own clock a day behind", own: right - day, peers: []int64{right, right}, groupClient: right, reign: time.Second, want: right},
		{name: "one of the four heard is behind", own: right - day, peers: []int64{right, right, right}, want: right},
		{name: "one of the three heard is ahead", own: right + day, peers: []int64{right, right}, groupClient: right, reign: time.Second, want: right},
		{name: "one ahead and one behind", own: right + day, peers: []int64{right - day, right}, groupClient: right, reign: time.Second, want: right},
		{name: "two ahead, or a node and a group client behind", own: right + day, peers: []int64{right + day, right}, groupClient: right, reign: time.Second},
		{name: "two behind, or a node and a group client ahead", own: right - day, peers: []int64{right - day, right}, groupClient: right, reign: time.Second},
		{name: "two ahead, or one behind", own: right + day, peers: []int64{right + day, right}, reign: time.Second},
		{name: "a group client ahead", own: right, peers: []int64{right, right}, groupClient: right + day, reign: time.Second, want: right},
		{name: "a group client and two of five ahead", own: right + day, peers: []int64{right + day, right, right, right}, groupClient: right + day, reign: time.Second, want: right},
		{name: "a bare majority that disagrees", own: right + day, peers: []int64{right + day, right}},
		{name: "two clocks a day behind", own: right - day, peers: []int64{right - day, right, right, right}, want: right},
		{name: "a fourth node breaks the tie", own: right + day, peers: []int64{right + day, right, right}, groupClient: right, reign: time.Second, want: right},
		{name: "as much doubt as is allowed", own: right - 1800, peers: []int64{right, right}, want: right - 1800},
		{name: "more doubt than that", own: right - 1801, peers: []int64{right, right}},
		{name: "three nodes, one ahead", nodes: 3, own: right + day, peers: []int64{right, right}, want: right},
		{name: "three nodes, one behind", nodes: 3, own: right - day, peers: []int64{right, right}, want: right},
		{name: "three nodes, one down and one ahead", nodes: 3, own: right + day, peers: []int64{right}, groupClient: right, reign: time.Second, want: right},
		{name: "three nodes, one down and one behind", nodes: 3, own: right - day, peers: []int64{right}, groupClient: right, reign: time.Second},
		{name: "three nodes, one down and one ahead with its group client", nodes: 3, own: right + day, peers: []int64{right}, groupClient: right + day, reign: time.Second},
		{name: "one node has only its own clock", nodes: 1, own: right + day, groupClient: right, reign: time.Second, want: right + day},
		{name: "too few clocks", own: right, peers: []int64{right}},
		{name: "readings that waited in a queue", own: right, peers: []int64{1, 1, 1, 1}, trip: 30 * time.Second},
	} {
		t.Run(tc.name, func(t *testing.T) {
			l := loop.New(1)
			l.Turn(time.Hour, tc.own)
			c := clock{loop: l, group: group.Group{Shards: make([]int, cmp.Or(tc.nodes, 5))}, self: 1}
			c.overhear(tc.groupClient, 0)
			for i, wall := range tc.peers {
				c.hear(&mail.Peer{From: group.Node(i + 2), Wall: wall, Echo: l.Now() + c.origin - tc.trip})
			}
			if got, _ := c.now(l.Now() - tc.reign); got != tc.want {
				t.Errorf("got %d, want %d", got, tc.want)
			}
		})
	}
}

func TestAGroupClientMovesTheTimeOnOnlyFromAThirdMachine(t *testing.T) {
	const right, day = 1_800_000_000_000, 86_400_000
	for _, tc := range []struct {
		own, peer, groupClient uint32 // their machines
		want                   int64
	}{{1, 2, 3, right}, {1, 2, 2, 0}, {1, 2, 0, 0}, {1, 0, 3, 0}} {
		l := loop.New(1)
		l.Turn(time.Hour, right-day)
		c := clock{loop: l, group: group.Group{Shards: make([]int, 3)}, self: 1, host: tc.own}
		c.overhear(right, tc.groupClient)
		c.hear(&mail.Peer{From: 2, Wall: right, Host: tc.peer, Echo: l.Now() + c.origin})
		if got, _ := c.now(0); got != tc.want {
			t.Errorf("%+v: got %d", tc, got)
		}
	}
}

// The launcher's `up` is paused. That is no reason to leave a route whose machines check each other.
func TestAnOldWordStrandsOnlyANodeThatCannotDoWithoutIt(t *testing.T) {
	const right, minute = 1_800_000_000_000, 60_000
	for name, tc := range map[string]struct {
		first, then []int64 // by how much the peers that answer are ahead
		want        bool
	}{
		"the second peer answers late": {[]int64{0}, []int64{0, 0}, false},
		"there is no majority":         {[]int64{0}, []int64{0}, false},
		"a tie ends":                   {[]int64{0, minute}, []int64{0, minute, 0}, false},
		"a tie lasts":                  {[]int64{0, minute}, []int64{0, minute}, true},
	} {
		l := loop.New(1)
		c := clock{loop: l, group: group.Group{Shards: make([]int, 5)}, self: 1, host: 1}
		c.verdict = func() vouch.Verdict { return vouch.Verdict{Time: l.Wall(), Age: time.Minute} }
		for i, peers := range [][]int64{tc.first, tc.then, tc.then, tc.then} {
			l.Turn(time.Hour+time.Duration(i)*time.Second, right+int64(i)*1000)
			for p, ahead := range peers {
				c.hear(&mail.Peer{From: group.Node(2 + p), Host: uint32(2 + p), Wall: l.Wall() + ahead, Echo: l.Now() + c.origin})
			}
			c.now(0)
		}
		if got := c.stranded(); got != tc.want {
			t.Errorf("%s: that the node leaves is %v", name, got)
		}
	}
}

func TestAFrozenMachineAsksTheTimeAgain(t *testing.T) {
	const before, freeze = 1_800_000_000_000, 30_000
	for _, wasAhead := range []int64{0, 10 * freeze, freeze} { // and is set right during the freeze
		l := loop.New(1)
		l.Turn(time.Hour, before+wasAhead)
		c := clock{loop: l, group: group.Catalog, self: 1}
		hearAll := func() {
			for n := group.Node(2); n <= 5; n++ {
				c.hear(&mail.Peer{From: n, Wall: before, Echo: time.Hour})
			}
		}
		hearAll()
		if _, ok := c.now(0); !ok {
			t.Fatal("the time is unknown before the freeze")
		}
		l.Turn(time.Hour, before+freeze)
		if wasAhead == freeze { // neither of its own clocks has moved
			c.overhear(before+freeze, 0)
		}
		hearAll() // letters that waited out the freeze
		if got, ok := c.now(0); ok {
			t.Errorf("the time is %d ms behind", before+freeze-got)
		}
	}
}

// No clock of the leader's or the group client's shows the freeze, and answers from before it come at the worst time.
func TestLettersFromBeforeAHiddenFreezeSetNoTime(t *testing.T) {
	const before, freeze, arrival = 1_800_000_000_000, 30_000, time.Hour + 10*time.Millisecond
	for _, hadReadings := range []bool{true, false} {
		l := loop.New(1)
		l.Turn(time.Hour, before)
		c := clock{loop: l, group: group.Catalog, self: 1, host: 1}
		c.overhear(before, 0)
		hear := func(wall int64, echo time.Duration, nodes ...group.Node) {
			for _, n := range nodes {
				c.hear(&mail.Peer{From: n, Wall: wall, Echo: echo + c.origin})
			}
		}
		if hadReadings {
			hear(before, time.Hour, 2, 3, 4, 5)
		}
		l.Turn(arrival, before+10)
		c.overhear(before+10, 0)
		confirmed := c.confirmSince(arrival)
		for i, late := range [][]group.Node{{3, 4, 5}, {4, 5}, {2, 3, 4, 5}} {
			n := group.Node(i + 2)
			hear(before+freeze, arrival, n)
			confirmed = confirmed || c.confirmSince(arrival)
			hear(before, time.Hour, late...)
			if got, ok := c.now(0); confirmed && ok && got < before+freeze {
				t.Errorf("the time is %d ms behind, with %d nodes heard", before+freeze-got, n)
			}
		}
		if _, ok := c.now(0); !ok || !confirmed {
			t.Error("the time is unknown, though three right clocks have told it")
		}
	}
}

// Three nodes are on the two machines that were frozen, and they answer first.
func TestAQuorumOfNodesOnTwoFrozenMachinesConfirmsNoTime(t *testing.T) {
	const before, freeze, arrival = 1_800_000_000_000, 30_000, time.Hour + 10*time.Millisecond
	l := loop.New(1)
	l.Turn(time.Hour, before)
	c := clock{loop: l, group: group.Catalog, self: 1, host: 1}
	hosts := [...]uint32{2: 1, 3: 2, 4: 3, 5: 4}
	hear := func(wall int64, echo time.Duration, nodes ...group.Node) {
		for _, n := range nodes {
			c.hear(&mail.Peer{From: n, Wall: wall, Echo: echo + c.origin, Host: hosts[n]})
		}
	}
	hear(before, time.Hour, 2, 3, 4, 5)
	l.Turn(arrival, before+10)
	hear(before+10, arrival, 2, 3)
	if c.confirmSince(arrival) {
		t.Fatal("the call goes on, though no right clock has had time to answer")
	}
	hear(before+freeze, arrival, 4, 5)
	if got, ok := c.now(0); c.confirmSince(arrival) && ok && got < before+freeze {
		t.Errorf("the time is %d ms behind", before+freeze-got)
	}
}

// The same, but the other two nodes do not answer. Nor does a majority of other witnesses, so the launcher renews its verdict.
func TestALeaderThatHearsOnlyFrozenMachinesStampsNothingLate(t *testing.T) {
	const before, freeze, arrival = 1_800_000_000_000, 30_000, time.Hour + 10*time.Millisecond
	l := loop.New(1)
	l.Turn(arrival, before)
	c := clock{loop: l, group: group.Catalog, self: 1, host: 1, verdict: func() vouch.Verdict { return vouch.Verdict{Time: l.Wall()} }}
	c.hear(&mail.Peer{From: 2, Wall: before, Echo: arrival, Host: 1})
	c.hear(&mail.Peer{From: 3, Wall: before, Echo: arrival, Host: 2})
	l.Turn(arrival+verdictPoll, before+verdictPoll.Milliseconds())
	var err error
	if got, ok := c.now(0); c.confirmSince(arrival) && !c.awaitsVerdict(arrival) && ok && got < before+freeze {
		err = fmt.Errorf("the time is %d ms behind", before+freeze-got)
	}
	knownissue.Expect(t, "U40", "ms behind", err)
}

// The machine is frozen between two turns, which both its clocks show as one moment.
func TestAnEchoFromBeforeARequestTellsNoTimeForIt(t *testing.T) {
	const before = 1_800_000_000_000
	l := loop.New(1)
	l.Turn(time.Hour, before)
	c := clock{loop: l, group: group.Catalog, self: 1, host: 1}
	answer := func(sent time.Duration) {
		l.Turn(l.Now()+time.Millisecond, l.Wall()+1)
		for n := group.Node(2); n <= 5; n++ {
			c.hear(&mail.Peer{From: n, Host: uint32(n), Wall: before, Echo: sent})
		}
	}
	early := c.stamp()
	l.Turn(time.Hour, before)
	arrival, late := c.moment(), c.stamp()
	if answer(early); c.confirmSince(arrival) {
		t.Error("the request goes on")
	}
	if answer(late); !c.confirmSince(arrival) {
		t.Error("a round that left in the request's own turn does not do")
	}
}

func TestAnEchoForAnotherWorkerIsNotFresh(t *testing.T) {
	l := loop.New(1)
	l.Turn(time.Second, 1_800_000_000_000)
	cfg := Config{Group: group.Catalog, Self: 1, Loop: l, Logger: slog.New(slog.DiscardHandler)}
	start := func() (n *Node) { n, cfg.Shared = new(Node), new(Shared); n.Init(cfg); return n }
	zombie, successor := start(), start()
	successor.clock.hear(&mail.Peer{From: 2, Wall: 1, Echo: l.Now() + zombie.clock.origin})
	if got := successor.clock.readings[2]; got.wall != 0 {
		t.Errorf("took the reading %v", got)
	}
}

// A launcher that is stalled renews no verdict, but its last one still tells that the clock has been set since.
func TestAClockThatHasLeaptSinceTheLaunchersWordIsNotBelieved(t *testing.T) {
	const checked = 1_800_000_000_000
	for _, leap := range []int64{0, 60_000, -60_000} {
		for _, sole := range []bool{false, true} {
			l := loop.New(1)
			l.Turn(time.Hour, checked+leap)
			c := clock{loop: l, verdict: func() vouch.Verdict { return vouch.Verdict{Time: checked, Age: time.Second} }}
			if believed := c.consult(sole); believed != (leap == 0) {
				t.Errorf("after a leap of %d ms, as the sole clock (%v), it is believed: %v", leap, sole, believed)
			}
		}
	}
}

// Bug TA9. A letter to one worker may be delivered to any later worker of its node.
func TestNoWorkerTakesAnothersEchoForItsOwn(t *testing.T) {
	var origins []time.Duration
	for seed := range uint64(2000) {
		origins = append(origins, new(Shared).clockWait(&Config{Loop: loop.New(seed), Group: group.Catalog}).clock.origin)
	}
	slices.Sort(origins)
	for i, origin := range origins[1:] {
		if gap := origin - origins[i]; gap < 10*maxRoundTrip {
			t.Fatalf("two workers' echoes are only %v apart", gap)
		}
	}
}
