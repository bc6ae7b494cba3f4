package node

import (
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A client's write may wait for other groups: for the replies to its own messages, or by Wait for its scope's next.
// That is no fault of this leader's. So it counts neither for the watchdog nor against the room for
// other writes, which may be the very messages that those groups wait for. Its group client is told so too.

const (
	// Beyond these, a client's command that calls Wait is refused. A write that waits for its own replies keeps no bytes.
	maxHolds, maxHoldBytes = maxRequests / 2, 16 << 20
	// One that sends is then taken only for a group that owes fewer than so many replies, and up to so many holds.
	crowdedUnanswered, mostHolds = 64, maxRequests * 3 / 4
	// heldNotice is when the group client is told, which is before it would take the write for late.
	heldNotice = health.Retry / 2
)

type heldWrites struct {
	held        map[requestID]*hold
	heldBytes   int
	waiters     map[string][]*hold // by scope
	uncollected []*hold            // these wait for the outbox to be loaded, or for a fetch
}

// A hold is one such write.
type hold struct {
	heldWrite
	letters []*letter // its own
	timer   *loop.Timer
}

func (b *outbox) crowded() bool { return len(b.held) >= maxHolds || b.heldBytes >= maxHoldBytes }

func (b *outbox) hold(w heldWrite) *hold {
	if b.held == nil {
		b.held, b.waiters = map[requestID]*hold{}, map[string][]*hold{}
	}
	h := &hold{heldWrite: w}
	b.held[idOf(w.request)], b.heldBytes, b.backlog = h, b.heldBytes+w.request.Size(), b.backlog-w.request.Size()
	b.watchdog.answered(w.request)
	h.timer = b.job.Loop.After(heldNotice, func() {
		b.repeated(h.request)
		h.timer = b.job.Loop.After(groupclient.Deadline, func() { b.abandon(h) })
	})
	return h
}

// repeated is told of a request that the leader already has. It is safe on nil.
func (b *outbox) repeated(request *mail.Request) {
	if b != nil && b.held[idOf(request)] != nil {
		b.member.reply(request, mail.Reply{Verdict: mail.Held})
	}
}

// release makes a write an ordinary one again.
func (b *outbox) release(h *hold) {
	b.forget(h)
	b.backlog += h.request.Size()
	b.watchdog.asked(h.request)
}

func (b *outbox) forget(h *hold) {
	h.timer.Stop()
	delete(b.held, idOf(h.request))
	b.heldBytes -= h.request.Size()
}

// abandon drops a write whose group client has given up.
func (b *outbox) abandon(h *hold) {
	b.node.reached("a write has waited for replies in vain")
	b.forget(h)
	b.dismiss(h.request)
	this := func(other *hold) bool { return other == h }
	for _, m := range h.letters {
		m.waiting = slices.DeleteFunc(m.waiting, this)
	}
	b.uncollected = slices.DeleteFunc(b.uncollected, this)
	if scope := h.request.Scope; b.waiters[scope] != nil {
		if b.waiters[scope] = slices.DeleteFunc(b.waiters[scope], this); len(b.waiters[scope]) == 0 {
			delete(b.waiters, scope)
		}
	}
}

// awaitReply holds a write whose command has called Wait.
func (l *leader) awaitReply(request *mail.Request) {
	b := l.openOutbox()
	if b.crowded() {
		l.answer(request, state.Outcome{Status: state.Overloaded})
		return
	}
	l.node.reached("a command waits for a reply")
	h := b.hold(heldWrite{request: request})
	b.waiters[request.Scope] = append(b.waiters[request.Scope], h)
}

// runAgain is told of each settlement in a scope.
func (b *outbox) runAgain(scope string) {
	for _, h := range b.waiters[scope] {
		b.release(h)
		b.next = append(b.next, h.request)
	}
	delete(b.waiters, scope)
}

// awaitReplies holds a write that is committed, until its messages' replies are too.
func (l *leader) awaitReplies(w heldWrite) {
	b := l.openOutbox()
	b.collect(b.hold(w))
}

// collect finds a write's letters. Those that are no longer in the outbox have left their replies beside its receipt.
func (b *outbox) collect(h *hold) {
	for len(h.letters) < int(h.outcome.Sent) {
		id := rsm.LetterID{Index: h.outcome.Index, Ordinal: uint8(len(h.letters))}
		m, lost, ok := b.letters[id], state.Status(0), b.loaded
		if ok && m == nil {
			m = &letter{phase: letterDone}
			m.response, lost, ok = b.state.KeptReply(h.request.Command, id)
		}
		switch {
		case !ok:
			b.uncollected = append(b.uncollected, h)
			b.retry.Within(health.Retry)
			return
		case lost == state.Expired && (h.request.Expires == 0 || h.request.Expires > b.state.At()):
			b.release(h)
			b.answer(h.request, state.Outcome{Status: state.Failed, Answer: []byte("an accepted divergence has undone the write's messages")})
			return
		case lost != 0:
			// That rests on entries which may yet be lost, so the write is run again and refused in the log.
			b.release(h)
			b.admit(h.request)
			return
		}
		h.letters = append(h.letters, m)
	}
	for _, m := range h.letters {
		m.waiting = append(m.waiting, h)
	}
	//guard:held-write-keeps-no-command skip
	b.shed(h)
	b.answerIfWhole(h)
}

// shed lets go of the command of a write that will not be run again, and of the mail in which that came.
func (b *outbox) shed(h *hold) {
	r := *h.request
	b.heldBytes -= len(r.Body)
	r.Body, r.Scope, r.ID = nil, strings.Clone(r.Scope), strings.Clone(r.ID)
	r.Committed.Scope, r.Committed.ID = strings.Clone(r.Committed.Scope), strings.Clone(r.Committed.ID)
	h.request = &r
}

func (b *outbox) collectAgain() {
	holds := b.uncollected
	b.uncollected = nil
	for _, h := range holds {
		b.collect(h)
	}
}

// tell is told that a letter has come further.
func (b *outbox) tell(m *letter) {
	m.waiting = slices.DeleteFunc(m.waiting, func(h *hold) bool { return b.held[idOf(h.request)] != h || b.answerIfWhole(h) })
}

// final reports whether a client may have the reply. What Replied makes of it must be saved first, or a later
// call could find the state as it was before, under this leader or the next: see journal/decisions/answers-after-replies.md.
//
// If Replied has failed, there is nothing to wait for, and the receipt gives any later leader the same reply.
// But a group that is gone may be made, and would then be sent the message.
func (m *letter) final() bool {
	//guard:write-is-answered-once-its-replies-are-saved m.phase == letterDone => m.phase >= letterSettled
	if m.phase == letterDone {
		return true
	}
	//guard:client-hears-that-group-is-gone-only-once-that-is-logged m.response.Status != state.Gone => true
	return m.repliedFailed && m.response.Status != state.Gone
}

func (b *outbox) answerIfWhole(h *hold) bool {
	if slices.ContainsFunc(h.letters, func(m *letter) bool { return !m.final() }) {
		return false
	}
	o := h.outcome
	o.Replies = make([]state.Response, len(h.letters))
	for i, m := range h.letters {
		o.Replies[i] = m.response
	}
	b.release(h)
	b.answer(h.request, o)
	return true
}
