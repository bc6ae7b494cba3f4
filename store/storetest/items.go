package storetest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

func partitionsAreSeparate(t *tester) {
	names := []string{"r", "r/1", "r/11", "r1", "R", "$catalog/1"}
	for i, name := range names {
		t.write(t.claim(name, store.Incarnation(len(names)-i)), put("1", name, "\xff", name))
	}
	for _, name := range names {
		t.expect(all(name), "1="+name, "\xff="+name)
		t.expect(last(name), "\xff="+name)
	}
}

func limits(t *tester) {
	name, key := strings.Repeat("p", store.MaxPartition), strings.Repeat("\xff", store.MaxKey)
	c := t.claim(name, 1)
	var most store.Batch
	for i := range store.MaxOps {
		most.Puts = append(most.Puts, store.Item{Key: []byte{byte(i)}})
	}
	value := make([]byte, store.MaxBatch-store.MaxKey)
	rand.NewChaCha8([32]byte{}).Read(value)

	for what, b := range map[string]store.Batch{
		"an empty key":        put("a", "1", "", "2"),
		"a long key":          put("a", "1", key+"k", "2"),
		"a long key deleted":  del(key + "k"),
		"too many operations": {Puts: most.Puts, Deletes: del("one more").Deletes},
		"too many bytes":      put(key, string(value)+"v"),
	} {
		if err := t.Store.Write(t.Context(), c, b); !errors.Is(err, store.ErrInvalid) {
			t.Errorf("a batch with %s: got %v", what, err)
		}
	}
	for _, bad := range []string{"", name + "p"} {
		t.refuseBid(store.Bid{Partition: bad, Incarnation: 1}, store.ErrInvalid)
		t.refuseWrites(store.Claim{Partition: bad, Boot: c.Boot, Incarnation: 1}, store.ErrInvalid)
		if _, err := t.Store.Read(t.Context(), all(bad)); !errors.Is(err, store.ErrInvalid) {
			t.Errorf("a read of a name of %d bytes: got %v", len(bad), err)
		}
	}
	t.expect(all(name))

	t.write(c, most)
	if got := len(t.read(all(name)).Items); got != store.MaxOps {
		t.Errorf("put %d items, read %d", store.MaxOps, got)
	}
	t.write(c, put(key, string(value)))
	for _, q := range []store.Query{store.Key(name, []byte(key)), last(name)} {
		if items := t.read(q).Items; len(items) != 1 || !bytes.Equal(items[0].Value, value) {
			t.Errorf("the largest item did not come back for %+v", q)
		}
	}
}

func ranges(t *tester) {
	c := t.claim("p", 1)
	t.expect(last("p"))
	t.write(c, put("b", "2", "a", "1", "b\x00", "3", "d", ""))
	between := func(from, to string) store.Query {
		return store.Query{Partition: "p", From: []byte(from), To: []byte(to)}
	}
	lastOf := func(q store.Query) store.Query { q.Last = true; return q }

	t.expect(all("p"), "a=1", "b=2", "b\x00=3", "d=")
	t.expect(between("b", "d"), "b=2", "b\x00=3")
	t.expect(between("c", ""), "d=")
	t.expect(between("b", "b"))
	t.expect(between("d", "a"))
	t.expect(store.Key("p", []byte("b")), "b=2")
	t.expect(store.Key("p", []byte("c")))
	t.expect(store.Query{Partition: "p", To: []byte("c"), KeysOnly: true}, "a=", "b=", "b\x00=")
	t.expect(lastOf(between("d", "")), "d=")
	t.expect(lastOf(between("e", "")))
	t.expect(lastOf(between("", "d")), "b\x00=3")
	t.expect(lastOf(between("c", "d")))

	t.write(c, del("d"))
	t.expect(last("p"), "b\x00=3")
	t.expect(store.Query{Partition: "p", Last: true, KeysOnly: true}, "b\x00=")
	t.write(c, put("b\x00", "4"))
	t.expect(last("p"), "b\x00=4")
}

