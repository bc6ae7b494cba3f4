package node

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/replica"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// A quiet group's commands go at once. A busy group's share entries, since each
	// costs a store call on every node: the more commands the last one held, the
	// longer the next waits. That costs the tail nothing, because a stream of
	// cumulative values has a shorter tail than a single one.
	leastPace      = 4 * time.Millisecond
	pacePerCommand = 500 * time.Microsecond
	mostPace       = 10 * time.Millisecond
	// On a crowded worker an entry shares calls that are made anyway, so it waits less. On a
	// store that is cheap it waits only if the last held many commands, since values are cumulative.
	crowdedPacePerCommand = 200 * time.Microsecond
	crowdedMostPace       = 6 * time.Millisecond

	// Beyond these a leader refuses work at once instead of queueing it.
	maxRequests = 8192
	maxBacklog  = 1 << 20 // bytes of commands that are not yet answered
	maxTail     = 2 << 20 // bytes of log that no snapshot covers
)

// A leader is what a node keeps for one term of leadership.
type leader struct {
	node    *Node
	member  *member
	job     *record.Access // closed when it steps down
	replica *replica.Replica
	log     *wal.Log
	applier *applier

	term      uint64
	termStart uint64 // the log index of the term's first entry
	began     time.Duration
	used      time.Duration // when it last answered a call that keeps its group awake, and is no poll
	replayed  bool          // it has applied and committed all that earlier leaders logged

	requests    stays     // all that wait, so that a repeat adds nothing
	proposer              // of the writes among them
	readIndex   readIndex // of the reads
	tail        tail      // the requests that wait for new decisions, which are not among them
	watchdog    watchdog
	inClockWait int        // of the requests
	polls       int        // likewise
	alarm       loop.Timer // see watchTimers
	handover    *handover  // while it looks for a transferee, or waits for one to win

	highWater highWater
	outbox    *outbox // nil unless the group has peers
	trial     *trial  // nil as a rule

	ahead bool    // logged time is far ahead of the clocks; see loggedTime
	lead  reading // from which it runs on

	work int // since the last tick; see weigh

	commit uint64
	moved  time.Duration // when commit last rose, or entries began to wait
	resend loop.Timer
	beat   time.Duration // when heartbeats last went

	jobRoom record.Job
}

// A proposer is a leader's writes, on their way into the log and out of it.
type proposer struct {
	next          []*mail.Request // writes for the next entry
	fewNext       [4]*mail.Request
	awaitingFetch []*mail.Request // writes that have missed
	awaitingQuote []heldWrite     // committed writes whose answers wait for a fetch
	backlog       int             // bytes in all that are not yet answered
	window        window

	version       uint32 // of the state machine, for the next entry
	tickDue       bool   // an entry is wanted even if there is no write
	anchorDue     bool   // or at least one with an anchor, and no stamp
	awaitingClock bool   // the next entry waits for the time to be known
	awaitingState bool   // or for the state to catch up, or to make room
	hurry         bool   // see shortHanded

	last  time.Duration // when the last entry was proposed
	pace  time.Duration // from then until the next may be
	pacer loop.Timer

	// For dismiss: when the entry last acknowledged was proposed, and when an entry last waited for the state.
	acknowledged, stateBehind time.Duration

	executing loop.Chore // the machine may be slow, and a turn must not be long
}

