package rsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The key space. A scope is two families, which are retired together: its data, and its
// archive. Nearly every look into an archive is for a new ID, and ends at a filter. Kept
// apart, the data fills a third as many blocks, and only those need be in memory. The
// directory is one more family, and so are the queue of timers, the receipts that expire, the starts of leases, the outbox and the peers.
const (
	scopeFamily     = 's'
	archiveFamily   = 'a'
	directoryFamily = 'd'
	queueFamily     = 't'
	expiringFamily  = 'e'
	startFamily     = 'l'
	outboxFamily    = 'o'
	peerFamily      = 'p'

	dataKey    = 'k' // then the machine's key, or in the directory a scope
	receiptKey = 'r' // in an archive, and then the digest of a request ID
	keptKey    = 'c' // in an archive, and then the index of a command that the history has given up
	timerKey   = 't' // in an archive, and then a timer's name
	replyKey   = 'y' // in an archive, and then a LetterID
	owedKey    = 'o' // beside a scope's data
	alarmKey   = 'a' // likewise
)

// archived reports whether a key is in some scope's archive, or is a receipt that expires.
func archived(key []byte) bool {
	kind := lsm.KindOf(key)
	return kind == archiveFamily || kind == expiringFamily
}

// owner returns the family of the scope that has a timer in the queue, a full receipt that expires, a letter, a peer, or text in the directory.
func owner(key, value []byte) []byte {
	var scope string
	var named bool
	switch kind := lsm.KindOf(key); {
	case kind == queueFamily:
		scope, named = queued(key).Scope, true
	case kind == expiringFamily:
		scope, _, named = cutScope(value)
	case kind == peerFamily:
		scope, named = scopeOfPeer(key), true
	case len(value) == 0: // a deletion must stay, to hide the older rows
	case kind == outboxFamily:
		scope = decodeLetter(key, value).Scope
		named = scope != ""
	case bytes.Equal(key, lastTrimmedKey):
		n := decodeNote(0, value[8:])
		scope, named = string(n.scope), n.id.String() != ""
	default:
		scope, named = strings.CutPrefix(string(key), string(directory))
	}
	if !named {
		return nil
	}
	return lsm.AppendFamily(nil, scopeFamily, scope)
}

var (
	wholeDirectory = slices.Clip(lsm.AppendFamily(nil, directoryFamily, ""))
	directory      = append(wholeDirectory, dataKey)
)

// These two are after the directory's scopes, where no machine looks.

// divergedKey is set for each index of an entry whose divergence has been accepted.
func divergedKey(index uint64) []byte {
	//guard:accepted-divergence-excuses-no-other-entry index => 0
	return binary.BigEndian.AppendUint64(append(wholeDirectory, dataKey+1), index)
}

// lastTrimmedKey holds the index and the name of a decision that was the history's last when it was given up.
var lastTrimmedKey = append(wholeDirectory, dataKey+2)

// tx is the Tx of the call in progress. One is used again and again: see Shared.
//
// All bytes are copied on their way to and from the machine, so that it shares no memory
// with the log or the state. It may change what it is given, and reuse what it has put.
type tx struct {
	txn      *lsm.Txn
	scope    string
	id       string // of a command
	index    uint64
	now      int64
	version  uint32
	until    int64 // the earliest time that Reached has denied
	timeline state.Timeline
	writable bool
	retiring bool
	//guard:refusals-are-remembered insert wrote bool
	keeping  bool
	cutting  bool
	earliest int64  // for which it has queued a timer, or 0
	fired    []byte // the command of the timer that it runs
	quote    uint64
	breached state.Limit  // the first that the machine broke
	panicked *state.Panic // if the machine did

	correspondence

	notesStarts bool     // see deadline.go
	tested      []int64  // the leases that it has asked Deadline about, and that a leap has put off
	movedTimer  bool     // as only an entry with notesStarts does
	begun       [][]byte // the keys of the notes that it is to make
	ages        ages

	buf        []byte                      // the scope's family, then the key last asked for
	family     int                         // its length
	archiveBuf []byte                      // the key last asked for in its archive
	receipt    [binary.MaxVarintLen64]byte // room for the command's
	chunks     memory.Chunks               // for what is soon garbage
}

