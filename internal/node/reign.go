package node

import (
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/mail"
	"github.com/ferrybook/mayfly/internal/record"
	"github.com/ferrybook/mayfly/internal/replica"
	"github.com/ferrybook/mayfly/internal/state"
)

const (
	// A quiet group's commands go at once. A busy group's share entries, since each
	// costs a store call on every node: the more commands the last one held, the
	// longer the next waits. That costs the tail nothing, because a stream of
	// cumulative values has a shorter tail than a single one.
	leastPace      = 4 * time.Millisecond
	pacePerCommand = 500 * time.Microsecond
	mostPace       = 10 * time.Millisecond

	// resendAfter is how long the commit index may stand still, with entries
	// waiting, before the leader suspects that mail was lost.
	resendAfter = 80 * time.Millisecond
	// lonely is how long a leader goes on without hearing from a majority.
	lonely = 3 * TickEvery

	// Writes wait outside the log for their fetches only while they are few, and
	// not for long: nothing keeps what was fetched for them there.
	maxCold  = 64
	coldWait = 100 * time.Millisecond

	// Beyond these a leader refuses work at once instead of queueing it.
	maxRequests = 8192
	maxBacklog  = 1 << 20 // bytes of commands that are not yet applied
	maxTail     = 2 << 20 // bytes of log that no snapshot covers
)

// A reign is one term of leadership.
type reign struct {
	*member
	job    *record.Access // closed when the reign ends
	term   uint64
	opened uint64 // the position of the term's first entry
	began  time.Duration

	requests map[requestID]bool // all that wait, so that a repeat adds nothing
	cold     []*mail.Request    // writes that wait for a fetch
	thawing  *loop.Timer        // for coldWait
	next     []*mail.Request    // writes for the next entry
	tickDue  bool               // an entry is wanted even if there is no write
	timeless bool               // the next entry waits for the time to be known
	proposed []*proposal        // not yet applied, oldest first
	backlog  int
	last     time.Duration // when the last entry was proposed
	pace     time.Duration // from then until the next may be
	pacer    *loop.Timer

	commit uint64
	moved  time.Duration // when commit last rose, or entries began to wait
	resend *loop.Timer

	reader reader
}

type requestID struct {
	courier string
	serial  uint64
}

// A proposal is an entry of this reign, and who waits for it.
type proposal struct {
	state.Batch
	position uint64
	requests []*mail.Request // one for each command
	reads    uint64          // how many had arrived before it
}

func (m *member) beginReign() {
	r := &reign{
		member: m, job: m.job.Job(), term: m.replica.Term, opened: m.log.Head().Last,
		began: m.now(), moved: m.now(), requests: map[requestID]bool{},
	}
	r.pacer = r.job.Loop.NewTimer(r.propose)
	r.thawing = r.job.Loop.NewTimer(r.logCold)
	r.resend = r.job.Loop.After(resendAfter, r.nag)
	r.reader.start(r)
	m.reign = r
	m.openApplier()
	m.job.Log.Debug("leading", "term", r.term)
	if m.cfg.Trace != nil {
		m.cfg.Trace.Led(m.who(), r.term)
	}
}

// endReign leaves what waits unanswered: a write's fate is now up to the next
// leader, and its courier asks that one.
func (m *member) endReign() {
	r := m.reign
	if r == nil {
		return
	}
	r.job.Loop.Close()
	m.reign, m.handover = nil, nil
	m.applier.until = m.now() + keepWarm
	for _, request := range r.next {
		m.remember(request.Courier)
	}
	for _, request := range r.cold {
		m.remember(request.Courier)
	}
	for _, p := range r.proposed {
		for _, request := range p.requests {
			m.remember(request.Courier)
		}
	}
	for _, read := range r.reader.reads {
		m.remember(read.Courier)
	}
}

func (r *reign) serve(request *mail.Request) {
	id := requestID{request.Courier, request.Serial}
	write := request.Verb == mail.Write
	switch {
	case r.requests[id]:
	case len(r.requests) >= maxRequests, write && r.full(request):
		r.reached("busy")
		r.reply(request.Courier, mail.Reply{Serial: request.Serial, Verdict: mail.Busy})
	case write:
		r.requests[id] = true
		r.backlog += request.Size()
		r.admit(request)
	case request.Verb == mail.Read, request.Verb == mail.History:
		r.requests[id] = true
		r.reader.add(request)
	}
}

// full reports whether there is no room for a write. Large ones are refused sooner,
// so that a crowd of them cannot shut out the rest.
func (r *reign) full(request *mail.Request) bool {
	room := min(maxBacklog-r.backlog, maxTail-r.log.Tail())
	return room < 16*request.Size()
}

// admit starts a write's fetches. In a quiet group they overlap its replication.
// In a busy one it waits for them outside the log, where it holds up nobody.
func (r *reign) admit(request *mail.Request) {
	if !r.applier.state.Prefetch(request.Command) && len(r.proposed) > 0 && len(r.cold) < maxCold &&
		r.applier.state.Position() >= r.opened {
		r.reached("write waits for a fetch")
		r.cold = append(r.cold, request)
		r.thawing.Within(coldWait)
		return
	}
	r.next = append(r.next, request)
	r.schedule()
}

