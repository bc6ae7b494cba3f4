package rsm_test

// These tests are of what grows with a group's history or size.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// manifest returns the size of each item that it takes to read the stored manifest.
func (n *node) manifest() (sizes []int) {
	_, err := lsm.Keys(n.stored, func(key []byte) []byte {
		p, _ := n.shards[n.self-1].Read(ctx, store.Key(n.group.Partition(n.self), key))
		sizes = append(sizes, len(p.Items[0].Value))
		return p.Items[0].Value
	})
	if err != nil {
		n.Fatal(err)
	}
	return sizes
}

// noise returns text that does not compress.
func (w *world) noise(length int) string {
	var b strings.Builder
	for b.Len() < length {
		fmt.Fprintf(&b, "%016x", w.rand.Uint64())
	}
	return b.String()[:length]
}

// orders makes so many scopes with random names, and returns the names.
func (n *node) orders(count, size int) (scopes []string) {
	for len(scopes) < count {
		b := state.Batch{Stamp: n.loop.Wall()}
		for range 100 {
			scope := n.noise(36)
			scopes = append(scopes, scope)
			b.Commands = append(b.Commands, state.Command{Scope: scope, ID: "create", Body: []byte("put k " + n.noise(size))})
		}
		n.propose(b)
		n.settle()
	}
	return scopes
}

func (n *node) retireAll(scopes []string) {
	for i, scope := range scopes {
		n.do(scope, "finish", "retire")
		if i%100 == 0 {
			n.settle()
		}
	}
	n.settle()
}

func TestTheManifestDoesNotGrowWithRetirements(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention = 2, time.Second }).nodes[0]
	n.lead()
	scopes := n.orders(5000, 100)
	n.retireAll(scopes[:2000]) // too few for any table to be swept
	if sizes := n.manifest(); len(sizes) > 1 || sizes[0] > 4000 {
		t.Errorf("the manifest takes %v bytes", sizes)
	}
}

// Each leader is cold, so none remembers what the last one retired.
func TestRetiredScopesGiveBackTheirSpaceAndStayRetired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention, w.cache = 8, time.Second, 32<<10 })
	n := w.nodes[0]
	quiet := func() int {
		w.sleep(5 * time.Second)
		n.settle()
		w.sleep(5 * time.Second)
		return n.size()
	}
	n.lead()
	scopes := n.orders(2000, 1000)
	before := quiet()
	for from := 0; from < 1800; from += 300 {
		n.restart()
		n.lead()
		n.retireAll(scopes[from : from+300])
	}
	if after := quiet(); after > before/3 {
		t.Errorf("retiring nine scopes in ten took the partition from %d to %d bytes", before, after)
	}
	for i, scope := range scopes {
		o := n.query(scope, []byte("get k"))
		retired, intact := o.Status == state.Retired, strings.HasSuffix(string(o.Answer), "true")
		if retired != (i < 1800) || retired == intact {
			t.Fatalf("scope %d: %+v", i, o)
		}
	}
}

func TestALargeManifestIsStoredInPartsAndCopiedAndRepaired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, small)
	n, key := w.nodes[0], ""
	n.lead()
	for i := range 100 {
		key = w.noise(1000)
		n.do("s", fmt.Sprint(i), "put "+key+" v")
		n.settle()
	}
	sizes := n.manifest()
	for _, size := range sizes {
		if len(sizes) < 10 || size > 2100 {
			t.Fatalf("the manifest is in items of %v bytes", sizes)
		}
	}
	follower := w.nodes[1]
	if err := follower.copy(n); err != nil {
		t.Fatal(err)
	}
	w.sleep(5 * time.Second)
	n.damageAll()
	n.restart()
	n.lead()
	if o := n.query("s", []byte("get "+key)); !strings.HasSuffix(string(o.Answer), "v,true") {
		t.Errorf("a leader that had to read its manifest from a peer answers %+v", o)
	}
}
