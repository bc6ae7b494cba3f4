package e2e

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestUpWaitsForADatabaseThatStartsBesideIt(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	pg.Stop()
	c := begin(t, spawn.Options{Flags: []string{"--routes", "1", "--store", pg.URL}})
	eventually(t, "it says what it waits for", func() bool { return strings.Contains(c.Output(), "connection refused") })
	pg.Start()
	check(t, c.WaitReady(deadline(t)))
}

// Bug ST6.
func TestADatabaseThatIsRecoveringStopsOnlyItsOwnShard(t *testing.T) {
	t.Parallel()
	pg, others := pgtest.New(t), pgtest.New(t)
	others.Exec("CREATE DATABASE second")
	c := start(t, "--store", others.URL, "--store", others.URLOf("second"), "--store", pg.URL)
	gather(t, c.client(), "route-1").audit()
	c.settled("route-1")
	c.settled("route-2")
	check(t, c.Stop())
	pg.Stop()
	pg.Run("touch", "data/standby.signal")
	pg.Start()
	check(t, c.Restart(deadline(t)))
}
