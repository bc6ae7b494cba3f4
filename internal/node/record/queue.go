package record

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/store"
)

const (
	// MaxPart is the largest write that shares a call. Larger ones are tables, or the logs of the few
	// busiest groups. Without them a call stays small enough to pass them on a busy link.
	MaxPart      = 16 << 10
	maxCall      = 56 << 10
	partOverhead = 48 // about what a part's claim and framing take

	// Each call has a delay of its own, so the fastest of a few copies cuts the store's tail. A frame
	// rides in up to this many calls that leave anyway. If it is still unanswered, it goes again at growing intervals.
	maxRides      = 3
	firstRepeat   = 18 * time.Millisecond
	hurriedRepeat = 12 * time.Millisecond // in place of that
	lastRepeat    = 400 * time.Millisecond
	// These bound the copies of one frame that are under way.
	maxCopies    = 6
	maxCopyBytes = 1 << 20

	// While a shard is slow or silent, calls are spaced so that about this many are under way.
	// Each then carries more, and logs that change meanwhile write once for all their changes.
	window     = 32
	longestGap = health.Retry / 2
	// busyGap follows a call that several logs have shared, on a store where calls are dear.
	busyGap = 1250 * time.Microsecond
)

// QueueConfig is what a Queue needs.
type QueueConfig struct {
	Loop       *loop.Loop
	Shard      int
	Shards     store.Shards
	Multi      store.MultiShards // if nil, each write is a call of its own
	Scheduler  *Scheduler
	Latency    *health.Latency // of the shard; may be nil
	Piggybacks bool            // see invocation.Orders
}

// A Queue is the way from one worker's logs to one shard. It alone decides when a write is sent, and sent again.
//
// At the end of a turn it takes one write from each log that has changed, and sends them all as one frame.
// Each keeps its own claim, goes to its own record, and gets its own verdict. So the fence is what it would
// be with a call for each, and whoever reads a record sees all that its node has acknowledged.
type Queue struct {
	cfg     QueueConfig
	timer   *loop.Timer
	flush   func() // at the very end of the turn
	armed   bool   // that has been deferred
	hurried bool
	scratch Scratch // see Feed.Scratch
	ahead   memory.Pipeline

	budget     budget
	tables     tableLine
	ready      []*Feed
	held       []*Feed  // that were ready when the link was full, oldest first
	fresh      []*frame // not yet sent
	unanswered []*frame // that may be worth a copy, oldest first
	spare      []*frame // empty, with the memory of some whose calls have all ended
	calls      []call   // of this turn
	shared     int      // by how many logs the last frame was
	sent       time.Duration
	debt       health.Debt
}

// A frame is some writes that travel together.
type frame struct {
	store.Frame
	parts   []part // one for each write
	size    int
	kind    frameKind
	scratch Scratch // which only this frame's writes use

	// A large cluster's shard holds a call with a critical write for as long as it takes to ask every machine.
	// So those writes share frames and calls only with each other.
	critical bool

	urgent, answered bool
	copies, out      int // that have been sent, and that are under way
	due, patience    time.Duration
}

type frameKind uint8

const (
	logs  frameKind = iota // small writes of logs, which may land any number of times
	large                  // one that is not small
	once                   // other writes, which are never copied
)

// A part says who waits for one of a frame's writes.
type part struct {
	feed   *Feed
	ticket Ticket
	memory memory.Chain
	done   func(error) // in place of those
}

type call struct {
	frames []*frame
	size   int
}

// NewQueue returns an empty queue.
func NewQueue(cfg QueueConfig) *Queue {
	q := &Queue{cfg: cfg, sent: -longestGap}
	q.budget.join(cfg.Scheduler)
	q.tables.open(cfg)
	q.timer = cfg.Loop.NewTimer(q.arm)
	send := q.send
	q.flush = func() { cfg.Loop.Defer(send) } // other work that was deferred may change a log too
	return q
}

