package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

const streaming = "EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')"

// failOver lets the standby fall behind, if the cluster allows that, and then
// promotes it in the primary's place.
func failOver(primary, standby *pgtest.Server, meanwhile func()) {
	standby.Stop()
	meanwhile()
	primary.Kill()
	standby.Start()
	standby.Promote()
}

// startOnPair starts a cluster on a primary, and then copies the primary.
func startOnPair(t *testing.T) (c cluster, primary, standby *pgtest.Server) {
	primary, standby = pgtest.New(t), pgtest.Reserve(t)
	c = startWith(t, spawn.Options{Env: []string{"MAYFLY_STORE=" + pgtest.URLOfAny(primary, standby)}})
	standby.CopyFrom(primary, "spare")
	return c, primary, standby
}

func TestBookingsOutlastAFailoverToASynchronousStandby(t *testing.T) {
	t.Parallel()
	c, primary, standby := startOnPair(t)
	crowd := gather(t, c.client(), "route-1")
	primary.Set("synchronous_standby_names", "spare")
	standby.Start()
	primary.Await(streaming)
	crowd.progress()
	failOver(primary, standby, func() { primary.Await("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')") })
	crowd.audit()
}

func TestAnAsynchronousStandbyStopsBookingsAndItsFailoverLosesNone(t *testing.T) {
	t.Parallel()
	c, primary, standby := startOnPair(t)
	crowd := gather(t, c.client(), "route-1")
	standby.Start()
	standby.Await("EXISTS (SELECT FROM mayfly_server.standbys WHERE names = '{spare}')")
	failOver(primary, standby, func() {
		eventually(t, "the cluster says why it has stopped", func() bool {
			status, _ := c.request("GET", c.AdminURL()+"/healthz", "")
			return status != 200 && strings.Contains(c.Output(), "is asynchronous")
		})
	})
	crowd.audit()
}

// Two of the route's five records are on the server, and really go back in time.
func TestAMinorityMayFailOverToAnAsynchronousStandby(t *testing.T) {
	t.Parallel()
	primary, standby := pgtest.New(t), pgtest.Reserve(t)
	url := pgtest.URLOfAny(primary, standby) + "&failover=minority"
	c := start(t, "--store", url, "--store", "disk:", "--store", "disk:")
	standby.CopyFrom(primary, "spare")
	standby.Start()
	primary.Await(streaming)
	crowd := gather(t, c.client(), "route-1")
	was := c.settled("route-1")
	failOver(primary, standby, crowd.progress)
	c.refilled("route-1", was, "store-0")
	c.refilled("route-1", was, "store-3")

	// From here on, every quorum needs both of them.
	c.keepDead("store-1")
	c.keepDead("store-2")
	crowd.audit()
}

// A new boot would leave the route four suspects, which cannot rejoin without the fifth record.
func TestAStandbyThatAttachesAgainBesideADeadShardStopsNoRoute(t *testing.T) {
	t.Parallel()
	c, primary, standby := startOnPair(t)
	crowd := gather(t, c.client(), "route-1")
	primary.Set("synchronous_standby_names", "spare")
	standby.Start()
	primary.Await(streaming)
	crowd.progress()
	c.keepDead(c.settled("route-1").Nodes[0].StoreShard)
	standby.Stop()
	standby.Start()
	primary.Await(streaming)
	crowd.progress()
	crowd.audit()
}

// Bug K109. Last night's backup of the standby has its name, and the note that commits wait for it.
func TestAnOldCopyWithTheStandbysNameSellsNothing(t *testing.T) {
	t.Parallel()
	primary, standby, old := pgtest.New(t), pgtest.Reserve(t), pgtest.Reserve(t)
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_STORE=" + pgtest.URLOfAny(primary, standby, old)}})
	standby.CopyFrom(primary, "spare")
	primary.Set("synchronous_standby_names", "spare")
	standby.Start()
	standby.Await("EXISTS (SELECT FROM mayfly_server.standbys WHERE names = '{spare}')")
	c.seatIsFree("route-1")
	old.CopyFrom(primary, "spare")
	c.seatIsFree("route-2")
	primary.Kill()
	revive := c.withoutWorkers() // which would know of the sale
	promote := func(s *pgtest.Server) {
		s.Set("synchronous_standby_names", "") // as the manual says
		s.Promote()
	}
	old.Start()
	promote(old)
	revive()
	c.waitsForDisks("route-2")

	old.Kill()
	promote(standby)
	c.seatIsTaken("route-2")
}

// Each start of a shard is a new boot, so its streak must stand in for the dead shard's record.
func TestShardsOnADatabaseThatCrashBesideADeadOneNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1", "--store", pgtest.New(t).URL)
	crowd := gather(t, c.client(), "route-1")
	crowd.progress()
	succeeds(t, "", "safe-to", "stop", "--wait", patience.String(), "store-1", "store-2", "--admin", c.Admin) // so every record has caught up

	c.keepDead("store-4")
	first, second := c.keepDead("store-1"), c.keepDead("store-2")
	first()
	second()
	crowd.progress()
	crowd.audit()
}

// The database's server has run on, and so proves the streaks that `up` has forgotten.
func TestUpRestartsBesideADeadDatabase(t *testing.T) {
	t.Parallel()
	healthy, dying := pgtest.New(t), pgtest.New(t)
	args := []string{"--routes", "1", "--store", dying.URL}
	for n := range 4 {
		healthy.Exec(fmt.Sprint("CREATE DATABASE d", n))
		args = append(args, "--store", healthy.URLOf(fmt.Sprint("d", n)))
	}
	c := start(t, args...)
	c.seatIsFree("route-1")
	succeeds(t, "", "safe-to", "stop", "--wait", patience.String(), "store-0", "store-1", "--admin", c.Admin) // so every record has caught up
	dying.Kill()
	c.Kill()
	check(t, c.BeginAgain())
	c.seatIsTaken("route-1")
}
