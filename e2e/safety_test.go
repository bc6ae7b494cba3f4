package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// safeTo waits until an action is safe.
func (c cluster) safeTo(action string, targets ...string) string {
	c.t.Helper()
	out, err := c.mayfly(append([]string{"safe-to", action, "--wait", patience.String()}, targets...)...)
	if err != nil {
		c.t.Fatalf("safe-to %s %v: %v\n%s", action, targets, err, out)
	}
	return out
}

func (c cluster) notSafeTo(reason, action string, targets ...string) {
	c.t.Helper()
	if out, err := c.mayfly(append([]string{"safe-to", action}, targets...)...); err == nil || !strings.Contains(out, reason) {
		c.t.Fatalf("safe-to %s %v is to fail because %s, and ends with %v:\n%s", action, targets, reason, err, out)
	}
}

// Restarts that waited only for /readyz left no majority of trusted records, and stopped every route.
func TestMachinesRestartBesideADeadOneWhenThatIsSafe(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 8", "mailboxes = 1"))
	machines := s.foundAll()
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	crowd := gather(t, c.client(c.URL(), machines[1].URL()), "route-1")
	machines[3].Kill()

	for _, i := range []int{0, 1, 2, 4} {
		if out := machines[i].safeTo("stop", s.host(i)); !strings.Contains(out, "even without store-3") {
			t.Errorf("the dead machine's shard is not named: %s", out)
		}
		check(t, machines[i].Stop())
		other := (i + 1) % 3
		machines[other].notSafeTo("it is not safe", "stop", s.host(other))
		crowd.progress()
		check(t, machines[i].BeginAgain())
	}
	for n := 2; n <= 8; n++ {
		c.seatIsFree(fmt.Sprint("route-", n))
	}
	crowd.audit()
}

func TestWhatCannotBeSparedIsNotSafeToStop(t *testing.T) {
	t.Parallel()
	s := newSite(t, fiveMachines(t, "routes = 1\nstand-in = false", "mailboxes = 1"))
	c := s.foundAll()[4]
	check(t, c.WaitReady(deadline(t)))
	c.safeTo("stop", s.host(2), s.host(3))
	c.safeTo("stop", s.host(0), s.host(4))
	c.notSafeTo("would be left with 2", "stop", s.host(2), s.host(3), "store-4")
	c.notSafeTo("no other machine has a keeper", "stop", s.host(0), s.host(1))
	c.notSafeTo("is neither one of the cluster's machines", "stop", "store-5", "--wait", "1h")

	shard := c.process("store-2")
	c.signal(shard, syscall.SIGSTOP)
	defer c.signal(shard, syscall.SIGCONT)
	c.notSafeTo("it is not safe", "stop", "store-3", "store-4") // at once, while the keepers think it well
}

// Bug Z24. A table goes bad under every shard that would remain, and nothing reads it.
func TestTheLastGoodCopiesAreNotSafeToDestroy(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	sailing := c.client().Route("route-1").Sailing("bulky")
	must(sailing.Open(t.Context(), 500))
	for slices.Contains(c.snapshotsOf("route-1"), 0) {
		must(sailing.Hold(t.Context(), client.Hold{Count: 1, Customer: "c", Details: strings.Repeat(rand.Text(), 39)}))
	}
	c.safeTo("destroy", "store-3", "store-4")

	g, shards := c.group("route-1"), c.shards()
	defer shards.Close()
	tablesOn := func(shard int) []store.Item {
		q := store.Query{Partition: g.Partition(g.Nodes()[slices.Index(g.Shards, shard)]), From: []byte("p"), To: []byte("q")}
		return must(store.Await(deadline(t), func(done func(store.Page, error)) { shards.Read(shard, q, done) })).Items
	}
	for shard := range 3 {
		value, spoilt := tablesOn(shard)[0].Value, false
		for _, path := range must(filepath.Glob(filepath.Join(c.Dir, fmt.Sprint("store-", shard), "0*"))) {
			data, _ := os.ReadFile(path) // the cleaner may have removed it
			if at := bytes.Index(data, value); at >= 0 {
				f := must(os.OpenFile(path, os.O_WRONLY, 0))
				must(f.WriteAt([]byte{^value[0]}, int64(at)))
				check(t, f.Close())
				spoilt = true
			}
		}
		if !spoilt {
			t.Fatalf("no file of store-%d has the table", shard)
		}
	}

	out, err := c.mayfly("safe-to", "destroy", "store-3", "store-4")
	if err != nil && !strings.Contains(out, "it is not safe") {
		t.Fatal(out)
	}
	for shard := range 3 { // a yes is right only if they have been repaired meanwhile
		if err == nil && slices.ContainsFunc(tablesOn(shard), func(it store.Item) bool { return string(it.Value) == store.LostValue }) {
			t.Fatalf("store-%d has lost a table, and yet: %s", shard, out)
		}
	}
}

func TestWhatIsSafeOnOutsideStores(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store", pgtest.New(t).URL, "--store", pgtest.New(t).URL)
	c.seatIsFree("route-1")
	c.safeTo("stop", "store-0")
	c.notSafeTo("share a --store", "destroy", "store-0") // with store-2 and store-4
	c.safeTo("destroy", "store-1")                       // with store-3
	c.keepDead("store-2")
	c.notSafeTo("it is not safe", "destroy", "store-1")
}

func TestADiskWithAPredecessorsRecordIsNotSafeToDestroy(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--replicas", "3")
	c.seatIsFree("route-1")
	was := c.settled("route-1")
	shards := shardsOf(was)
	c.safeTo("stop", shards[0])
	c.wipeAndForget(shards[:2]...)
	c.waitsForDisks("route-1")
	c.notSafeTo("it is not safe", "destroy", shards[2])

	c.mustAcceptLoss("The loss is accepted", "route-1")
	c.safeTo("stop", shards[2])
	c.notSafeTo("predecessor "+was.ID, "destroy", shards[2])
	must(command(t, nil, c.onPredecessor("drop", "route-1", was.ID, "--yes")...))
	c.safeTo("destroy", shards[2])
}
