// Package groupclient carries a request to a group's leader and brings back its
// outcome: it finds the leader, repeats what goes unanswered, and alerts the
// followers of a leader that has gone quiet. If they hear that leader and the
// group client does not, it has one of them relay its calls. If it hears none of
// the nodes, it has their keeper do that.
package groupclient

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// After each of these a write may or may not take effect. Repeat it with the
// same ID.
var (
	ErrBusy    = errors.New("the group is overloaded")
	ErrTimeout = errors.New("no answer from the group")
	// ErrBarred ends a call that keeps ending its group's leaders, if the group client TellsBars.
	ErrBarred = errors.New("the call has ended the group's leaders")
	// ErrNoRoom is an ErrBusy that lasts until an operator makes room.
	ErrNoRoom = fmt.Errorf("%w: its disks are nearly full", ErrBusy)
)

const (
	// Deadline is how long a request is tried.
	Deadline = 9500 * time.Millisecond

	// firstRetry is far above a healthy answer's time, so that retries mean
	// trouble, and short enough that a dead leader is noticed at once.
	firstRetry = health.Retry
	lastRetry  = 4 * firstRetry
)

// A Core is a pure core: it runs on a loop. Client wraps one for goroutines.
type Core struct {
	// Linger is the longest that a read waits for others to share its request.
	Linger time.Duration
	// Crowded, if set, is told when it calls so many groups of one crew that their workers are: see group.Crowded.
	Crowded func()
	// Wakes has it ask a keeper for the groups that it does not find, in case they sleep. Only tests leave it off.
	Wakes bool
	// Echoes has it time the mail by letters to itself. Only tests whose mail carries none leave it off.
	Echoes bool
	// Quiet has it send no reminders. It is for the workers, which are too many, and whose groups have gateways to remind them.
	Quiet bool
	// TellsBars has it end a suspect that is barred for long, and not keep it waiting. It is for a caller that puts calls off itself.
	TellsBars bool

	name   string
	host   uint32 // see SetHost
	loop   *loop.Loop
	out    *mail.Outbox
	reader mail.Reader
	batch  [preloaded]mail.Reply
	serial uint64
	calls  map[uint64]*call
	groups map[group.ID]*destination
	crews  map[group.Crew]int // how many of those each has

	gates   map[group.Slot]*gate
	waiting atomic.Int64 // calls, at all of them

	spareCalls spares[call]
	spareReads spares[sharedRead]

	witnessed []*destination // those with a committed place

	// From when a keeper may be asked again, and until when that need not be waited for.
	keeperTurn, keeperHelps time.Duration

	// See sleep.go.
	idleAfter, wakeTurn time.Duration
	sweeper             *loop.Timer
	remembered          map[group.ID]mail.Place

	stay   mail.Stay // of the latest answer
	timing Timing    // of the latest call to end

	echo     *mail.Echo
	searches searchQueue
	// These are of the calls to all groups, but for those that leaders hold.
	latency    health.Latency
	congestion health.Congestion
}

// A destination is one group, and the calls that wait on it.
type destination struct {
	locator
	sleeper
	unsettled
	docket
	slots []mailbox.Address
	room  [group.MaxNodes]mailbox.Address // for those
	reads readQueue
	feeds map[uint64]*feed // by the index at which they wait
	// The history's end, as decisions and as a feed's changes. Each is nil unless it is wanted.
	streams [2]*stream

	// The calls that the leader may hold are kept apart, so that none of them stands
	// in the place of the oldest that it owes an answer.
	owed, held queue
	standIn    bool // one of them goes on in the place of those that were given up

	gate    *gate // its leader's
	lines   [lineCount]line
	elected time.Duration // when the group client heard of its leader's term

	committed mail.KeptPlace // see node/highwater.go
	toRemind  group.Node
	deleted   bool
	skew      state.Skew // see nameWrite

	echoed uint64 // the highest serial that a node has replied to
	// When the nodes were last asked who leads, and when one last answered a call.
	searched, answered time.Duration
	queued             bool // for a search
	trip               searchTrip
}

