package state

import (
	"bytes"
	"iter"

	"github.com/ferrybook/mayfly/internal/snapshot"
)

// The key space. A scope is one family, so that it can be retired as a whole,
// and the directory is another.
const (
	scopeFamily     = 's'
	directoryFamily = 'd'

	dataKey    = 'k' // then the machine's key, or in the directory a scope
	receiptKey = 'r' // then the digest of a request ID
)

var directory = append(snapshot.AppendFamily(nil, directoryFamily, ""), dataKey)

// tx is the Tx of the call in progress. A State reuses one.
type tx struct {
	txn      *snapshot.Txn
	scope    string
	index    uint64
	now      int64
	until    int64 // the earliest time that Reached has denied
	writable bool
	retiring bool

	buf    []byte // the scope's family, then the key last asked for
	family int    // its length
}

func (t *tx) begin(txn *snapshot.Txn, scope string, index uint64, now int64, writable bool) {
	buf := snapshot.AppendFamily(t.buf[:0], scopeFamily, scope)
	*t = tx{txn: txn, scope: scope, index: index, now: now, writable: writable, buf: buf, family: len(buf)}
}

func (t *tx) key(key string) []byte {
	t.buf = append(append(t.buf[:t.family], dataKey), key...)
	return t.buf
}

func (t *tx) receiptKey(id string) []byte {
	t.buf = appendDigest(append(t.buf[:t.family], receiptKey), id)
	return t.buf
}

func listingKey(scope string) []byte { return append(bytes.Clone(directory), scope...) }

func (t *tx) retired() bool { return t.txn.Retired(t.buf[:t.family]) }

// run calls the machine. After a miss the machine sees a state that never was,
// so it may well panic, and that run is thrown away like any other that missed.
func (t *tx) run(method func(Tx, []byte) []byte, input []byte) []byte {
	defer func() {
		if t.txn.Missed() {
			_ = recover()
		}
	}()
	return method(t, input)
}

// commit makes the machine's writes, and the memory of c, part of the state.
func (t *tx) commit(c Command, o Outcome) {
	if t.retiring {
		t.txn.Retire(t.buf[:t.family])
		t.txn.Put(listingKey(t.scope), nil)
	} else {
		t.txn.Put(t.receiptKey(c.ID), encodeReceipt(c, o))
	}
	t.txn.Commit()
}

func (t *tx) Scope() string { return t.scope }
func (t *tx) Index() uint64 { return t.index }
func (t *tx) Now() int64    { return t.now }

func (t *tx) Reached(at int64) bool {
	if at > t.now && (t.until == 0 || at < t.until) {
		t.until = at
	}
	return at <= t.now
}

func (t *tx) Get(key string) ([]byte, bool) {
	value := t.txn.Get(t.key(key))
	return value, value != nil
}

func (t *tx) mustWrite() {
	if !t.writable {
		panic("state: a query must not write")
	}
}

func (t *tx) put(key, value []byte) {
	if t.mustWrite(); value == nil {
		value = []byte{}
	}
	t.txn.Put(key, value)
}

func (t *tx) Put(key string, value []byte) { t.put(t.key(key), value) }
func (t *tx) List(label []byte)            { t.put(listingKey(t.scope), label) }

func (t *tx) Delete(key string) {
	t.mustWrite()
	t.txn.Put(t.key(key), nil)
}

func (t *tx) Retire() {
	t.mustWrite()
	t.retiring = true
}

func (t *tx) Scan(from string) iter.Seq2[string, []byte] {
	return t.scan(bytes.Clone(t.key(from)), t.family+1)
}

func (t *tx) Listed(from string) iter.Seq2[string, []byte] {
	return t.scan(listingKey(from), len(directory))
}

// scan yields the keys that share the first n bytes of from, without those.
func (t *tx) scan(from []byte, n int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range t.txn.Scan(from) {
			if !bytes.HasPrefix(key, from[:n]) || !yield(string(key[n:]), value) {
				return
			}
		}
	}
}
