package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// ErrLacksPage means that a catalog which was founded on a copy would forget routes.
var ErrLacksPage = errors.New("a page of the list of routes is missing")

// CheckWhole is for the entries of a copy that no other covers for, from a backup that is no snapshot.
// That may have neither the old item of a page nor the new one.
//
// Numbers are given out in order, and their entries stay. So only a page before the last can be missing, or
// any after a full one. In those cases it asks for the store's unerased partitions, and looks for a route that is not listed.
func CheckWhole(entries []Entry, unerased func() ([]string, error)) error {
	pages, listed, next := map[group.Number]bool{}, map[group.ID]bool{}, group.Number(1)
	for _, e := range entries {
		pages[e.Number/copyItemSize], next = true, max(next, e.Number+1)
		for _, id := range append([]group.ID{e.ID, e.RouteID()}, e.Former...) {
			listed[id] = true
		}
		for _, p := range e.Predecessors {
			listed[p.ID] = true
		}
	}
	if len(pages) > int(next/copyItemSize) {
		return nil
	}
	partitions, err := unerased()
	if err != nil {
		return fmt.Errorf("look for routes that the list lacks: %w", err)
	}
	unlisted := slices.DeleteFunc(partitions, func(p string) bool {
		id := group.IDOfPartition(p)
		return id == 0 || listed[id] || group.RecordOfPartition(p, 0).Node == 0 || strings.HasPrefix(p, group.Catalog.Name+".")
	})
	//guard:list-that-lacks-a-page-is-not-restored false
	if len(unlisted) > 0 {
		return fmt.Errorf("%w: %d records belong to no listed route, such as %s", ErrLacksPage, len(unlisted), slices.Min(unlisted))
	}
	return nil
}
