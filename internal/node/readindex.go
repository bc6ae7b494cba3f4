package node

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// confirmRepeat is how long reads wait for a confirmation before another is started.
	confirmRepeat = 35 * time.Millisecond
	confirmPace   = 5 * time.Millisecond // the least time between two
	maxHeld       = 4 << 20              // bytes of answers that wait, beyond which no read is evaluated
	maxRounds     = 8                    // under way at once
	maxTwins      = 64                   // reads that a new one is compared with
	// Reads that the stored terms have not confirmed in so many calls get an entry of their own.
	confirmCalls = 3
)

// A readIndex answers reads, once the leader has confirmed that it still led at some
// moment after they arrived. It replaces Raft's ReadIndex (thesis 6.4).
//
// ReadIndex confirms leadership with a round of heartbeats, which is wrong here: zombies
// answer heartbeats without touching the store, so a deposed leader can find a majority
// of them. A leader lease would be worse, since a worker can be paused after it has looked
// at the clock. All our ways to confirm leadership pass through the store instead:
//
//   - An entry that was proposed after the read arrived is committed.
//   - A majority of trusted records, read after the read arrived, show no later
//     term. A later leader needs one of them to have stored its term first.
//   - A majority of nodes say as much, and then pass a test of their claims: see proof.go.
//
// The first is free while writes flow. The second wakes no follower, which suits a node that has
// a worker to itself. The third rides in a shared worker's frames. It needs the followers' mail,
// and falls back on the second. That needs a way to their shards, and falls back on the first.
//
// Neither of those shows that the leader remembers its whole term: see replica/fork.go. So they count
// only once it has committed as far as their witnesses' logs reached.
//
// A read is evaluated as soon as it can be, while its confirmation is under way. The state
// then holds all that was committed when the read arrived, and perhaps entries that
// are not committed yet. So the answer also waits for the commit of the last of those.
// It does not wait in the clock wait to be evaluated, or it would see more of them. Its outcome does: see checkTimes.
type readIndex struct {
	leader    *leader
	untried   []read  // for which the turn had no time
	pages     []read  // likewise, but these wait for the end of a turn
	waiting   []read  // that could not be evaluated
	evaluated []read  // not yet answered
	held      int     // bytes in their answers
	unquoted  int     // and in those of the waiting reads that lack only a quotation
	few       [2]read // room for evaluated

	// Reads are numbered from 1 as they arrive, and each confirmation is for a prefix.
	arrived, covered, confirmed uint64

	timed   uint64 // the last that has left the clock wait
	checker loop.Timer

	questions    []question // see proof.go
	fewQuestions [2]question
	proved       [group.MaxNodes + 1]uint64 // by node

	reach  uint64  // the last entry of this term that a witness has had
	proofs []proof // that wait for a commit, oldest first

	rounds int // of reading the terms, under way
	last   time.Duration
	moved  time.Duration // when confirmed last rose, or reads began to wait
	timer  loop.Timer

	evaluating loop.Chore // see applier.replaying
	paging     loop.Background
}

// A proof confirms the reads up to a number, once an entry is committed.
type proof struct{ upto, logIndex uint64 }

type read struct {
	*mail.Request
	number uint64
	need   uint64 // the log index to apply before it is evaluated
	ticked bool   // it has had the time brought up to date
	early  bool   // it came through the clock wait, and has yet to be compared with the time that it waited for

	outcome  state.Outcome
	logIndex uint64 // of the last entry that the outcome reflects
	until    int64  // the logged time at which the outcome ends, or 0
}

// isPage reports whether a read is a feed's look at many items. One takes as long as hundreds of calls, and a new consumer asks for many at once.
func (q *read) isPage() bool { return q.Verb == mail.History && q.Feed && len(q.Body) > 0 }

func (ri *readIndex) start(l *leader) {
	ri.leader, ri.last = l, -confirmPace
	ri.timer = *l.job.Loop.NewTimer(ri.begin)
	ri.checker = *l.job.Loop.NewTimer(ri.checkTimes)
	ri.evaluating = *l.job.Loop.NewChore(ri.evaluateUntried)
	ri.paging = *l.job.Loop.NewBackground(ri.evaluatePages)
	ri.paging.Rank = loop.CommonRank
}

// add takes a read. One that waits in the clock wait has its number already.
func (ri *readIndex) add(request *mail.Request, number uint64) {
	l := ri.leader
	if s := l.applier.state; request.Verb == mail.Read && s.LogIndex() < l.termStart && l.job.Loop.Spare() {
		s.PrefetchQuery(request.Scope, request.Body) // to overlap the fetches of the replay
	}
	// Whatever an earlier leader acknowledged lies before this term's first entry.
	//guard:new-leader-applies-before-it-reads l.termStart => l.replica.Commit
	ri.enqueue(read{Request: request, number: number, early: number != 0, need: l.termStart})
}

