package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// records reads a group's records.
func (c cluster) records(g group.Group) []records.Record {
	shards := c.shards()
	defer shards.Close()
	return must(records.Inspect(deadline(c.t), shards, g))[0].Records
}

// fillSnapshots writes to a route until each of its records has a snapshot.
func (c cluster) fillSnapshots(route string) {
	sailing := c.client().Route(route).Sailing("ballast")
	must(sailing.Open(deadline(c.t), 1))
	eventually(c.t, "every record has a snapshot", func() bool {
		var calls sync.WaitGroup
		for range 50 {
			calls.Go(func() { // a refusal is logged too
				sailing.Hold(deadline(c.t), client.Hold{Count: 1, Customer: "ballast", Details: strings.Repeat("x", 1000)})
			})
		}
		calls.Wait()
		return !slices.Contains(c.snapshotsOf(route), 0)
	})
}

// awaitEqualLogs waits until every record of a group has all that any has now.
func (c cluster) awaitEqualLogs(g group.Group) {
	eventually(c.t, "the records have the same log", func() bool {
		all := c.records(g)
		return !slices.ContainsFunc(all, func(r records.Record) bool { return r.Last == 0 || r.Last != all[0].Last })
	})
}

// The keepers run for a few milliseconds at a time, until the records show a step. Then every process is
// killed, and so is the command.
func TestAnAcceptanceThatIsInterruptedAtAnyStepIsFinished(t *testing.T) {
	t.Parallel()
	isClaimed := func(r records.Record) bool { return r.Incarnation > 0 }
	isWritten := func(r records.Record) bool { return r.Condition == records.Intact }
	for name, reached := range map[string]func(ended, successor []records.Record) bool{
		"the group has ended":     func(_, _ []records.Record) bool { return true },
		"a record is closed":      func(ended, _ []records.Record) bool { return slices.ContainsFunc(ended, records.Record.Closed) },
		"the copy has begun":      func(_, successor []records.Record) bool { return slices.ContainsFunc(successor, isClaimed) },
		"a new record is written": func(_, successor []records.Record) bool { return slices.ContainsFunc(successor, isWritten) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, "--routes", "1", "--replicas", "3", "--store-latency", "20ms,60ms")
			ada, ended := c.sellSeat("route-1", "ada"), c.group("route-1")
			c.fillSnapshots("route-1")
			crowd := gather(t, c.client(), "route-1")
			crowd.audit()
			c.awaitEqualLogs(ended)
			c.allSettled("route-1")
			c.wipeAndForget(shardsOf(c.route("route-1"))[:2]...)
			c.waitsForDisks("route-1")
			c.settled("$catalog")

			keepers := c.processes(admin.KindKeeper)
			signalKeepers := func(sig syscall.Signal) {
				for _, p := range keepers {
					c.signal(p, sig)
				}
			}
			c.awaitLoss("route-1")
			signalKeepers(syscall.SIGSTOP)
			running, interrupt := context.WithCancel(t.Context())
			accept := exec.CommandContext(running, program("mayfly"), "accept-loss", "route-1", "--yes", "--admin", c.Admin)
			check(t, accept.Start())
			eventually(t, "the group has ended", func() bool { return len(c.predecessors("route-1")) == 1 })
			eventually(t, name, func() bool {
				var successor []records.Record
				if g := c.listed("route-1").Group; g.ID != ended.ID {
					successor = c.records(g)
				}
				if reached(c.records(ended), successor) {
					return true
				}
				signalKeepers(syscall.SIGCONT)
				time.Sleep(15 * time.Millisecond)
				signalKeepers(syscall.SIGSTOP)
				return false
			})
			t.Log("unfinished:", get[admin.Losses](c, "/v1/losses").Accepted)
			interrupt()
			accept.Wait()
			c.Kill()

			check(t, c.BeginAgain())
			c.awaitShards()
			c.mustAcceptLoss("", "route-1")
			c.hasSale("route-1", ada)
			c.has("route-1", crowd.saved())
			if p := c.predecessors("route-1"); len(p) != 1 || p[0].ID != ended.ID.String() || p[0].Returned {
				t.Errorf("the predecessors are %+v", p)
			}
		})
	}
}

