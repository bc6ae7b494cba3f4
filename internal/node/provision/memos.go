package provision

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
)

// checkMemos finds out whether a group waits though only a minority of its records are lost. It
// does if no majority is trusted, and a memo shows a gap or cannot be taken: see package rejoin.
func (p Provisioner) checkMemos(inv Inventory, done func(Inventory)) {
	var views []wal.View
	trusted := 0
	for _, r := range inv.Records {
		if views = append(views, r.View); r.intact() && r.Trusted() {
			trusted++
		}
	}
	if inv.Count(Empty, Behind, Damaged) == 0 || trusted >= inv.Group.Quorum() || inv.Count(Unreachable) > 0 {
		done(inv)
		return
	}
	var loaded []wal.Record
	for _, r := range inv.Records {
		wal.Load(p.access(inv.Group, r.Node), r.Node, func(r wal.Record, err error) {
			if err != nil {
				r = wal.Record{}
			}
			if loaded = append(loaded, r); len(loaded) < len(views) {
				return
			}
			if inv.gap = stopsForAMemo(views, loaded); inv.gap {
				p.checkSalvage(inv, done)
				return
			}
			done(inv)
		})
	}
}

func stopsForAMemo(views []wal.View, records []wal.Record) bool {
	for _, holder := range records {
		for _, m := range holder.Memos {
			// Of several logs that are equally up to date, the rejoins may take any.
			refuses := func(r wal.Record) bool { return isBest(r.View, views) && r.CannotTake(m) }
			if m.ShowsGap(views) || m.Counts(views) && slices.ContainsFunc(records, refuses) {
				return true
			}
		}
	}
	return false
}

// isBest reports whether a rejoin could take a record's log.
func isBest(v wal.View, views []wal.View) bool {
	return !v.Lost() && !slices.ContainsFunc(views, func(other wal.View) bool { return !other.Lost() && !v.IsUpToDate(other.Head) })
}
