package e2e

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/store"
)

func TestAShardsCopyOfTheRoutesIsMended(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.group("route-1")
	c.seatIsFree("route-1")
	c.runsOn()
	c.Kill()
	c.flipBitInValue("store-2", store.Query{Partition: catalog.CopyPartition}, 0)
	check(t, c.Restart(deadline(t)))
	eventually(t, "the shard has found its loss", func() bool { return strings.Contains(c.Output(), "has lost values") })
	c.runsOn()
	eventually(t, "it is repaired", func() bool { return len(get[admin.Routes](c, "/v1/routes").ShardTroubles) == 0 })
}