func (m *member) becomeLeader() {
	l := &leader{
		node: m.Node, member: m, replica: m.replica, log: m.log, applier: m.openApplier(),
		term: m.replica.Term, termStart: m.log.Head().Last,
		began: m.now(), moved: m.now(),
	}
	l.job = m.job.JobIn(&l.jobRoom)
	l.pacer, l.executing = *l.job.Loop.NewTimer(l.propose), *l.job.Loop.NewChore(l.propose)
	//guard:new-leader-goes-on-at-logs-highest-version _, l.version = m.eligibility.versions() => l.version, _ = m.eligibility.versions()
	_, l.version = m.eligibility.versions()
	l.resend = *l.job.Loop.NewTimer(l.retransmit)
	l.resend.Reset(health.Call)
	l.alarm = *l.job.Loop.NewTimer(l.maintain)
	l.watchdog.start(l)
	l.readIndex.start(l)
	l.tail.start(l)
	l.highWater = highWater{leader: l, found: map[mail.Place]bool{}}
	l.highWater.admits(m.heard)
	m.leader = l
	if least := m.eligibility.release.Least; l.version < least {
		//guard:leader-raises-least-version skip
		l.version = least
		l.logTick()
	}
	m.addLoad(m.demand)
	m.cfg.Shared.leading++
	m.job.Logger.Debug("leading", "term", l.term)
	if m.cfg.Trace != nil {
		m.cfg.Trace.Led(m.who(), l.term)
	}
}

// stepDown leaves what waits unanswered: a write's fate is now up to the next
// leader, and its group client asks that one. The state goes too, if it may hold
// entries that will never be committed.
func (m *member) stepDown() {
	l := m.leader
	if l == nil {
		return
	}
	m.election.standsLast = l.struggling()
	m.know(l.committed())
	l.job.Loop.Close()
	m.leader = nil
	m.addLoad(-m.demand)
	m.cfg.Shared.leading--
	//guard:leader-that-steps-down-sends-no-answer-without-its-quotation insert for _, w := range l.awaitingQuote { m.reply(w.request, mail.Reply{Verdict: mail.Answered, Outcome: w.outcome}) }
	for _, groupClient := range l.requests.groupClients() { // whatever stage they have reached
		m.notifyWhenLeaderKnown(groupClient)
	}
	for _, w := range l.tail.watches {
		m.notifyWhenLeaderKnown(w.GroupClient)
	}
	if m.applier.standAgain() {
		return
	}
	//guard:deposed-leader-drops-its-state m.closeApplier() => m.applier.uncommitted, m.applier.roots, m.applier.askedAt = nil, nil, m.now()+20*time.Second
	m.closeApplier()
}

func (l *leader) now() time.Duration { return l.node.now() }

func (l *leader) serve(request *mail.Request) {
	if request.KeepsAwake() {
		l.node.calls++
	}
	l.work++
	write := request.Verb == mail.Write
	repeated := l.requests.has(idOf(request))
	switch {
	case !l.highWater.admits(request.Committed) && l.highWater.disputed():
		l.node.notifyWhenLeaderKnown(request.GroupClient)
	case request.Verb.Waits():
		l.tail.add(request)
	case repeated:
		l.outbox.repeated(request)
	case l.requests.len() >= maxRequests:
		l.node.reached("busy")
		l.member.reply(request, mail.Reply{Verdict: mail.Busy})
	case write && l.full(request):
		l.node.reached("busy")
		//guard:write-that-is-turned-away-is-owed false
		if maxTail-l.log.Tail() < roomFor(request) {
			l.watchdog.turnedAway()
		}
		l.member.reply(request, mail.Reply{Verdict: mail.Later})
	case write:
		l.backlog += request.Size()
		fallthrough
	case request.Verb == mail.Read, request.Verb == mail.History, request.Verb == mail.Upgrade, request.Verb == mail.AcceptDivergence:
		l.await(request)
		l.receive(request)
	}
}

// begin sets to work on a request that need not wait for the time, or no longer.
func (l *leader) begin(request *mail.Request) {
	switch request.Verb {
	case mail.Write:
		l.admit(request)
	case mail.Read, mail.History:
		l.readIndex.add(request, 0)
	case mail.Upgrade:
		l.upgrade(request)
	case mail.AcceptDivergence:
		l.readIndex.addAfterTick(request)
	}
}

// await notes a request that will be given to answer, unless the leader steps down first.
func (l *leader) await(request *mail.Request) {
	l.requests.add(idOf(request), stay{arrived: l.now(), poll: request.Poll})
	if request.Poll {
		l.polls++
	}
	l.watchdog.asked(request)
}

