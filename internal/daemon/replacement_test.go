package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// The second of two machines has an empty folder, and its shard is on its own disk. It is listed already, so it needs no admission.
func TestAReplacementWithAnotherKindOfStoreDoesNotJoin(t *testing.T) {
	t.Parallel()
	join := func(seedsStore string) error {
		network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
		specs := []members.Spec{{Host: network + "1", Roles: members.Roles{Shards: 1}}, {Host: network + "2", Roles: members.Roles{Shards: 1}}}
		list := members.First(specs, nil)
		list.Cluster, list.Revision = "ours", 1
		control := golden.Must(httpjson.NewFleetClient(auth.Security{}))
		defer control.Close()
		var at ports
		start := func(self members.Spec, cluster, store string) *instance.Member {
			own := golden.Must(port.Own(at.of(self.Host, 0)))
			at.basePort = int(netip.MustParseAddrPort(own.Address).Port())
			m := &machine{Settings: Settings{Data: t.TempDir(), Stores: []string{store}, File: "cluster.toml"}, self: self.Host, cluster: cluster, ports: at, packed: new(atomic.Bool)}
			m.folder = golden.Must(datadir.Lock(m.Data))
			m.cache = membership.NewStore(m.folder, membership.Cache{Self: self, List: list, File: specs})
			member, mux := m.newMember(control, control, control, Events{}), http.NewServeMux()
			member.Handle(mux)
			var serving sync.WaitGroup
			serving.Go(func() { httpjson.ServeFleet(t.Context(), own.Address, auth.Security{}, mux) })
			t.Cleanup(func() { serving.Wait(); own.Release(); m.folder.Unlock() })
			return member
		}
		seed, replacement := start(specs[0], "ours", seedsStore), start(specs[1], "", "disk")

		var joining sync.WaitGroup
		defer joining.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		joining.Go(func() { seed.Join(ctx, func(error) {}) })
		var waitsFor error
		_, err := replacement.Join(ctx, func(cause error) { waitsFor = cause })
		if ctx.Err() != nil {
			t.Fatal("it neither joins nor is refused: ", waitsFor)
		}
		return err
	}
	if err := join("disk"); err != nil {
		t.Fatal(err)
	}
	if err := join("postgres://127.0.0.1:1/unused"); !errors.Is(err, instance.ErrRefused) {
		t.Errorf("it has joined a cluster that is on PostgreSQL: %v", err)
	}
}
