package replica

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Mail can overtake mail. Rejecting an append that comes early would send the leader back to probing,
// a store round trip at a time, so it waits a little for the ones before it. To Raft that is only slower mail.
const (
	// Those that wait are let in together, whatever the log's size by then, so
	// their bytes are bounded too: the whole log should fit one store write.
	maxEarly      = 64
	maxEarlyBytes = 2 * MaxAppend
	earlyWait     = 60 * time.Millisecond
)

// An arrival is an append that waits, and the sum of the entry that it follows.
type arrival struct {
	*mail.Raft
	sum uint32
}

func (r *Replica) isEarly(m *mail.Raft) bool {
	last, lastTerm := r.log.End()
	return m.Term == r.Term && lastTerm == r.Term && m.Index > last &&
		len(m.Entries) > 0 && len(r.early) < maxEarly && r.earlyBytes() < maxEarlyBytes
}

func (r *Replica) earlyBytes() (n int) {
	for _, m := range r.early {
		for _, e := range m.Entries {
			n += len(e.Data)
		}
	}
	return n
}

// stepEarly steps the waiting appends that now fit, or that start up to force.
func (r *Replica) stepEarly(force uint64) {
	if len(r.early) == 0 {
		return
	}
	for i := 0; i < len(r.early); i++ {
		if m := r.early[i]; m.Index <= max(r.log.Head().Last, force) {
			r.early = slices.Delete(r.early, i, i+1)
			//guard:early-append-does-not-outlive-its-term insert m.Term = r.Term
			//guard:waiting-append-keeps-its-term insert m.Term = r.Term
			r.stepAppend(m.Raft, m.sum)
			i = -1
		}
	}
	if len(r.early) == 0 {
		r.earlyTimer.Stop()
	}
}
