package e2e

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

// Bugs XA5, XA6 and XA7. The server stays up, so its boot shows nothing.
func TestAShardWhoseDatabaseIsDamagedRefills(t *testing.T) {
	t.Parallel()
	pg := pgtest.NewWithSmallCache(t)
	c := start(t, "--store", pg.URL+"&pool_max_conns=4", "--store", "disk:", "--store", "disk:", "--store", "disk:", "--store", "disk:")
	crowd := gather(t, c.client(), "route-1")
	blank := func(file []byte) { clear(file) }
	flip := func(file []byte) {
		for end := len(file); end > 0; end -= pgtest.PageSize {
			pgtest.Flip(file[:end])
		}
	}
	for i, harm := range []struct {
		table  string
		change func([]byte)
	}{{"items", blank}, {"fences", blank}, {"items", flip}} {
		crowd.progress()
		c.settled("route-1")
		revive := c.keepDead("store-0")
		pg.Await("NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'mayfly_shard_0')")
		pg.Damage("mayfly_shard_0."+harm.table, harm.change)
		was := c.route("route-1").Term
		revive()
		eventually(t, "the shard sets its schema aside", func() bool { return strings.Count(c.Output(), "it has set its data aside") == i+1 })
		eventually(t, "its record has rejoined", func() bool { return c.settled("route-1").Term > was })
	}
	pg.Await("NOT EXISTS (SELECT FROM pg_namespace WHERE nspname LIKE '%damaged%')")

	// From here on, every quorum needs it.
	c.keepDead("store-1")
	c.keepDead("store-2")
	crowd.audit()
}