// addAfterTick takes a request that is answered once one more entry is committed.
func (ri *readIndex) addAfterTick(request *mail.Request) {
	ri.leader.logTick()
	ri.enqueue(read{Request: request, need: ri.leader.log.Head().Last + 1})
}

func (ri *readIndex) enqueue(q read) {
	if q.number == 0 {
		q.number = ri.number()
		defer ri.schedule()
	}
	//guard:read-waits-for-entries-that-it-saw-however-late insert q.logIndex = ri.leader.log.Head().Last
	if q.isPage() || !ri.evaluating.MayStep() {
		ri.tryLater(q)
	} else if !ri.evaluate(&q) {
		ri.leader.missed(q.Request)
		ri.waiting = append(ri.waiting, q)
	}
}

// leftClockWait is told that the time is known for the reads up to a number.
func (ri *readIndex) leftClockWait(number uint64) {
	ri.timed = number
	ri.checker.Within(0)
}

// checkTimes lets those reads' outcomes go, if they hold at that time. Otherwise they are evaluated again.
func (ri *readIndex) checkTimes() {
	left := ri.evaluated[:0]
	for _, q := range ri.evaluated {
		if q.early && q.number <= ri.timed {
			q.early = false
			//guard:early-read-is-compared-with-confirmed-time false
			if !ri.holdsNow(&q) {
				ri.held, q.outcome = ri.held-len(q.outcome.Answer), state.Outcome{}
				ri.waiting = append(ri.waiting, q)
				continue
			}
		}
		left = append(left, q)
	}
	clear(ri.evaluated[len(left):])
	ri.evaluated = left
	wasFull := ri.held+ri.unquoted >= maxHeld
	if ri.answer(); wasFull {
		ri.evaluateWaiting()
	}
}

// number counts one more arrival that needs a confirmation.
func (ri *readIndex) number() uint64 {
	if ri.confirmed == ri.arrived {
		ri.moved = ri.leader.now()
	}
	ri.arrived++
	return ri.arrived
}

// schedule sees to it that a confirmation begins soon.
func (ri *readIndex) schedule() {
	l := ri.leader
	switch framed := ri.framed(); {
	case l.pacer.Active(), !framed && l.now()-l.last < l.pace:
		ri.timer.Within(l.pace + time.Millisecond) // the next entry will probably do
	case framed:
		ri.timer.Within(0)
	default:
		ri.timer.Within(max(ri.last+confirmPace-l.now(), 0))
	}
}

// framed reports whether reads are to be proved in frames. They are not once those are late.
func (ri *readIndex) framed() bool {
	l := ri.leader
	return l.node.cfg.Siblings() > 1 && l.now()-ri.moved < l.job.Latency.HedgeAfter(health.Call)
}

// begin begins a confirmation, if any read waits for one.
func (ri *readIndex) begin() {
	switch {
	case ri.confirmed == ri.arrived:
	case ri.covered < ri.arrived && ri.framed():
		ri.askProofs()
	default:
		ri.readTerms()
	}
}

// cover returns the reads that a confirmation begun now is for.
func (ri *readIndex) cover() uint64 {
	if ri.covered < ri.arrived {
		ri.covered = ri.arrived
		ri.timer.Reset(ri.leader.job.Latency.HedgeAfter(confirmRepeat))
	}
	return ri.arrived
}

func (ri *readIndex) readTerms() {
	l := ri.leader
	upto := ri.cover()
	//guard:read-proof-against-majority-of-heartbeats insert $1
	ri.timer.Reset(l.job.Latency.HedgeAfter(confirmRepeat) * time.Duration(1+ri.rounds))
	if l.replica.Commit == l.log.Head().Last && l.now()-ri.moved >= health.Calls(confirmCalls, l.node.StoreLatency()) {
		l.node.reached("read proved by an entry")
		l.logTick()
	}
	if ri.rounds >= ri.roundLimit() {
		return
	}
	ri.rounds++
	ri.last = l.now()
	g := l.node.cfg.Group
	//guard:leader-counts-once-towards-read waiting, agreed := g.Size(), 0 => waiting, agreed := g.Size(), min(1, g.Size()-1)
	waiting, agreed := g.Size(), 0
	witness := func(v wal.View, err error) {
		switch waiting--; {
		//guard:suspect-record-proves-no-read !v.Trusted() => false
		//guard:rolled-back-record-proves-no-read !v.Trusted() => v.Joined == 0
		case err != nil || !v.Trusted():
		//guard:later-placement-refutes-read false
		case v.Generation() > g.Generation():
			l.node.learn(v.Placement)
			return
		//guard:later-term-refutes-read-with-or-without-vote v.Term > l.term && v.Vote != 0
		case v.Term > l.term:
			l.replica.AdvanceTerm(v.Term)
			return
		case !ri.witnessed(reachIn(v.Head, l.term)):
			return
		default:
			if agreed++; agreed == g.Quorum() {
				ri.rounds--
				//guard:stored-terms-prove-only-earlier-reads upto => max(upto, ri.arrived)
				ri.vouched(upto)
			}
		}
		if waiting == 0 && agreed < g.Quorum() {
			ri.rounds--
			l.node.reached("read proof failed")
		}
	}
	for _, n := range g.Nodes() {
		wal.PeekHardState(l.job, n, witness)
	}
}

