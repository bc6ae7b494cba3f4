package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
)

// rot flips a bit in the files of a running shard, in every value that a query finds but the last.
func (c cluster) rot(shard int, q store.Query) {
	c.t.Helper()
	shards := c.shards()
	defer shards.Close()
	items := must(store.Await(deadline(c.t), func(done func(store.Page, error)) { shards.Read(shard, q, done) })).Items
	for _, path := range must(filepath.Glob(filepath.Join(c.Dir, fmt.Sprint("store-", shard), "0*"))) {
		data, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
		for _, it := range items[:len(items)-1] {
			if at := bytes.Index(data, it.Value); at >= 0 {
				at += len(it.Value) / 2
				must(file.WriteAt([]byte{data[at] ^ 1}, int64(at)))
			}
		}
		check(c.t, file.Close())
	}
}

// holdSome makes holds on route-1 for as long as more says so.
func (c cluster) holdSome(more func(made int) bool) (held []client.Booking) {
	sailing := c.client().Route("route-1").Sailing("bulky")
	must(sailing.Open(c.t.Context(), 2000))
	for more(len(held)) {
		held = append(held, must(sailing.Hold(c.t.Context(), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)})))
	}
	return held
}

// restoresIfWhole checks a backup that `mayfly backup` has ended with an output and an error.
// It may have been refused. If it is called whole, it must have the holds.
func (c cluster) restoresIfWhole(backup, output string, refusal error, held []client.Booking) {
	t := c.t
	t.Helper()
	t.Logf("backup: %s", output)
	if refusal != nil {
		if !strings.Contains(output, "route-1") {
			t.Errorf("the backup failed for another reason: %v", refusal)
		}
		return
	}
	restored := filepath.Join(t.TempDir(), "restored")
	succeeds(t, "The backup is whole", "restore", backup, "--check")
	succeeds(t, "Restored and checked", "restore", backup, "--data", restored)
	trial := beginIn(t, restored, spawn.Options{Flags: c.Flags})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	trial.WaitReady(ctx)
	for _, b := range held {
		if _, err := trial.client().Route("route-1").Sailing("bulky").Booking(ctx, b.Name); err != nil {
			status, _ := trial.mayfly("status")
			t.Fatalf("the backup was called whole, and its cluster cannot give %s: %v\n%s", b.Name, err, status)
		}
	}
}

func TestABackupIsJudgedByWhatItHolds(t *testing.T) {
	t.Parallel()
	t.Run("the only record has lost a table", func(t *testing.T) {
		c := start(t, "--routes", "1", "--replicas", "1")
		held := c.holdSome(func(int) bool { return slices.Contains(c.snapshotsOf("route-1"), 0) })
		g := c.group("route-1")
		c.rot(g.Shard(1), store.Query{Partition: g.Partition(1), From: []byte("p"), To: []byte("q")})
		backup := filepath.Join(t.TempDir(), "backup")
		output, err := command(t, nil, "backup", "--data", c.Dir, backup)
		c.restoresIfWhole(backup, output, err, held)
	})

	t.Run("two shards are down, and a third has lost part of a log", func(t *testing.T) {
		c := start(t, "--routes", "1")
		held := c.holdSome(func(made int) bool { return made < 10 })
		g := c.group("route-1")
		c.keepDead(fmt.Sprint("store-", g.Shard(1)))
		c.keepDead(fmt.Sprint("store-", g.Shard(2)))
		c.rot(g.Shard(3), store.Query{Partition: g.Partition(3), From: []byte("w")})
		backup := filepath.Join(t.TempDir(), "backup")
		output, err := command(t, nil, "backup", "--data", c.Dir, backup)
		c.restoresIfWhole(backup, output, err, held)
	})

	t.Run("a record refills after its dump has begun", func(t *testing.T) {
		c := start(t, "--routes", "1", "--shards", "8")
		held := c.holdSome(func(made int) bool { return made < 10 })
		own := shardsOf(c.settled("route-1"))
		other := 7
		for slices.Contains(own, fmt.Sprint("store-", other)) {
			other--
		}
		slices.Sort(own)
		revivals := []func(){c.keepDead(own[4]), c.keepDead(own[3])}
		c.wipe(own[2])
		time.Sleep(3 * time.Second)
		stand := c.withControl(other, func(net.Conn) { <-t.Context().Done() }) // the backup waits ten seconds for it
		defer time.AfterFunc(2*time.Second, func() { revivals[0](); revivals[1]() }).Stop()
		backup := filepath.Join(t.TempDir(), "backup")
		output, err := command(t, nil, "backup", "--data", stand, backup)
		c.restoresIfWhole(backup, output, err, held)
	})
}
