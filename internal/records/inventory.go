package records

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A Condition is what one read has shown of a record.
type Condition string

const (
	Intact      Condition = "intact" // though it may have been rolled back unseen
	Empty       Condition = "empty"
	Behind      Condition = "behind" // it has a log, and has had a later one on another disk
	Closed      Condition = "closed" // it has a log, but its group has ended, and no node can claim it
	Damaged     Condition = "damaged"
	Unreachable Condition = "unreachable"
)

// A Record is one node's part of an Inventory.
type Record struct {
	wal.View
	Node      group.Node
	Condition Condition

	missing state.TableID // see wal.Record

	// Only a survey sets these.
	unusable   bool   // its log or its snapshot does not read back
	remembered bool   // saved tails make its log the best, and View ends where they do
	partial    bool   // what is left before its damage is the best log, and View is that
	digest     uint64 // of its log, if that is the best
}

// Remembered reports whether the end of the record's log is from saved tails.
func (r Record) Remembered() bool { return r.remembered }

// Partial reports whether the record's log is only what comes before some damage.
func (r Record) Partial() bool { return r.partial }

func (r Record) intact() bool { return r.Condition == Intact }

func (r Record) hasLog() bool {
	return !r.unusable && (r.Condition == Intact || r.Condition == Behind || r.Condition == Closed) || r.remembered || r.partial
}

// An Inventory describes each record of a group.
type Inventory struct {
	Group   group.Group
	Records []Record // in order of node
	// Bytes is at most how much a copy of the best log takes, with its snapshot. Only a survey sets it.
	Bytes int64
	// From and Source tell Create which log of which predecessor a successor begins with.
	From   group.Group
	Source group.Source
	// Earlier has the records that From had before its moves: see [Remains].
	Earlier []group.Record
	// Better, unless nil, is a survey of the group with an earlier record, which gives it a better log.
	Better *Inventory

	gap bool // a saved tail has shown that the intact records lack what may be committed, and cannot be given it

	forked bool // see NoteFork

	unsearched bool // the group has stopped, and a record became unreachable as its saved tails were read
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

func (inv Inventory) lost() int { return inv.Count(Empty, Behind, Closed, Damaged) }

// NoteLostSnapshot takes a node's word that the snapshot is damaged, which the head of a
// record does not show. It counts only while that incarnation still has the record.
func (inv Inventory) NoteLostSnapshot(n group.Node, by store.Incarnation) {
	if r := &inv.Records[n-1]; r.Condition == Intact && r.Incarnation == by {
		r.Condition = Damaged
	}
}

// NoteFork takes a node's word that it cannot tell which of two logs is committed, which the heads of
// the records do not show. It counts only while that incarnation has yet to rejoin.
func (inv *Inventory) NoteFork(n group.Node, by store.Incarnation) {
	if r := inv.Records[n-1]; r.Incarnation == by && !r.Trusted() {
		inv.forked = true
	}
}

// Stopped reports whether so much is lost that the group waits for its disks.
func (inv Inventory) Stopped() bool {
	return inv.gap || inv.forked || inv.unsearched || inv.lost() >= inv.Group.Quorum()
}

// Sound reports whether the group is seen to need no record but its present ones.
func (inv Inventory) Sound() bool { return !inv.Stopped() && inv.Count(Intact) >= inv.Group.Quorum() }

// Used reports whether some record shows that the group has run. It is then not
// new, whatever else says so.
func (inv Inventory) Used() bool {
	return slices.ContainsFunc(inv.Records, func(r Record) bool {
		return r.Condition == Damaged || r.Last > inv.Source.Last || r.Condition == Intact && r.Term > 0 && r.Joined != wal.Provisioned
	})
}

// Term returns the highest term in any record.
func (inv Inventory) Term() (term uint64) {
	for _, r := range inv.Records {
		term = max(term, r.Term)
	}
	return term
}

// Covers reports whether a majority of the records are intact, and the snapshot of each
// intact one reaches a log index.
func (inv Inventory) Covers(logIndex uint64) bool {
	isBehind := func(r Record) bool { return r.Condition == Intact && r.Root.LogIndex < logIndex }
	return inv.Count(Intact) >= inv.Group.Quorum() && !slices.ContainsFunc(inv.Records, isBehind)
}

// Best returns the record with the most up-to-date log, if any has one. Only a survey looks beyond the heads.
func (inv Inventory) Best() (best Record, ok bool) {
	for _, r := range inv.Records {
		if r.hasLog() && (!ok || !best.IsUpToDate(r.Head)) {
			best, ok = r, true
		}
	}
	return best, ok
}