// upgrade raises the version of the state machine, by logging an entry under the new one.
// Even if the version stays, a snapshot follows, so the next program has nothing to replay.
func (l *leader) upgrade(request *mail.Request) {
	version := max(l.version, uint32(min(request.From, math.MaxUint32)))
	if err := l.member.eligibility.release.Supports(version); err != nil {
		l.answer(request, state.Outcome{Status: state.Failed, Answer: []byte(err.Error())})
		return
	}
	l.version = version
	l.applier.state.Cover(l.log.Last() + 1)
	l.readIndex.addAfterTick(request)
}

// full reports whether there is no room for a write.
func (l *leader) full(request *mail.Request) bool {
	return min(maxBacklog-l.backlog, maxTail-l.log.Tail()) < roomFor(request)
}

// roomFor returns the room that a write must find. Large ones are refused sooner,
// so that a crowd of them cannot shut out the rest.
func roomFor(request *mail.Request) int { return min(16*request.Size(), maxBacklog/2+request.Size()) }

// admit queues a write for the next entry. While the leader is still replaying, it
// starts the write's fetches, which then overlap those of the replay.
func (l *leader) admit(request *mail.Request) {
	if s := l.applier.state; s.LogIndex() < l.termStart && l.job.Loop.Spare() {
		s.Prefetch(request.Command)
	}
	memory.Append(&l.next, l.fewNext[:], request)
	l.schedule()
}

// retryFetched gives the writes that missed another try, after a fetch.
func (l *leader) retryFetched() {
	l.outbox.fetched()
	saved := l.awaitingQuote
	l.awaitingQuote = nil
	for _, w := range saved {
		l.complete(w)
	}
	if len(l.awaitingFetch) == 0 {
		return
	}
	l.next = append(l.awaitingFetch, l.next...)
	l.awaitingFetch = nil
	l.schedule()
}

// logTick asks for an entry that only moves the time on and confirms the leadership.
func (l *leader) logTick() {
	l.tickDue = true
	l.schedule()
}

func (l *leader) schedule() { l.pacer.Within(max(l.last+l.pace-l.now(), 0)) }

// paceAfter returns how long the next entry waits after one of so many commands.
func (l *leader) paceAfter(commands int) time.Duration {
	switch crowdedPace := time.Duration(commands) * crowdedPacePerCommand; {
	case l.node.crowded() && l.node.cfg.Queue.Cheap():
		return min(crowdedPace, crowdedMostPace)
	case l.node.crowded():
		return min(leastPace+crowdedPace, crowdedMostPace)
	}
	return min(leastPace+time.Duration(commands)*pacePerCommand, mostPace)
}

// stateReady reports whether the state can run the commands of the next entry.
func (l *leader) stateReady() bool {
	s := l.applier.state
	return s.LogIndex() >= l.termStart && !s.Full()
}