// A queue is a list of calls, oldest first.
type queue struct{ first, last *call }

type call struct {
	mail.Request
	to         *destination
	queue      *queue
	prev, next *call
	asked      uint64        // the term whose leader was last asked
	after      uint64        // the group client's latest serial at that time
	mailed     time.Duration // and that time
	askedRival bool
	wait       time.Duration
	began      time.Duration
	ends       time.Duration // unless it is answered by then
	timer      loop.Timer
	done       func(state.Outcome, error)

	sent    time.Duration // when it last passed a gate, or else began
	passed  *gate
	counted bool // in that gate's window

	suspicion *suspicion // nil for most
	onTrial   bool

	spared bool          // a repeat has been put off for congestion
	timed  time.Duration // when it was then repeated as lost, or 0
}

// New returns a group client. Its driver listens at Address and calls Deliver.
func New(l *loop.Loop, s mailbox.Sender) *Core {
	c := &Core{
		Linger: defaultLinger,
		// A name of its own keeps a reply to an earlier group client, however late,
		// from being taken for the reply to one of this group client's calls.
		name:   "c" + strconv.FormatUint(l.Rand().Uint64(), 36),
		loop:   l,
		out:    mail.NewOutbox(l, s),
		calls:  map[uint64]*call{},
		groups: map[group.ID]*destination{},
		crews:  map[group.Crew]int{},
		gates:  map[group.Slot]*gate{},
	}
	c.echo = mail.NewEcho(c.out, 0, firstRetry)
	c.searches.timer = l.NewTimer(c.runSearches)
	c.sweeper, c.remembered = l.NewTimer(c.sweep), map[group.ID]mail.Place{}
	return c
}

// SetHost says which machine the group client is on, so that leaders count its clock only once.
func (c *Core) SetHost(host uint32) { c.host = host }

// Address returns where replies arrive.
func (c *Core) Address() mailbox.Address {
	return mailbox.Address{Lane: mailbox.AnyLane, Name: c.name}
}

// Do carries r to g, and calls done exactly once. It fills in r's Group, GroupClient,
// Serial and Tag, and gives a write with no ID one that expires. Reads and followers may share an outcome, so done must not change its bytes.
func (c *Core) Do(g group.Group, r mail.Request, done func(state.Outcome, error)) {
	c.do(g, r, done)
}

// A ticket is what a caller waits for. A follower's is empty: it has a timer of its own, and runs no machine.
type ticket struct {
	serial uint64 // of its call, or else
	read   *sharedRead
	use    uint64 // of that
}

func (c *Core) do(g group.Group, r mail.Request, done func(state.Outcome, error)) (t ticket) {
	if r.Recheck || r.Verb.Waits() {
		c.takeEnd(c.destination(g), &r)
	}
	if r.Recheck {
		return ticket{serial: c.start(g, r, done).Serial}
	}
	switch r.Verb {
	case mail.Read:
		t = c.read(c.destination(g), r.Command, r.Wait, r.Poll, r.Caller, done)
	case mail.Write:
		t.serial = c.start(g, r, done).Serial
		c.sendReads(c.destination(g)) // the write's entry will confirm them for nothing
	case mail.Follow, mail.Tail:
		c.follow(c.destination(g), r, done)
	default:
		t.serial = c.start(g, r, done).Serial
	}
	return t
}

// harmless is a call that runs no state machine, and that only a leader who serves can answer.
var harmless = mail.Request{Verb: mail.History, From: math.MaxInt64, Limit: 1}

