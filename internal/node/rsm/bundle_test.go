package rsm_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// audit fails unless the node's partition holds all of its stored snapshot. It returns how many other pieces there are.
func (n *node) audit() (garbage int) {
	n.Helper()
	pieces := map[string][]byte{}
	for _, it := range n.pieces() {
		pieces[string(it.Key)] = it.Value
	}
	keys, err := lsm.Keys(n.stored, func(key []byte) []byte { return pieces[string(key)] })
	if err != nil {
		n.Fatalf("node %d: %v", n.self, err)
	}
	for _, key := range keys {
		if pieces[string(key)] == nil {
			n.Fatalf("node %d lacks piece %x", n.self, key)
		}
	}
	return len(pieces) - len(keys)
}

// names counts the tables that a listing finds.
func (n *node) names() int { return len(n.items()) - len(n.pieces()) }

// auditNames fails if a listing would find a table that is not there.
func (n *node) auditNames() {
	n.Helper()
	there := map[string]bool{}
	for _, it := range n.pieces() {
		there[string(it.Key[1:13])] = true
	}
	for _, it := range n.items() {
		if !there[string(it.Key[1:13])] {
			n.Fatalf("node %d has only the name of table %x", n.self, it.Key[1:13])
		}
	}
}

func TestABundledHistoryAgreesWithModelThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3, func(w *world) {
				w.scale, w.bundled = 1024, 4
				w.cache = []int{0, 8 << 10, 1 << 20}[w.rand.IntN(3)]
				w.flaky = []float64{0, 0.1, 0.1}[seed%3]
				w.retention = []time.Duration{0, 8 * time.Second, 8 * time.Second, time.Minute}[seed%4]
			})
			tr := &trial{world: w, model: newModel(), copying: map[*lsm.Shelf]func(){}}
			for range 20 {
				tr.run(40)
				for _, n := range w.nodes {
					n.audit()
					n.auditNames()
				}
			}

			// One claim copies, the next unbundles what that has made garbage, and the third deletes it.
			w.flaky, tr.leader.made = 0, nil
			tr.leader.settle()
			w.sleep(5 * time.Second)
			for range 3 {
				for _, n := range w.nodes {
					if n.restart(); n != tr.leader {
						tr.same("a copy", n.copy(tr.leader), nil)
					}
				}
				w.sleep(5 * time.Minute)
			}
			for _, n := range w.nodes {
				tr.same("garbage", n.audit(), 0)
				n.auditNames()
			}
		})
	}
}

// bundled returns a group of three whose first node alone has a long history.
func bundled(t *testing.T) (*world, *node) {
	w := newWorld(t, 1, 3, func(w *world) { w.scale, w.bundled = 1024, 4 })
	n := w.nodes[0]
	n.lead()
	for i := range 400 {
		n.do("s", fmt.Sprint(i), "get "+string(bytes.Repeat([]byte{'k'}, 200)))
		n.settle()
	}
	w.sleep(5 * time.Second)
	return w, n
}

func (n *node) readHistory(want int) {
	n.Helper()
	page, err := state.DecodePage(n.history(1, math.MaxInt32).Answer)
	if err != nil || len(page.Decisions) != want {
		n.Fatalf("the history has %d of %d decisions: %v", len(page.Decisions), want, err)
	}
}

func TestABundledHistoryIsCopiedByManyWorkersAndNotListed(t *testing.T) {
	t.Parallel()
	w, n := bundled(t)
	follower := w.nodes[1]
	lives, done := 0, false
	for ; !done; lives++ {
		follower.restart()
		follower.shelf.Copy(n.stored, n.self, func(err error) { done = err == nil })
		w.sleep(300 * time.Millisecond)
	}
	follower.store(n.stored)
	w.sleep(5 * time.Second)
	if written := int(follower.meter.BytesWritten); lives < 3 || written > n.size()*3/2 {
		t.Errorf("%d workers wrote %d bytes to copy %d", lives, written, n.size())
	}
	if n.names() > 200 || !reflect.DeepEqual(follower.items(), n.items()) {
		t.Errorf("a listing finds %d tables, and %d in the copy", n.names(), follower.names())
	}
	w.hung[0] = true
	follower.lead()
	follower.readHistory(400)
}