// Write sends a write of up to MaxPart bytes once, with the next frame.
func (q *Queue) Write(c store.Claim, b store.Batch, done func(error)) {
	q.add(once, store.Write{Claim: c, Batch: b}, b.Size(), part{done: done})
	q.arm()
}

// Cheap reports whether the store takes more calls and smaller writes at little cost.
func (q *Queue) Cheap() bool { return q.cfg.Piggybacks }

// Hurry says that some group can ill afford to wait for the next frame, which is therefore repeated sooner.
func (q *Queue) Hurry() { q.hurried = true }

func (q *Queue) arm() {
	if !q.armed {
		q.armed = true
		q.cfg.Loop.Defer(q.flush)
	}
}

// add puts a write in a frame that has yet to be sent.
func (q *Queue) add(kind frameKind, w store.Write, size int, p part) *frame {
	size += partOverhead
	q.budget.sent(size)
	i := slices.IndexFunc(q.fresh, func(f *frame) bool {
		return q.cfg.Multi != nil && f.kind == kind && kind != large && f.critical == w.Batch.Critical &&
			f.size+size <= maxCall && len(f.parts) < store.MaxParts
	})
	if i < 0 {
		i, q.fresh = len(q.fresh), append(q.fresh, q.newFrame(kind))
	}
	f := q.fresh[i]
	f.critical = w.Batch.Critical
	f.Writes, f.parts, f.size = append(f.Writes, w), append(f.parts, p), f.size+size
	return f
}

func (q *Queue) newFrame(kind frameKind) (f *frame) {
	last := len(q.spare) - 1
	switch {
	case kind != logs:
		return &frame{kind: kind}
	case last < 0:
		return &frame{Frame: store.Frame{Writes: make([]store.Write, 0, q.shared)}, parts: make([]part, 0, q.shared)}
	}
	f, q.spare[last], q.spare = q.spare[last], nil, q.spare[:last]
	return f
}

// recycle takes the memory of an answered frame, unless a call or the store may still use it.
// Frames were a seventh of a busy worker's garbage.
func (q *Queue) recycle(f *frame) {
	//guard:frames-memory-is-kept-until-its-last-call-ends f.out > 0 => false
	if f.out > 0 || f.kind != logs || f.Encoded == nil || len(q.spare) >= window {
		return
	}
	clear(f.Writes)
	clear(f.parts)
	f.scratch.reset()
	q.spare = append(q.spare, &frame{Frame: store.Frame{Writes: f.Writes[:0], Encoded: f.Encoded}, parts: f.parts[:0], scratch: f.scratch})
	f.Frame, f.parts, f.scratch = store.Frame{}, nil, Scratch{}
}

// gap returns the least time between two turns that make calls.
func (q *Queue) gap(now time.Duration) time.Duration {
	gap := min(max(q.debt.Owed(now), q.cfg.Latency.HedgeAfter(0))/window, longestGap)
	if q.shared > 1 && !q.Cheap() {
		return max(gap, busyGap)
	}
	return gap
}

// send makes this turn's calls.
func (q *Queue) send() {
	q.armed = false
	now := q.cfg.Loop.Now()
	if wait := q.sent + q.gap(now) - now; wait > 0 {
		q.timer.Reset(wait)
		return
	}
	q.budget.advance(now)
	q.collect()
	for _, f := range q.fresh {
		q.board(f, true)
	}
	q.addCopies(now)
	patience := firstRepeat
	if q.hurried {
		patience, q.hurried = hurriedRepeat, false
	}
	for _, f := range q.fresh {
		if f.kind != once {
			f.patience = q.cfg.Latency.HedgeAfter(patience)
			f.due, q.unanswered = now+f.patience, append(q.unanswered, f)
		}
		if f.urgent && f.size < maxCopyBytes && q.budget.room() == Ample { // the faster of two cuts the store's tail out of an election
			q.calls = append(q.calls, call{[]*frame{f}, f.size})
			q.chargeCopy(f, true)
		}
	}
	clear(q.fresh)
	q.fresh = q.fresh[:0]
	for _, c := range q.calls {
		q.sent = now
		q.debt.Ask(now)
		q.dial(c.frames)
	}
	clear(q.calls)
	q.calls = q.calls[:0]
	q.awaitRepeats(now)
}