// begin starts a call that sees the index, time and version in p.
func (t *tx) begin(txn *lsm.Txn, scope string, p lsm.Progress, writable bool) {
	buf := lsm.AppendFamily(t.buf[:0], scopeFamily, scope)
	*t = tx{
		txn: txn, scope: scope, index: p.Index, now: p.At, version: p.Version, timeline: p.Timeline,
		writable: writable, buf: buf, family: len(buf), archiveBuf: t.archiveBuf, chunks: t.chunks,
		correspondence: correspondence{outbox: p.Outbox},
	}
}

// room returns an empty slice for so many bytes, which are soon garbage.
func (t *tx) room(size int) []byte { return t.chunks.Take(size, 32<<10) }

// clone is bytes.Clone for such bytes.
func (t *tx) clone(b []byte) []byte {
	if len(b) == 0 {
		return bytes.Clone(b)
	}
	return append(t.room(len(b)), b...)
}

func (t *tx) key(key string) []byte {
	t.buf = append(append(t.buf[:t.family], dataKey), key...)
	return t.buf
}

func (t *tx) archive() []byte { return lsm.AppendFamily(t.archiveBuf[:0], archiveFamily, t.scope) }

func (t *tx) receiptKey(id string, expires int64) []byte {
	if expires != 0 {
		return t.expiringKey(id, expires)
	}
	t.archiveBuf = appendDigest(append(t.archive(), receiptKey), id)
	return t.archiveBuf
}

func (t *tx) keptKey(index uint64) []byte {
	t.archiveBuf = binary.BigEndian.AppendUint64(append(t.archive(), keptKey), index)
	return t.archiveBuf
}

func listingKey(scope string) []byte { return append(bytes.Clone(directory), scope...) }

func (t *tx) retired() bool { return t.txn.Retired(t.buf[:t.family]) }

// lingers returns the index at which the scope was retired if its rows are still there for a feed to read, and otherwise 0.
func (t *tx) lingers() uint64 { return t.txn.Lingers(t.buf[:t.family]) }

// retire gives up the scope's families. With an index, their rows stay until that is salvaged.
func (t *tx) retire(lingerFrom uint64) {
	t.txn.RetireFrom(t.buf[:t.family], lingerFrom)
	t.txn.RetireFrom(t.archive(), lingerFrom)
}

// outcome returns an outcome at the call's index and time.
func (t *tx) outcome(status state.Status, answer []byte) state.Outcome {
	return state.Outcome{Status: status, Index: t.index, At: t.now, Answer: answer}
}

// run calls the machine, and returns a Decided, OverLimit, Waiting or Failed outcome. Only
// with the first are the machine's writes left in the transaction.
func (t *tx) run(method func(state.Tx, []byte) []byte, input []byte) state.Outcome {
	outbox := t.outbox
	answer := t.call(method, input)
	if len(answer) > state.MaxAnswer && t.breached == 0 {
		t.breached = state.AnswerLimit
	}
	if t.envelope != nil || t.retiring && t.outbox.Rows > 0 {
		t.conclude(answer)
	}
	if t.retiring && t.outbox.Alarms > 0 {
		t.Alarm("", 0)
	}
	if t.breached == 0 && t.panicked == nil && !t.waiting {
		o := t.outcome(state.Decided, answer)
		if o.Quote = t.quote; t.client {
			o.Sent = uint8(len(t.posted))
		}
		return o
	}
	t.txn.Discard()
	t.outbox, t.posted = outbox, nil
	t.retiring, t.keeping, t.cutting, t.earliest, t.begun, t.tested = false, false, false, 0, nil, nil
	if t.breached != 0 {
		return t.outcome(state.OverLimit, []byte{byte(t.breached)})
	}
	if t.panicked == nil {
		return t.outcome(state.Waiting, nil)
	}
	return t.outcome(state.Failed, []byte(t.panicked.Error()))
}

// call keeps a panic of the machine from ending the worker. After a miss the
// machine sees a state that never was, so it may well panic, and that run is thrown
// away like any other that missed.
func (t *tx) call(method func(state.Tx, []byte) []byte, input []byte) []byte {
	defer func() {
		cause := recover()
		if cause != nil && !t.txn.Missed() && t.breached == 0 {
			t.notePanic(fmt.Sprintf("%.200v", cause), debug.Stack())
		}
	}()
	//guard:machine-gets-copy-of-its-input t.clone(input) => input
	return method(t, t.clone(input))
}

// breach ends the machine's run. The flag counts even if the machine recovers.
func (t *tx) breach(l state.Limit) {
	if t.breached == 0 {
		t.breached = l
	}
	panic(l)
}

