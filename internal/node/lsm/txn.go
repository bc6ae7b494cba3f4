package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Txn is one try of one call. It sees its own writes, and the tree sees them
// only after Commit. Where it needs a piece that is not here, it starts the
// fetch, carries on as if the keys were absent, and counts as missed.
type Txn struct {
	Scratch []byte // for its user, until the next begins

	tree      *Tree
	hold      *Hold
	missed    bool
	writes    memtable
	retired   []string
	lingering bool // see changes
	deletions []deletion
	blocks    []span // that it has read, one each
	read      tally
	layers    [4]*memtable // see memtables
	excerpt   *excerpt     // its hold's, if it adds to that

	// These decide whether it may fetch. See objection.
	priority record.Priority
	page     bool // see BeginPage
	admitted bool
	backlog  int // bytes that others were waiting for when it began
	fetched  int // bytes that its call has asked for, in this try and earlier ones
	refusal  error

	spent   Cost
	touched map[pieceID]bool // the pieces that a page has spent
}

// A client's call is refused for one of these reasons. Their text is for that client.
var (
	ErrNoBandwidth = errors.New("there is no bandwidth to fetch what the call needs")
	ErrTooMuch     = errors.New("the call reads more than 32 MiB")
)

// Begin starts a transaction for a command that is in the log, and abandons the worker's last
// transaction. Its fetches go first, and are never refused. h may be nil.
func (t *Tree) Begin(h *Hold) *Txn { return t.begin(h, record.Recovery) }

// BeginCall is Begin for a client's call, which may be refused.
func (t *Tree) BeginCall(h *Hold) *Txn { return t.begin(h, record.Call) }

// BeginPage is BeginCall for a page of a feed, which ends itself by what it has Spent.
// It fetches as background work does, and so takes nothing of what customers are allowed.
func (t *Tree) BeginPage(h *Hold) *Txn {
	x := t.begin(h, record.Background)
	x.page = true
	return x
}

// refusable reports whether the transaction is for a call that is not in the log.
func (x *Txn) refusable() bool { return x.priority == record.Call || x.page }

func (t *Tree) begin(h *Hold, p record.Priority) *Txn {
	x := &t.cache.txn
	*x = Txn{Scratch: x.Scratch, tree: t, hold: h, writes: x.writes, blocks: x.blocks[:0], read: x.read.emptied(), priority: p, backlog: t.awaited}
	x.layers = [...]*memtable{&x.writes, &t.active.memtable, &t.frozen.memtable, nil}
	if h != nil {
		x.admitted, x.fetched, x.excerpt = h.admitted, h.fetched, h.beginTry(t)
		if h.excerpt != nil {
			x.layers[3] = &h.excerpt.memtable
		}
	}
	x.writes.reset()
	return x
}

// Missed reports whether anything that the transaction has read may be wrong.
func (x *Txn) Missed() bool { return x.missed }

// Refusal returns why the transaction was not let have something that it missed, or nil.
// No Wake is owed for that, so the call must be refused.
func (x *Txn) Refusal() error { return x.refusal }

// NewHold returns a hold for the later tries of a call that has missed without one.
// It must be released.
func (x *Txn) NewHold() *Hold {
	h, ps := &Hold{tree: x.tree, page: x.page, admitted: x.admitted}, x.tree.cache.pinsOf(x.page)
	ps.calls = append(ps.calls, h)
	return h
}

// Prefetch runs read for the fetches that it starts. Unless one of them is refused, its
// misses do not count as the transaction's.
func (x *Txn) Prefetch(read func()) {
	missed, blocks := x.missed, len(x.blocks)
	read()
	if x.refusal == nil {
		x.missed, x.blocks = missed, x.blocks[:blocks]
	}
}

// piece returns piece n of a table, or nil after starting to fetch it together with
// those that follow, up to a count.
func (x *Txn) piece(tb *table, n, count int) piece {
	t, id := x.tree, pieceID{tb.id, n}
	if n > 0 {
		x.blocks = append(x.blocks, tb.span(n, n+1))
	}
	if x.page {
		x.touch(tb, n)
	}
	if p := t.lookUp(tb, n, x.hold); p != nil {
		return p
	}
	if x.missed = true; x.sated() {
		return nil
	}
	f := t.fetches[id]
	if f == nil {
		indexOnly := n == 0 && count <= smallTable
		if err := x.objection(indexOnly); err != nil {
			x.refusal = err
			return nil
		}
		sp := t.absent(tb.span(n, n+count))
		sp.extra = x.extra(tb, count)
		f = t.fetch(sp, x.priority)
		x.fetched += f.span.size()
		if !indexOnly {
			x.admit()
		}
	}
	f.await(x.hold)
	return nil
}

// sated reports whether this try should ask for nothing more. It has then been refused, or is owed a Wake.
func (x *Txn) sated() bool {
	awaited := x.fetched
	if x.hold != nil {
		awaited = x.hold.awaited
	}
	return awaited >= maxAwaited || x.read.size > maxRead
}

