package records

import (
	"errors"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// ErrSpoilt means that a coming record can no longer be prepared. Its move is to be cancelled, which does nothing if it has been switched to.
var ErrSpoilt = errors.New("the new record has been claimed, closed or damaged")

const (
	// A group goes on while its tables are copied. So they are copied again, until a round moves at most closeEnough bytes.
	closeEnough = 4 << 20
	maxRounds   = 5
)

// Prepare readies a group's coming record, and gives done the bytes that it has written. The record gets the group's
// tables, so that its node has little left to copy. It also gets a mark that names the record which it replaces,
// without which it would count as a loss. Any number of keepers may do this, and what an earlier call has copied counts.
//
// boot is that of the record's shard. The caller has read it, and has had the catalog's word since that the record is
// still coming. So a caller that is held up puts no mark on a disk that has lost the record after it rejoined.
func (p Provisioner) Prepare(g group.Group, coming group.Record, boot store.Boot, done func(bytes int64, err error)) {
	var written *uint64
	p.bid(g.With(coming), Record{Node: coming.Node, View: wal.View{Boot: boot}}, store.Bid{Incarnation: sharedIncarnation}, func(err error) {
		if errors.Is(err, store.ErrFenced) {
			err = ErrSpoilt
		}
		if written == nil {
			written = new(uint64)
		}
		done(int64(*written), err)
	}, func(a *record.Access, end func(error)) {
		a.Scheduler, written = p.Pace, &a.Meter.BytesWritten
		p.copyTables(a, g, maxRounds, func(err error) {
			if err != nil {
				end(err)
				return
			}
			mark(a, g.Record(coming.Node), end)
		})
	})
}

func (p Provisioner) copyTables(a *record.Access, g group.Group, rounds int, done func(error)) {
	p.newestSnapshot(g, func(best Record) {
		if best.Node == 0 {
			done(ErrUnreachable)
			return
		}
		before := a.Meter.BytesWritten
		c := creation{inv: Inventory{From: g, Source: group.Source{Node: best.Node}}, log: wal.Record{View: best.View}}
		c.copySnapshot(a, func(err error) {
			if rounds > 1 && (errors.Is(err, ErrSourceGone) || err == nil && a.Meter.BytesWritten-before > closeEnough) {
				p.copyTables(a, g, rounds-1, done)
				return
			}
			done(err)
		})
	})
}

// newestSnapshot finds the record with the newest, of the first majority that are intact. Its Node is 0 if none is.
func (p Provisioner) newestSnapshot(g group.Group, done func(Record)) {
	var best Record
	a, intact, waiting := p.access(g, 0), 0, g.Size()
	for _, n := range g.Nodes() {
		wal.Peek(a, n, func(v wal.View, err error) {
			if condition(v, err) == Intact {
				if intact++; best.Node == 0 || v.Root.LogIndex > best.Root.LogIndex {
					best = Record{View: v, Node: n}
				}
			}
			if waiting--; waiting == 0 || intact == g.Quorum() {
				a.Loop.Close()
				done(best)
			}
		})
	}
}

// mark writes a new record's first value. Under one boot, every keeper writes the same bytes.
func mark(a *record.Access, old group.Record, end func(error)) {
	wal.Peek(a, a.Self, func(v wal.View, err error) {
		switch {
		case errors.Is(err, codec.ErrDamaged), !v.New() && v.Head != (wal.Head{}):
			end(ErrSpoilt)
		case err != nil, v.New() && v.Replaces.Since == a.Claim.Boot:
			end(err)
		default:
			wal.Open(a, wal.Record{}, func() { end(nil) }).Replace(old, a.Group.Placement())
			a.Loop.After(store.Timeout, func() { end(errTimeout) })
		}
	})
}

// HasJoined finds out whether a node's record has rejoined since it was made, and has not been lost since.
func (p Provisioner) HasJoined(g group.Group, n group.Node, done func(bool, error)) {
	a := p.access(g, n)
	wal.PeekHardState(a, n, func(v wal.View, err error) {
		a.Loop.Close()
		done(err == nil && v.Joined > wal.Provisioned, err)
	})
}

// Awaited returns the record that a new one has yet to inherit from, given its newest value. For any other it is nil.
func Awaited(partition string, newest store.Item) *group.Record {
	head, _ := wal.DecodeHead(partition, newest)
	return head.Awaits()
}

// Latest returns the latest placement that the records show, or nil if that is their group's first.
// A record that has only been prepared shows none, since its move may never have been switched to.
func (inv Inventory) Latest() (latest *group.Placement) {
	for _, r := range inv.Records {
		if r.Term > 0 && r.Generation() > latest.Generation() {
			latest = r.Placement
		}
	}
	return latest
}

// withOldRecords gives done a group in which each new record has given way to the one that still has its node's promises.
func (p Provisioner) withOldRecords(g group.Group, done func(group.Group, error)) {
	a, earlier := p.access(g, 0), g
	sideBySide(p.Loop, g.Nodes(), func(n group.Node, done func(error)) {
		if g.Record(n).Born == 0 {
			done(nil)
			return
		}
		wal.PeekHardState(a, n, func(v wal.View, err error) {
			//guard:successor-draws-on-old-record-of-unfinished-move false
			if v.New() {
				earlier = earlier.With(v.Replaces.Record)
			}
			if !isUnanswered(err) {
				err = nil
			}
			done(err)
		})
	}, func(err error) {
		if a.Loop.Close(); err != nil || earlier.Born == g.Born {
			done(g, err)
			return
		}
		p.withOldRecords(earlier, done)
	})
}