// commit makes the machine's writes, and the receipt of c, part of the state. See retire for lingerFrom.
func (t *tx) commit(c state.Command, lingerFrom uint64) {
	t.noteStarts()
	if t.retiring {
		t.retire(lingerFrom)
		t.txn.Put(listingKey(t.scope), nil)
	} else if c.HasReceipt() {
		//guard:refusals-are-remembered insert if !t.wrote { t.txn.Commit(); return }
		t.txn.Put(t.receiptKey(c.ID, c.Expires), appendShortReceipt(t.receipt[:0], t.index))
	}
	t.txn.Commit()
}

func (t *tx) Scope() string { return t.scope }
func (t *tx) Index() uint64 { return t.index }
func (t *tx) Version() int  { return int(t.version) }
func (t *tx) Now() int64    { return t.now + t.ages.probe }

func (t *tx) Reached(at int64) bool {
	if at > t.now && (t.until == 0 || at < t.until) {
		t.until = at
	}
	return at <= t.now
}

func (t *tx) Get(key string) ([]byte, bool) {
	value := t.txn.Get(t.key(key))
	//guard:machine-gets-copy-of-value t.clone(value) => value
	return t.clone(value), value != nil
}

func (t *tx) mustWrite() {
	//guard:refusals-are-remembered insert t.wrote = true
	if !t.writable {
		panic("state: a query must not write")
	}
}

func (t *tx) mustQuery(method string) {
	if t.writable {
		panic("state: only a query may call " + method)
	}
}

// write sets a key of the tree, or deletes it if value is nil.
func (t *tx) write(key, value []byte) {
	t.mustWrite()
	if len(value) > state.MaxValue {
		t.breach(state.ValueLimit)
	}
	t.txn.Put(key, value)
	t.weigh()
}

func (t *tx) weigh() {
	if t.txn.Size() > state.MaxWritten {
		t.breach(state.WrittenLimit)
	}
}

func (t *tx) writableKey(key string) []byte {
	if len(key) > state.MaxKey {
		t.breach(state.KeyLimit)
	}
	return t.key(key)
}

func notNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

func (t *tx) Put(key string, value []byte) { t.write(t.writableKey(key), notNil(value)) }
func (t *tx) Delete(key string)            { t.write(t.writableKey(key), nil) }
func (t *tx) List(label []byte)            { t.write(listingKey(t.scope), notNil(label)) }

func (t *tx) DeleteRange(from, to string) {
	t.mustWrite()
	first, end := bytes.Clone(t.writableKey(from)), t.writableKey(to)
	if to == "" {
		end[t.family]++
	}
	t.cutting = true
	t.txn.Cut(first, end)
	t.weigh()
}

func (t *tx) Retire() {
	t.mustWrite()
	t.retiring = true
}

func (t *tx) Scan(from string) iter.Seq2[string, []byte] {
	return t.scan((*lsm.Txn).Scan, bytes.Clone(t.key(from)), t.family+1)
}

func (t *tx) Rows(from string) iter.Seq2[string, []byte] {
	return t.scan((*lsm.Txn).Rows, bytes.Clone(t.key(from)), t.family+1)
}

func (t *tx) Listed(from string) iter.Seq2[string, []byte] {
	walk := (*lsm.Txn).Scan
	if !t.writable {
		walk = func(x *lsm.Txn, from []byte) iter.Seq2[[]byte, []byte] { return x.Names(directory, from) }
	}
	return t.scan(walk, listingKey(from), len(directory))
}

func (t *tx) Visit(scope string, read func()) {
	t.mustQuery("Visit")
	defer t.enter(t.scope)
	if t.enter(scope); len(scope) <= state.MaxScope && !t.retired() {
		read()
	}
}

func (t *tx) enter(scope string) {
	t.scope, t.buf = scope, lsm.AppendFamily(t.buf[:0], scopeFamily, scope)
	t.family = len(t.buf)
}

// scan yields the keys that share the first n bytes of from, without those.
func (t *tx) scan(walk func(*lsm.Txn, []byte) iter.Seq2[[]byte, []byte], from []byte, n int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range walk(t.txn, from) {
			//guard:machine-gets-copies-from-scan t.clone(value) => value
			if !bytes.HasPrefix(key, from[:n]) || !yield(memory.View(t.clone(key[n:])), t.clone(value)) {
				return
			}
		}
	}
}