// giveUp ends a call whose last caller has gone. If it ends the process that runs it,
// every repeat would cost another worker.
func (c *Core) giveUp(t ticket) {
	//guard:caller-gives-up-only-its-own-read t.read != nil
	if t.read != nil && t.read.use == t.use {
		t.serial = t.read.leave()
	}
	k := c.calls[t.serial]
	if k == nil {
		return
	}
	c.finish(k, state.Outcome{}, ErrTimeout)
	// Only a call that is late looks for the leader. Callers with less patience than that
	// would never find a new one, so a harmless call goes on in their place.
	if d := k.to; !d.standIn {
		d.standIn = true
		c.start(d.Group, harmless, func(state.Outcome, error) { d.standIn = false })
	}
}

// ErrAbandoned ends the calls of a group client that is about to stop. A write may yet take effect.
var ErrAbandoned = errors.New("groupclient: the call was abandoned")

// Abandon ends every call that has been sent. Those that waited for one may be sent in its place.
func (c *Core) Abandon() {
	for _, serial := range slices.Sorted(maps.Keys(c.calls)) {
		if k := c.calls[serial]; k != nil {
			c.finish(k, state.Outcome{}, ErrAbandoned)
		}
	}
}

func (c *Core) start(g group.Group, r mail.Request, done func(state.Outcome, error)) *call {
	c.serial++
	r.Group, r.GroupClient, r.Host, r.Serial = g.ID, c.name, c.host, c.serial
	d := c.destination(g)
	if r.Verb == mail.Write && r.ID == "" {
		done = c.nameWrite(d, &r.Command, done)
	}
	r.Tag = c.tag(&r.Command)
	k := c.newCall()
	k.Request, k.to, k.queue, k.done = r, d, &d.owed, done
	k.wait, k.began, k.sent = c.patience(), c.loop.Now(), c.loop.Now()
	if k.ends = k.began + Deadline; r.Verb == mail.Read && r.Wait > 0 {
		k.ends = k.began + min(r.Wait, Deadline)
	}
	silence := k.wait
	if r.Verb.Waits() {
		k.queue, silence = &d.held, mail.Hold+k.wait
	}
	k.timer.Reset(silence)
	c.calls[k.Serial] = k
	if !k.gated() {
		k.queue.push(k)
		c.ask(k)
	} else if !c.recognize(k) {
		c.offer(k)
	}
	if c.idleAfter > 0 {
		c.rouse(k)
	} else if d.term == 0 {
		c.relocate(d)
	}
	if d.relay != 0 && c.loop.Now()-d.searched >= outOfReach {
		c.askWhoLeads(d, d.slots[d.leader-1])
	}
	return k
}

// patience returns how long a new call waits before it is late. When all groups are slow
// none is, for repeats and searches would only make them slower.
func (c *Core) patience() time.Duration {
	return min(max(health.Threshold(c.latency.Average()), firstRetry), lastRetry)
}

// destination returns what is known of a group.
func (c *Core) destination(g group.Group) *destination {
	d := c.groups[g.ID]
	//guard:group-client-knows-group-by-its-id-and-not-its-name insert $1
	if d == nil {
		d = &destination{locator: locator{Group: g, leader: 1}, toRemind: 1, searched: -findLeaderEvery, answered: -findLeaderEvery}
		d.feeds = map[uint64]*feed{}
		c.address(d)
		d.reads.send = func() { c.sendReads(d) }
		d.reads.linger, d.reads.unsent = *c.loop.NewTimer(d.reads.send), d.reads.room[:0]
		c.groups[g.ID] = d
		c.noteCommitted(d, c.remembered[g.ID])
		if delete(c.remembered, g.ID); c.idleAfter == 0 || g.IsCatalog() {
			c.findLeader(d)
		}
	}
	c.move(d, &g)
	return d
}

func (c *Core) ask(k *call) {
	if c.asleep(k.to) && !k.KeepsAwake() {
		return
	}
	k.asked, k.after, k.Wall = k.to.term, c.serial, c.loop.Wall()
	if k.Verb != mail.AcceptDivergence {
		c.send(k, k.to.relay)
		return
	}
	for _, slot := range k.to.slots { // the group has no leader until its nodes have heard this
		c.post(slot, k)
	}
}

