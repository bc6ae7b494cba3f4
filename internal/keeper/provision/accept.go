package provision

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// AcceptLoss lets a group that has stopped go on from the best log that is left, with what
// memos add to it, or from nothing. It does nothing to any other group. After an error the
// caller starts again from Inspect.
//
// The lost records may have held any term, and a zombie may still lead in it. So the group
// goes on in a new era, in which no such worker is heard. Its term is above those that are left,
// so that the new log beats the old one. It is the time in milliseconds, if the clock has passed them.
func (p Provisioner) AcceptLoss(inv Inventory, done func(error)) {
	if !inv.Stopped() {
		p.Loop.Defer(func() { done(nil) })
		return
	}
	open := slices.DeleteFunc(slices.Clone(inv.Records), Record.Closed)
	if len(open) < inv.Group.Quorum() {
		p.Loop.Defer(func() { done(ErrErased) })
		return
	}
	term := max(inv.Term()+termMargin, p.date(inv))
	era := inv.era().Next(p.Loop.Rand().Uint64())

	// A rejoin may begin as soon as any of these steps has ended the wait, and the rest may be cut short.
	// It takes no log from a lost record, so the best is the first to stop being so. The intact
	// records go before that: one that was left in the old era could take a zombie's entries later.
	// A closed record stays lost, and takes no part.
	inv.Records = open
	inv = inv.withReserve()
	rest := inv
	steps := []step{func(done func(error)) { p.enterEra(inv, term, era, done) }}
	if best, ok := inv.Best(); ok && best.lost() {
		isFirst := func(r Record) bool { return r.Node == best.Node }
		rest.Records = slices.DeleteFunc(slices.Clone(inv.Records), isFirst)
		steps = append(steps, func(done func(error)) { p.initialize(inv, isFirst, term, era, done) })
	}
	if inv.gap {
		slices.Reverse(steps) // the new era alone ends this wait
		// So the reserve goes before all: an acceptance that is repeated does nothing once the wait has ended.
		steps = slices.Insert(steps, 0, func(done func(error)) { p.markReserve(inv, term, era, done) })
	}
	inTurn(append(steps, func(done func(error)) { p.initialize(rest, Record.lost, term, era, done) }), done)
}

// era returns the highest era in any record.
func (inv Inventory) era() (era wal.Era) {
	for _, r := range inv.Records {
		era = max(era, r.Era)
	}
	return era
}

// date returns the time, or a later one if the clock is behind an earlier event of the group's.
func (p Provisioner) date(inv Inventory) uint64 {
	return state.Date(p.Loop.Wall(), inv.Term(), uint64(inv.Restored), inv.reached)
}

type step func(done func(error))

// inTurn takes steps until one fails.
func inTurn(steps []step, done func(error)) {
	steps[0](func(err error) {
		if err != nil || len(steps) == 1 {
			done(err)
			return
		}
		inTurn(steps[1:], done)
	})
}

// termMargin allows for the lost records having been ahead of those that are left.
const termMargin = 1000

// ErrErased means that nothing was written, because a majority of the records are closed.
var ErrErased = errors.New("most of its records were erased when it was deleted, so delete it again, or see \"An erased record\" in the runbook")

// initialize stores some of the records as not lost.
func (p Provisioner) initialize(inv Inventory, which func(Record) bool, term uint64, era wal.Era, done func(error)) {
	p.change(inv, which, func(r Record, done func(error)) {
		p.claim(inv.Group, r, done, func(a *record.Access, end func(error)) { markProvisioned(a, term, era, r, end) })
	}, done)
}

