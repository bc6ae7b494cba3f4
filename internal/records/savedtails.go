package records

import (
	"cmp"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
)

// checkSavedTails finds out whether a group waits though only a minority of its records are lost. It
// does if no majority is trusted, and a saved tail shows a gap or cannot be taken: see package rejoin.
func (p Provisioner) checkSavedTails(inv Inventory, done func(Inventory)) {
	var views []wal.View
	trusted := 0
	for _, r := range inv.Records {
		if r.Closed() { // a rejoin takes it for empty
			r.Head = wal.Head{}
		}
		if views = append(views, r.View); r.intact() && r.Trusted() {
			trusted++
		}
	}
	if inv.lost() == 0 || trusted >= inv.Group.Quorum() || inv.Count(Unreachable) > 0 {
		done(inv)
		return
	}
	var loaded []wal.Record
	for _, r := range inv.Records {
		p.load(inv.Group, r.Node, func(r wal.Record, err error) {
			if err != nil || r.Closed() {
				r = wal.Record{}
			}
			if loaded = append(loaded, r); len(loaded) < len(views) {
				return
			}
			inv.gap = stopsForASavedTail(views, loaded)
			done(inv)
		})
	}
}

func stopsForASavedTail(views []wal.View, records []wal.Record) bool {
	for _, holder := range records {
		for _, m := range holder.SavedTails {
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

// extend returns a log, and then those that saved tails make of it, with the most up to date last. One
// saved tail may lead up to the next. None extends a log whose era shows that the saved tail has been given up.
func extend(base wal.Record, savedTails []wal.SavedTail) []wal.Record {
	slices.SortStableFunc(savedTails, func(a, b wal.SavedTail) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Last, b.Last))
	})
	logs := []wal.Record{base}
	for _, m := range savedTails {
		for _, l := range logs {
			//guard:accepted-loss-takes-no-saved-tail-from-before-earlier-one m.Era >= l.Era => true
			if extended, ok := l.Extended(m); ok && m.Era >= l.Era {
				extended.Era = m.Era
				logs = append(logs, extended)
				break
			}
		}
	}
	return logs
}