func pages(t *tester) {
	const items, size = 30, 100_000 // more than MaxPage in all
	c := t.claim("p", 1)
	for i := range byte(items) {
		t.write(c, store.Batch{Puts: []store.Item{{Key: []byte{i}, Value: bytes.Repeat([]byte{i}, size-1)}}})
	}
	full := store.MaxPage/size + 1
	for maxBytes, perPage := range map[int]int{1: 1, 2 * size: 2, 2*size + 1: 3, 0: full, 10 * store.MaxPage: full} {
		q, seen := store.Query{Partition: "p", MaxBytes: maxBytes}, 0
		for more := true; more; {
			page := t.read(q)
			if want := min(perPage, items-seen); len(page.Items) != want {
				t.Fatalf("MaxBytes %d: a page of %d items, want %d", maxBytes, len(page.Items), want)
			}
			for _, it := range page.Items {
				if it.Key[0] != byte(seen) || bytes.Count(it.Value, it.Key) != size-1 {
					t.Fatalf("MaxBytes %d: item %d is wrong", maxBytes, seen)
				}
				q.From, seen = store.After(it.Key), seen+1
			}
			more = page.More && len(page.Items) > 0
		}
		if seen != items {
			t.Fatalf("MaxBytes %d: the pages ended after %d items", maxBytes, seen)
		}
	}
}

// One writer counts up, in two keys at once. A read must show no less than any
// call that ended before it began.
func readsSeeWholeBatchesInOrder(t *tester) {
	const writes = 100
	c := t.claim("p", 1)
	t.write(c, put("a", "\x00", "b", "\x00"))
	var seen [writes + 1]atomic.Bool
	var readers sync.WaitGroup
	var stop atomic.Bool
	defer readers.Wait()
	defer stop.Store(true)
	for _, q := range []store.Query{all("p"), last("p"), store.Key("p", []byte("a"))} {
		readers.Go(func() {
			for !stop.Load() {
				floor := writes
				for floor > 0 && !seen[floor].Load() {
					floor--
				}
				page, err := t.Store.Read(t.Context(), q)
				if err != nil || len(page.Items) == 0 {
					t.Errorf("read %+v: %+v, %v", q, page, err)
					return
				}
				first, final := page.Items[0].Value[0], page.Items[len(page.Items)-1].Value[0]
				if first != final || int(first) < floor {
					t.Errorf("read %q when %d had been seen", text(page.Items), floor)
					return
				}
				seen[first].Store(true)
			}
		})
	}
	for n := 1; n <= writes; n++ {
		t.write(c, put("a", string(rune(n)), "b", string(rune(n))))
		seen[n].Store(true)
	}
}

func randomCallsMatchTheModel(t *tester) {
	r, model := rand.New(rand.NewPCG(1, 2)), memstore.New()
	c := t.claim("p", 1)
	modelClaim, _ := model.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	keys := []string{"\x00", "a", "a\x00", "ab", "b", "w1", "w2", "\xff\xff"}
	bound := func() []byte {
		if r.IntN(2) == 0 {
			return nil
		}
		return []byte(keys[r.IntN(len(keys))])
	}
	for step := range 200 {
		var b store.Batch
		for _, k := range r.Perm(len(keys))[:r.IntN(4)] {
			if r.IntN(2) == 0 {
				b.Deletes = append(b.Deletes, []byte(keys[k]))
			} else {
				b.Puts = append(b.Puts, store.Item{Key: []byte(keys[k]), Value: fmt.Append(nil, step)})
			}
		}
		t.write(c, b)
		model.Write(t.Context(), modelClaim, b)
		for range r.IntN(5) {
			q := store.Query{Partition: "p", From: bound(), To: bound(), Last: r.IntN(2) == 0, KeysOnly: r.IntN(4) == 0, MaxBytes: r.IntN(15)}
			got := t.read(q)
			want, _ := model.Read(t.Context(), q)
			if !slices.Equal(text(got.Items), text(want.Items)) || want.More && !got.More {
				t.Fatalf("step %d, %+v: got %+v, want %+v", step, q, got, want)
			}
		}
	}
}
