package lsm

import (
	"bytes"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Limits on a record. They keep a table within one store call.
const (
	MaxKey   = 2 << 10
	MaxValue = state.MaxValue
)

// AppendFamily appends to key the prefix that all keys of a family start with.
// A family is the unit that can be scanned or retired. Its name is at most 255
// bytes with its kind. Every key is a family followed by at least one byte.
func AppendFamily(key []byte, kind byte, name string) []byte {
	return append(append(key, byte(1+len(name)), kind), name...)
}

// KindOf returns the kind of a key's family, or 0 for a key of the tree's own.
func KindOf(key []byte) byte {
	if family := familyOf(key); len(family) > 1 {
		return family[1]
	}
	return 0
}

// familyOf returns the family of a key.
func familyOf(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return key[:min(1+int(key[0]), len(key))]
}

// endOf returns the least string that is beyond all the keys of a family.
func endOf(family []byte) string {
	end := bytes.Clone(family)
	for end[len(end)-1] == 0xff { // no kind is
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return string(end)
}

// tombstones is the family that has a key for each retired one. It sorts before all
// others, and its keys are in the order of the families that they name.
var tombstones = []byte{0}

// appendTombstone appends the key that says that a family has been retired.
func appendTombstone(key, family []byte) []byte {
	return append(append(key, tombstones...), family...)
}

// A row is one key and its value. A nil value hides older rows of the key.
type row struct{ key, value []byte }

func compareRow(r row, key []byte) int { return bytes.Compare(r.key, key) }
