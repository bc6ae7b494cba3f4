package lsm

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// An Audit is what someone who reads a partition from outside has seen of its tables.
type Audit struct {
	names []state.TableID
	// sound has the pieces whose seals open, by key. Only those that may list other tables keep their bytes.
	sound  map[string][]byte
	spoilt map[string]bool
}

// NewAudit returns an audit that has seen nothing.
func NewAudit() *Audit { return &Audit{sound: map[string][]byte{}, spoilt: map[string]bool{}} }

// Add takes any of the partition's items, in key order, and reports false for a piece whose seal does not open.
func (a *Audit) Add(it store.Item) bool {
	if TablePrefix(it.Key) == nil {
		if id, ok := parseName(it.Key); ok {
			a.names = append(a.names, id)
		}
		return true
	}
	key := string(it.Key)
	if verify(it) != nil {
		a.spoilt[key] = true
		return false
	}
	if first := string(pieceKey(tableOf(it.Key), 0)); key == first {
		a.sound[key] = bytes.Clone(it.Value)
	} else if a.sound[key] = nil; a.sound[first] != nil {
		a.sound[first] = nil // it is an index
	}
	return true
}

// Forget is for a piece that is about to be read again.
func (a *Audit) Forget(key []byte) { delete(a.spoilt, string(key)) }

// Spoilt returns the keys of the pieces whose seals do not open. It leaves out those of no table, which nobody reads.
func (a *Audit) Spoilt() (keys [][]byte) {
	for _, spoilt := range slices.Sorted(maps.Keys(a.spoilt)) {
		key := []byte(spoilt)
		if slices.ContainsFunc(a.names, func(id state.TableID) bool { return isPiece(key, id) || covers(id, tableOf(key)) }) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Lacks returns the keys of the pieces that a snapshot needs, and that have not been seen sound. If it
// lacks a manifest or a bundle, it cannot tell what else.
func (a *Audit) Lacks(root state.Root) [][]byte {
	var lists [][]byte
	needed, err := Keys(root, func(key []byte) []byte {
		lists = append(lists, key)
		return a.sound[string(key)]
	})
	lacking := slices.DeleteFunc(append(lists, needed...), func(key []byte) bool {
		_, sound := a.sound[string(key)]
		return sound
	})
	if err != nil && len(lacking) == 0 {
		return [][]byte{pieceKey(root.Manifest, 0)}
	}
	return lacking
}