// propose runs the writes that wait, and logs those that got through as one entry.
func (l *leader) propose() {
	stamped := len(l.next) > 0 || l.tickDue || l.outbox.wantsEntry()
	if !stamped && !l.anchorDue || l.transferred() {
		return
	}
	l.awaitingState = !l.stateReady()
	if l.awaitingState || !l.tickDue && len(l.next) > 0 && l.windowRoom() <= 0 {
		return
	}
	timestamp, known := l.loggedTime()
	l.awaitingClock = !known
	if l.awaitingClock {
		l.node.reached("waiting for clocks")
		l.heartbeat()
		l.pacer.Reset(health.Call)
		return
	}
	draft, began := l.applier.state.Draft(timestamp, l.version), l.job.Loop.Worked()
	if !stamped {
		draft.Stamp = 0
	}
	l.anchor(&draft.Batch, timestamp)
	shared := l.node.cfg.Shared
	e := shared.newExecution()
	e.before, draft.Commands = l.applier.state.Index(), e.fewCommands[:0]
	if floor := l.floor(); floor != 0 && stamped {
		l.node.reached("the index leaps")
		draft.Leap(floor)
	} else if l.execute(&draft, e); len(e.writes)+len(draft.Commands) == 0 && !l.tickDue && stamped {
		return
	}
	e.written, e.proposed = l.applier.state.Written(), l.now()
	batch := draft.Close(l.term)
	l.highWater.since = cmp.Or(l.highWater.since, max(timestamp, l.applier.state.At()))
	e.logIndex, e.commands, e.reads = l.log.Last()+1, batch.Commands, l.readIndex.cover()
	if e.logIndex != l.applier.state.LogIndex() {
		panic(fmt.Sprintf("the state is at position %d, and its entry would be logged at %d", l.applier.state.LogIndex(), e.logIndex))
	}
	memory.Append(&l.applier.uncommitted, l.applier.few[:], e)
	l.applier.spent(began)

	l.work += entryWork
	l.tickDue, l.anchorDue, l.last = false, false, l.now()
	//guard:entries-are-paced 0
	l.pace = l.paceAfter(len(e.writes))
	l.watchTimersAfter(timestamp)
	if len(l.next) > 0 && !l.executing.Waiting() {
		l.pacer.Reset(0)
	} else if l.outbox.wantsEntry() && !l.executing.Waiting() {
		l.schedule()
	}
	if !l.resend.Active() {
		l.moved = l.now()
		l.resend.Reset(health.Call)
	}
	if l.hurry = !l.node.crowded() && l.shortHanded(); l.hurry { // a crowded worker's frames have piggybacks enough
		l.node.cfg.Queue.Hurry()
	}
	shared.entry = batch.AppendTo(shared.entry[:0])
	l.replica.Propose(shared.entry)
	l.readIndex.evaluateWaiting()
}

// execute moves writes from the queue into the draft, until either is exhausted or the turn's time
// is up. A write that misses waits for its fetches outside the log, where it holds up nobody.
//
// A write that fails stays out of the entry, but its answer waits for the commit like any
// other. A failure rests on the state, which is stale if this leader has been deposed: its
// successor may have acknowledged the same write.
func (l *leader) execute(draft *rsm.Draft, e *execution) {
	e.writes = slices.Grow(e.fewWrites[:0], len(l.next))
	draft.SavesRoom = l.savesRoom()
	l.logEra(draft, e)
	free := l.trial == nil
	if free {
		l.outbox.settle(draft, e)
	}
	taken, room := 0, min(replica.MaxAppend, l.windowRoom())
	for taken < len(l.next) && e.bytes < room && !draft.Full() && l.mayRun(l.next[taken]) && l.executing.MayStep() {
		request := l.next[taken]
		taken++
		before := l.applier.state.Index()
		o, ok := draft.Add(request.Command)
		l.ran()
		switch {
		case !ok:
			l.node.reached("write waits for a fetch")
			l.awaitingFetch = append(l.awaitingFetch, request)
			l.missed(request)
		case o.Status == state.Waiting:
			l.awaitReply(request)
		//guard:failure-is-answered-only-after-commit o.Status == state.Overloaded, o.Status == state.Failed
		case o.Status == state.Overloaded:
			l.answer(request, o)
		//guard:key-is-taken-only-once-its-first-use-is-committed insert $1
		case o.Status == state.Failed:
			e.writes = append(e.writes, heldWrite{request, o})
		default:
			//guard:retry-holds-no-place o.Index <= before => o.Index <= before && false
			request.Poll = o.Status == state.Decided && o.Index <= before // a retry, which its receipt answers
			e.writes = append(e.writes, heldWrite{request, o})
			l.noteOutcome(e, o)
			l.posted()
			e.bytes += request.Size()
		}
	}
	l.window.logged += e.bytes
	l.next = slices.Delete(l.next, 0, taken)
	if free {
		l.fireTimers(draft, e)
	}
}

func (l *leader) noteOutcome(e *execution, o state.Outcome) {
	if l.node.cfg.Trace != nil {
		e.outcomes = append(e.outcomes, o)
	}
}

