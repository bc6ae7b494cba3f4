package rejoin

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// unsearched returns a lost witness whose memos have yet to be read, or 0. A trusted majority needs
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

// search reads the memos of n, which has shown the term and so has stored its worker's. If it has
// rejoined meanwhile they may be gone. But then it has used them, and offers its log.
func (r *rejoin) search(vs views, n group.Node) {
	wal.Load(r.Record, n, func(rec wal.Record, err error) {
		if !r.usable(n, &rec.View, err) {
			r.later(r.witness)
			return
		}
		vs[n], r.searched[n], r.memos = rec.View, true, append(r.memos, rec.Memos...)
		r.choose(vs, offer{})
	})
}

// memosOf returns the memos that belong to the witness set in vs.
func (r *rejoin) memosOf(vs views) []wal.Memo {
	return slices.DeleteFunc(slices.Clone(r.memos), func(m wal.Memo) bool { return r.trustedMajority(vs) || !m.Counts(vs[:]) })
}

// bestMemo returns the most up to date of those. A lesser one is never taken first: it could
// replace the entry at which this one joins the log.
func (r *rejoin) bestMemo(vs views) (best wal.Memo, ok bool) {
	for _, m := range r.memosOf(vs) {
		//guard:most-up-to-date-memo-is-one-that-is-taken !best.IsUpToDate(m.Head) => false
		if !ok || !best.IsUpToDate(m.Head) {
			best, ok = m, true
		}
	}
	return best, ok
}

func (r *rejoin) someMemo(vs views, is func(wal.Memo) bool) bool {
	return slices.ContainsFunc(r.memosOf(vs), is)
}

// waitForDisks tells an operator why a memo stops the group, and reads the records again later.
func (r *rejoin) waitForDisks(vs views, why string) {
	r.gap = r.describeLost(vs) + ", and " + why + ": " + advice
	r.Trouble(r.gap)
	r.Record.Loop.After(stoppedPoll, r.witness)
}
