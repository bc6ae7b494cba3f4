package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A node's record moves to another shard in four steps. Its group keeps its crew. See docs/internals/moves.md.
//
//  1. [Client.BeginMove] lists the coming record. A keeper gives that the group's tables. The group knows nothing
//     of it, so [Client.CancelMove] can still call it off.
//  2. [Client.SwitchMove] puts it in the old record's place. There is no way back but another move.
//  3. [Client.FinishMove] notes that it has rejoined.
//  4. A keeper erases the old record, and calls [Client.Forget].
//
// Each step names the record that it is meant for, so a step that is late or repeated does nothing.

// A Leftover is a record that a move has left behind, or that was to be a node's and never will.
type Leftover struct {
	Group group.ID `json:"group,string"` // the route's, or a predecessor's
	group.Record
}

// maxLeftovers bounds an entry's size. Beyond it the oldest is forgotten, whose shard has been silent for so many moves.
const maxLeftovers = 64

// The refusals of BeginMove, besides ErrChanged. Nothing has changed after any of them.
var (
	ErrOnlyCopy  = errors.New("a route of one node has no other copy to rebuild its record from")
	ErrMoving    = errors.New("another of the route's records is being moved")
	ErrSameShard = errors.New("the route already has a record on that shard")
)

// Moving reports whether a move has begun, and has been neither finished nor cancelled.
func (e Entry) Moving() bool { return e.Stage == Live && (e.Coming.Node != 0 || e.Joining != 0) }

// PartitionOf returns the name of a leftover's partition.
func (e Entry) PartitionOf(l Leftover) string {
	g := e.With(l.Record)
	g.ID = l.Group
	return g.Partition(l.Node)
}

// Silenced reports whether the group can answer no more, once the records of some nodes are closed. One that
// has yet to rejoin does not count until the record that it replaces is erased, since that may still complete a majority.
func (e Entry) Silenced(closed []group.Node) bool {
	count, isOld := len(closed), func(l Leftover) bool { return l.Group == e.ID && l.Node == e.Joining }
	//guard:closing-new-record-does-not-silence-old-one slices.Contains(closed, e.Joining) => false
	if slices.Contains(closed, e.Joining) && slices.ContainsFunc(e.Leftovers, isOld) {
		count--
	}
	return count >= e.Quorum()
}

// Before returns the group as it was before an unfinished move, with each of the old records that the new one may yet need.
func (e Entry) Before() (earlier []group.Group) {
	for _, l := range e.Leftovers {
		if e.Stage == Live && e.mayInherit(l) {
			earlier = append(earlier, e.With(l.Record))
		}
	}
	return earlier
}

// Follow returns the entry in a later placement, as if the last move to that were unfinished. It is for a founding.
func (e Entry) Follow(p *group.Placement) Entry {
	if e.Leftovers = slices.Clone(e.Leftovers); !slices.Contains(p[:], e.Coming) {
		e.cancelMove()
	}
	for _, r := range p[:e.Size()] {
		if r != e.Record(r.Node) {
			e.leave(e.Record(r.Node))
		}
		if r.Born == p.Generation() {
			e.Joining = r.Node
		}
	}
	e.Group, e.Coming, e.Planned, e.Rejoined = e.In(p), group.Record{}, max(e.Planned, p.Generation()), 0
	return e
}

// leave lists a record as left over.
func (e *Entry) leave(r group.Record) {
	e.Leftovers = append(e.Leftovers[max(len(e.Leftovers)+1-maxLeftovers, 0):], Leftover{e.ID, r})
}

// cancelMove gives up the coming record, if there is one.
func (e *Entry) cancelMove() {
	if e.Coming.Node != 0 {
		e.leave(e.Coming)
		e.Coming = group.Record{}
	}
}

// Own returns the catalog's entry for its own group, as far as the client knows it. It is in no list of entries, and
// its records move like any others. Those that they leave behind are listed only until the move ends, and never erased, since they point forward.
func (c *Client) Own() Entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.own(c.list)
}

func (c *Client) own(l *merger) Entry {
	if e := l.numbered(group.Catalog.Number); e.ID == c.group.ID && e.Generation() >= c.group.Generation() {
		return e
	}
	return Entry{Group: c.group, Stage: Live}
}

// A Move asks for the record of one of an entry's nodes to be on another shard.
type Move struct {
	Entry Entry
	Node  group.Node
	Shard int
}

