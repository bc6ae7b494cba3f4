package storetest

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// multi returns the store, or one that splits its multi-calls as a shard would.
func (t *tester) multi() store.MultiStore {
	if multi, ok := t.Store.(store.MultiStore); ok {
		return multi
	}
	return splitter{t.Store}
}

// A splitter makes a call of each part, all at once.
type splitter struct{ store.Store }

func (s splitter) MultiWrite(ctx context.Context, writes []store.Write) []error {
	errs := make([]error, len(writes))
	var parts sync.WaitGroup
	for i, w := range writes {
		parts.Go(func() { errs[i] = s.Write(ctx, w.Claim, w.Batch) })
	}
	parts.Wait()
	return errs
}

func (s splitter) MultiRead(ctx context.Context, queries []store.Query) []store.Result {
	results := make([]store.Result, len(queries))
	var parts sync.WaitGroup
	for i, q := range queries {
		parts.Go(func() { results[i].Page, results[i].Err = s.Read(ctx, q) })
	}
	parts.Wait()
	return results
}

func putOf(key, value string) store.Batch {
	return store.Batch{Puts: []store.Item{{Key: []byte(key), Value: []byte(value)}}}
}

func eachPartHasItsOwnVerdict(t *tester) {
	multi := t.multi()
	zombie, a, b := t.claim("fenced", 1), t.claim("a", 1), t.claim("b", 1)
	t.claim("fenced", 2)
	earlier := a
	earlier.Boot++
	parts := []struct {
		store.Write
		want error
	}{
		{store.Write{Claim: b, Batch: putOf("gone", "1")}, nil},
		{store.Write{Claim: zombie, Batch: putOf("k", "zombie")}, store.ErrFenced},
		{store.Write{Claim: a, Batch: putOf("k", "a")}, nil},
		{store.Write{Claim: earlier, Batch: putOf("old", "a")}, store.ErrRestarted},
		{store.Write{Claim: zombie}, store.ErrFenced},
		{store.Write{Claim: b}, nil},
		{store.Write{Claim: b, Batch: putOf("k", "b")}, nil},
	}
	var writes []store.Write
	for _, part := range parts {
		writes = append(writes, part.Write)
	}
	for i, err := range multi.MultiWrite(t.Context(), writes) {
		if !errors.Is(err, parts[i].want) {
			t.Errorf("part %d: got %v, want %v", i, err, parts[i].want)
		}
	}
	if errs := multi.MultiWrite(t.Context(), []store.Write{{Claim: b, Batch: store.Batch{Deletes: [][]byte{[]byte("gone")}}}}); errs[0] != nil {
		t.Error(errs[0])
	}

	queries := []store.Query{{Partition: "b"}, {Partition: "fenced"}, {Partition: "a", Last: true}, {Partition: "none"}, {Partition: "a", KeysOnly: true}}
	for i, r := range multi.MultiRead(t.Context(), queries) {
		alone, err := t.Store.Read(t.Context(), queries[i])
		if r.Err != nil || err != nil || !reflect.DeepEqual(r.Page, alone) {
			t.Errorf("read %d: got %+v, and alone %+v, %v", i, r, alone, err)
		}
		want := map[string]string{"a": "[k]", "b": "[k]", "fenced": "[]", "none": "[]"}[queries[i].Partition]
		var keys []string
		for _, it := range alone.Items {
			keys = append(keys, string(it.Key))
		}
		if fmt.Sprint(keys) != want {
			t.Errorf("%s holds %v", queries[i].Partition, keys)
		}
	}
}

// Multi-writes name the same partitions in opposite orders, while those are claimed. None
// may fail, as it would in a deadlock, and none may land after the claim that fences it.
func multiWritesRaceWithClaims(t *tester) {
	const partitions = 8
	multi := t.multi()
	var claims [partitions]store.Claim
	for i := range claims {
		claims[i] = t.claim(fmt.Sprint("p", i), 1)
	}
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			for round, landed := 0, true; landed; round++ {
				writes := make([]store.Write, partitions)
				for i := range writes {
					writes[i] = store.Write{Claim: claims[i^(writer%2*(partitions-1))], Batch: putOf("k", fmt.Sprint(writer, "-", round))}
				}
				landed = false
				for _, err := range multi.MultiWrite(t.Context(), writes) {
					landed = landed || err == nil
					if err != nil && !errors.Is(err, store.ErrFenced) {
						t.Error(err)
					}
				}
			}
		})
	}
	var atClaim [partitions]store.Page
	read := func(i int) store.Page {
		page, err := t.Store.Read(t.Context(), store.Query{Partition: claims[i].Partition})
		if err != nil {
			t.Error(err)
		}
		return page
	}
	for i := range claims {
		t.claim(claims[i].Partition, 2)
		atClaim[i] = read(i)
	}
	writers.Wait()
	for i := range claims {
		if now := read(i); !reflect.DeepEqual(now, atClaim[i]) {
			t.Errorf("%s went from %+v to %+v after its claim", claims[i].Partition, atClaim[i], now)
		}
	}
}
