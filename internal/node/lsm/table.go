package lsm

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A block is a stretch of a table's rows, in key order.
type block struct {
	prefix []byte // of every key, and left out of plain; see compact
	plain  []byte
	starts []uint32
}

func appendRow(w *codec.Writer, r row) {
	w.Bytes(r.key)
	w.Bool(r.value != nil)
	if r.value != nil {
		w.Bytes(r.value)
	}
}

func readRow(r *codec.Reader) row {
	key := r.Bytes()
	if !r.Bool() {
		return row{key, nil}
	}
	return row{key, r.Bytes()}
}

func decodeBlock(plain []byte) (*block, error) {
	b := &block{plain: plain, starts: make([]uint32, 0, len(plain)/64)}
	r := codec.NewReader(plain)
	for r.Len() > 0 {
		b.starts = append(b.starts, uint32(len(plain)-r.Len()))
		readRow(&r)
	}
	return b, r.Err()
}

func (b *block) weight() int { return len(b.prefix) + cap(b.plain) + 4*cap(b.starts) }

// leastPrefix is how long a common prefix must be to be worth leaving out.
const leastPrefix = 8

// compact returns the block as the cache should hold it, which is b if that gains little.
// A short row is half key, and most of that is a family's name, which its neighbours share.
func (b *block) compact() *block {
	if len(b.starts) < 2 {
		return b
	}
	first, last := b.stored(b.starts[0]).key, b.stored(b.starts[len(b.starts)-1]).key
	n := 0
	for n < min(len(first), len(last)) && first[n] == last[n] {
		n++
	}
	if n < leastPrefix {
		return b
	}
	c := &block{prefix: bytes.Clone(first[:n]), starts: make([]uint32, len(b.starts))}
	plain := make(codec.Writer, 0, len(b.plain)-n*len(b.starts))
	for i, start := range b.starts {
		r := b.stored(start)
		c.starts[i] = uint32(len(plain))
		appendRow(&plain, row{r.key[n:], r.value})
	}
	c.plain = plain
	return c
}

// stored returns a row whose key lacks the block's prefix.
func (b *block) stored(start uint32) row {
	r := codec.NewReader(b.plain[start:])
	return readRow(&r)
}

func (b *block) rowAt(start uint32) row {
	r := b.stored(start)
	if b.prefix != nil {
		r.key = slices.Concat(b.prefix, r.key)
	}
	return r
}

// find returns the place of the first row at or after key.
func (b *block) find(key []byte) (i int, found bool) {
	rest, within := bytes.CutPrefix(key, b.prefix)
	switch {
	case within:
		return slices.BinarySearchFunc(b.starts, rest, func(start uint32, rest []byte) int {
			return compareRow(b.stored(start), rest)
		})
	case bytes.Compare(key, b.prefix) < 0:
		return 0, false
	}
	return len(b.starts), false
}

// An index says where in a table a key would be, and whether it may be there.
type index struct {
	lasts  [][]byte // each block's last key
	shares []share  // of the large families, in order
	small  int      // the mean share of the others, which only the filter knows
	// filter errs once in 65,536. A new request ID is tested against a table
	// of every run, and must still hardly ever cost a read.
	filter filter
}

// A share is how many plain bytes of a table a family takes.
type share struct {
	family []byte
	size   int
}

// hashKey is XXH64 with the seed 0. Stored filters depend on it.
func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

func (x *index) mayHold(hash uint64) bool { return x.filter.mayHold(hash) }

// share returns about how many plain bytes a family takes. Zero means none at all.
func (x *index) share(family []byte) int {
	i, ok := slices.BinarySearchFunc(x.shares, family, func(s share, family []byte) int {
		return bytes.Compare(s.family, family)
	})
	switch {
	case ok:
		return x.shares[i].size
	case x.mayHold(hashKey(family)):
		return x.small
	}
	return 0
}

// find returns the first block that ends at or after key.
func (x *index) find(key []byte) int {
	i, _ := slices.BinarySearchFunc(x.lasts, key, bytes.Compare)
	return i
}

// packLasts copies the last keys into one object, which is less for the collector to mark.
func (x *index) packLasts() {
	all := slices.Concat(x.lasts...)
	for i, last := range x.lasts {
		x.lasts[i], all = all[:len(last):len(last)], all[len(last):]
	}
}

func (x *index) weight() int {
	return 128 + 80*len(x.lasts) + 64*len(x.shares) + 2*len(x.filter.cells)
}

func (x *index) encode() []byte {
	w := make(codec.Writer, 0, x.weight())
	for _, last := range x.lasts {
		w.Bytes(last)
	}
	w.Uint(uint64(x.small))
	w.Uint(uint64(len(x.shares)))
	for _, s := range x.shares {
		w.Bytes(s.family)
		w.Uint(uint64(s.size))
	}
	x.filter.encode(&w)
	return w
}

