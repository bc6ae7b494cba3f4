package node

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A letter that an earlier leader has left may be what ended that one. So it is settled only after
// the commit of a notice that names it: see rsm/attempt.go. One notice is open at a time, so that it says which letters to blame.

// maxNoticed is the most letters that a notice names.
const maxNoticed = 1024

type notices struct {
	unnoticed []*letter // they could otherwise be settled
	noticed   []*letter // by the open notice
	noticedAt uint64    // its index
}

func (n *notices) wantsNotice() bool { return len(n.unnoticed) > 0 && len(n.noticed) == 0 }

// await has a letter that needs nothing more settled in the next entry that may have it.
func (b *outbox) await(m *letter) {
	if m.phase = letterHeard; !m.inherited {
		b.settling = append(b.settling, m)
		return
	}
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
	if !b.wantsNotice() {
		return
	}
	count := min(len(b.unnoticed), maxNoticed)
	if i := slices.IndexFunc(b.unnoticed[:count], func(m *letter) bool { return b.state.Attempt(m.ID).Suspect() }); i >= 0 {
		count = max(i, 1)
	}
	ids := make([]rsm.LetterID, count)
	for i := range ids {
		ids[i] = b.unnoticed[i].ID
	}
	if o, ok := draft.Add(b.state.Notice(ids)); ok && o.Status != state.Overloaded {
		b.noteOutcome(e, o)
		b.noticed, b.unnoticed, b.noticedAt = b.unnoticed[:count:count], b.unnoticed[count:], b.state.Index()
	}
}

// closeNotice lets the open notice's letters be settled, once it is committed.
func (b *outbox) closeNotice(committed uint64) {
	if b.noticedAt <= committed {
		b.settling, b.noticed = append(b.settling, b.noticed...), nil
	}
}
