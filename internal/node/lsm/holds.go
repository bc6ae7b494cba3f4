package lsm

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Holds reports whether a partition with some keys has every piece of a snapshot. It gets only the manifest and the bundles.
func Holds(root state.Root, keys map[string]bool, get func(key []byte) store.Item) (holds bool) {
	if root.LogIndex == 0 {
		return true
	}
	var lacks func(table) bool
	lacks = func(t table) bool {
		for n := range int(t.id.Pieces) {
			if !keys[string(pieceKey(t.id, n))] {
				return true
			}
		}
		if !isBundle(t.id) {
			return false
		}
		b, err := openBundle(get(pieceKey(t.id, 0)), t.id)
		return err != nil || slices.ContainsFunc(b.tables(), lacks)
	}
	read := func(id state.TableID, found func(store.Item)) { found(get(pieceKey(id, 0))) }
	readManifest(get(pieceKey(root.Manifest, 0)), read, func(m *manifest, err error) {
		holds = err == nil && !slices.ContainsFunc(slices.Collect(m.tables()), lacks)
	})
	return holds
}
