package wal

import (
	"errors"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// WholePrefix returns how many of a record's first values, at most, make a whole record whose snapshot
// is held, or 0. That is the record as it was at some time. No prefix ends before a value that says that
// the record is lost, or one from a later release.
func WholePrefix(partition string, values []store.Item, holds func(state.Root) bool) int {
	for n := len(values); n > 0; n-- {
		switch head, err := DecodeHead(partition, values[n-1]); {
		case isSavedTail(values[n-1]):
		//guard:restore-does-not-undo-mark-of-loss head.Lost() => false
		case errors.Is(err, codec.ErrVersion), err == nil && head.Lost():
			return n
		case err == nil && holds(head.Root):
			if _, err := Assemble(partition, values[:n]); err == nil {
				return n
			}
		}
	}
	return 0
}

// WriterOf returns the incarnation that put a value, or 0 if the key is no value's.
func WriterOf(key []byte) store.Incarnation {
	at, _ := parseKey(key)
	return at.incarnation
}