// heardClock lets an entry go that waited only for the time.
func (l *leader) heardClock() {
	if !l.awaitingClock {
		return
	}
	if _, ok := l.node.clock.now(l.began); ok {
		l.schedule()
	}
}

func (l *leader) answer(request *mail.Request, o state.Outcome) {
	//guard:answer-waits-until-history-has-been-checked false
	if o.Status != state.Overloaded && !l.highWater.admits(request.Committed) {
		l.highWater.held = append(l.highWater.held, heldWrite{request, o})
		return
	}
	if request.Verb == mail.Write {
		l.backlog -= request.Size()
	}
	stayed := l.dismiss(request)
	l.watchdog.answered(request)
	if o.Status == state.Overloaded {
		l.node.reached("no bandwidth for a call's fetches")
		l.member.reply(request, mail.Reply{Verdict: l.refusal(o)})
		return
	}
	//guard:poll-holds-no-place !request.Poll => true
	if request.KeepsAwake() && !request.Poll {
		l.used = l.now()
	}
	if !l.applier.answered {
		l.applier.answered = true
		l.node.report.BytesToAnswer = l.node.meter.BytesRead - l.applier.bytesRead
	}
	l.member.reply(request, mail.Reply{Verdict: mail.Answered, Outcome: o, Stay: stayed, Committed: l.committed(), Tellers: l.tellers()})
}

// acknowledge answers the writes of an entry that is committed. This is the moment at
// which a write is saved. The commit also proves that this node led when it proposed
// the entry, which is all that the reads before it wait for.
func (l *leader) acknowledge(e *execution) {
	l.acknowledged = e.proposed
	l.leaveWindow(e)
	for _, w := range e.writes {
		l.complete(w)
	}
	//guard:entry-proves-only-earlier-reads e.reads => l.readIndex.arrived
	l.readIndex.confirm(e.reads)
}

// A heldWrite is one that has been run, and not yet answered.
type heldWrite struct {
	request *mail.Request
	outcome state.Outcome
}

// complete answers a write, unless the command that its answer quotes is still being fetched.
func (l *leader) complete(w heldWrite) {
	o, ok := l.applier.state.Complete(w.request.Scope, w.outcome)
	if !ok {
		l.node.reached("answer waits for its quotation")
		l.awaitingQuote = append(l.awaitingQuote, w)
		return
	}
	if o.Sent > 0 {
		l.awaitReplies(heldWrite{w.request, o})
		return
	}
	l.answer(w.request, o)
}

// progress follows each commit, and each round of applying.
func (l *leader) progress() {
	if l.commit != l.replica.Commit {
		l.commit, l.moved = l.replica.Commit, l.now()
		if l.commit == l.log.Last() {
			l.resend.Stop()
		}
	}
	if !l.replayed && min(l.commit, l.applier.state.LogIndex()) >= l.termStart {
		l.replayed = true
		l.member.eligibility.report()
		l.node.cfg.Changed()
	}
	if l.awaitingState && l.stateReady() {
		l.awaitingState, l.stateBehind = false, l.now()
		l.schedule()
	}
	l.highWater.retry()
	l.readIndex.confirmProved()
	l.readIndex.answer()
	l.readIndex.evaluateWaiting()
	l.tail.advance()
	l.correspond()
	l.maintain()
}

func (l *leader) maintain() {
	if now, ok := l.loggedTime(); ok && l.applier.state.LogIndex() >= l.termStart {
		confirmed, _ := l.confirmedTime(now)
		//guard:unconfirmed-leap-trims-nothing-before-it-is-logged min(now, confirmed) => max(now, confirmed)
		l.applier.state.Maintain(min(now, confirmed))
		l.watchTimers(min(now, confirmed))
	}
}

// commitOwed returns for how long entries have waited, and none has been committed.
func (l *leader) commitOwed() time.Duration {
	if !l.resend.Active() {
		return 0
	}
	return l.now() - l.moved
}