// roundLimit returns how many rounds may be under way. A store that is far behind would
// answer a second no sooner than the first, and the repeats would keep it behind.
func (ri *readIndex) roundLimit() int {
	if ri.leader.node.storeDelay() >= health.Stall {
		return 1
	}
	return maxRounds
}

// reachIn returns a log's last entry if that is of a term, or else 0.
func reachIn(h wal.Head, term uint64) uint64 {
	//guard:proof-of-read-names-end-of-log h.LastTerm != term => true
	if h.LastTerm != term {
		return 0
	}
	return h.Last
}

// witnessed notes how far a witness has come in this term, and reports whether the node still leads.
func (ri *readIndex) witnessed(reach uint64) bool {
	if reach > ri.leader.log.Head().Last {
		ri.leader.member.Forgot()
		return false
	}
	//guard:proof-of-read-waits-for-what-its-witnesses-had skip
	//guard:read-shows-only-what-is-committed skip
	ri.reach = max(ri.reach, reach)
	return true
}

// confirmProved confirms the reads whose proofs need wait no longer.
func (ri *readIndex) confirmProved() {
	for len(ri.proofs) > 0 && ri.proofs[0].logIndex <= ri.leader.replica.Commit {
		upto := ri.proofs[0].upto
		ri.proofs = slices.Delete(ri.proofs, 0, 1)
		ri.confirm(upto)
	}
}

// vouched is told that a majority had seen no later term, after the reads up to a number had arrived.
func (ri *readIndex) vouched(upto uint64) {
	if last := len(ri.proofs) - 1; last >= 0 && ri.proofs[last].logIndex == ri.reach {
		ri.proofs[last].upto = max(ri.proofs[last].upto, upto)
	} else {
		ri.proofs = append(ri.proofs, proof{upto, ri.reach})
	}
	ri.confirmProved()
	ri.answer()
	ri.evaluateWaiting()
	ri.leader.tail.advance()
}

func (ri *readIndex) confirm(upto uint64) {
	if upto > ri.confirmed {
		ri.confirmed, ri.moved = upto, ri.leader.now()
	}
	ri.leader.highWater.confirmed(upto)
	if ri.confirmed == ri.arrived {
		ri.timer.Stop()
	}
}

// answer sends the outcomes that are confirmed, and that reflect only committed entries.
func (ri *readIndex) answer() {
	l := ri.leader
	left := ri.evaluated[:0]
	for _, q := range ri.evaluated {
		//guard:read-shows-only-what-is-committed q.logIndex > l.replica.Commit => false
		//guard:read-waits-for-peers-clocks q.early => false
		if q.early || q.number > ri.confirmed || q.logIndex > l.replica.Commit {
			left = append(left, q)
			continue
		}
		ri.held -= len(q.outcome.Answer)
		l.answer(q.Request, q.outcome)
	}
	clear(ri.evaluated[len(left):])
	ri.evaluated = left
}

// evaluateWaiting tries again the reads that could not be evaluated. Some may have
// had their confirmation meanwhile, and the room that their answers free may let in more.
func (ri *readIndex) evaluateWaiting() {
	for _, q := range ri.waiting {
		ri.tryLater(q)
	}
	ri.waiting = slices.Delete(ri.waiting, 0, len(ri.waiting))
	ri.evaluateUntried()
}

func (ri *readIndex) tryLater(q read) {
	if q.isPage() {
		ri.pages = append(ri.pages, q)
		ri.paging.Wait()
	} else {
		ri.untried = append(ri.untried, q)
	}
}

func (ri *readIndex) evaluateUntried() { ri.evaluateWhile(ri.evaluating.MayStep, &ri.untried) }
func (ri *readIndex) evaluatePages()   { ri.evaluateWhile(ri.paging.MayStep, &ri.pages) }

