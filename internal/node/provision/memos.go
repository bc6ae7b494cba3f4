package provision

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
)

// checkMemos finds out whether a group waits though only a minority of its records are lost. It
// does if no majority is trusted, and a memo shows a gap: see package rejoin.
func (p Provisioner) checkMemos(inv Inventory, done func(Inventory)) {
	var views []wal.View
	trusted, waiting := 0, inv.Count(Empty, Behind, Damaged)
	for _, r := range inv.Records {
		if views = append(views, r.View); r.intact() && r.Trusted() {
			trusted++
		}
	}
	if waiting == 0 || trusted >= inv.Group.Quorum() || inv.Count(Unreachable) > 0 {
		done(inv)
		return
	}
	for _, r := range inv.Records {
		if !r.lost() {
			continue
		}
		wal.Load(p.access(inv.Group, r.Node), r.Node, func(loaded wal.Record, _ error) {
			inv.gap = inv.gap || slices.ContainsFunc(loaded.Memos, func(m wal.Memo) bool { return m.ShowsGap(views) })
			switch waiting--; {
			case waiting > 0:
			case inv.gap:
				p.checkSalvage(inv, done)
			default:
				done(inv)
			}
		})
	}
}