// charge counts a row that a client's call reads, and reports whether it may have it. Where the row was
// found makes no difference. After a miss the machine may be reading what it never would, so that refuses nothing.
func (x *Txn) charge(hash uint64, r row) bool {
	x.spent.Rows++
	x.spent.Bytes += len(r.key) + len(r.value)
	if !x.refusable() || r.value == nil || x.read.add(hash, len(r.key)+len(r.value)) {
		return true
	}
	if !x.missed {
		x.missed, x.refusal = true, ErrTooMuch
	}
	return false
}

// eager reports whether a look-up may spend store calls to save time: a customer waits, and they are cheap.
func (x *Txn) eager() bool {
	q := x.tree.job.Queue
	return x.priority == record.Call && q != nil && q.Cheap()
}

// extra returns how many more shards than its own a fetch asks at once. A call has all its
// other waits ahead once it has its state, but a quotation overlaps them.
func (x *Txn) extra(tb *table, count int) int {
	switch {
	case !x.eager() || count > smallTable:
		return 0
	case tb.history:
		return 1
	}
	return 2
}

// objection returns why the transaction may not start a fetch, or nil if it may.
//
// A call is judged by what others were waiting for when this try began, so one that is
// alone always has bandwidth. One that has been given a block is let finish, or that
// bandwidth would be wasted, unless memory is short. Indexes get twice the room, since one of them serves many
// calls, and most need nothing more.
func (x *Txn) objection(indexOnly bool) error {
	allowance := x.tree.job.Scheduler.Allowance()
	if indexOnly {
		allowance *= 2
	}
	switch {
	case !x.refusable():
		return nil
	//guard:calls-beyond-bandwidth-are-refused allowance < 0
	case !x.admitted && x.backlog > allowance:
		return ErrNoBandwidth
	case !x.hasRoom():
		return ErrNoBandwidth
	}
	return nil
}

func (x *Txn) admit() {
	x.admitted = true
	if x.hold != nil {
		x.hold.admitted = true
	}
}

// memtables returns what the transaction reads before the tables, newest first.
func (x *Txn) memtables() []*memtable {
	if x.layers[3] == nil {
		return x.layers[:3]
	}
	return x.layers[:]
}

// smallTable is how many pieces a table may have to be fetched whole, which
// saves the round trip between its index and its block.
const smallTable = 4

// Get returns the value of a key, or nil. It holds until the key is next written.
func (x *Txn) Get(key []byte) []byte {
	hash := hashKey(key)
	if value := x.get(key, hash); x.charge(hash, row{key, value}) {
		return value
	}
	return nil
}

// Peek is Get for a row that the machine is not given, and so not charged for.
func (x *Txn) Peek(key []byte) []byte { return x.get(key, hashKey(key)) }

func (x *Txn) get(key []byte, hash uint64) []byte {
	for _, m := range x.memtables() {
		if value, ok := m.get(key, hash); ok {
			return value
		}
		if _, hidden := m.cuts.over(key); hidden {
			return nil
		}
	}
	value, sure := x.stored(key, hash)
	if sure {
		x.found(row{key, value})
	}
	return value
}

// found is told what the tables have under a key that no memtable hides.
func (x *Txn) found(r row) {
	if x.hold != nil && r.value != nil {
		x.hold.used += len(r.key) + len(r.value)
	}
	if e := x.excerpt; e != nil {
		if e.cover(string(r.key), string(r.key)+"\x00"); r.value != nil {
			e.put(r.key, r.value, false)
		}
	}
}

// stored returns the value of a key in the tables, unless it misses.
func (x *Txn) stored(key []byte, hash uint64) (value []byte, sure bool) {
	runs, filters, sure := x.tree.manifest.runs, x.tree.filters, true
	for i := len(runs) - 1; i >= 0; i-- {
		if !filters[i].mayHold(hash) {
			continue
		}
		tables := runs[i].from(key)
		if len(tables) == 0 || bytes.Compare(key, tables[0].first) < 0 || bytes.Compare(key, runs[i].floor) < 0 {
			continue
		}
		tb, count := &tables[0], 1
		if _, hidden := tb.cuts.over(key); hidden {
			continue
		}
		if tb.id.Pieces <= smallTable && tb.size < largeRow {
			count = smallTable
		}
		index, _ := x.piece(tb, 0, count).(*index)
		if index == nil {
			sure = false // but go on, to fetch the older indexes in the same round
			continue
		}
		if len(runs[i].tables) == 1 {
			filters[i] = index.filter
		}
		if !index.mayHold(hash) {
			continue
		}
		n := index.find(key)
		if n == len(index.lasts) {
			continue
		}
		missed, fetched := x.missed, x.fetched
		block, _ := x.piece(tb, 1+n, 1).(*block)
		if !missed && x.fetched > fetched && x.hold != nil {
			x.widen(tb)
		}
		if block == nil || !sure {
			return nil, false
		}
		if i, ok := block.find(key); ok {
			return block.stored(block.starts[i]).value, true
		}
	}
	return nil, sure
}

