package e2e

import (
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

func TestAPausedLeaderIsReplacedAndWakesFenced(t *testing.T) {
	t.Parallel()
	c := start(t)
	crowd := gather(t, c.client(), "route-1")
	before := c.settled("route-1")
	leader := before.Nodes[before.Leader-1]
	zombie := c.process(leader.Worker)

	c.signal(zombie, syscall.SIGSTOP)
	wake := time.After(30 * time.Second)
	eventually(t, "the leader's node has a new incarnation", func() bool {
		return c.route("route-1").Nodes[before.Leader-1].Incarnation > leader.Incarnation
	})
	crowd.progress()
	<-wake
	rejected := c.totals().Counters[admin.StoreRejectedWrites]
	if !alive(zombie.PID) {
		t.Fatal("the platform killed a worker for having been replaced")
	}

	c.signal(zombie, syscall.SIGCONT)
	eventually(t, "the zombie has exited", func() bool { return !alive(zombie.PID) })
	eventually(t, "the store counts a rejected write", func() bool {
		return c.totals().Counters[admin.StoreRejectedWrites] > rejected
	})
	crowd.audit()
}

func TestEveryAcknowledgedWriteSurvivesKillingEverything(t *testing.T) {
	t.Parallel()
	c := start(t)
	crowd := gather(t, c.client(), "route-1")
	for range 2 {
		c.Kill()
		check(t, c.Restart(deadline(t)))
		crowd.progress()
	}
	crowd.audit()
}

func TestNothingOutlivesUp(t *testing.T) {
	t.Parallel()
	for _, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(sig.String(), func(t *testing.T) {
			t.Parallel()
			c := start(t, "--routes", "1")
			all := c.processes()
			c.signal(c.processes(admin.KindWorker)[0], syscall.SIGSTOP)
			c.signal(c.process("store-1"), syscall.SIGSTOP)
			check(t, syscall.Kill(c.PID(), sig))
			eventually(t, "every process has ended", func() bool {
				return !slices.ContainsFunc(all, func(p admin.Process) bool { return alive(p.PID) })
			})
			<-c.Exited()
		})
	}
}

func TestEveryKindOfServerIsRestarted(t *testing.T) {
	t.Parallel()
	c := start(t)
	crowd := gather(t, c.client(), "route-1")
	for _, id := range []string{"gateway-0", "mailbox-0", "keeper-0", "store-2", "launcher-0"} {
		before, cpu := c.process(id), c.totals().Kinds[admin.KindWorker].CPUSeconds
		c.signal(before, syscall.SIGKILL)
		eventually(t, id+" is back", func() bool { return c.process(id).Restarts == 1 })
		if after := c.process(id); after.Address != before.Address || after.DataDir != before.DataDir {
			t.Errorf("%+v came back as %+v", before, after)
		}
		crowd.progress()
		if now := c.totals().Kinds[admin.KindWorker].CPUSeconds; now < cpu {
			t.Errorf("the workers' CPU time fell from %v to %v with %s", cpu, now, id)
		}
	}
	crowd.audit()
}

// Wiping all five shards, two at a time, leaves no byte that was first written.
func TestLostShardsRefill(t *testing.T) {
	t.Parallel()
	c := start(t)
	crowd := gather(t, c.client(), "route-1")
	for lost := range slices.Chunk(c.processes(admin.KindStore), 2) {
		before := map[string]admin.Route{}
		for _, name := range []string{"$catalog", "route-1", "route-2"} {
			before[name] = c.settled(name)
		}
		var revivals []func()
		for _, shard := range lost {
			revivals = append(revivals, c.keepDead(shard.ID))
			check(t, os.RemoveAll(shard.DataDir))
		}
		crowd.progress()
		for _, revive := range revivals {
			revive()
		}
		for name, was := range before {
			for _, shard := range lost {
				c.refilled(name, was, shard.ID)
			}
		}
	}
	c.Kill()
	check(t, c.Restart(deadline(t)))
	crowd.audit()
}

func TestHealthMeansThatWritesCommit(t *testing.T) {
	t.Parallel()
	c := start(t)
	answers := func(want int) func() bool {
		return func() bool {
			status, _ := c.request("GET", c.AdminURL()+"/healthz", "")
			return status == want
		}
	}
	eventually(t, "it is healthy", answers(http.StatusOK))
	shards := c.processes(admin.KindStore)[:3]
	for _, shard := range shards {
		c.signal(shard, syscall.SIGSTOP)
	}
	eventually(t, "it is unhealthy", answers(http.StatusServiceUnavailable))
	// The views matter most now.
	if routes := get[admin.Routes](c, "/v1/routes").Routes; len(routes) != 2 || len(c.processes(admin.KindStore)) != 5 {
		t.Errorf("during an outage the routes are %+v", routes)
	}
	for _, shard := range shards {
		c.signal(shard, syscall.SIGCONT)
	}
	eventually(t, "it is healthy again", answers(http.StatusOK))
}

func TestSharedWorkersAreRecycledUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "6", "--nodes-per-worker", "3", "--lifetime", "8s", "--duplicate-launches", "0.2")
	crowds := []*crowd{gather(t, c.client(), "route-1"), gather(t, c.client(), "route-2")}
	eventually(t, "ten workers run thirty nodes, none in its first two incarnations", func() bool {
		workers := map[string]bool{}
		for _, r := range get[admin.Routes](c, "/v1/routes").Routes {
			for _, n := range r.Nodes {
				if workers[n.Worker] = true; n.Incarnation < 3 {
					return false
				}
			}
		}
		return len(workers) == 10
	})
	for _, crowd := range crowds {
		crowd.audit()
	}
}
