package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A letter that an earlier leader has left may be what ended that one. So it is settled only after the commit of a notice that
// names it: see rsm/attempt.go. One notice is open at a time, so that it says which letters to blame.
//
// A message that ends its receiver's leader is found by the group client that carries it, unless that dies too. So one which
// this worker may have to apply is not even sent before its notice. It is acquitted if the leader outlives it unanswered.

const (
	// maxNoticed is the most letters that a notice names.
	maxNoticed = 1024
	// longestTrial is after how long a message that has been sent is acquitted.
	longestTrial = maxSilence
)

type notices struct {
	unnoticed []*letter // they could otherwise be sent or settled
	noticed   []*letter // by the open notice
	noticedAt uint64    // its index
	onTrial   int       // letters whose notice is committed, and which have yet to be settled, put off or acquitted
	acquitted []rsm.LetterID
}

func (m *letter) needsNotice() bool { return m.inherited && !m.onTrial }

// mayArriveHere misses a group that joins the worker later. If the message then ends that, the next has both from its start.
func (b *outbox) mayArriveHere(m *letter) bool {
	//guard:message-for-another-worker-is-not-blamed b.node.cfg.Messenger.Hosts(m.To.Group) => true
	return b.node.cfg.Messenger.Hosts(m.To.Group)
}

func (b *outbox) suspect(m *letter) bool { return b.state.Attempt(m.ID).Suspect() }

// wantsNotice is false for a suspect while any other letter could be blamed in its place.
func (b *outbox) wantsNotice() bool {
	return len(b.acquitted) > 0 || len(b.unnoticed) > 0 && len(b.noticed) == 0 && (b.onTrial == 0 || !b.suspect(b.unnoticed[0]))
}

// await has a letter that needs nothing more settled in the next entry that may have it.
func (b *outbox) await(m *letter) {
	if m.phase = letterHeard; m.needsNotice() {
		b.awaitNotice(m)
	} else {
		b.settling = append(b.settling, m)
	}
}

func (b *outbox) awaitNotice(m *letter) {
	now, _ := b.loggedTime()
	if left := b.state.Attempt(m.ID).RetryAt(&m.Letter) - max(now, b.state.At()); left > 0 {
		b.node.reached("a letter that has ended leaders is put off")
		b.startAgain(m, time.Duration(left)*time.Millisecond)
		return
	}
	b.unnoticed = append(b.unnoticed, m)
}

// giveNotice adds a notice to an entry, if one is wanted. A letter that has been in several has one to itself.
func (b *outbox) giveNotice(draft *rsm.Draft, e *execution) {
	add := func(notice state.Command) bool {
		o, ok := draft.Add(notice)
		if ok = ok && o.Status != state.Overloaded; ok {
			b.noteOutcome(e, o)
		}
		return ok
	}
	if count := min(len(b.acquitted), maxNoticed); count > 0 && add(rsm.Acquittal(b.acquitted[:count])) {
		b.acquitted = b.acquitted[count:]
	}
	if len(b.acquitted) > 0 || !b.wantsNotice() {
		return
	}
	count := min(len(b.unnoticed), maxNoticed)
	if i := slices.IndexFunc(b.unnoticed[:count], b.suspect); i >= 0 {
		count = max(i, 1)
	}
	ids := make([]rsm.LetterID, count)
	for i := range ids {
		ids[i] = b.unnoticed[i].ID
	}
	if add(b.state.Notice(ids)) {
		b.noticed, b.unnoticed, b.noticedAt = b.unnoticed[:count:count], b.unnoticed[count:], b.state.Index()
	}
}

// closeNotice lets the open notice's letters go on, once it is committed.
func (b *outbox) closeNotice(committed uint64) {
	if b.noticedAt > committed {
		return
	}
	var sent []*letter
	for _, m := range b.noticed {
		if m.onTrial, b.onTrial = true, b.onTrial+1; m.phase == letterHeard {
			b.settling = append(b.settling, m)
		} else {
			b.ready(m)
			sent = append(sent, m)
		}
	}
	if b.noticed = nil; len(sent) > 0 {
		//guard:message-that-only-waits-is-acquitted skip
		b.job.Loop.After(longestTrial, func() { b.acquit(sent) })
	}
}

func (b *outbox) endTrial(m *letter) {
	if m.onTrial {
		m.onTrial, b.onTrial = false, b.onTrial-1
	}
}

// acquitOne ends the trial of a letter that this leader has outlived.
func (b *outbox) acquitOne(m *letter) {
	b.endTrial(m)
	b.state.Acquit(m.ID)
	b.acquitted = append(b.acquitted, m.ID)
}

// acquit clears those of some messages that still have no reply. Their groups are silent, so it
// also clears the suspects for those groups, whose trials would each take as long and show nothing.
func (b *outbox) acquit(sent []*letter) {
	silent := map[*correspondent]bool{}
	for _, m := range sent {
		if m.onTrial && m.phase == letterUnanswered {
			b.acquitOne(m)
			silent[m.to] = true
		}
	}
	for _, m := range b.unnoticed {
		if silent[m.to] && m.phase == letterUnanswered {
			b.state.Acquit(m.ID)
		}
	}
	b.advance()
}
