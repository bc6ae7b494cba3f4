package records

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A backup that is no snapshot has its items from moments that are a little apart. A record in it may have values
// whose bases or tables it lacks, and a fence from before its values. This file is for the restore of such a backup.

// ErrNeverWhole means that no prefix of a record's values is whole.
var ErrNeverWhole = errors.New("no part of its log is whole")

// CutBack takes a record back to the last state that the store has whole, and returns how many values it has given up.
// Before it changes a record it claims it, with a random token, and calls claimed, which must fail if any worker can have run since the backup.
func CutBack(ctx context.Context, st store.Store, partition string, token uint64, claimed func(store.Claim) error) (cut int, _ error) {
	found, err := readSkewed(ctx, st, partition)
	if err != nil || len(found.values) == 0 || found.counter == store.LastIncarnation {
		return 0, err
	}
	// Under a fence that is too low, new values would sort before the old, and be hidden.
	//guard:restore-raises-fence-above-records-values 0 * found.counter
	writer := wal.WriterOf(found.values[len(found.values)-1].Key)
	if found.complete && writer <= found.counter || writer == store.LastIncarnation {
		return 0, nil
	}
	claim, err := st.Claim(ctx, store.Bid{Partition: partition, Incarnation: max(found.counter, writer) + 1, Token: token})
	if err == nil {
		err = claimed(claim)
	}
	if err == nil {
		found, err = readSkewed(ctx, st, partition)
	}
	if err != nil || found.whole == 0 {
		return 0, cmp.Or(err, ErrNeverWhole)
	}
	for values := range slices.Chunk(found.values[found.whole:], store.MaxOps) {
		var batch store.Batch
		for _, it := range values {
			batch.Deletes = append(batch.Deletes, it.Key)
		}
		if err := st.Write(ctx, claim, batch); err != nil {
			return cut, err
		}
		cut += len(values)
	}
	return cut, nil
}

// WholeUpTo returns the key of the last value up to which a record is whole and has its snapshot, or nil.
func WholeUpTo(ctx context.Context, st store.Store, partition string) ([]byte, error) {
	found, err := readSkewed(ctx, st, partition)
	if err != nil || !found.hasSnapshot {
		return nil, err
	}
	return found.values[found.whole-1].Key, nil
}

// HasWholePrefix reports whether CutBack would leave a record with a log. It changes nothing.
func HasWholePrefix(ctx context.Context, st store.Store, partition string) (bool, error) {
	found, err := readSkewed(ctx, st, partition)
	return found.whole > 0, err
}

// HasLog reports whether a record has any value. That of a live group has one from its creation on.
func HasLog(ctx context.Context, st store.Store, partition string) (bool, error) {
	q := wal.Newest(partition)
	q.KeysOnly = true
	page, err := st.Read(ctx, q)
	return len(page.Items) > 0, err
}

// A skewed is a record as such a backup has it.
type skewed struct {
	counter     store.Incarnation
	values      []store.Item
	whole       int  // so many of the first values are to stay
	hasSnapshot bool // of those
	complete    bool // they are all of them, and it has their snapshot
}

func readSkewed(ctx context.Context, st store.Store, partition string) (r skewed, err error) {
	read := func(q store.Query) (items []store.Item) {
		for more := true; more && err == nil; {
			var page store.Page
			page, err = st.Read(ctx, q)
			r.counter, items = page.Incarnation, append(items, page.Items...)
			if more = page.More && len(page.Items) > 0; more {
				q.From = store.After(items[len(items)-1].Key)
			}
		}
		return items
	}
	log := wal.Newest(partition).From
	r.values = read(store.Query{Partition: partition, From: log})
	keys, held := map[string]bool{}, map[state.Root]bool{}
	for _, it := range read(store.Query{Partition: partition, To: log, KeysOnly: true}) {
		keys[string(it.Key)] = true
	}
	get := func(key []byte) []byte { return append(read(store.Key(partition, key)), store.Item{})[0].Value }
	r.whole = wal.WholePrefix(partition, r.values, func(root state.Root) bool {
		if _, known := held[root]; !known {
			needed, unlisted := lsm.Keys(root, get)
			held[root] = unlisted == nil && !slices.ContainsFunc(needed, func(key []byte) bool { return !keys[string(key)] })
		}
		return held[root]
	})
	r.hasSnapshot = r.whole > 0
	if r.complete = r.whole == len(r.values); r.whole == 0 { // its peers may have the tables
		r.whole = wal.WholePrefix(partition, r.values, func(state.Root) bool { return true })
	}
	return r, err
}