// BeginMove lists a new record for each move, as its entry's Coming. It returns the first refusal, and begins the rest all the same.
// That is ErrChanged if the group is not live, or a move has begun since its entry was read. While a node is Joining, only that node can move again.
func (c *Client) BeginMove(ctx context.Context, moves ...Move) error {
	return takeMoves(ctx, c, opBeginMove, moves, func(m Move) moveStep {
		return m.Entry.step(group.Record{Node: m.Node, Shard: m.Shard, Born: m.Entry.Planned})
	})
}

// CancelMove makes a leftover of each entry's Coming, unless that has been switched to.
func (c *Client) CancelMove(ctx context.Context, entries ...Entry) error {
	return takeMoves(ctx, c, opCancelMove, entries, func(e Entry) moveStep { return e.step(e.Coming) })
}

// SwitchMove makes each entry's Coming its node's record, unless it has been cancelled, as it is if its shard is being drained.
// The caller has had it prepared: see package provision.
func (c *Client) SwitchMove(ctx context.Context, entries ...Entry) error {
	return takeMoves(ctx, c, opSwitchFrom, entries, func(e Entry) moveStep { return e.step(e.Coming) })
}

// FinishMove ends the move of each entry's Joining. The caller has seen that its new record has rejoined.
func (c *Client) FinishMove(ctx context.Context, entries ...Entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Joining == 0 })
	return takeMoves(ctx, c, opFinishMove, entries, func(e Entry) moveStep { return e.step(e.Record(e.Joining)) })
}

// Forget takes the Leftovers that the given entries name off the catalog's. The caller has erased those, or their shards are gone for good.
func (c *Client) Forget(ctx context.Context, entries ...Entry) error {
	var steps []moveStep
	for _, e := range entries {
		for _, l := range e.Leftovers {
			steps = append(steps, moveStep{e.Number, l.Group, l.Record})
		}
	}
	return takeMoves(ctx, c, opForget, steps, func(s moveStep) moveStep { return s })
}

// A moveStep is one group's part in a command about moves.
type moveStep struct {
	number group.Number
	id     group.ID
	record group.Record
}

func (s moveStep) write(w *codec.Writer) {
	w.Uint(uint64(s.number))
	w.Fixed(uint64(s.id))
	s.record.Encode(w)
}

func (e Entry) step(r group.Record) moveStep { return moveStep{e.Number, e.ID, r} }

// takeMoves sends as many commands as it takes to hold a step for each item.
func takeMoves[T any](ctx context.Context, c *Client, op op, items []T, step func(T) moveStep) (first error) {
	for batch := range slices.Chunk(items, movesAtOnce) {
		w := codec.Writer{byte(op)}
		for _, item := range batch {
			step(item).write(&w)
		}
		first = cmp.Or(first, c.write(ctx, w), c.Refresh(ctx))
	}
	return first
}

// takeMoves is the machine's side of the function.
func (c change) takeMoves(command []byte) (first error) {
	for r := codec.NewReader(command[1:]); r.Len() > 0; {
		s := moveStep{group.Number(r.Uint()), readID(&r), group.DecodeRecord(&r)}
		if r.Err() != nil {
			return r.Err()
		}
		first = cmp.Or(first, c.move(op(command[0]), s.number, s.id, s.record))
	}
	return first
}

func (c change) move(kind op, number group.Number, id group.ID, record group.Record) error {
	listed, err := c.stored(number)
	if err != nil {
		return err
	}
	e := listed
	if number == group.Catalog.Number && e.ID == 0 {
		e = Entry{Group: group.Catalog, Stage: Live}
		e.ID, e.Version = id, uint32(c.tx.Version())
	}
	live, switches := e.ID == id && e.Stage == Live && e.Has(record.Node), kind == opSwitchMove || kind == opSwitchFrom
	switch left := (Leftover{id, record}); {
	case kind == opBeginMove && !live:
		return ErrChanged
	case kind == opBeginMove:
		if err := c.beginMove(&e, record); err != nil {
			return err
		}
	case live && e.Coming == record && (kind == opCancelMove || switches && slices.Contains(closedShards(c.tx), record.Shard)):
		e.cancelMove()
	//guard:cancelled-move-is-not-switched-to e.Coming == record => e.Record(record.Node) != record
	case switches && live && e.Coming == record:
		//guard:overtaken-move-keeps-its-old-record-needed e.Joining == 0 => true
		if kind == opSwitchFrom && e.Joining == 0 {
			e.Rejoined = e.Record(record.Node).Born
		}
		e.leave(e.Record(record.Node))
		e.Group, e.Coming, e.Joining = e.With(record), group.Record{}, record.Node
		c.followMove(e)
	case kind == opFinishMove && live && e.Joining == record.Node && e.Record(record.Node) == record:
		//guard:catalogs-old-records-are-never-erased e.IsCatalog() => false
		if e.Joining, e.Rejoined = 0, 0; e.IsCatalog() {
			e.Leftovers = nil
		}
	case kind == opForget && slices.Contains(e.forgettable(), left):
		e.Leftovers = slices.DeleteFunc(e.Leftovers, func(l Leftover) bool { return l == left })
	default:
		return nil
	}
	c.replace(listed, e)
	return nil
}

