package provision

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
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
		p.load(inv.Group, r.Node, func(r wal.Record, err error) {
			if err != nil {
				r = wal.Record{}
			}
			if loaded = append(loaded, r); len(loaded) < len(views) {
				return
			}
			if inv.gap = stopsForAMemo(views, loaded); inv.gap {
				p.findBest(inv, done)
				return
			}
			done(inv)
		})
	}
}

// load reads a record whole, once its shard has room. Most are short, so it first asks for little. Any failure of that only costs the time.
func (p Provisioner) load(g group.Group, n group.Node, report func(wal.Record, error)) {
	done := func(r wal.Record, err error) {
		if r.Closed() { // its log and memos are from another history
			r, err = wal.Record{}, nil
		}
		report(r, err)
	}
	p.gate.enterFor(g.Shard(n), 2*shortRecord, func(leave func()) {
		wal.LoadShort(p.access(g, n), n, shortRecord, func(r wal.Record, err error) {
			if leave(); err != nil {
				p.loadLong(g, n, done)
				return
			}
			done(r, nil)
		})
	})
}

func (p Provisioner) loadLong(g group.Group, n group.Node, done func(wal.Record, error)) {
	p.gate.enter(g.Shard(n), func(leave func()) {
		wal.Load(p.access(g, n), n, func(r wal.Record, err error) {
			leave()
			done(r, err)
		})
	})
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

// drawOnMemos gives the inventory of a stopped group the best log that its memos can make, if that beats the
// records' own. A record that cannot be searched counts as unreachable, so that no loss is accepted without it.
func (p Provisioner) drawOnMemos(inv Inventory, done func(Inventory)) {
	wasClaimed := func(r Record) bool { return r.lost() && r.Incarnation > 0 }
	if inv.Count(Unreachable) > 0 || !slices.ContainsFunc(inv.Records, wasClaimed) {
		done(inv)
		return
	}
	var memos []wal.Memo
	logs := make([]*wal.Record, len(inv.Records))
	waiting := len(logs)
	for i, seen := range inv.Records {
		p.load(inv.Group, seen.Node, func(r wal.Record, err error) {
			memos = append(memos, r.Memos...)
			switch r, _ = salvage(r); {
			case err == nil:
				logs[i] = &r
			case !errors.Is(err, codec.ErrDamaged):
				inv.Records[i].Condition, inv.unsearched = Unreachable, true
			}
			if waiting--; waiting == 0 {
				inv.remember(extend(inv.bases(logs), memos))
				done(inv)
			}
		})
	}
}

// A candidate is a log that a node's record could be given, since it has that record's snapshot.
type candidate struct {
	wal.Record
	node group.Node
}

// bases returns the logs that memos may extend, given those that read back. If no record has one, that is the empty log.
func (inv Inventory) bases(logs []*wal.Record) (all []candidate) {
	if _, ok := inv.Best(); !ok {
		first := slices.IndexFunc(inv.Records, func(r Record) bool { return !r.Closed() })
		return []candidate{{node: group.Node(max(first, 0) + 1)}}
	}
	for i, r := range inv.Records {
		if r.hasLog() && logs[i] != nil {
			all = append(all, candidate{*logs[i], r.Node})
		}
	}
	return all
}

// extend returns the logs that memos make of some others, with the most up to date last. One
// memo may lead up to the next. None extends a log whose era shows that it has been given up.
func extend(logs []candidate, memos []wal.Memo) []candidate {
	slices.SortFunc(memos, func(a, b wal.Memo) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Last, b.Last))
	})
	bases := len(logs)
	for _, m := range memos {
		for _, l := range logs {
			if extended, ok := l.Extended(m); ok && m.Era >= l.Era {
				extended.Era = m.Era
				logs = append(logs, candidate{extended, l.node})
				break
			}
		}
	}
	return logs[bases:]
}

// remember makes the last of some logs its record's, if it is then the best.
func (inv Inventory) remember(logs []candidate) {
	if len(logs) == 0 {
		return
	}
	l := logs[len(logs)-1]
	if best, ok := inv.Best(); ok && best.IsUpToDate(l.Head) {
		return
	}
	r := &inv.Records[l.node-1]
	r.remembered = &wal.Memo{Head: l.Head, Entries: l.Entries}
	r.Last, r.LastTerm, r.Term, r.Era = l.Last, l.LastTerm, max(r.Term, l.LastTerm), max(r.Era, l.Era)
}

// extendInEra is markEra for the record that takes what the memos have. It does both in one
// step: once the record is in the new era, an acceptance that is repeated adds no memo to it.
func extendInEra(a *record.Access, term uint64, era wal.Era, m wal.Memo, end func(error)) {
	wal.Load(a, a.Self, func(r wal.Record, err error) {
		switch {
		case a.Loop.Closed():
		case errors.Is(err, codec.ErrDamaged), err == nil && r.CannotTake(m):
			end(ErrMisread)
		case err != nil:
			end(err)
		default:
			log := wal.Open(a, r, func() { end(nil) })
			log.Extend(m)
			log.SetEra(era)
			if term > r.Term {
				log.SetVote(term, 0)
			}
			a.Loop.After(store.Timeout, func() { end(errTimeout) })
		}
	})
}
