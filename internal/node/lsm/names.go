package lsm

import (
	"bytes"
	"iter"
	"sort"
)

// maxNames bounds the bytes that a tree keeps of its names. That is some 6,000 sailings.
const maxNames = 256 << 10

// names is a copy of the rows of TreeConfig.Names under one prefix, in one piece of memory. Queries walk them far more often than
// commands change them, and in the tree each is a search through cold memory. See journal/decisions/the-tail.md.
type names struct {
	prefix string
	bytes  []byte // each key, and then its value
	rows   []name
}

type name struct {
	hash            uint64
	key, value, end uint32
}

const nameOverhead = 24

func (n *names) row(i int) row {
	r := n.rows[i]
	return row{n.bytes[r.key:r.value:r.value], n.bytes[r.value:r.end:r.end]}
}

func (n *names) add(r row) {
	key := uint32(len(n.bytes))
	n.bytes = append(append(n.bytes, r.key...), r.value...)
	n.rows = append(n.rows, name{hashKey(r.key), key, key + uint32(len(r.key)), uint32(len(n.bytes))})
}

// Names is Scan for the keys of TreeConfig.Names that have a prefix, in a transaction that writes nothing meanwhile.
// A walk that has passed them all leaves a copy for the next.
func (x *Txn) Names(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		n := x.tree.names
		if n == nil || n.prefix != string(prefix) || x.Size() > 0 {
			x.scanNames(prefix, from, yield)
			return
		}
		for i := sort.Search(len(n.rows), func(i int) bool { return compareRow(n.row(i), from) >= 0 }); i < len(n.rows); i++ {
			if r := n.row(i); !x.charge(n.rows[i].hash, r) || !yield(r.key, r.value) {
				return
			}
		}
	}
}

func (x *Txn) scanNames(prefix, from []byte, yield func(key, value []byte) bool) {
	n, whole := &names{prefix: string(prefix)}, bytes.Equal(from, prefix)
	for key, value := range x.Scan(from) {
		if !bytes.HasPrefix(key, prefix) {
			break
		}
		if whole = whole && len(n.bytes)+len(key)+len(value)+len(n.rows)*nameOverhead <= maxNames/x.tree.limits.scale; whole {
			n.add(row{key, value})
		}
		if !yield(key, value) {
			return
		}
	}
	//guard:names-that-have-missed-are-not-kept !x.missed => true
	if whole && !x.missed && x.Size() == 0 {
		x.tree.names = n
	}
}

// forgetNames is shown each key that is written.
func (t *Tree) forgetNames(key []byte) {
	//guard:names-are-forgotten-when-one-is-written false
	if t.names != nil && bytes.HasPrefix(key, t.cfg.Names) {
		t.names = nil
	}
}
