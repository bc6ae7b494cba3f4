package provision

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
)

// withReserve returns an inventory in which some records are to count as lost, until they have rejoined.
// Intact ones are among them only where a memo has stopped the group: in any other, those are a minority.
//
// Records that are not lost pass for a whole group once they are a majority. If those that lack
// the best log were that many, and the rest were lost before it had been copied, the group would go on
// without it, and say nothing. So they are kept a minority, which with the best is still a majority.
func (inv Inventory) withReserve() Inventory {
	best, ok := inv.Best()
	if !ok || best.Last == 0 {
		return inv
	}
	lacks := func(r Record) bool { return !r.hasLog() || !r.IsUpToDate(best.Head) }
	room := inv.Group.Quorum() - 1
	inv.Records = slices.Clone(inv.Records)
	for _, is := range []func(Record) bool{Record.intact, Record.lost} {
		for i, r := range inv.Records {
			if is(r) && lacks(r) {
				inv.Records[i].staysLost = room <= 0
				room--
			}
		}
	}
	return inv
}

// markReserve marks the intact records of the reserve as lost.
func (p Provisioner) markReserve(inv Inventory, term uint64, era wal.Era, done func(error)) {
	p.change(inv, func(r Record) bool { return r.intact() && r.staysLost }, func(r Record, done func(error)) {
		p.claim(inv.Group, r, done, func(a *record.Access, end func(error)) { markEra(a, term, era, r, end) })
	}, done)
}

// joins returns what an acceptance stores in place of the record's epoch.
func (r Record) joins() wal.Epoch {
	if r.staysLost {
		return 0
	}
	return wal.Provisioned
}
