package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bug U8. The folder is from when the ledger had only version 1.
func TestNoRouteOfAnOldClusterStaysAtVersion1(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(oldFolders, "v1", "data"))))
	c := beginIn(t, dir, spawn.Options{Flags: []string{"--routes", "0", "--shards", "5", "--random-kills", "0"}})
	check(t, c.WaitReady(deadline(t)))
	eventually(t, "every route is raised, with no call to it", func() bool {
		m := get[admin.StateMachines](c, "/v1/state-machines").StateMachines[0]
		return int(m.Version) == ledger.Ledger{}.LeastVersion() && m.Routes > 0 && m.Behind == 0
	})
	check(t, c.admin("PUT", "/v1/routes/new", nil, nil))
	for _, route := range []string{"route-1", "new"} {
		sailing := c.client().Route(route).Sailing("marked")
		must(sailing.Open(deadline(t), 1))
		if b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "ada"})); b.Name == ledger.BookingName(b.Index) {
			t.Errorf("%s gives out the name %s, which has no mark", route, b.Name)
		}
	}
}