func TestABundledVolumeIsRepairedAndMissedByACensus(t *testing.T) {
	t.Parallel()
	w, n := bundled(t)
	follower := w.nodes[1]
	if err := follower.copy(n); err != nil {
		t.Fatal(err)
	}
	var lost store.Batch
	for _, it := range n.pieces() {
		if serial := it.Key[9:13]; serial[0] != 0 { // a bundle, so this is its first volume
			lost.Deletes = [][]byte{append(bytes.Clone(it.Key[:9]), 0, 0, 0, 1, 1)}
		}
	}
	isGone := func() (gone bool) {
		over := false
		lsm.NewCensus(n.access, time.Hour, nil).IsGone(n.stored, func(g bool) { gone, over = g, true })
		w.await("a census", func() bool { return over })
		return gone
	}

	// The store's hint is enough to have it repaired.
	n.tamper(lost)
	n.tamper(store.Batch{Puts: []store.Item{{Key: append([]byte(store.LossPrefix), lost.Deletes[0]...)}}})
	w.sleep(time.Minute)
	if n.audit(); isGone() {
		t.Error("a whole snapshot counts as gone")
	}
	n.tamper(lost)
	follower.tamper(lost)
	if !isGone() {
		t.Error("a snapshot counts as whole that lacks a volume")
	}
}

// Bug ZJ5. A route whose loss is accepted waits for this.
func TestACensusLooksForSeveralTablesAtATime(t *testing.T) {
	t.Parallel()
	w, n := bundled(t)
	w.steady, w.reads = true, map[string]int{}
	began, over := w.loop.Now(), false
	lsm.NewCensus(n.access, time.Hour, nil).IsGone(n.stored, func(gone bool) { over = !gone })
	w.await("a census", func() bool { return over })
	if trips := int((w.loop.Now() - began) / (2 * w.delay())); len(w.reads) < 100 || trips > len(w.reads)/2 {
		t.Errorf("%d tables took %d round trips", len(w.reads), trips)
	}
}

// Bug Z2. The test plays the disk: each second it names some of the pieces that are still lost.
func TestManyLostTablesAreRepairedAtOnce(t *testing.T) {
	t.Parallel()
	w, n := bundled(t)
	follower := w.nodes[1]
	if err := follower.copy(n); err != nil {
		t.Fatal(err)
	}
	w.sleep(time.Minute)
	var damage store.Batch
	for _, it := range follower.pieces() {
		damage.Puts = append(damage.Puts, store.Item{Key: it.Key, Value: []byte(store.LostValue)})
	}
	for puts := range slices.Chunk(damage.Puts, store.MaxOps) {
		follower.tamper(store.Batch{Puts: puts})
	}
	// The first listing comes before the scrub has found anything.
	hints := [][]byte{[]byte(store.UncheckedKey)}
	follower.tamper(store.Batch{Puts: []store.Item{{Key: hints[0]}}})
	follower.restart()
	w.sleep(7 * time.Second)

	limit := 20 + len(damage.Puts)/4
	for seconds := 0; len(hints) > 0; seconds++ {
		lost := slices.DeleteFunc(follower.pieces(), func(it store.Item) bool { return string(it.Value) != store.LostValue })
		if seconds > limit {
			t.Fatalf("%d of %d pieces are still lost after %d s", len(lost), len(damage.Puts), limit)
		}
		follower.tamper(store.Batch{Deletes: hints})
		hints = nil
		for _, i := range w.rand.Perm(len(lost))[:min(len(lost), store.MaxLosses)] {
			hints = append(hints, append([]byte(store.LossPrefix), lost[i].Key...))
			follower.tamper(store.Batch{Puts: []store.Item{{Key: hints[len(hints)-1]}}})
		}
		w.sleep(time.Second)
	}
	follower.audit()
}

// Bug Z21. No worker lives through a grace period. The follower needs the table that is garbage to the other.
func TestLostGarbageIsDeletedByWorkersWithShortLives(t *testing.T) {
	t.Parallel()
	w, n := bundled(t)
	follower := w.nodes[1]
	if err := follower.copy(n); err != nil {
		t.Fatal(err)
	}
	w.sleep(time.Minute)
	// A record that points at no snapshot needs none of its tables.
	bare := w.nodes[2]
	if err := bare.copy(n); err != nil {
		t.Fatal(err)
	}
	bare.stored = state.Root{}
	var lost []byte // a piece of the manifest, which is read first and is in no bundle
	lsm.Keys(n.stored, func(key []byte) []byte {
		lost = key
		return nil
	})
	isThere := func() bool {
		return slices.ContainsFunc(bare.pieces(), func(it store.Item) bool { return bytes.Equal(it.Key, lost) })
	}
	if !isThere() {
		t.Fatal("there is no garbage")
	}
	hint := store.Batch{Puts: []store.Item{{Key: append([]byte(store.LossPrefix), lost...)}}}
	bare.tamper(hint)
	follower.tamper(hint)
	w.scale = 1
	for range 20 {
		follower.restart()
		bare.restart()
		w.sleep(6500 * time.Millisecond) // some of them list at their last tick
	}
	follower.audit()
	if isThere() {
		t.Error("the lost piece is still there")
	}
}
