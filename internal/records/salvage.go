package records

import (
	"errors"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A node gives up a record that it cannot read, but the values stay. They may only have been
// misread, and if that befell a majority, they are all that an operator can go on from.

// isBroken reports whether a load has found damage that salvage cannot make up for.
func isBroken(r wal.Record, err error) bool {
	return errors.Is(err, codec.ErrDamaged) || err == nil && r.Abandoned() && r.Former == nil
}

func (p Provisioner) loadRemnant(g group.Group, n group.Node, done func(wal.Record, error)) {
	p.gate.enter(g.Shard(n), func(leave func()) {
		wal.LoadRemnant(p.access(g, n), n, func(r wal.Record, err error) {
			leave()
			done(r, err)
		})
	})
}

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
