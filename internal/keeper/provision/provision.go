// Package provision gives a group's records their first value.
//
// An empty record cannot say whether its group is new or its disk is gone. So a
// node never takes one for new: while a majority of its group's records are lost,
// it waits (see package rejoin). Only this package ends that wait, on two
// occasions: when a group is created, and when an operator accepts a loss.
//
// Both go in three steps. The caller inspects the records, then makes sure that it
// may initialize them, and then does. Only disks that have stayed in place since
// the first step are written to, so a caller that is held up for hours after the
// second cannot cover up a loss that came meanwhile. Nothing is left behind but
// the records themselves, so there is nothing to excuse a later loss either.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A Condition is what one read has shown of a record.
type Condition string

const (
	Intact      Condition = "intact" // though it may have been rolled back unseen
	Empty       Condition = "empty"
	Behind      Condition = "behind" // it has a log, and has had a later one on another disk
	Damaged     Condition = "damaged"
	Unreachable Condition = "unreachable"
)

// A Record is one node's part of an Inventory.
type Record struct {
	wal.View
	Node      group.Node
	Condition Condition

	staysLost    bool // see withReserve
	salvaged     bool // its log is the one from before it was abandoned
	snapshotLost bool
	missing      state.TableID // see wal.Record
	remembered   *wal.Memo     // its log as memos extend it, if that makes it the best; View ends there too
}

// Remembered reports whether the end of the record's log is from memos.
func (r Record) Remembered() bool { return r.remembered != nil }

func (r Record) lost() bool { return r.Condition != Intact && r.Condition != Unreachable }

func (r Record) intact() bool { return r.Condition == Intact }

func (r Record) hasLog() bool {
	return r.Condition == Intact || r.Condition == Behind || r.Remembered()
}

// An Inventory describes each record of a group.
type Inventory struct {
	Group   group.Group
	Records []Record // in order of node
	// Reborn tells Create that another group may have had this one's name.
	Reborn bool
	// Namesakes are those that are known to have, oldest first.
	Namesakes []group.Group
	// ShardCount is how many shards the cluster has. Any may know how far a namesake has come.
	ShardCount int
	// Restored is as in invocation.Orders. A second life or an accepted loss is dated after it.
	Restored int64

	reached uint64 // likewise: see reached.go

	gap bool // a memo has shown that the intact records lack what may be committed, and cannot be given it

	unsearched bool // the group has stopped, and a record became unreachable as its memos were read
}

// Count returns how many records are in any of the conditions.
func (inv Inventory) Count(conditions ...Condition) (n int) {
	for _, r := range inv.Records {
		if slices.Contains(conditions, r.Condition) {
			n++
		}
	}
	return n
}

// NoteLostSnapshot takes a node's word that the snapshot is damaged, which the head of a
// record does not show. It counts only while that incarnation still has the record.
func (inv Inventory) NoteLostSnapshot(n group.Node, by store.Incarnation) {
	if r := &inv.Records[n-1]; r.Condition == Intact && r.Incarnation == by {
		r.Condition, r.snapshotLost = Damaged, true
	}
}

// Stopped reports whether so much is lost that the group waits for its disks.
func (inv Inventory) Stopped() bool {
	return inv.gap || inv.unsearched || inv.Count(Empty, Behind, Damaged) >= inv.Group.Quorum()
}

// Used reports whether some record shows that the group has run. It is then not
// new, whatever else says so.
func (inv Inventory) Used() bool {
	return slices.ContainsFunc(inv.Records, func(r Record) bool {
		return r.Condition == Damaged || r.Last > 0 || r.Condition == Intact && r.Term > 0 && r.Joined != wal.Provisioned
	})
}

// Term returns the highest term in any record.
func (inv Inventory) Term() (term uint64) {
	for _, r := range inv.Records {
		term = max(term, r.Term)
	}
	return term
}

// era returns the highest era in any record.
func (inv Inventory) era() (era wal.Era) {
	for _, r := range inv.Records {
		era = max(era, r.Era)
	}
	return era
}

// Covers reports whether a majority of the records are intact, and the snapshot of each
// intact one reaches a log index.
func (inv Inventory) Covers(logIndex uint64) bool {
	isBehind := func(r Record) bool { return r.Condition == Intact && r.Root.LogIndex < logIndex }
	return inv.Count(Intact) >= inv.Group.Quorum() && !slices.ContainsFunc(inv.Records, isBehind)
}

// Best returns the record with the most up-to-date log, if any has one.
func (inv Inventory) Best() (best Record, ok bool) {
	for _, r := range inv.Records {
		if r.hasLog() && (!ok || !best.IsUpToDate(r.Head)) {
			best, ok = r, true
		}
	}
	return best, ok
}