// thaw tries the cold writes again, after a fetch.
func (r *reign) thaw() {
	cold := r.cold
	r.cold = nil
	for _, request := range cold {
		r.admit(request)
	}
	if len(r.cold) == 0 {
		r.thawing.Stop()
	}
}

// logCold puts the cold writes in the log as they are.
func (r *reign) logCold() {
	r.next, r.cold = append(r.next, r.cold...), nil
	r.schedule()
}

// logTick asks for an entry that only moves the time on and proves the leader.
func (r *reign) logTick() {
	r.tickDue = true
	r.schedule()
}

func (r *reign) schedule() { r.pacer.Within(max(r.last+r.pace-r.now(), 0)) }

func (r *reign) propose() {
	if len(r.next) == 0 && !r.tickDue || r.handover != nil && r.handover.handed {
		return
	}
	stamp, ok := r.clock.now(r.began)
	if r.timeless = !ok; r.timeless {
		r.reached("waiting for clocks")
		r.replica.Heartbeat()
		r.pacer.Reset(resendAfter)
		return
	}
	n := 0
	for size := 0; n < len(r.next) && size < replica.MaxAppend; n++ {
		size += r.next[n].Size()
	}
	p := &proposal{
		Batch:    state.Batch{Stamp: stamp, Commands: make([]state.Command, n)},
		position: r.log.Head().Last + 1, requests: r.next[:n:n], reads: r.reader.cover(),
	}
	for i, request := range p.requests {
		p.Commands[i] = request.Command
	}
	r.pace = min(leastPace+time.Duration(n)*pacePerCommand, mostPace)
	if r.next, r.tickDue, r.last = r.next[n:], false, r.now(); len(r.next) > 0 {
		r.pacer.Reset(0)
	} else {
		r.next = nil
	}
	if !r.resend.Active() {
		r.moved = r.now()
		r.resend.Reset(resendAfter)
	}
	r.proposed = append(r.proposed, p)
	r.replica.Propose(p.Encode())
}

// heardClock lets an entry go that waited only for the time.
func (r *reign) heardClock() {
	if !r.timeless {
		return
	}
	if _, ok := r.clock.now(r.began); ok {
		r.schedule()
	}
}

func (r *reign) answer(request *mail.Request, o state.Outcome) {
	if a := r.applier; !a.answered {
		a.answered, r.report.BytesToAnswer = true, r.report.BytesRead-a.bytesRead
	}
	if request.Verb == mail.Write {
		r.backlog -= request.Size()
	}
	delete(r.requests, requestID{request.Courier, request.Serial})
	r.reply(request.Courier, mail.Reply{Serial: request.Serial, Verdict: mail.Answered, Outcome: o})
}

func (r *reign) applied(p *proposal) {
	r.proposed[0], r.proposed = nil, r.proposed[1:]
	r.reader.prove(p.reads)
}

// progress follows each round of applying.
func (r *reign) progress() {
	if commit := r.replica.Commit; commit != r.commit {
		if r.commit < r.opened && commit >= r.opened {
			r.cfg.Changed()
		}
		r.commit, r.moved = commit, r.now()
		if commit == r.log.Head().Last {
			r.resend.Stop()
		}
	}
	r.reader.answer()
	r.maintain()
}

func (r *reign) maintain() {
	if now, ok := r.clock.now(r.began); ok && r.applier.state.Position() >= r.opened {
		r.applier.state.Maintain(now)
	}
}

func (r *reign) nag() {
	stuck := r.now() - r.moved
	if stuck >= r.commitLimit() && r.inTheWay() {
		r.reached("resigned for want of a majority that can store")
		r.replica.Resign()
		return
	}
	if stuck >= resendAfter {
		r.reached("resend")
		r.replica.Heartbeat()
	}
	r.resend.Reset(min(max(stuck, resendAfter), TickEvery/2))
}

func (r *reign) serving() bool {
	return r.replica.Commit >= r.opened && !r.commitStalled() && r.inTouch(silence)
}

// inTouch reports whether a majority has been heard from lately.
func (r *reign) inTouch(within time.Duration) bool {
	heard := 1
	for _, p := range r.peers {
		if p.heard != 0 && r.now()-p.heard < within {
			heard++
		}
	}
	return heard >= r.cfg.Group.Quorum()
}

func (r *reign) tick() {
	if r.now()-r.began > lonely && !r.inTouch(lonely) {
		r.reached("resigned for want of a majority")
		r.replica.Resign()
		return
	}
	r.replica.Heartbeat()
	r.maintain()
	// Followers can commit without their leader's store, but it could take no
	// snapshot, and would in the end refuse every write. Nor can it read the tables
	// that they have not yet copied.
	if (r.log.Stalled() > r.commitLimit() || r.cutOff()) && r.handover == nil {
		r.reached("leader stalled")
		r.handOver()
	}
}