// A call fetches a table whole once so many of its tries have stopped for a block, in all and in that table.
const manyStops, tableStops = 16, 3

// widen follows a try's first miss, which was in a table. A machine that goes on
// only with the value would otherwise wait for each of the table's blocks in turn.
func (x *Txn) widen(tb *table) {
	h := x.hold
	if tb.whole().each > largeRow/2 {
		return // such blocks take longer to come than to ask for
	}
	if h.misses == nil {
		h.misses = map[state.TableID]int{}
	}
	h.stops++
	if h.misses[tb.id]++; h.misses[tb.id] < tableStops || h.stops < manyStops {
		return
	}
	delete(h.misses, tb.id)
	for n := range int(tb.id.Pieces) {
		x.piece(tb, n, readAhead)
	}
}

// Put sets the value of a key, or deletes the key if value is nil. It copies both.
func (x *Txn) Put(key, value []byte) {
	if len(key) > MaxKey || len(value) > MaxValue {
		panic(fmt.Sprintf("snapshot: a key of %d bytes with a value of %d is too large", len(key), len(value)))
	}
	x.writes.put(key, value, false)
}

// Size returns about how many bytes of memory the transaction's writes take.
func (x *Txn) Size() int { return x.writes.size }

// Writes yields each key that the transaction has written, in no fixed order, with
// its last value. That is nil for a deletion. Both hold until its next write.
func (x *Txn) Writes() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, n := range x.writes.order {
			if r := &x.writes.rows[n]; !yield(r.key, r.value) {
				return
			}
		}
	}
}

// Discard drops the transaction's writes so far.
func (x *Txn) Discard() {
	x.writes.reset()
	x.retired, x.lingering, x.deletions = nil, false, nil
}

// Retire gives up a family for good. Its rows linger until merges drop them, so
// the caller must ask Retired before it reads or writes any family.
func (x *Txn) Retire(family []byte) { x.RetireFrom(family, 0) }

// RetireFrom is Retire, but with an index no merge drops the family's rows until it is retired again with none.
// That is for Salvage to do, when it is shown that index. The rows are then overdue.
func (x *Txn) RetireFrom(family []byte, index uint64) {
	x.tree.living.put(family, nil, false)
	if index != 0 {
		x.Put(appendTombstone(nil, family), indexKey(index))
		x.lingering = true
		return
	}
	x.retired = append(x.retired, string(family))
	x.Put(appendTombstone(nil, family), []byte{})
}

// Lingers returns the index that a retired family was last given by RetireFrom.
func (x *Txn) Lingers(family []byte) uint64 {
	if index := x.Get(appendTombstone(nil, family)); len(index) == 8 {
		return binary.BigEndian.Uint64(index)
	}
	return 0
}

// Retired reports whether a family has been given up.
func (x *Txn) Retired(family []byte) bool {
	living := &x.tree.living
	if known, _ := living.get(family, hashKey(family)); known != nil {
		return false
	}
	if x.Get(appendTombstone(nil, family)) != nil {
		return true
	}
	if !x.missed {
		if len(living.rows) >= maxLiving {
			living.reset()
		}
		living.put(family, []byte{}, false)
	}
	return false
}

const maxLiving = 1024

// Commit makes the writes of a transaction that has not missed part of the tree.
func (x *Txn) Commit() {
	if x.missed {
		panic("snapshot: commit after a miss")
	}
	x.apply()
	x.countReads()
	active := x.tree.active
	active.lingering, active.midway = active.lingering || x.lingering, true
}

// Pass ends the transaction of a command that is logged but changes nothing, such as a retry. A
// replay runs it again, and fetches what it has read, so it too brings the next snapshot nearer.
// That moves only the time of a snapshot, which each leader chooses for itself.
func (x *Txn) Pass() {
	x.countReads()
	x.tree.active.passed++
}

// countReads adds the blocks that the transaction has read to those that a replay needs.
func (x *Txn) countReads() {
	active := x.tree.active
	if active.blocks == nil && len(x.blocks) > 0 {
		active.blocks = map[pieceID]bool{}
	}
	for _, sp := range x.blocks {
		if id := (pieceID{sp.table, sp.from}); !active.blocks[id] {
			active.blocks[id] = true
			active.read += sp.size()
		}
	}
	if len(x.blocks) >= replayBlocks && !active.chained {
		own := map[span]bool{}
		for _, sp := range x.blocks {
			own[sp] = true
		}
		active.chained = len(own) >= replayBlocks
	}
}

func (x *Txn) apply() {
	x.tree.active.retired = append(x.tree.active.retired, x.retired...)
	for _, d := range x.deletions {
		d.apply(&x.tree.active.memtable)
		x.tree.active.deletes = x.tree.cfg.Bulk != nil
	}
	for key, value := range x.Writes() {
		x.tree.active.put(key, value, true)
		x.tree.forgetNames(key)
	}
}
