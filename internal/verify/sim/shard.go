package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	witnesses "github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
)

// A shard is one store server. Its fence is the real one, [store.Fence].
type shard struct {
	disk
	host *host
	boot store.Boot

	witnessed rollback.Step // the last that its witnesses have saved

	// Each of these troubles lasts until the time given.
	down, hung, slow, full time.Duration
	gone                   bool       // it has left the cluster
	room                   store.Room // as its answers say

	calls  int              // that have been sent to it
	pool   []time.Duration  // when each of its connections to a database is free, if it has those
	begins [2]time.Duration // when its latest shared transaction does: of reads and writes, and of claims
}

// Room makes a process a store.Rooms.
func (p *process) Room(number int) store.Room { return p.w.shards[number].room }

// All of these mean that the outcome is unknown.
var (
	errTimeout = errors.New("timed out")
	errRefused = errors.New("connection failed")
	errFull    = errors.New("disk full")
)

// A call is one store call on its way.
type call struct {
	from   *process
	shard  *shard
	moment moment // for faults that strike as it is sent
	bid    *store.Bid
	claim  *store.Claim // with batch
	batch  store.Batch
	query  *store.Query

	// land makes the call take effect, and returns what tells the caller.
	land       func() (reply func())
	fail       func(error)
	answered   bool
	sent, read int // bytes in the call, and in the answer
}

// Claim, Write and Read make a process a store.Shards.
func (p *process) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	c := &call{from: p, shard: p.w.shards[shard], bid: &b, fail: func(err error) { done(store.Claim{}, err) }}
	c.land = func() func() {
		claim, err := p.w.claim(c)
		return func() { done(claim, err) }
	}
	p.act(atClaim, func() { p.w.dial(c) })
}

func (p *process) Write(shard int, claim store.Claim, b store.Batch, done func(error)) {
	p.send(p.newWrite(shard, claim, b, done))
}

func (p *process) Read(shard int, q store.Query, done func(store.Page, error)) {
	p.send(p.newRead(shard, q, done))
}

// encoded returns a batch whose puts share no memory with its frame, since it may land after the frame's last call has failed.
func encoded(b store.Batch) store.Batch {
	b.Puts = slices.Clone(b.Puts)
	for i, it := range b.Puts {
		b.Puts[i] = store.Item{Key: slices.Clone(it.Key), Value: slices.Clone(it.Value)}
	}
	return b
}

// WriteFrames and MultiRead make it a store.MultiShards. A copy of a frame is carried out again,
// or is given the verdicts of one that has been, however long ago that was.
func (p *process) WriteFrames(shard int, frames []*store.Frame, done func([]store.Verdicts)) {
	var parts []*call
	all := make([]store.Verdicts, len(frames))
	for i, f := range frames {
		if f.Sent == nil {
			f.Sent = make([]*error, len(f.Writes))
			f.Encoded = []byte{} // so that its memory is used again, as with a real client
		}
		all[i] = make(store.Verdicts, len(f.Writes))
		landed := f.Sent.([]*error)
		for n, w := range f.Writes {
			c := p.newWrite(shard, w.Claim, encoded(w.Batch), func(err error) { all[i][n] = err })
			c.land = func() func() {
				if landed[n] == nil || p.w.chance(0.5) {
					landed[n] = new(p.w.write(c))
				} else {
					p.w.reach("store: a copy of a frame is given its verdicts")
				}
				err := *landed[n]
				return func() { all[i][n] = err }
			}
			parts = append(parts, c)
		}
	}
	p.send(p.w.combine(parts, func() { done(all) }))
}

func (p *process) MultiRead(shard int, queries []store.Query, done func([]store.Result)) {
	results, parts := make([]store.Result, len(queries)), make([]*call, len(queries))
	for i, q := range queries {
		parts[i] = p.newRead(shard, q, func(page store.Page, err error) { results[i] = store.Result{Page: page, Err: err} })
	}
	p.send(p.w.combine(parts, func() {
		if p.w.befalls(storePageShort) {
			results[p.w.IntN(len(results))] = store.Result{Err: store.ErrLeftOut}
		}
		done(results)
	}))
}

// combine returns the call that carries some parts. Whatever befalls it befalls them all.
// To the faults that aim at a kind of call, it looks like one of them.
func (w *world) combine(parts []*call, done func()) *call {
	if len(parts) > 1 {
		w.reach("store: nodes share a call")
	}
	c := *pick(w.dice, parts...)
	c.sent = 0
	for _, part := range parts {
		c.sent += part.sent
	}
	c.fail = func(err error) {
		for _, part := range parts {
			part.fail(err)
		}
		done()
	}
	c.land = func() func() {
		replies := make([]func(), len(parts))
		c.read = 0
		for _, i := range w.Perm(len(parts)) {
			replies[i] = parts[i].land()
			c.read += parts[i].read
		}
		return func() {
			for _, reply := range replies {
				reply()
			}
			done()
		}
	}
	return &c
}

