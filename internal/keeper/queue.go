package keeper

import (
	"container/list"
	"errors"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/store"
)

// A platform rations starts, and the news of a storm takes a moment to arrive.
// So a launch that no quorum needs waits until no worker has died for calm, and
// until those that are needed have been accepted; but not beyond longestHold.
const (
	calm        = 100 * time.Millisecond
	longestHold = 500 * time.Millisecond
)

const (
	// A counterRead repeats its unanswered reads after firstRepeat, and then at twice
	// the wait each time. After the last wait, 300 ms in all, it bids blind.
	firstRepeat, lastRepeat = 20 * time.Millisecond, 160 * time.Millisecond
	// counterReadWindow is how many partitions are being read at once.
	counterReadWindow = 2048
)

// The queue holds the slots that want a worker. Each first has its partitions'
// counters read, and then waits for a launcher. Both steps go in order of launchReason.
type queue struct {
	unread, ready [launchReasons]list.List // of *slot
	reading       int                      // partitions in running counterReads
	pressing      int                      // launches for a quorum that are not yet accepted
	lastStart     time.Duration            // how long the launch that was heard from last had taken
	lastDeath     time.Duration
	timer         *loop.Timer
	kicked        bool
}

// A counterRead reads the counters of a slot's partitions.
type counterRead struct {
	loop     *loop.Loop // closed when it ends
	answered []bool     // by group
	left     int
	size     int
}

// A launching is a worker that has been asked for.
type launching struct {
	invocation string
	relieve    bool
	at         time.Duration
	launcher   *launcherState
}

func (s *slot) endLaunch() {
	if s.launch != nil {
		s.launch.launcher.starting--
		s.launch = nil
	}
}

func (s *slot) leaveLine() {
	if s.line != nil {
		s.line.Remove(s.place)
		s.line, s.place = nil, nil
	}
}

func (s *slot) joinLine(line *list.List) {
	s.leaveLine()
	s.line, s.place = line, line.PushBack(s)
}

// setLaunchReason moves a slot to its place in the queue. A counterRead stays good for as
// long as the slot wants a worker: a bid that has gone stale can only lose.
func (k *Keeper) setLaunchReason(s *slot, w launchReason) {
	q := &k.queue
	outgrown := s.counterRead != nil && s.counterRead.size != s.size
	if w == s.reason && !outgrown {
		return
	}
	if s.reason == quorum {
		q.pressing--
	}
	if w == quorum {
		q.pressing++
	}
	if s.reason == nothing {
		s.wantedSince = k.loop.Now()
	}
	if s.reason = w; w == nothing || outgrown {
		k.endCounterRead(s.counterRead)
		s.counterRead = nil
	}
	switch {
	case w == nothing:
		s.leaveLine()
	case s.counterRead == nil:
		s.joinLine(&q.unread[w])
	case s.counterRead.loop.Closed():
		s.joinLine(&q.ready[w])
	}
	k.kick()
}

// kick has the queue served at the end of this turn, when all its news is in.
func (k *Keeper) kick() {
	if q := &k.queue; !q.kicked {
		q.kicked = true
		k.loop.Defer(func() {
			q.kicked = false
			k.dispatch()
		})
	}
}

func (k *Keeper) dispatch() {
	if !k.active() || k.isolated() {
		return
	}
	q, a := &k.queue, k.agenda()
	defer a.set(q.timer)
	for w := quorum; w < launchReasons; w++ {
		for q.unread[w].Len() > 0 && q.reading < counterReadWindow {
			k.beginCounterRead(q.unread[w].Front().Value.(*slot))
		}
	}
	for w := quorum; w < launchReasons; w++ {
		for q.ready[w].Len() > 0 {
			s := q.ready[w].Front().Value.(*slot)
			if w != quorum && !a.reached(s.wantedSince+longestHold) && (q.pressing > 0 || !a.reached(q.lastDeath+calm)) {
				return
			}
			launcher := k.choose(s)
			if launcher == nil {
				return // whatever opens a launcher kicks the queue
			}
			k.launch(s, launcher)
		}
	}
}