// beginMove takes the wanted record, whose Born is the Planned that its sender knew.
func (c change) beginMove(e *Entry, wanted group.Record) error {
	switch {
	//guard:route-of-one-node-is-not-moved false
	case e.Size() == 1:
		return ErrOnlyCopy
	case wanted.Born != e.Planned:
		return ErrChanged
	//guard:one-record-of-group-moves-at-a-time e.Joining != 0 => false
	case e.Coming.Node != 0, e.Joining != 0 && e.Joining != wanted.Node:
		return ErrMoving
	case slices.Contains(e.Shards, wanted.Shard):
		return ErrSameShard
	case slices.Contains(closedShards(c.tx), wanted.Shard):
		return ErrClosed
	}
	// Restored disks may have records of moves that the restored list has not heard of. The founding's date is above those.
	//guard:restored-cluster-uses-no-generation-again state.TimeAbove(c.floor) => state.TimeAbove(0)
	e.Planned = max(e.Planned+1, group.Generation(state.TimeAbove(c.floor)))
	wanted.Born = e.Planned
	e.Coming = wanted
	return nil
}

// followMove has a crew's new groups placed as the one that has moved last.
func (c change) followMove(e Entry) {
	stored, _ := c.tx.Get(rosterKey(e.place()))
	if r, err := decodeRoster(stored); err == nil {
		r.shards = e.Shards
		c.tx.Put(rosterKey(r.crew), r.encode())
	}
}

// hasRejoined is set in the stored Joining if Rejoined follows.
const hasRejoined = 0x80

// writeMoves ends the stored form of an entry that has had a move.
func (e Entry) writeMoves(w *codec.Writer) {
	w.Uint(uint64(e.Planned))
	e.Coming.Encode(w)
	if e.Rejoined == 0 {
		w.Byte(byte(e.Joining))
	} else {
		w.Byte(byte(e.Joining) | hasRejoined)
		w.Uint(uint64(e.Rejoined))
	}
	writeBorn(w, e.Group)
	for _, p := range e.Predecessors {
		writeBorn(w, p.Group)
	}
	w.Uint(uint64(len(e.Leftovers)))
	for _, l := range e.Leftovers {
		w.Fixed(uint64(l.Group))
		l.Encode(w)
	}
}

func (e *Entry) readMoves(r *codec.Reader) {
	e.Planned, e.Coming, e.Joining = group.Generation(r.Uint()), group.DecodeRecord(r), group.Node(r.Byte())
	if e.Joining&hasRejoined != 0 {
		e.Joining, e.Rejoined = e.Joining&^hasRejoined, group.Generation(r.Uint())
	}
	readBorn(r, &e.Group)
	for i := range e.Predecessors {
		readBorn(r, &e.Predecessors[i].Group)
	}
	for range r.Count() {
		e.Leftovers = append(e.Leftovers, Leftover{readID(r), group.DecodeRecord(r)})
	}
	if int(max(e.Coming.Node, e.Joining)) > e.Size() || slices.ContainsFunc(e.Leftovers, func(l Leftover) bool { return !e.Has(l.Node) }) {
		r.Fail()
	}
}

func writeBorn(w *codec.Writer, g group.Group) {
	for _, born := range g.Born {
		w.Uint(uint64(born))
	}
}

func readBorn(r *codec.Reader, g *group.Group) {
	for i := range g.Born {
		g.Born[i] = group.Generation(r.Uint())
	}
}