func decodeIndex(plain []byte, blocks int) (*index, error) {
	r := codec.NewReader(plain)
	x := &index{lasts: make([][]byte, blocks)}
	for i := range x.lasts {
		x.lasts[i] = r.Bytes()
	}
	x.packLasts()
	x.small = int(uint32(r.Uint()))
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		x.shares = append(x.shares, share{bytes.Clone(r.Bytes()), int(uint32(r.Uint()))})
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	var err error
	x.filter, err = decodeFilter(plain[len(plain)-r.Len():])
	return x, err
}

// A builder makes one table from rows that are added in key order.
type builder struct {
	limits   limits
	filtered bool // the table is of state; the history needs no filter or shares

	first, last []byte
	size        int
	index       index
	hashes      []uint64
	compressed  [][]byte
	blocks      []*block // nil where no row was warm

	family                   share // the open one
	largest                  int   // the largest share so far
	smallFamilies, smallSize int

	plain  codec.Writer // the open block
	starts []uint32
	warm   bool
}

// largeRow is the size from which a value has a block of its own, so that its neighbours are read without it.
const largeRow = 64 << 10

// add appends a row. A block with a warm row is kept for the cache.
func (b *builder) add(r row, warm bool) {
	if b.filtered && len(r.value) >= largeRow {
		b.endBlock()
	}
	if b.plain == nil {
		b.plain = make(codec.Writer, 0, b.limits.block+b.limits.block/8)
	}
	start := len(b.plain)
	appendRow(&b.plain, r)
	size := len(b.plain) - start
	if b.size == 0 {
		b.first = bytes.Clone(r.key)
	}
	b.last, b.size, b.warm = r.key, b.size+size, b.warm || warm
	b.starts = append(b.starts, uint32(start))
	if b.filtered {
		b.hashes = append(b.hashes, hashKey(r.key))
		b.count(r.key, size)
	}
	if len(b.plain) >= b.limits.block {
		b.endBlock()
	}
}

func (b *builder) count(key []byte, size int) {
	if family := familyOf(key); !bytes.Equal(family, b.family.family) {
		b.endFamily()
		b.family.family = family
	}
	b.family.size += size
}

// endFamily lists the open family in the index if it is large, so that an index is
// small however many families its table has. A bare family is no row's key, and can
// stand for the family in the filter.
func (b *builder) endFamily() {
	f := b.family
	b.family = share{}
	switch {
	case f.size == 0:
	case f.size >= b.limits.block/2:
		b.index.shares = append(b.index.shares, share{bytes.Clone(f.family), f.size})
	default:
		b.hashes = append(b.hashes, hashKey(f.family))
		b.smallFamilies++
		b.smallSize += f.size
		b.index.small = b.smallSize / b.smallFamilies
	}
	if !bytes.Equal(f.family, tombstones) {
		b.largest = max(b.largest, f.size)
	}
}

func (b *builder) endBlock() {
	if len(b.plain) == 0 {
		return
	}
	var kept *block
	if b.warm {
		kept = (&block{plain: bytes.Clone(b.plain), starts: slices.Clone(b.starts)}).compact()
	}
	b.blocks = append(b.blocks, kept)
	b.compressed = append(b.compressed, compress(b.plain))
	b.index.lasts = append(b.index.lasts, bytes.Clone(b.last))
	b.plain, b.starts, b.warm = b.plain[:0], b.starts[:0], false
}

func (b *builder) empty() bool { return b.size == 0 }

func (b *builder) full() bool {
	return len(b.plain) == 0 && (b.size >= b.limits.table || len(b.hashes) >= tableKeys)
}

// A draft is a table that has been built and not yet stored.
type draft struct {
	table
	parcel parcel
	index  *index
	blocks []*block
}

// finish ends the table and has the shelf name it.
func (b *builder) finish(s *Shelf) *draft { return b.finishAs(s.name) }

func (b *builder) finishAs(name func(pieces int) state.TableID) *draft {
	b.endFamily()
	b.endBlock()
	x := b.index
	last := x.lasts[len(x.lasts)-1]
	x.packLasts()
	if b.filtered {
		x.filter = newFilter(b.hashes)
	}
	id := name(1 + len(b.blocks))
	return &draft{
		table:  table{id: id, first: b.first, last: last, size: b.size, largest: b.largest},
		parcel: pack(id, slices.Insert(b.compressed, 0, compress(x.encode()))),
		index:  &x,
		blocks: b.blocks,
	}
}
