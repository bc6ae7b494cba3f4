package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// maxWatches bounds the requests that wait at the end of one group's history. A group client
// sends one for all of its callers that wait at an index.
const maxWatches = 1024

// A tail holds the requests that wait at the end of the history. It answers each as soon as
// there is a decision to list, or else with an empty page after mail.Hold. A mail.Tail stays
// after a page, and is pushed the next, until it has had an empty one.
//
// A page lists only what is committed, so it is a true stretch of the history whoever sends
// it, a deposed leader too. That is all that mail.Tail asks for.
//
// mail.Follow also asks that the page lack nothing that was acknowledged before the request
// arrived. A deposed leader's page would lack its successor's writes, even if it were not
// empty. So the page waits until the leader is known to have led after the arrival. Whatever
// was acknowledged before then is committed here, and the page is made no earlier.
//
// As a rule this costs nothing. A request that arrives at the very end waits for an entry that
// has yet to be proposed, and the commit which gives it something to list confirms the leadership
// too. A confirmation of its own is needed only by one that finds decisions already made,
// or whose time is up.
type tail struct {
	leader  *leader
	watches []watch // in order of arrival
	few     [1]watch
	timer   loop.Timer
}

// A watch is a request that waits in the tail.
type watch struct {
	*mail.Request
	start, next  uint64        // of its next page, which has no decision before next
	until, lease time.Duration // when an empty page will do, and when a Tail must have one

	// The first entry that is proposed, and the first read that arrives, after the request has.
	logIndex, read uint64
	owed           bool // it has asked for a confirmation, and so the watchdog counts it
}

func (t *tail) start(l *leader) {
	t.leader = l
	t.timer = *l.job.Loop.NewTimer(t.advance)
}

func (t *tail) add(request *mail.Request) {
	l := t.leader
	from, until := max(request.From, 1), l.now()+mail.Hold
	if i := slices.IndexFunc(t.watches, func(w watch) bool { return w.standsFor(request) }); i >= 0 {
		switch w := &t.watches[i]; {
		case request.Verb != mail.Tail || request.Serial < w.Serial:
			return
		case request.Serial == w.Serial:
			until = w.until // or repeats would put off its answer
		}
		t.watches = slices.Delete(t.watches, i, i+1)
	}
	if len(t.watches) == maxWatches {
		l.member.reply(request, mail.Reply{Verdict: mail.Busy})
		return
	}
	w := watch{
		Request: request, start: from, next: from, until: until, lease: l.now() + mail.Lease,
		//guard:stored-terms-confirm-only-earlier-followers l.readIndex.arrived + 1 => l.readIndex.arrived
		logIndex: max(l.applier.state.LogIndex(), l.termStart) + 1, read: l.readIndex.arrived + 1,
	}
	if !l.replayed || w.next <= l.applier.state.Index() {
		t.requireConfirmation(&w)
	}
	if !t.serve(&w) {
		memory.Append(&t.watches, t.few[:], w)
	}
}

// standsFor reports whether a request repeats the watch, or is another such Tail of the same group client.
func (w *watch) standsFor(r *mail.Request) bool {
	return w.GroupClient == r.GroupClient && (w.Serial == r.Serial && w.Tag == r.Tag || w.Verb == mail.Tail && r.Verb == mail.Tail && w.Feed == r.Feed)
}

// advance answers what can be answered. It follows each commit and each confirmation.
func (t *tail) advance() {
	left := t.watches[:0]
	for _, w := range t.watches {
		if !t.serve(&w) {
			left = append(left, w)
		}
	}
	clear(t.watches[len(left):])
	if t.watches = left; len(left) == 0 {
		t.timer.Stop()
	}
}

// serve answers a watch if it can, and reports whether that has ended it.
func (t *tail) serve(w *watch) bool {
	l := t.leader
	expired := l.now() >= w.until
	if expired {
		t.requireConfirmation(w)
	} else {
		t.timer.Within(w.until - l.now())
	}
	//guard:new-leader-replays-before-it-lists !l.replayed => l.applier.state.Index() == 0
	if !l.replayed || !t.confirmed(w) || !l.highWater.admits(w.Committed) {
		return false
	}
	if w.owed {
		w.owed = false
		l.watchdog.answered(w.Request)
	}
	//guard:follower-sees-only-what-is-committed l.applier.state.Index()
	committed := l.applier.committedIndex()
	if w.Verb == mail.Tail && w.next > committed+1 { // it serves other callers than the one who named that index
		w.start, w.next = min(w.start, committed+1), committed+1
	}
	if committed < w.next && !expired {
		return false
	}
	var o state.Outcome
	if w.Feed {
		o = l.applier.state.TailChanges(w.next, committed)
	} else {
		o = l.applier.state.Tail(w.next, committed, w.Limit)
	}
	if o.Status == state.Decided && state.IsEmptyPage(o.Answer) && !expired {
		w.next = committed + 1
		return false
	}
	if w.Verb == mail.Tail {
		o.Index = w.start - 1
	}
	reply := mail.Reply{Verdict: mail.Answered, Outcome: o, Committed: l.committed()}
	if l.node.cfg.Group.Crew.IsDynamicCrew() && o.Status == state.Decided && state.IsEmptyPage(o.Answer) && len(l.applier.uncommitted) == 0 {
		reply.LogIndex = l.applier.state.LogIndex()
	}
	l.member.reply(w.Request, reply)
	if w.Verb != mail.Tail || o.Status != state.Decided || state.IsEmptyPage(o.Answer) {
		return true
	}
	w.start = state.NextOfPage(o.Answer)
	w.next, w.until = w.start, min(l.now()+mail.Hold, w.lease)
	return t.serve(w)
}

// confirmed reports whether the leader has led since a watch arrived, or need not have.
func (t *tail) confirmed(w *watch) bool {
	l := t.leader
	//guard:followers-page-waits-for-confirmation-though-it-lists-something w.Verb == mail.Tail => w.next <= l.applier.state.Index()
	//guard:entry-confirms-only-earlier-followers w.logIndex => w.logIndex-1
	return w.Verb == mail.Tail || l.replica.Commit >= w.logIndex || l.readIndex.confirmed >= w.read
}

// requireConfirmation sees to it that a watch is confirmed, even if no entry comes.
func (t *tail) requireConfirmation(w *watch) {
	l := t.leader
	if w.owed || t.confirmed(w) {
		return
	}
	l.node.reached("a follower needs a confirmation")
	w.owed = true
	l.watchdog.asked(w.Request)
	if l.readIndex.arrived < w.read {
		l.readIndex.number()
		l.readIndex.schedule()
	}
}