func (k *Keeper) beginCounterRead(s *slot) {
	s.leaveLine()
	v := &counterRead{loop: k.loop.Child(), answered: make([]bool, len(s.crew.groups)), left: s.size, size: s.size}
	s.counterRead = v
	k.queue.reading += v.size
	k.read(s, v, firstRepeat)
}

func (k *Keeper) read(s *slot, v *counterRead, wait time.Duration) {
	finish := func() {
		k.endCounterRead(v)
		s.joinLine(&k.queue.ready[s.reason])
		k.kick()
	}
	if wait > lastRepeat {
		finish()
		return
	}
	for i, g := range s.crew.groups[:len(v.answered)] {
		if v.answered[i] || !g.Has(s.Node) {
			continue
		}
		k.opt.Shards.Read(g.Shard(s.Node), store.Counter(g.Partition(s.Node)), func(p store.Page, err error) {
			if err != nil {
				return
			}
			// On a slow store every answer is too late for its own counterRead, but serves the next.
			n := &g.nodes[s.Node-1]
			n.counter = max(n.counter, p.Incarnation)
			if v.loop.Closed() || v.answered[i] {
				return
			}
			v.answered[i] = true
			if v.left--; v.left == 0 {
				finish()
			}
		})
	}
	v.loop.After(wait, func() { k.read(s, v, 2*wait) })
}

func (k *Keeper) endCounterRead(v *counterRead) {
	if v != nil && !v.loop.Closed() {
		v.loop.Close()
		k.queue.reading -= v.size
	}
}

func (k *Keeper) orders(s *slot, at *launcherState) invocation.Orders {
	o := invocation.Orders{
		Invocation: strconv.FormatUint(k.loop.Rand().Uint64(), 36) + launcherMark + at.Name,
		Slot:       s.Slot, Handover: s.reason.relieves(), Retention: k.opt.Retention, Bandwidth: k.opt.Bandwidth,
		StoreLatency: s.storeLatency(),
	}
	for _, g := range s.crew.groups {
		if n := &g.nodes[s.Node-1]; g.Has(s.Node) {
			o.Assignments = append(o.Assignments, invocation.Assignment{Group: g.Group, Incarnation: max(n.counter, n.reported) + 1})
		}
	}
	return o
}

func (k *Keeper) launch(s *slot, at *launcherState) {
	q, now := &k.queue, k.loop.Now()
	o, why, since, counters, launched := k.orders(s, at), s.reason, s.wantedSince, s.counterRead, s.launched
	backoff := k.reasonToMove(s)
	l := &launching{invocation: o.Invocation, relieve: o.Handover, at: now, launcher: at}
	s.launch, s.launched, s.busyUntil = l, now, now+k.lead(s)
	at.starting++
	if why == quorum {
		q.pressing++
	}
	k.reconcile(s.crew)
	k.ask(at, o, func(err error) {
		if why == quorum {
			q.pressing--
		}
		k.kick()
		switch {
		case err == nil:
			k.totals.launched(why)
			if why == relocation && backoff != nil {
				backoff.moved(now)
			}
			k.opt.Logger.Debug("launched", "slot", s.Slot, "for", why, "invocation", o.Invocation)
			return
		case errors.Is(err, platform.ErrThrottled):
			k.totals.Throttled++
		default:
			k.totals.LaunchErrors++
		}
		if s.launch != l {
			return
		}
		// Back to the head of the line, with the same bids in case it did start.
		s.endLaunch()
		s.launched, s.busyUntil, s.counterRead = launched, 0, counters
		k.reconcile(s.crew)
		if s.reason == nothing {
			s.counterRead = nil
		} else if s.wantedSince = since; s.line != nil {
			s.line.MoveToFront(s.place)
		}
	})
}
