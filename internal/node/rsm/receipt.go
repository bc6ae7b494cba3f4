package rsm

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A receipt is what a scope remembers under a request ID, until it is retired or the ID expires:
// which body the ID came with, and the first outcome.
//
// The history has both, in tables that are written once and never merged. So at first a
// receipt is only the index of its note. Before the history gives that note up, salvage
// replaces the receipt with a full one, and stores the command if it is to be kept.

const digestSize = 16

// appendDigest appends a stand-in for data that nothing else shares: data
// itself if it is short, and otherwise, one byte longer than any of those, 128
// bits of its SHA-256 hash.
func appendDigest[T string | []byte](b []byte, data T) []byte {
	if len(data) <= digestSize {
		return append(b, data...)
	}
	var short [state.MaxID]byte // spares an ID an allocation
	sum := sha256.Sum256(append(short[:0], data...))
	return append(append(b, 0), sum[:digestSize]...)
}

func appendShortReceipt(b []byte, index uint64) []byte { return binary.AppendUvarint(b, index) }

// hasScope begins the full receipt of an ID that expires, whose key does not name its scope. No index is 0.
const hasScope = 0

// hasSent is set in the status of a full receipt if the number of its command's messages follows.
const hasSent = 0x80

// cutScope splits a receipt that names its scope. Those that earlier releases wrote do not.
func cutScope(receipt []byte) (scope string, after []byte, found bool) {
	if len(receipt) == 0 || receipt[0] != hasScope {
		return "", receipt, false
	}
	r := codec.NewReader(receipt[1:])
	scope = r.String()
	return scope, rest(receipt, &r), true
}

func (n note) fullReceipt() []byte {
	o := n.outcome
	w := make(codec.Writer, 0, 40+len(o.Answer))
	if n.expires != 0 {
		w.Byte(hasScope)
		w.Bytes(n.scope)
	}
	w.Uint(o.Index)
	if o.Sent == 0 {
		w.Byte(byte(o.Status))
	} else {
		w = append(w, byte(o.Status)|hasSent, o.Sent)
	}
	w.Int(o.At)
	w.Uint(o.Quote)
	w.Bytes(n.bodyDigest())
	return append(w, o.Answer...)
}

// decodeReceipt returns the digest of a full receipt's body, and its outcome. That of a
// short receipt has only an index, and no status.
func decodeReceipt(b []byte) (digest []byte, o state.Outcome) {
	_, b, _ = cutScope(b)
	r := codec.NewReader(b)
	o.Index = r.Uint()
	if r.Len() == 0 {
		return nil, o
	}
	if o.Status = state.Status(r.Byte()); o.Status&hasSent != 0 {
		o.Status, o.Sent = o.Status&^hasSent, r.Byte()
	}
	o.At, o.Quote = r.Int(), r.Uint()
	digest = r.Bytes()
	o.Answer = rest(b, &r)
	return digest, o
}

// rest returns what r has yet to read of b.
func rest(b []byte, r *codec.Reader) []byte { return b[len(b)-r.Len() : len(b) : len(b)] }

// recall returns the first outcome under c's ID, or Reused if that was another
// command's. It returns false if the ID is new.
func (t *tx) recall(c state.Command) (o state.Outcome, found bool) {
	stored := t.txn.Get(t.receiptKey(c.ID, c.Expires))
	if stored == nil {
		return state.Outcome{}, false
	}
	digest, first := decodeReceipt(stored)
	same, short := false, first.Status == 0
	if short {
		n := t.note(first.Index)
		same, digest, first = bytes.Equal(n.body, c.Body), n.digest, n.outcome
	}
	if !short || digest != nil {
		var buf [digestSize + 1]byte
		same = bytes.Equal(digest, appendDigest(buf[:0], c.Body))
	}
	if !same {
		return t.outcome(state.Reused, nil), true
	}
	return first, true
}

// note returns the note that a receipt points at. Only after a miss can there be none.
func (t *tx) note(index uint64) note {
	data := t.txn.Noted(index)
	if data == nil && !t.txn.Missed() {
		panic("state: a receipt points at a note that the history lacks")
	}
	return decodeNote(index, data)
}

// salvage writes what a living scope still needs of a note. A retired one needs nothing once it has ceased
// to linger, and must be given no row, since no merge would know to drop it.
func (s *State) salvage(txn *lsm.Txn, index uint64, data []byte) {
	n, tx := decodeNote(index, data), s.tx
	tx.begin(txn, string(n.scope), s.applied, false)
	//guard:trim-leaves-name-of-last-decision false
	if index == s.tree.LastStored() {
		var name state.Command
		if !tx.retired() && n.expires == 0 && n.hasReceipt() {
			name.Scope, name.ID = string(n.scope), n.id.String()
		}
		txn.Put(lastTrimmedKey, append(binary.BigEndian.AppendUint64(nil, index), encodeNote(name, state.Outcome{At: n.outcome.At}, false)...))
	}
	if tx.retired() {
		switch from := tx.lingers(); {
		//guard:lingering-scope-goes-with-its-last-command false
		case from != 0 && index >= from:
			tx.retire(0)
		case from != 0 && n.kept:
			txn.Put(tx.keptKey(index), notNil(n.body))
		}
		return
	}
	//guard:receipt-that-expires-outlives-history n.expires > s.ended => false
	if n.hasReceipt() && (n.expires == 0 || n.expires > s.ended) {
		key := tx.receiptKey(n.id.String(), n.expires)
		//guard:receipts-outlive-history n.fullReceipt() => nil
		txn.Put(key, n.fullReceipt())
		//guard:receipt-of-broken-limit-outlives-history insert if n.outcome.Status != state.Decided { txn.Put(key, nil) }
	}
	//guard:kept-commands-outlive-history false
	if n.kept {
		txn.Put(tx.keptKey(index), notNil(n.body))
	}
}

// lastTrimmed returns a note with only the time and the name of the decision at an index, if salvage has left one. An older program leaves none.
func lastTrimmed(txn *lsm.Txn, index uint64) []byte {
	if note, ok := bytes.CutPrefix(txn.Get(lastTrimmedKey), binary.BigEndian.AppendUint64(nil, index)); ok {
		return note
	}
	return nil
}
