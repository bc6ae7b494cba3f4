package e2e

import (
	"crypto/rand"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// Bugs XG4 and XA4. No checksum of the store's own fails.
func TestASpoiltRecordIsMendedBeforeAnotherIsSafeToDestroy(t *testing.T) {
	t.Parallel()
	t.Run("disk", func(t *testing.T) {
		t.Parallel()
		spoilAndDestroy(start(t, "--routes", "1"))
	})
	t.Run("bucket", func(t *testing.T) {
		t.Parallel()
		server := awstest.StartS3(t)
		spoilAndDestroy(start(t, "--routes", "1", "--store", server.URL("a"), "--store", server.URL("b")))
	})
	t.Run("postgres", func(t *testing.T) {
		t.Parallel()
		spoilAndDestroy(start(t, "--routes", "1", "--store", pgtest.New(t).URL, "--store", pgtest.New(t).URL))
	})
}

func spoilAndDestroy(c cluster) {
	t, sailing := c.t, c.client().Route("route-1").Sailing("bulky")
	must(sailing.Open(t.Context(), 500))
	for slices.Contains(c.snapshotsOf("route-1"), 0) {
		must(sailing.Hold(t.Context(), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)}))
	}
	c.safeTo("destroy", "store-1", "store-3")

	g, shards := c.group("route-1"), c.shards()
	defer shards.Close()
	read := func(shard int, q store.Query) (store.Claim, []store.Item) {
		q.Partition = g.Partition(g.Nodes()[slices.Index(g.Shards, shard)])
		page := must(store.Await(deadline(t), func(done func(store.Page, error)) { shards.Read(shard, q, done) }))
		return store.Claim{Partition: q.Partition, Boot: page.Boot, Incarnation: page.Incarnation}, page.Items
	}
	// On store-0 a block is changed, and on store-2 one goes missing.
	for _, shard := range []int{0, 2} {
		claim, pieces := read(shard, store.Query{From: []byte("p"), To: []byte("q")})
		block := slices.MaxFunc(pieces, func(a, b store.Item) int { return len(a.Value) - len(b.Value) })
		harm := store.Batch{Deletes: [][]byte{block.Key}}
		if shard == 0 {
			harm = store.Batch{Puts: []store.Item{{Key: block.Key, Value: append([]byte{^block.Value[0]}, block.Value[1:]...)}}}
		}
		must(store.Await(deadline(t), func(done func(any, error)) { shards.Write(shard, claim, harm, func(err error) { done(nil, err) }) }))
		isMended := func() bool {
			_, now := read(shard, store.Key("", block.Key))
			return len(now) == 1 && slices.Equal(now[0].Value, block.Value)
		}

		out, err := c.mayfly("safe-to", "destroy", "store-1", "store-3")
		if (err == nil || !strings.Contains(out, "not yet repaired")) && !isMended() {
			t.Fatalf("store-%d has lost a block, and yet: %s", shard, out)
		}
		for _, p := range c.processes(admin.KindWorker) {
			syscall.Kill(p.PID, syscall.SIGKILL) // a node asks when it starts, and then only every ten minutes
		}
		if c.safeTo("destroy", "store-1", "store-3"); !isMended() {
			t.Fatalf("store-%d is relied on, and has not been mended", shard)
		}
	}
}