func (ri *readIndex) evaluateWhile(mayStep func() bool, reads *[]read) {
	if len(*reads) == 0 {
		return
	}
	tried := 0
	for ; tried < len(*reads) && mayStep(); tried++ {
		if q := &(*reads)[tried]; !ri.evaluate(q) {
			ri.waiting = append(ri.waiting, *q)
		}
	}
	*reads = slices.Delete(*reads, 0, tried)

	held := ri.held
	ri.answer()
	if held+ri.unquoted >= maxHeld && ri.held < held {
		ri.evaluateWaiting()
	}
}

// evaluate works out a read's outcome and moves it on, if the state allows.
func (ri *readIndex) evaluate(q *read) bool {
	l := ri.leader
	s := l.applier.state
	if q.outcome.Quote != 0 {
		return ri.held < maxHeld && ri.addQuotation(q)
	}
	if s.LogIndex() < q.need || ri.held+ri.unquoted >= maxHeld {
		return false
	}
	o, until, ok := state.Outcome{Status: state.Decided}, int64(0), true
	switch q.Verb {
	case mail.Read:
		if twin := ri.twinOf(q); twin != nil {
			l.node.reached("a read shares its twin's outcome")
			o, until = twin.outcome, twin.until
		} else if ok = l.mayRun(q.Request); ok {
			o, until, ok = s.Evaluate(q.Scope, q.Body)
			l.ran()
		}
	case mail.History:
		if size := cmp.Or(q.Bytes, state.MaxHistory); q.Feed {
			o, until, ok = s.Feed(q.From, q.Body, size)
		} else {
			o, ok = s.HistoryWithin(q.From, q.Limit, size)
		}
	}
	if !ok {
		return false
	}
	//guard:read-shows-retirement-only-once-it-is-committed o.Status == state.Overloaded || o.Status == state.Retired
	if o.Status == state.Overloaded {
		l.answer(q.Request, o) // a refusal tells nothing of the state, so it needs no confirmation
		return true
	}
	q.outcome, q.until, q.early = o, until, q.early && q.number > ri.timed
	if !q.early && !ri.holdsNow(q) {
		q.outcome = state.Outcome{}
		return false
	}
	//guard:read-waits-for-entries-that-it-saw-however-late s.LogIndex() => max(q.logIndex, q.need)
	q.logIndex = s.LogIndex()
	ri.unquoted += len(o.Answer)
	return ri.addQuotation(q)
}

// twinOf returns a recent read that has asked the same of the same state, or nil. The further a
// leader is behind, the more reads come between two entries. So a popular query then gets cheaper.
func (ri *readIndex) twinOf(q *read) *read {
	s := ri.leader.applier.state
	for i := len(ri.evaluated) - 1; i >= max(len(ri.evaluated)-maxTwins, 0); i-- {
		switch r := &ri.evaluated[i]; {
		//guard:read-shares-no-outcome-of-an-earlier-state false
		case r.logIndex != s.LogIndex() || r.outcome.Index != s.Index() || r.outcome.At != s.At():
			return nil
		case r.Verb == mail.Read && r.outcome.Status == state.Decided && r.Scope == q.Scope && bytes.Equal(r.Body, q.Body):
			return r
		}
	}
	return nil
}

// addQuotation moves on a read that has its outcome, unless that quotes a command which is being fetched.
// It is not evaluated again, or it would then wait for the commit of newer entries.
func (ri *readIndex) addQuotation(q *read) bool {
	o, ok := ri.leader.applier.state.AddQuotation(q.Scope, q.outcome)
	if !ok {
		return false
	}
	ri.unquoted -= len(q.outcome.Answer)
	if q.outcome = o; o.Status == state.Overloaded {
		ri.leader.answer(q.Request, o)
		return true
	}
	if q.early && q.number <= ri.timed {
		ri.checker.Within(0) // it has left the clock wait meanwhile
	}
	ri.held += len(o.Answer)
	memory.Append(&ri.evaluated, ri.few[:], *q)
	return true
}

// holdsNow reports whether a read's outcome is still good. Time passes only in the log, so if it
// has passed on the clock, the read waits for an entry that logs it.
func (ri *readIndex) holdsNow(q *read) bool {
	if q.until == 0 {
		return true
	}
	l, now := ri.leader, q.outcome.At
	if !q.ticked {
		var known bool
		if now, known = l.loggedTime(); !known || now >= q.until {
			l.node.reached("read logs a tick")
			q.ticked, q.need = true, l.log.Head().Last+1
			l.logTick()
			return false
		}
	}
	q.outcome.Lasts = lasts(now, q.until)
	return true
}

// lasts returns the time from one logged time to a later one, or an hour if that is less.
func lasts(now, until int64) time.Duration {
	return time.Duration(min(until-now, time.Hour.Milliseconds())) * time.Millisecond
}