// hideRecords empties a route's partitions while no worker runs. The function that it returns puts the
// items back once the group has ended, as an administrator might from a copy of the database.
func (c cluster) hideRecords(route string) (putBack func()) {
	g, shards := c.group(route), c.shards()
	c.t.Cleanup(func() { shards.Close() })
	defer c.withoutWorkers()()
	read := func(n group.Node) store.Page {
		return must(store.Await(deadline(c.t), func(done func(store.Page, error)) {
			shards.Read(g.Shard(n), store.Query{Partition: g.Partition(n)}, done)
		}))
	}
	claim := func(n group.Node, incarnation store.Incarnation) store.Claim {
		return must(store.Await(deadline(c.t), func(done func(store.Claim, error)) {
			shards.Claim(g.Shard(n), store.Bid{Partition: g.Partition(n), Incarnation: incarnation}, done)
		}))
	}
	hidden := map[group.Node][]store.Item{}
	for _, n := range g.Nodes() {
		own := claim(n, read(n).Incarnation+1)
		for items := read(n).Items; len(items) > 0; items = read(n).Items {
			hidden[n] = append(hidden[n], items...)
			for _, it := range items {
				check(c.t, store.AwaitWrite(deadline(c.t), shards, g.Shard(n), own, store.Batch{Deletes: [][]byte{it.Key}}))
			}
		}
	}
	return func() {
		for n, items := range hidden {
			own := claim(n, store.LastIncarnation)
			for _, it := range items {
				check(c.t, store.AwaitWrite(deadline(c.t), shards, g.Shard(n), own, store.Batch{Puts: []store.Item{it}}))
			}
		}
	}
}

func TestALossIsAcceptedAndUndoneOnPostgreSQL(t *testing.T) {
	t.Parallel()
	acceptAndRevertOn(t, pgtest.New(t).URL)
}

func TestALossIsAcceptedAndUndoneOnDynamoDB(t *testing.T) {
	_, url := awstest.StartStorage(t).NewStore(t)
	acceptAndRevertOn(t, url)
}

func acceptAndRevertOn(t *testing.T, url string) {
	c := start(t, "--store", url, "--store-latency", "0,0")
	ada, first := c.sellSeat("route-1", "ada"), c.group("route-1")
	c.fillSnapshots("route-1")
	bystanders := gather(t, c.client(), "route-2")

	putBack := c.hideRecords("route-1")
	c.waitsForDisks("route-1")
	c.mustAcceptLoss("Everything is lost", "--all")
	grace := c.sellSeat("route-1", "grace")

	putBack()
	succeeds(t, "goes on from that log", c.onPredecessor("revert", "route-1", first.ID.String(), "--yes")...)
	succeeds(t, "is dropped", c.onPredecessor("drop", "route-1", first.ID.String(), "--yes")...)
	if !c.isErased(first) {
		t.Error("the predecessor is not erased")
	}
	bystanders.audit()
	c.restart()
	c.hasSale("route-1", ada, grace)
}

// Bug Y3. An acceptance fenced some of a shared worker's nodes, whose successor then outbid it for the others.
func TestOneCommandAcceptsTheLossOfManyRoutesOnSharedWorkersAndASlowStore(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "150", "--nodes-per-worker", "75", "--shards", "6", "--store-latency", "3ms,4ms")
	c.awaitHealth()
	c.wipe("store-3", "store-4", "store-5")
	c.awaitShards()
	c.settled("$catalog")
	losses := get[admin.Losses](c, "/v1/losses").Losses
	if len(losses) < 50 {
		t.Fatalf("only %d routes have stopped", len(losses))
	}
	slowDown := func(factor float64) {
		for n := range 6 {
			check(t, c.admin("PUT", fmt.Sprint("/v1/processes/store-", n, "/slowdown"), map[string]float64{"factor": factor}, nil))
		}
	}
	slowDown(100)
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience) // it takes half a minute on a quiet machine
	defer cancel()
	if out, err := exec.CommandContext(ctx, program("mayfly"), "accept-loss", "--all", "--yes", "--admin", c.Admin).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Logf("%d routes took %v", len(losses), time.Since(began))
	slowDown(1)
	for _, loss := range losses {
		c.seatIsFree(loss.Route)
	}
}