func (p *process) send(c *call) {
	dial := func() { p.w.dial(c) }
	if c.claim == nil {
		p.act(c.moment, dial)
		return
	}
	p.act(c.moment, func() { p.transfer(c.sent, dial) })
}

func (p *process) newWrite(shard int, claim store.Claim, b store.Batch, done func(error)) *call {
	c := &call{from: p, shard: p.w.shards[shard], moment: atWrite, claim: &claim, batch: b, sent: b.Size(), fail: done}
	c.land = func() func() {
		err := p.w.write(c)
		return func() { done(err) }
	}
	if len(b.Deletes) > 0 {
		c.moment = atDelete
	}
	return c
}

func (p *process) newRead(shard int, q store.Query, done func(store.Page, error)) *call {
	c := &call{from: p, shard: p.w.shards[shard], moment: p.momentOf(q), query: &q, fail: func(err error) { done(store.Page{}, err) }}
	if limit := p.w.plan.pageBytes; limit > 0 {
		q.MaxBytes = min(q.Limit(), limit)
	}
	if !q.Last && p.w.befalls(storePageShort) {
		q.MaxBytes = min(q.Limit(), pick(p.w.dice, 1, 300))
	}
	c.land = func() func() {
		page := q.Cut(c.shard.partition(q.Partition).read(q))
		if q.AsksForLoss() {
			page.Items = append(p.w.lossIn(q.Partition), page.Items...)
		}
		page.Boot, c.read = c.shard.boot, page.Size()
		if p.w.trace != nil && p.stored != nil {
			p.w.say(p.name, "reads %s", describeRead(q, page))
		}
		return func() { done(page, q.Check()) }
	}
	return c
}

func (p *process) momentOf(q store.Query) moment {
	m := p.w.members[q.Partition]
	switch {
	case q.Last && m != nil && m.route.leader != nil && m.route.leader.process == p:
		return atConfirm
	case q.Last:
		return atPeek
	case len(q.From) > 0 && q.From[0] == logPrefix:
		return atLoad
	}
	return atRead
}

func (w *world) claim(c *call) (store.Claim, error) {
	s, b := c.shard, *c.bid
	fence, err := s.partition(b.Partition).fence.Raise(b)
	w.say(c.from.name, "bids %d for %s: %v", b.Incarnation, b.Partition, outcome(err))
	if err != nil {
		w.reach("store: a bid loses")
		return store.Claim{}, err
	}
	s.change(b.Partition, fence, store.Batch{})
	s.takeStep()
	m := w.members[b.Partition]
	owner := store.Claim{Partition: b.Partition, Boot: s.boot, Incarnation: b.Incarnation}
	if b.Partition == catalog.CopyPartition {
		return owner, nil
	}
	if owner != m.owner { // a bid may land twice
		m.owner, m.chosenAtClaim = owner, m.route.chosen
	}
	c.from.noteTerm(m, m.head.Term)
	return m.owner, nil
}

func (w *world) write(c *call) error {
	s, fence := c.shard, c.shard.partition(c.claim.Partition).fence
	err := c.claim.Check(c.batch)
	//guard:paused-workers-deletes-are-fenced err == nil && len(c.batch.Deletes) == 0
	if err == nil {
		err = fence.Admit(s.boot, *c.claim)
	}
	if err == nil && s.full > w.now {
		err = errFull
	}
	if w.trace != nil {
		w.say(c.from.name, "writes %s: %v", describeWrite(*c.claim, c.batch), outcome(err))
	}
	switch err {
	case nil:
		s.change(c.claim.Partition, fence, c.batch)
		s.takeStep()
		if c.claim.Partition != catalog.CopyPartition {
			w.written(c)
		}
	case store.ErrFenced:
		w.reach("store: a zombie's write is fenced")
	case store.ErrRestarted:
		w.reach("store: a write from before a restart is fenced")
	}
	return err
}

