package rejoin

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// unsearched returns a lost witness whose saved tails have yet to be read, or 0. A trusted majority needs
// none: each of its members has been through a rejoin since it last lost anything.
func (r *rejoin) unsearched(vs views) group.Node {
	for _, n := range r.lost(vs) {
		if vs[n].Closed() {
			continue // it counts as empty
		}
		if !r.searched[n] && !r.trustedMajority(vs) {
			return n
		}
	}
	return 0
}

// search reads the saved tails of n, which has shown the term and so has stored its worker's. If it has
// rejoined meanwhile they may be gone. But then it has used them, and offers its log.
func (r *rejoin) search(vs views, n group.Node) {
	wal.Load(r.Record, n, func(rec wal.Record, err error) {
		if !r.usable(n, &rec.View, err) {
			r.later(r.witness)
			return
		}
		vs[n], r.searched[n], r.savedTails = rec.View, true, append(r.savedTails, rec.SavedTails...)
		r.choose(vs, offer{})
	})
}

// savedTailsOf returns the saved tails that belong to the witness set in vs.
func (r *rejoin) savedTailsOf(vs views) []wal.SavedTail {
	return slices.DeleteFunc(slices.Clone(r.savedTails), func(m wal.SavedTail) bool { return r.trustedMajority(vs) || !m.Counts(vs[:]) })
}

// bestSavedTail returns the most up to date of those. A lesser one is never taken first: it could
// replace the entry at which this one joins the log.
func (r *rejoin) bestSavedTail(vs views) (best wal.SavedTail, ok bool) {
	for _, m := range r.savedTailsOf(vs) {
		//guard:most-up-to-date-saved-tail-is-one-that-is-taken !best.IsUpToDate(m.Head) => false
		if !ok || !best.IsUpToDate(m.Head) {
			best, ok = m, true
		}
	}
	return best, ok
}

func (r *rejoin) someSavedTail(vs views, is func(wal.SavedTail) bool) bool {
	return slices.ContainsFunc(r.savedTailsOf(vs), is)
}

// waitForDisks tells an operator why a saved tail stops the group, and reads the records again later.
func (r *rejoin) waitForDisks(vs views, why string) {
	r.gap = r.describeLost(vs) + ", and " + why + ": " + advice
	r.Trouble(r.gap)
	r.Record.Loop.After(stoppedPoll, r.witness)
}