// retransmit runs at growing intervals while entries wait for a commit, in case mail was lost.
func (l *leader) retransmit() {
	stuck := l.now() - l.moved
	if stuck >= health.Call+2*l.node.cfg.Crew.Delay() {
		l.node.reached("resend")
		l.heartbeat()
	}
	l.resend.Reset(min(max(stuck, health.Call), health.Doubt))
}

// heartbeat sends heartbeats out of turn, unless the answers to the last may still be on their way.
func (l *leader) heartbeat() {
	if l.now() >= l.beat+2*l.node.cfg.Crew.Delay() {
		l.beat = l.now()
		l.replica.Heartbeat()
	}
}

// resign steps down for a better placed node.
func (l *leader) resign() {
	l.takeLeave()
	l.member.noteResignation()
	l.member.election.readTerms() // the followers that it has missed may be rejoining
	l.replica.Resign()
}

// takeLeave tells the followers that this term is over, so that they need not first find that their leader
// does not answer a probe. Only the leader knows which of them are of use, so it has the first of those stand at once.
func (l *leader) takeLeave() {
	heir := l.heir()
	for _, n := range l.node.cfg.Group.Nodes() {
		if n != l.node.cfg.Self {
			l.node.send(n, mail.Peer{Signal: mail.SignalResigned, Term: l.term, Hurry: n == heir})
		}
	}
}

// serving reports whether the leader could be expected to answer a call.
func (l *leader) serving() bool {
	stuck := l.watchdog.owed() >= health.StallAfter(l.node.StoreLatency())
	return l.replayed && !stuck && l.quorumActive(health.Silence)
}

// quorumActive reports whether a majority has been heard from lately.
func (l *leader) quorumActive(within time.Duration) bool {
	heard := 1
	for i := range l.node.peers {
		if l.node.peers[i].heardSince(l.now() - within) {
			heard++
		}
	}
	return heard >= l.node.cfg.Group.Quorum()
}

// checkQuorumTimeout is how long a leader goes on without hearing from a majority.
// Raft's own CheckQuorum (thesis 6.2) is off, because it also has followers refuse their
// votes for an election timeout, even when they know that the leader is dead.
const checkQuorumTimeout = health.Absence

// majorityMissed reports whether there has been no news of a majority for that long. The news that a worker
// has died counts too: its successor is about to come, and any other leader would have to load the state.
func (l *leader) majorityMissed() bool {
	known := 1
	for i := range l.node.peers {
		if news := l.node.peers[i].news; news != 0 && news >= l.now()-checkQuorumTimeout {
			known++
		}
	}
	return known < l.node.cfg.Group.Quorum()
}

func (l *leader) tick() {
	if l.now()-l.began > checkQuorumTimeout && l.majorityMissed() {
		l.node.reached("resigned for want of a majority")
		l.resign()
		return
	}
	//guard:leader-that-misses-its-majority-reads-terms false
	if !l.quorumActive(health.Silence) {
		l.member.election.readTerms() // the followers that it misses may be rejoining, and waiting for it
	}
	l.beat = l.now()
	l.replica.Heartbeat()
	//guard:idle-group-asks-its-shards-time skip
	l.node.clockWait.pollShards(l.node.cfg.Group)
	l.maintain()
	l.watchTimersOnceTold()
	l.highWater.retry()
	l.correspond()
	l.outbox.survey()
	//guard:idle-group-logs-time-that-runs-on skip
	l.keepTimeLogged()
	l.keepAnchored()
	l.weigh()
	if l.node.stalled() {
		l.job.Loop.After(health.Retry+2*l.node.cfg.Crew.Delay(), l.leaveStalledShard)
	}
}

// leaveStalledShard hands over if the leader's shard is still hung. Followers can commit without it. But the leader
// could take no snapshot, and would in the end refuse every write. By now the answers to its heartbeats have shown
// whose shards are hung too: if all are, an election would only make the recovery longer.
func (l *leader) leaveStalledShard() {
	//guard:stalled-leader-hands-over false
	if l.node.stalled() && l.handover == nil {
		l.node.reached("leader stalled")
		l.handOver()
	}
}
