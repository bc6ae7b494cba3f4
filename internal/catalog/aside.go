package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/store"
)

// A cluster that release 0.1.0 founded may have had two catalogs under its one ID, and a disk of the first may return.
// Its copy is brought up to date like any other. But it may be the last list of that history, so it is first set aside.

// asidePartition holds the items of a copy that list routes of another history.
const asidePartition = CopyPartition + ".aside"

// isForeign reports whether an item lists a live route that is not the one with its number in a list.
func isForeign(it store.Item, list *List) bool {
	part, _ := openCopyItem(it) // a damaged one lists nothing
	return slices.ContainsFunc(part.Entries, func(e Entry) bool {
		other := list.Get(e.Number)
		return e.Stage == Live && !e.IsCatalog() && other.ID != e.ID && other.RouteID() != e.RouteID()
	})
}

// setAside keeps those of a shard's items, up to a revision, that are of another history than a list.
func setAside(ctx context.Context, shards store.Shards, shard int, list *List, highest Revision) error {
	found := readCopy(ctx, shards, shard, store.Query{To: sinceKey(highest + 1)})
	foreign := slices.DeleteFunc(found.items, func(it store.Item) bool { return !isForeign(it, list) })
	if len(foreign) == 0 {
		return found.err
	}
	page, err := task.Await(ctx, func(done func(store.Page, error)) { shards.Read(shard, store.Counter(asidePartition), done) })
	if err != nil {
		return err
	}
	bid := store.Bid{Partition: asidePartition, Incarnation: page.Incarnation + 1, Token: task.Random(ctx)}
	claim, err := task.Await(ctx, func(done func(store.Claim, error)) { shards.Claim(shard, bid, done) })
	if err != nil {
		return err
	}
	for _, batch := range additions(nil, foreign) {
		if err := task.Wait(ctx, func(done func(error)) { shards.Write(shard, claim, batch, done) }); err != nil {
			return err
		}
	}
	slog.Error(fmt.Sprintf("store-%d lists routes from before release 0.1.0 accepted the catalog's loss. That list is kept for `mayfly restore --in-place --earlier-routes`", shard))
	return nil
}

// TakeBack puts what has been set aside back into the copy on a store that no shard is serving, in the
// place of the items that give its numbers or names to other routes. It may be repeated.
func TakeBack(ctx context.Context, st store.Store) error {
	aside, _, err := readItems(ctx, st, asidePartition)
	if err != nil || len(aside) == 0 {
		return err
	}
	held, counter, err := readItems(ctx, st, CopyPartition)
	if err != nil {
		return err
	}
	earlier, named := newest(aside, 0), map[string]Entry{}
	for e := range earlier.All() {
		if e.Stage == Live {
			named[e.Name] = e
		}
	}
	wanted := slices.DeleteFunc(slices.Clone(held), func(it store.Item) bool {
		part, _ := openCopyItem(it)
		return slices.ContainsFunc(part.Entries, func(e Entry) bool {
			displaces := func(other Entry) bool { return other.Stage != 0 && other.RouteID() != e.RouteID() }
			return !e.IsCatalog() && (displaces(earlier.Get(e.Number)) || e.Stage == Live && displaces(named[e.Name]))
		})
	})
	claim, err := st.Claim(ctx, store.Bid{Partition: CopyPartition, Incarnation: counter + 1, Token: rand.Uint64()})
	if err != nil {
		return err
	}
	for _, batch := range difference(held, append(wanted, aside...)) {
		if err := st.Write(ctx, claim, batch); err != nil {
			return err
		}
	}
	return nil
}