// send mails a call to the leader, or to whoever is to relay it.
func (c *Core) send(k *call, via group.Node) {
	k.mailed = c.loop.Now()
	if k.Via = via; via == mail.ViaKeeper {
		c.post(k.to.Crew.Keeper(), k)
		return
	}
	c.post(k.to.slots[cmp.Or(via, k.to.leader)-1], k)
}

// post puts one copy of a call in the mail.
func (c *Core) post(to mailbox.Address, k *call) {
	k.Committed = k.to.committed.View()
	c.out.Send(to, &k.Request)
	k.Committed = mail.Place{}
}

// retry repeats a call only if something sent after it has had a reply. Otherwise
// it may be waiting in a queue, and if every such call were repeated, the repeats
// alone would keep that queue full. The oldest call is repeated regardless, since
// it costs little and most groups have no other.
func (c *Core) retry(k *call) {
	if k.isAside() && c.loop.Now() < k.ends {
		c.review(k)
		return
	}
	c.relocate(k.to)
	c.overdue(k)
	left := k.ends - c.loop.Now()
	switch {
	case c.loop.Now() >= k.began+Deadline:
		c.finish(k, state.Outcome{}, ErrTimeout)
		return
	case left <= 0:
		c.giveUp(ticket{serial: k.Serial})
		return
	}
	if c.parked(k, left) {
		return
	}
	// Up to lastRetry, patience has allowed for slow answers. Beyond, it would make every call late.
	if allowance := c.mailAllowance(k.to); allowance > lastRetry && c.loop.Now() < k.mailed+allowance {
		if k == k.queue.first {
			left = min(left, firstRetry) // it goes as soon as the mail is back
		}
		k.timer.Reset(min(k.wait, left))
		return
	}
	if allowance := c.congestion.Allowance(c.loop.Now()); allowance > lastRetry && c.loop.Now() < k.sent+allowance {
		k.spared = true
		k.timer.Reset(min(k.wait, left))
		return
	}
	if k.spared && k.to.echoed > k.after {
		// It has outlasted the allowance and been overtaken, so it was lost. Its age says
		// nothing of congestion, and would keep the calls that were lost with it waiting.
		k.timed = c.loop.Now()
	}
	stuck := k == k.queue.first && k.wait == lastRetry
	var relays []group.Node
	if stuck && k.Verb != mail.AcceptDivergence {
		relays = k.to.relays(c.loop.Now())
	}
	switch {
	case len(relays) > 0:
		c.askThrough(k, relays)
	case k == k.queue.first || k.to.echoed > k.after:
		c.ask(k)
	}
	if stuck {
		c.askRivals(k)
		c.askKeeper(k)
	}
	// A search that has no reply yet may be waiting in a queue too, so the oldest call sets their pace.
	if k == k.queue.first || k.to.trip.serial == 0 {
		c.findLeader(k.to)
	}
	k.timer.Reset(min(k.wait, left))
	k.wait = min(k.wait*3/2, lastRetry)
}

// mailAllowance returns how long a letter to a group, and its answer, may be in the mail just now.
func (c *Core) mailAllowance(d *destination) time.Duration {
	if !c.Echoes {
		return 0
	}
	return c.echo.Allowance(mailbox.Address{Lane: d.Crew.Lane(), Name: c.name})
}

// askThrough tries a call through several followers at once. The one that brings back
// the answer relays the calls after it.
func (c *Core) askThrough(k *call, followers []group.Node) {
	k.asked, k.after, k.Wall = k.to.term, c.serial, c.loop.Wall()
	for _, n := range followers {
		c.send(k, n)
	}
}

