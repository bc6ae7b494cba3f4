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
