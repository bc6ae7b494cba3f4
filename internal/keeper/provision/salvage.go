package provision

import (
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A node gives up a record that it cannot read, but the values stay. They may only have been
// misread, and if that befell a majority, they are all that an operator can go on from.

// salvage gives an abandoned record the log that it had, if that reads back now. It is
// then lost as one on an old disk is.
func salvage(r wal.Record) (_ wal.Record, salvaged bool) {
	f := r.Former
	if f == nil || f.Last == 0 {
		return r, false
	}
	r.Root, r.Entries, r.Last, r.LastTerm, r.Repair = f.Root, f.Entries, f.Last, f.LastTerm, 0
	r.Term = max(r.Term, f.Term) // the node could not read that either
	return r, true
}

// censusTime is how long the snapshots of one group are searched for a table that nobody has missed.
const censusTime = 10 * time.Second

// checkSalvage takes back the salvaged logs whose snapshots are on no disk. The group
// could not go on from those, however often an operator accepted the loss.
//
// A group stops as soon as a majority has missed a table, and the rest may need it too. So once a
// node has blamed one, every log is checked.
func (p Provisioner) checkSalvage(inv Inventory, done func(Inventory)) {
	a := p.access(inv.Group, 0)
	end := func() {
		a.Loop.Close()
		done(inv)
	}
	var blamed []state.TableID
	for _, r := range inv.Records {
		if r.missing != (state.TableID{}) {
			blamed = append(blamed, r.missing)
		}
	}
	census := lsm.NewCensus(a, censusTime, blamed)
	var check func(rest []Record)
	check = func(rest []Record) {
		switch {
		case len(rest) == 0:
			end()
		case !rest[0].salvaged && len(blamed) == 0, !rest[0].hasLog():
			check(rest[1:])
		default:
			census.IsGone(rest[0].Root, func(gone bool) {
				if gone {
					rest[0].Condition, rest[0].snapshotLost = Damaged, true
				}
				check(rest[1:])
			})
		}
	}
	check(inv.Records)
}