// askKeeper tries a call that is stuck through the keeper too, if the nodes have been searched and
// none has been heard for long. If that brings back the answer, the keeper relays the calls after it.
//
// All groups are silent in an overload too, where more mail does harm. So they take
// turns, a few a second, unless a keeper has just been of use.
func (c *Core) askKeeper(k *call) {
	d, now := k.to, c.loop.Now()
	unheard := d.searched > d.reached && now-max(d.reached, k.began) >= outOfReach
	inTurn := now >= c.keeperTurn || now < c.keeperHelps
	if unheard && inTurn && d.relay != mail.ViaKeeper && k.Verb != mail.AcceptDivergence {
		c.keeperTurn = now + c.loop.Jitter(lastRetry/2)
		c.send(k, mail.ViaKeeper)
	}
}

// askRivals tries a call that is stuck on those said to lead lower terms.
//
// A term can fall, when a group comes back from a backup. But a zombie names an old
// leader too, and if that were believed, each would send all the calls on to the
// other. So one call goes ahead, and only an answer to it brings the term down.
func (c *Core) askRivals(k *call) {
	d := k.to
	for _, n := range d.Nodes() {
		if d.rivals[n] && n != d.leader {
			k.askedRival, k.Via = true, 0
			c.post(d.slots[n-1], k)
		}
	}
	clear(d.rivals[:])
}

func (c *Core) askWhoLeads(d *destination, to ...mailbox.Address) {
	d.searched = c.loop.Now()
	c.serial++
	d.trip.begin(c.serial, d.searched)
	for _, slot := range to {
		c.out.Send(slot, c.whoLeads(d, c.serial))
	}
}

func (c *Core) whoLeads(d *destination, serial uint64) *mail.Request {
	return &mail.Request{Group: d.ID, GroupClient: c.name, Host: c.host, Serial: serial, Verb: mail.FindLeader}
}

// Deliver hands the group client a letter from its mailbox.
func (c *Core) Deliver(letter []byte) { c.deliver(letter) }

func (c *Core) deliver(letters ...[]byte) {
	n := 0
	receive := func() {
		c.preloadReplies(c.batch[:n])
		for i := range n {
			c.receive(&c.batch[i])
		}
		clear(c.batch[:n]) // or they would keep their letters alive
		n = 0
	}
	c.reader.Reply = &c.batch[0]
	for _, letter := range letters {
		c.reader.Read(letter, func(m mail.Message) { // a damaged letter is a lost letter
			switch m := m.(type) {
			case *mail.Reply:
				if n++; n == preloaded {
					receive()
				}
			case *mail.Pulse:
				receive()
				c.echo.Receive(m)
			case *mail.Seat:
				receive()
				c.seated(m)
			}
			c.reader.Reply = &c.batch[n]
		})
	}
	receive()
}