// collect takes a write from each log that has one, as far as there is room. The rest take turns.
func (q *Queue) collect() {
	q.shared = min(len(q.ready), store.MaxParts)
	served, earlier := 0, len(q.fresh) // those are of other writes
	for ; served < len(q.held) && q.budget.room() != Full; served++ {
		q.held[served].held = false
		q.take(q.held[served], Scarce)
	}
	q.held = slices.Delete(q.held, 0, served)
	for _, feed := range q.ready {
		room := q.budget.room()
		if feed.ready = false; room == Full && !feed.held {
			feed.held, q.held = true, append(q.held, feed)
		}
		q.take(feed, room)
	}
	clear(q.ready)
	q.ready = q.ready[:0]
	switch taken := q.fresh[earlier:]; {
	//guard:memory-that-frames-share-is-not-used-again len(taken) == 1 => len(taken) > 0
	case len(taken) == 1:
		taken[0].scratch, q.scratch = q.scratch, taken[0].scratch
	case len(taken) > 1:
		q.scratch = Scratch{}
	}
}

// take puts a log's next write in a frame.
func (q *Queue) take(feed *Feed, room Room) {
	a := feed.access
	if a.Loop.Closed() {
		return
	}
	w, ok := feed.source.Next(room)
	if !ok {
		return
	}
	kind, size, needs := logs, w.Size(), a.Memory.Value
	if size == 0 {
		needs = a.Memory.Test
	}
	if size > MaxPart {
		kind = large
	}
	a.charge(size)
	f := q.add(kind, store.Write{Claim: a.Claim, Batch: w.Batch}, size, part{feed: feed, ticket: w.Ticket, memory: needs})
	f.urgent = f.urgent || w.Urgent
}

// board finds a frame a place in one of this turn's calls, or else, if it may, makes it a call.
// Copies go first in a call, which keeps a log's values in their order.
func (q *Queue) board(f *frame, mayCall bool) (boarded, called bool) {
	for i := range q.calls {
		if c := &q.calls[i]; q.cfg.Multi != nil && c.size+f.size <= maxCall && len(c.frames) < store.MaxFrames && c.frames[0].critical == f.critical {
			c.frames, c.size = slices.Insert(c.frames, 0, f), c.size+f.size
			return true, false
		}
	}
	if mayCall {
		q.calls = append(q.calls, call{append(make([]*frame, 0, 2+min(len(q.unanswered), maxRides)), f), f.size})
	}
	return mayCall, mayCall
}

// addCopies adds the frames that ride, and those that are overdue. It makes one more call at most, so
// a worker with more to write than its calls hold adds little to that.
func (q *Queue) addCopies(now time.Duration) {
	mayCall, rides := true, q.cfg.Scheduler.rides()
	for i, f := range slices.Backward(q.unanswered) {
		overdue, mayRide := now >= f.due, q.cfg.Piggybacks && f.kind == logs && f.copies <= rides
		if !overdue && !mayRide && !f.answered && len(f.parts) > 1 {
			continue // some log probably waits for it, and to ask would touch cold memory
		}
		needed, room := f.needed()
		if !needed {
			q.unanswered[i] = nil
			continue
		}
		room = room && f.out < maxCopies && f.out*f.size < maxCopyBytes && q.budget.room() == Ample
		if room && (overdue || mayRide) {
			boarded, called := q.board(f, overdue && mayCall)
			if mayCall = mayCall && !called; !boarded {
				continue
			}
			q.chargeCopy(f, overdue)
		}
		if overdue {
			f.patience = min(2*f.patience, q.cfg.Latency.HedgeAfter(lastRepeat))
			f.due = now + f.patience
		}
	}
	q.unanswered = slices.DeleteFunc(q.unanswered, func(f *frame) bool { return f == nil })
}

