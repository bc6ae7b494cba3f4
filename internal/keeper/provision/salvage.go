package provision

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
)

// A node gives up a record that it cannot read, but the values stay. They may only have been
// misread, and if that befell a majority, they are all that an operator can go on from.

// salvage gives an abandoned record the log that it had, if that reads back now. It is
// then lost as one on an old disk is.
func salvage(r wal.Record) wal.Record {
	f := r.Former
	//guard:accepted-loss-goes-on-from-log-that-was-only-misread true
	if f == nil || f.Last == 0 {
		return r
	}
	r.Root, r.Entries, r.Last, r.LastTerm, r.Repair = f.Root, f.Entries, f.Last, f.LastTerm, 0
	r.Term = max(r.Term, f.Term) // the node could not read that either
	return r
}
