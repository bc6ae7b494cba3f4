package rsm

import (
	"bytes"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file lets a test run a machine several times on one Tx, and compare the runs.

// Effects are what one run of a machine has done to its Tx.
type Effects struct {
	Digest uint64            // of all of it
	Writes map[string][]byte // to the scope's own keys; a deletion is nil
}

// EffectsOf returns the effects of the run so far on a Tx that a State has made. It
// reports false if the run has missed, and so counts for nothing.
func EffectsOf(of state.Tx) (e Effects, ok bool) {
	t := of.(*tx)
	var d digest
	if d.add(t.quote); t.waiting {
		d.add(1)
	}
	d.addWrites(t.txn, t.retiring, t.keeping)
	e = Effects{Digest: uint64(d), Writes: map[string][]byte{}}
	own := string(t.key(""))
	for key, value := range t.txn.Writes() {
		if key, ok := strings.CutPrefix(string(key), own); ok {
			e.Writes[key] = bytes.Clone(value)
		}
	}
	return e, !t.txn.Missed()
}

// Noted returns what the run so far has given to Note.
func Noted(of state.Tx) []byte { return of.(*tx).notedAnswer }

// Mark returns a function that takes a Tx that a State has made back to how it is now. The machine must not have run yet.
func Mark(of state.Tx) (undo func()) {
	t := of.(*tx)
	before, writes := *t, map[string][]byte{}
	for key, value := range t.txn.Writes() { // a timer has been taken away by now
		writes[string(key)] = bytes.Clone(value)
	}
	return func() {
		*t = before
		t.txn.Discard()
		for key, value := range writes {
			t.txn.Put([]byte(key), value)
		}
	}
}