// needed reports whether some log still waits for the frame, and whether one of those has room for a copy.
func (f *frame) needed() (needed, room bool) {
	for i := 0; i < len(f.parts) && !f.answered && !room; i++ {
		if p := &f.parts[i]; !p.feed.access.Loop.Closed() && p.feed.source.Needs(p.ticket) {
			needed, room = true, p.feed.source.HasRoom()
		}
	}
	return needed, room
}

// chargeCopy counts a copy against the bandwidth. One that is no piggyback counts as its nodes' own write.
func (q *Queue) chargeCopy(f *frame, own bool) {
	q.budget.sent(f.size)
	if !own {
		q.cfg.Scheduler.Charge(f.size)
		return
	}
	for i, p := range f.parts {
		p.feed.access.charge(f.Writes[i].Batch.Size())
	}
}

// awaitRepeats sets the timer for the first frame that will be overdue, or for another look at the logs that are held.
func (q *Queue) awaitRepeats(now time.Duration) {
	q.timer.Stop()
	if len(q.held) > 0 {
		q.timer.Reset(heldPoll)
	}
	for _, f := range q.unanswered {
		if !f.answered {
			q.timer.Within(max(f.due-now, time.Millisecond))
		}
	}
}

func (q *Queue) dial(frames []*frame) {
	sent := make([]*store.Frame, len(frames))
	for i, f := range frames {
		f.copies++
		f.out++
		if sent[i] = &f.Frame; f.kind == logs {
			q.cfg.Scheduler.noteFrame(f.size)
		}
	}
	if q.cfg.Multi == nil {
		w := sent[0].Writes[0]
		q.cfg.Shards.Write(q.cfg.Shard, w.Claim, w.Batch, func(err error) { q.ended(frames, []store.Verdicts{{err}}) })
		return
	}
	q.cfg.Multi.WriteFrames(q.cfg.Shard, sent, func(verdicts []store.Verdicts) { q.ended(frames, verdicts) })
}

// ended gives each frame the first verdicts that come for it. It has failed only once all its copies have.
func (q *Queue) ended(frames []*frame, verdicts []store.Verdicts) {
	for i, f := range frames {
		f.out--
		judged := verdicts[i].Any(Judged)
		q.budget.ended(f.size, judged)
		if judged {
			q.debt.Pay()
		}
		if !f.answered && (judged || f.out == 0) {
			f.answered = true
			q.expect(f)
			for n, p := range f.parts {
				q.ahead.Step()
				//guard:each-part-of-call-has-its-own-verdict verdicts[i].Of(n) => verdicts[i].Of(min(n, 0))
				p.tell(verdicts[i].Of(n))
			}
		}
		if f.answered {
			q.recycle(f)
		}
	}
	if len(q.ready) > 0 || len(q.fresh) > 0 || len(q.held) > 0 {
		q.arm() // the gap may have shrunk, and there is more room
	} else {
		q.awaitRepeats(q.cfg.Loop.Now())
	}
}

// expect readies the memory of the logs that are about to be given a frame's verdicts.
func (q *Queue) expect(f *frame) {
	q.ahead.Reset()
	for i := range f.parts {
		q.ahead.Add(f.parts[i].memory, MemoryDepth)
	}
}

func (p part) tell(err error) {
	switch {
	case p.feed == nil:
		p.done(err)
	case p.feed.access.stands(err):
		p.feed.source.Ended(p.ticket, err)
	}
}

// Judged reports whether a write ended with its shard's verdict on the claim.
func Judged(err error) bool {
	return err == nil || errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrRestarted)
}
