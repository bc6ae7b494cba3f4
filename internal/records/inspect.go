package records

import (
	"errors"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Inspect reads each of a group's records, and changes nothing.
func (p Provisioner) Inspect(g group.Group, done func(Inventory)) {
	inv := Inventory{Group: g, Records: make([]Record, g.Size())}
	sideBySide(p.Loop, g.Nodes(), func(n group.Node, done func(error)) {
		p.inspectInTurn(g, n, func(r Record) {
			inv.Records[n-1] = r
			done(nil)
		})
	}, func(error) {
		if inv.Stopped() {
			done(inv)
			return
		}
		p.checkSavedTails(inv, done)
	})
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

func inspectRecord(a *record.Access, done func(Record)) {
	load := func() {
		wal.Load(a, a.Self, func(r wal.Record, err error) {
			r = salvage(r)
			done(Record{View: r.View, Node: a.Self, Condition: condition(r.View, err), missing: r.Missing})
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
	//guard:new-record-is-not-taken-for-loss false
	case v.New() && !v.Closed(): // what its node has promised is on the old shard
		return Unreachable
	case v.Abandoned():
		return Damaged
	case v.Closed() && v.Last > 0:
		return Closed
	case v.Lost() && v.Last > 0:
		return Behind
	case v.Lost(), v.Closed():
		return Empty
	}
	return Intact
}

// load reads a record whole, once its shard has room. Most are short, so it first asks for little. Any failure of that only costs the time.
func (p Provisioner) load(g group.Group, n group.Node, done func(wal.Record, error)) {
	p.gate.enterFor(g.Shard(n), 2*shortRecord, func(leave func()) {
		wal.LoadShort(p.access(g, n), n, shortRecord, func(r wal.Record, err error) {
			if leave(); err != nil {
				//guard:inspection-reads-few-records-whole-at-once insert p.gate = nil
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