func (c *Core) receive(r *mail.Reply) {
	d := c.groups[r.Group]
	if d == nil {
		return
	}
	k := c.calls[r.Serial]
	//guard:reply-names-its-call k.Tag != r.Tag => false
	//guard:relayed-reply-names-its-own-group-client k.Tag != r.Tag => false
	if k != nil && (k.to != d || k.Tag != r.Tag) {
		return
	}
	c.noteCommitted(d, r.Committed)
	if d.Has(r.Leader) {
		d.toRemind = r.Leader
	}
	d.echoed = max(d.echoed, r.Serial)
	d.trip.replied(r.Serial, c.loop.Now())
	c.findCrew(d, r)
	led, direct := d.term != 0, d.relay == 0
	news := d.learn(r, c.loop.Now())
	if news && led {
		c.leaderLost(d)
	}
	if news {
		d.elected = c.loop.Now()
		c.aim(d)
	}
	if d.relay == mail.ViaKeeper {
		c.keeperHelps = c.loop.Now() + health.Stall
	}
	switch r.Verdict {
	case mail.Answered, mail.Busy, mail.NoRoom:
		d.answered = c.loop.Now()
		if k == nil {
			return
		}
		if r.Verdict != mail.Answered {
			refusal := ErrBusy
			if r.Verdict == mail.NoRoom {
				refusal = ErrNoRoom
			}
			if r.Term >= d.term { // a zombie's refusal must not outrun its successor's answer
				c.finish(k, state.Outcome{}, refusal)
			}
			return
		}
		if k.queue != &d.held {
			c.latency.Observe(min(c.loop.Now()-k.sent, lastRetry))
			c.congestion.Observe(c.loop.Now()-max(k.sent, k.timed), c.loop.Now())
		}
		if c.stay = r.Stay; k.passed != nil {
			k.passed.heardOf(k, r.Lag, c.loop.Now())
			k.passed.tellers = r.Tellers
		}
		d.noteEnd(k, r)
		if k.Verb == mail.Tail && r.Status == state.Decided {
			c.pushed(*d.stream(k.Feed), r.Outcome)
		} else {
			c.finish(k, r.Outcome, nil)
		}
		if c.calls[r.Serial] == nil {
			defer c.recycle(k)
		}
		if k.askedRival && r.Term < d.term && d.Has(r.Leader) {
			d.follow(r, c.loop.Now())
			c.askAll(d)
		} else if direct && d.Has(d.relay) { // the other calls went the way that is dead
			for k := d.owed.first; k != nil; k = k.next {
				c.ask(k)
			}
		}
	case mail.Held:
		if d.answered = c.loop.Now(); k != nil && k.queue == &d.owed && k.Verb == mail.Write && r.Term >= d.term {
			c.hold(k, r.Lag)
		}
	case mail.Running, mail.Returned:
		if k != nil && k.Trial && r.Term == d.term {
			d.hearNotice(k, r.Verdict)
		}
	case mail.Later:
		if d.answered = c.loop.Now(); k != nil && !k.inLine() && !k.isAside() && r.Term >= d.term {
			c.putOff(k)
		}
	case mail.NotLeader:
		if news {
			c.askAll(d)
		} else if k != nil && !k.inLine() && !k.isAside() && k.asked != d.term {
			c.ask(k)
		}
	}
}

// askAll sends a group's calls to a new leader, as far as its window has room.
func (c *Core) askAll(d *destination) {
	for i := range d.lines {
		d.lines[i].room = room{}
	}
	c.aim(d)
	var calls []*call
	for _, q := range []queue{d.owed, d.held} {
		for k := q.first; k != nil; k = k.next {
			calls = append(calls, k)
		}
	}
	for _, k := range calls {
		if k.gated() {
			c.unqueue(k)
			if c.endTrial(k); !c.setAside(k) {
				c.offer(k)
			}
		} else {
			c.ask(k)
		}
	}
	c.greet(d)
}

func (c *Core) finish(k *call, o state.Outcome, err error) {
	c.timing = c.timingOf(k, err)
	switch err {
	case nil:
		k.to.acquit(k)
	case ErrTimeout:
		k.to.unanswered(k)
	}
	c.drop(k)
	if k.Verb == mail.Read && !k.Recheck {
		c.readEnded(k.to)
	}
	k.done(o, err)
}

// drop forgets a call, so that no reply to it counts.
func (c *Core) drop(k *call) {
	k.timer.Stop()
	delete(c.calls, k.Serial)
	c.unqueue(k)
	c.endTrial(k)
}

func (q *queue) push(k *call) {
	k.prev, k.next = q.last, nil
	if q.last == nil {
		q.first = k
	} else {
		q.last.next = k
	}
	q.last = k
}

func (q *queue) pushFront(k *call) {
	k.prev, k.next = nil, q.first
	if q.first == nil {
		q.last = k
	} else {
		q.first.prev = k
	}
	q.first = k
}

func (q *queue) remove(k *call) {
	if k.prev == nil {
		q.first = k.next
	} else {
		k.prev.next = k.next
	}
	if k.next == nil {
		q.last = k.prev
	} else {
		k.next.prev = k.prev
	}
}