// A Provisioner is a pure core. Its methods must be called within a turn of Loop.
type Provisioner struct {
	Loop   *loop.Loop
	Shards store.Shards // answers on Loop

	gate       gate
	takesTurns func(shard int) bool // where even the newest values are read through the gate; may be nil
}

func (p Provisioner) access(g group.Group, self group.Node) *record.Access {
	return &record.Access{Loop: p.Loop.Child(), Shards: p.Shards, Logger: slog.Default(), Group: g, Self: self, Meter: &mail.Meter{}}
}

// Inspect reads each of a group's records, and changes nothing.
func (p Provisioner) Inspect(g group.Group, done func(Inventory)) {
	inv := Inventory{Group: g, Records: make([]Record, g.Size())}
	waiting := g.Size()
	for _, n := range g.Nodes() {
		p.inspectInTurn(g, n, func(r Record) {
			inv.Records[n-1] = r
			waiting--
			switch {
			case waiting > 0:
			case inv.Stopped():
				p.findBest(inv, done)
			default:
				p.checkMemos(inv, done)
			}
		})
	}
}

// findBest finds out what a group that has stopped could go on from.
func (p Provisioner) findBest(inv Inventory, done func(Inventory)) {
	p.checkSalvage(inv, func(inv Inventory) { p.drawOnMemos(inv, done) })
}

func (p Provisioner) inspectInTurn(g group.Group, n group.Node, done func(Record)) {
	if p.takesTurns == nil || !p.takesTurns(g.Shard(n)) {
		inspectRecord(p.access(g, n), done)
		return
	}
	p.gate.enter(g.Shard(n), func(leave func()) {
		inspectRecord(p.access(g, n), func(r Record) {
			leave()
			done(r)
		})
	})
}

func inspectRecord(a *record.Access, report func(Record)) {
	done := func(r Record) {
		if r.Closed() { // what an eraser has left is no log to go on from
			r.Head = wal.Head{HardState: wal.HardState{Term: r.Term, Era: r.Era}}
			r = Record{View: r.View, Node: r.Node, Condition: Empty}
		}
		report(r)
	}
	load := func() {
		wal.Load(a, a.Self, func(r wal.Record, err error) {
			r, salvaged := salvage(r)
			done(Record{View: r.View, Node: a.Self, Condition: condition(r.View, err), salvaged: salvaged, missing: r.Missing})
		})
	}
	// A node marks its damaged log in the head, unless it has no peer to rebuild it from.
	if a.Group.Size() == 1 {
		load()
		return
	}
	wal.Peek(a, a.Self, func(v wal.View, err error) {
		if err == nil && v.Abandoned() {
			load()
			return
		}
		done(Record{View: v, Node: a.Self, Condition: condition(v, err)})
	})
}

func condition(v wal.View, err error) Condition {
	switch {
	case errors.Is(err, codec.ErrDamaged):
		return Damaged
	case err != nil:
		return Unreachable
	case v.Abandoned():
		return Damaged
	case v.Lost() && v.Last > 0:
		return Behind
	case v.Lost():
		return Empty
	}
	return Intact
}

// Create initializes the records of a new group. The caller has made
// sure, since inv was taken, that the group had not yet been allowed to run. After
// an error it starts again from Inspect.
func (p Provisioner) Create(inv Inventory, done func(error)) {
	if inv.Used() {
		// The caller's list is older than the records. The nodes will judge them.
		p.Loop.Defer(func() { done(nil) })
		return
	}
	var term uint64
	if inv.Reborn {
		term = p.date(inv) // so its indexes begin above the other's: see node/floor.go
	}
	p.initialize(inv, Record.lost, term, 0, done)
}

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

// ErrUnreachable means that nothing was written, because a shard did not answer.
var ErrUnreachable = errors.New("one of its shards does not answer")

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

var errTimeout = errors.New("the store does not confirm the write")

// claim claims a record as a worker would, and then has it written.
func (p Provisioner) claim(g group.Group, seen Record, done func(error), write func(a *record.Access, end func(error))) {
	a := p.access(g, seen.Node)
	end := func(err error) {
		a.Loop.Close()
		done(err)
	}
	a.Fenced = end
	bid := store.Bid{Partition: g.Partition(a.Self), Incarnation: seen.Incarnation + 1, Token: a.Loop.Rand().Uint64()}
	p.Shards.Claim(g.Shard(a.Self), bid, func(c store.Claim, err error) {
		switch {
		case a.Loop.Closed():
		case err != nil:
			end(err)
		case c.Boot != seen.Boot:
			end(store.ErrRestarted) // this may be another disk than the one inspected
		default:
			a.Claim = c
			write(a, end)
		}
	})
}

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