// dial is the way to a shard and back: it does all that the store's contract
// allows.
func (w *world) dial(c *call) {
	if w.director != nil {
		w.director.dial(c)
		return
	}
	if c.shard.gone {
		c.answer(c.failure(store.ErrGone), ms)
		return
	}
	delay := w.plan.storeDelay.Draw(w.Rand)
	if c.shard.slow > w.now {
		delay *= 10
	}
	if w.befalls(storeSlow) {
		delay = w.span(20*ms, 2*time.Second)
	}
	c.shard.calls++
	wait, admitted := c.shard.admit(w.now, delay, c.bid != nil)
	if !admitted {
		c.answer(c.failure(errRefused), wait)
		return
	}
	delay += wait
	there := w.upto(delay)
	back := delay - there
	if c.bid != nil || c.batch.Critical || c.query != nil && c.query.Critical {
		back += w.plan.canvass
	}
	patience := store.Timeout
	if len(c.shard.pool) > 0 {
		patience += store.Grace // its callers know it as slow. Other shards get the least that the contract allows
	}
	timeout := w.now + patience
	switch {
	case w.befalls(storeFails):
		c.answer(c.failure(errRefused), delay)
		return
	case w.befalls(storeLandsLate):
		c.answer(c.failure(errRefused), delay)
		there = delay + w.span(ms, 10*time.Second)
	case len(c.batch.Deletes) > 0 && w.befalls(deleteLandsLate):
		c.answer(c.failure(errRefused), delay)
		there = delay + w.upto(20*time.Second)
	case w.befalls(storeCallLost), !w.reaches(c.from.host, c.shard.host):
		c.answer(c.failure(errTimeout), patience)
		return
	case there > patience:
		c.answer(c.failure(errTimeout), patience)
	}
	w.after(there, func() {
		w.emitCall(c, c.from.host, c.shard.host, timeout, func() {
			w.passCall(c, false, timeout, func() { w.awaitTable(c, timeout, func() { w.serve(c, back, timeout) }) })
		})
	})
}

// admit finds a call a connection, as package postgres does on a slow server, and returns how long it waits.
// The calls that are waiting share the next transaction, and those begin at even intervals.
func (s *shard) admit(now, length time.Duration, claim bool) (wait time.Duration, ok bool) {
	const patience = 250 * ms
	if len(s.pool) == 0 {
		return 0, true
	}
	last := &s.begins[0]
	if claim {
		last = &s.begins[1]
	}
	if *last > now {
		return *last - now, true
	}
	slices.Sort(s.pool)
	due := max(*last+length/time.Duration(len(s.pool)), now)
	if s.pool[0] > due+patience {
		return due + patience - now, false
	}
	*last = max(due, s.pool[0])
	s.pool[0] = *last + length
	return *last - now, true
}

func (w *world) serve(c *call, back, timeout time.Duration) {
	s, stopped := c.shard, c.shard.host.slowness.stoppedFor(w.now)
	giveUp := func() { c.answer(c.failure(errTimeout), timeout-w.now) }
	switch {
	case s.down > w.now:
		c.answer(c.failure(errRefused), back)
	case s.hung > w.now:
		if s.hung > timeout {
			giveUp()
		}
		w.after(s.hung-w.now+w.upto(5*ms), func() { w.serve(c, back, timeout) })
	case stopped > 0:
		w.after(stopped, func() { w.serve(c, back, timeout) })
	default:
		reply := c.land()
		switch {
		case w.now+back > timeout, !w.reaches(s.host, c.from.host):
			giveUp()
		case w.befalls(storeReplyLost):
			c.answer(c.failure(errRefused), back+w.span(ms, time.Second))
		default:
			w.after(back, func() {
				w.emitCall(c, s.host, c.from.host, timeout, func() {
					w.passCall(c, true, timeout, func() { c.answer(reply, 0) })
				})
			})
		}
	}
}

// answer tells the caller after a delay, unless it has been told already.
func (c *call) answer(reply func(), delay time.Duration) {
	if !c.answered {
		c.answered = true
		size := c.read
		c.from.w.after(delay, func() { c.from.transfer(size, func() { c.from.post(reply) }) })
	}
}

func (c *call) failure(err error) func() { return func() { c.fail(err) } }

// reboot gives a shard a new boot. Whatever its disk now holds, nobody is told.
func (w *world) reboot(s *shard) {
	s.boot = store.Boot(w.Uint64() | 1)
	s.streak, s.sure = witnesses.Streak{s.boot}, witnesses.Streak{s.boot}
}

// crash is reboot for a shard whose machine runs on.
func (w *world) crash(s *shard) {
	streak := s.streak
	w.reboot(s)
	w.keepStreak(s, streak)
}

// keepStreak has a shard that has just rebooted go on with the streak that it had.
func (w *world) keepStreak(s *shard, streak witnesses.Streak) {
	if s.streak = streak.With(s.boot); len(streak) > 0 {
		s.change(witnesses.StreakQuery(slices.Index(w.shards, s)).Partition, store.Fence{}, store.Batch{Puts: witnesses.Streaks{Whole: s.streak}.Items()})
	}
}

// rebootProved is reboot for a shard whose disk eight machines prove whole, if it is.
func (w *world) rebootProved(s *shard) {
	streak, sure := s.streak, s.sure
	if w.reboot(s); len(streak) > 0 {
		s.streak, s.sure = streak.With(s.boot), sure.With(s.boot)
		s.change(witnesses.StreakQuery(slices.Index(w.shards, s)).Partition, store.Fence{}, store.Batch{Puts: witnesses.Streaks{Whole: s.streak, Sure: s.sure}.Items()})
	}
}