// enterEra puts the intact records in an era. They take its term with it: where the era alone ends the
// wait, the group may go on before any other record is written, and its indexes leap by the term.
//
// The one that takes what memos hold goes first. Its worker would otherwise learn the era from a peer
// if this were cut short, and no memo extends a log of a later era.
func (p Provisioner) enterEra(inv Inventory, term uint64, era wal.Era, done func(error)) {
	enter := func(r Record, done func(error)) {
		p.claim(inv.Group, r, done, func(a *record.Access, end func(error)) {
			if r.Remembered() {
				extendInEra(a, term, era, *r.remembered, end)
			} else {
				markEra(a, term, era, r, end)
			}
		})
	}
	isFirst := func(r Record) bool { return r.intact() && r.Remembered() }
	isLater := func(r Record) bool { return r.intact() && !r.Remembered() && !r.staysLost }
	inTurn([]step{
		func(done func(error)) { p.change(inv, isFirst, enter, done) },
		func(done func(error)) { p.change(inv, isLater, enter, done) },
	}, done)
}

// change changes some of the records side by side, and returns the first error.
func (p Provisioner) change(inv Inventory, which func(Record) bool, do func(Record, func(error)), done func(error)) {
	chosen := slices.DeleteFunc(slices.Clone(inv.Records), func(r Record) bool { return !which(r) })
	switch {
	case inv.Count(Unreachable) > 0:
		p.Loop.Defer(func() { done(ErrUnreachable) })
		return
	case len(chosen) == 0:
		p.Loop.Defer(func() { done(nil) })
		return
	}
	var first error
	waiting := len(chosen)
	for _, r := range chosen {
		// Not after the claim: a record that waited then would be taken by its next worker.
		p.gate.enter(inv.Group.Shard(r.Node), func(leave func()) {
			do(r, func(err error) {
				leave()
				if err != nil {
					first = cmp.Or(first, fmt.Errorf("node %d: %w", r.Node, err))
				}
				waiting--
				if waiting == 0 {
					done(first)
				}
			})
		})
	}
}

// ErrMisread means that a log which was read in the inspection could not be read again, and was left as it is.
var ErrMisread = errors.New("its log reads back only now and then, so look at the disk")

var errEmptied = errors.New("its record has become empty")

// markEra reads only the head, so it gives up no log that is misread. A record of the reserve is marked
// as lost instead, unless it has taken a better log since it was inspected. Its rejoin brings it the era.
func markEra(a *record.Access, term uint64, era wal.Era, seen Record, end func(error)) {
	a.TryRead(a.Self, wal.Newest(a.Claim.Partition), func(p store.Page, err error) {
		if err != nil || len(p.Items) == 0 {
			end(cmp.Or(err, errEmptied))
			return
		}
		value, err := wal.MarkEra(a.Claim, p.Items[0], term, era)
		if head, ok := HeadOf(a.Claim.Partition, p.Items[0]); ok && seen.staysLost && seen.IsUpToDate(head) {
			value, err = wal.MarkLost(a.Claim, p.Items[0], 0)
		}
		if err != nil {
			end(err)
			return
		}
		a.TryWrite(store.Batch{Puts: []store.Item{value}}, end)
	})
}

func markProvisioned(a *record.Access, term uint64, era wal.Era, seen Record, end func(error)) {
	wal.Load(a, a.Self, func(r wal.Record, err error) {
		if seen.snapshotLost {
			r.Former = nil
		}
		former, salvaged := salvage(r)
		found := condition(former.View, err)
		if (found == Intact || found == Behind) && seen.snapshotLost && !seen.salvaged && r.Root == seen.Root {
			found = Damaged
		}
		switch {
		case a.Loop.Closed():
			return
		case found == Unreachable:
			end(err)
			return
		case found == Intact: // since it was inspected
			end(nil)
			return
		case found == Damaged && seen.salvaged && !seen.snapshotLost:
			end(ErrMisread)
			return
		case found == Damaged:
			r.Root, r.Entries = state.Root{}, nil
		}
		log := wal.Open(a, r, func() { end(nil) })
		if found == Damaged {
			log.Abandon()
		} else if salvaged {
			log.Reset(former.Root, former.Entries)
		}
		if seen.Remembered() {
			if log.CannotTake(*seen.remembered) {
				end(ErrMisread)
				return
			}
			log.Extend(*seen.remembered)
		}
		log.SetEra(era)
		log.Join(seen.joins(), max(term, former.Term))
		a.Loop.After(store.Timeout, func() { end(errTimeout) })
	})
}
