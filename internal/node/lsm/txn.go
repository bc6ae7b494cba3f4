package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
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
	deletions []deletion
	blocks    []span // that it has read, one each

	// These decide whether it may fetch. See objection.
	priority record.Priority
	admitted bool
	backlog  int // bytes that others were waiting for when it began
	fetched  int // bytes that its call has asked for, in this try and earlier ones
	refusal  error
}

// A client's call is refused for one of these reasons. Their text is for that client.
var (
	ErrNoBandwidth = errors.New("there is no bandwidth to fetch what the call needs")
	ErrTooMuch     = errors.New("the call reads more than 32 MiB that is not in memory")
)

// maxFetched bounds what one call fetches, all of which it keeps in memory until it ends.
const maxFetched = 32 << 20

// Begin starts a transaction for a command that is in the log, and abandons the worker's last
// transaction. Its fetches go first, and are never refused. h may be nil.
func (t *Tree) Begin(h *Hold) *Txn { return t.begin(h, record.Recovery) }

// BeginCall is Begin for a client's call, which may be refused.
func (t *Tree) BeginCall(h *Hold) *Txn { return t.begin(h, record.Call) }

func (t *Tree) begin(h *Hold, p record.Priority) *Txn {
	x := &t.cache.txn
	*x = Txn{Scratch: x.Scratch, tree: t, hold: h, writes: x.writes, blocks: x.blocks[:0], priority: p, backlog: t.awaited}
	if h != nil {
		x.admitted, x.fetched = h.admitted, h.fetched
	}
	x.writes.reset()
	return x
}

// Missed reports whether anything that the transaction has read may be wrong.
func (x *Txn) Missed() bool { return x.missed }

// Refusal returns why the transaction was not let fetch a piece that it missed, or nil.
// No Wake is owed for that piece, so the call must be refused.
func (x *Txn) Refusal() error { return x.refusal }

// NewHold returns a hold for the later tries of a call that has missed without one.
// It must be released.
func (x *Txn) NewHold() *Hold {
	h, ps := &Hold{tree: x.tree, admitted: x.admitted}, &x.tree.cache.pins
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
	if p := t.lookUp(tb, n, x.hold); p != nil {
		return p
	}
	x.missed = true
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
	case x.priority != record.Call:
		return nil
	case x.fetched >= maxFetched:
		return ErrTooMuch
	//guard:calls-beyond-bandwidth-are-refused allowance < 0
	case !x.admitted && x.backlog > allowance:
		return ErrNoBandwidth
	case !x.tree.cache.pins.roomFor(x.hold, x.backlog):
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

func (x *Txn) memtables() [3]*memtable {
	return [...]*memtable{&x.writes, &x.tree.active.memtable, &x.tree.frozen.memtable}
}

// smallTable is how many pieces a table may have to be fetched whole, which
// saves the round trip between its index and its block.
const smallTable = 4

// Get returns the value of a key, or nil. It holds until the key is next written.
func (x *Txn) Get(key []byte) []byte {
	hash := hashKey(key)
	for _, m := range x.memtables() {
		if value, ok := m.get(key, hash); ok {
			return value
		}
		if _, hidden := m.cuts.over(key); hidden {
			return nil
		}
	}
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
		if tb.id.Pieces <= smallTable {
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
		block, _ := x.piece(tb, 1+n, 1).(*block)
		if block == nil || !sure {
			return nil
		}
		if i, ok := block.find(key); ok {
			return block.stored(block.starts[i]).value
		}
	}
	return nil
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
	x.retired, x.deletions = nil, nil
}

// Retire gives up a family for good. Its rows linger until merges drop them, so
// the caller must ask Retired before it reads or writes any family.
func (x *Txn) Retire(family []byte) {
	x.tree.living.put(family, nil, false)
	x.retired = append(x.retired, string(family))
	x.Put(appendTombstone(nil, family), []byte{})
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

// Scan yields the keys of from's family, and their values, starting at from.
func (x *Txn) Scan(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range x.Rows(from) {
			if value != nil && !yield(key, value) {
				return
			}
		}
	}
}

// Rows is Scan, but also yields, with no value, the deleted keys that it has to pass. Which those are
// depends on the merges so far, so they may only bound the caller's work.
func (x *Txn) Rows(from []byte) iter.Seq2[[]byte, []byte] {
	all := x.memtables()
	return x.rows(all[:], from, readAhead/2)
}

// rows walks some memtables, newest first, and the tables. At a miss it fetches so many pieces.
func (x *Txn) rows(memtables []*memtable, from []byte, ahead int) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		family := familyOf(from)
		begin, _ := past(memtables, from)
		var cs cursors
		for _, r := range slices.Backward(x.tree.manifest.runs) {
			cs = append(cs, newCursor(&r, begin, family))
		}
		src := func(tb *table, n int) piece { return x.piece(tb, n, ahead) }
		for next, ok := bytes.Clone(from), cs.load(src); ok; {
			least := leastIn(memtables, next)
			if c := cs.least(); c != nil && (least.key == nil || compareRow(c.row, least.key) < 0) {
				if to, hidden := past(memtables, c.row.key); hidden {
					ok = cs.skip(to, src)
					continue
				}
				least = c.row
			}
			if !bytes.HasPrefix(least.key, family) || !yield(least.key, least.value) {
				return
			}
			next, ok = append(append(next[:0], least.key...), 0), cs.pass(least.key, src)
		}
		cs.anticipate(src)
	}
}

// leastIn returns the newest row of the least key, from one on, that the memtables show.
func leastIn(memtables []*memtable, from []byte) (least row) {
	for i, m := range memtables {
		r, ok := m.seek(from)
		for ok {
			to, hidden := past(memtables[:i], r.key)
			if !hidden {
				break
			}
			r, ok = m.seek(to)
		}
		if ok && (least.key == nil || compareRow(r, least.key) < 0) {
			least = r
		}
	}
	return least
}

// Commit makes the writes of a transaction that has not missed part of the tree.
func (x *Txn) Commit() {
	if x.missed {
		panic("snapshot: commit after a miss")
	}
	x.apply()
	x.countReads()
	active := x.tree.active
	active.retired = append(active.retired, x.retired...)
	active.midway = true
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
}

func (x *Txn) apply() {
	for _, d := range x.deletions {
		d.apply(&x.tree.active.memtable)
		x.tree.active.deletes = x.tree.cfg.Bulk != nil
	}
	for key, value := range x.Writes() {
		x.tree.active.put(key, value, true)
	}
}
