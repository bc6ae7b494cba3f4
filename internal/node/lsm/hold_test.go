package lsm

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Bug K161. The two orders take about as long, and one took seventy times longer.
func TestAnExcerptTakesKeysInAnyOrderAsQuickly(t *testing.T) {
	var keys [][]byte
	for i := range 50_000 {
		keys = append(keys, fmt.Appendf(nil, "%06d", i))
	}
	try := func() time.Duration {
		defer slices.Reverse(keys)
		tree, h, began := &Tree{limits: limits{scale: 1}}, &Hold{weight: maxUnread}, time.Now()
		x := Txn{hold: h, excerpt: h.beginTry(tree)}
		for _, key := range keys {
			x.found(row{key: key})
		}
		h.beginTry(tree)
		took := time.Since(began)
		for _, key := range keys {
			if to, _ := h.excerpt.cuts.over(key); to != string(key)+"\x00" {
				t.Fatalf("%s is covered up to %q", key, to)
			}
		}
		return took
	}
	rising, falling := time.Hour, time.Hour
	for range 10 { // the best of which has not waited for a core
		if rising, falling = min(rising, try()), min(falling, try()); falling < 15*rising {
			return
		}
	}
	t.Errorf("rising keys take %v, and falling ones %v", rising, falling)
}

func TestAFlushReachesEveryRowOfAnExcerpt(t *testing.T) {
	x, flushed := Txn{excerpt: &excerpt{}}, &memtable{}
	for key := range byte(20) {
		x.found(row{[]byte{key}, []byte("old")})
		flushed.put([]byte{key}, []byte("new"), false)
	}
	x.excerpt.apply(flushed)
	for _, r := range flushed.rows {
		if value, _ := x.excerpt.get(r.key, hashKey(r.key)); string(value) != "new" {
			t.Errorf("row %v is %q", r.key, value)
		}
	}
}

// The scan has not looked into that range, and the next try may not delete it.
func TestAnExcerptLeavesOutWhatItsTryHasDeleted(t *testing.T) {
	x := Txn{excerpt: &excerpt{}}
	x.writes.cut(cut{"c", "e"})
	w := walk{txn: &x, next: []byte("a")}
	w.reach(row{[]byte("g"), []byte("v")}, cursors{})
	if x.excerpt.settle(); !slices.Equal(x.excerpt.cuts, cuts{{"a", "c"}, {"e", "g\x00"}}) {
		t.Errorf("the excerpt covers %q", x.excerpt.cuts)
	}
}
