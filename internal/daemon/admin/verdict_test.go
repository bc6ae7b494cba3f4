package admin

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
)

// Bugs CL8 and K144. The keeper says throughout that the one route, which sleeps, is serving.
func TestTheVerdictKnowsWhatNoKeeperDoes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change func(means)
		ready  bool
	}{
		"all is well":             {func(means) {}, true},
		"two shards are down":     {func(m means) { m.servers.fail(topology.Store, 0, 1) }, true},
		"three are":               {func(m means) { m.servers.fail(topology.Store, 0, 1, 2) }, false},
		"three have just started": {func(m means) { m.boots["store-0"], m.boots["store-1"], m.boots["store-2"] = 8, 8, 8 }, false},
		"one gateway works":       {func(m means) { m.servers.fail(topology.Gateway, 0, 1, 2, 3) }, true},
		"one launcher works":      {func(m means) { m.servers.fail(topology.Launcher, 0, 1, 2, 3) }, true},
		"no launcher does":        {func(m means) { m.servers.fail(topology.Launcher, 0, 1, 2, 3, 4) }, false},
		"no gateway does":         {func(m means) { m.servers.fail(topology.Gateway, 0, 1, 2, 3, 4) }, false},
	} {
		top, servers := fiveWellMachines()
		s, m := New(Config{GroupClient: newFakeCatalog()}, top), means{servers: servers, boots: map[string]store.Boot{"store-4": 7}}
		if err := s.Catalog().Create(t.Context(), "", []string{"r"}, 5); err != nil {
			t.Fatal(err)
		}
		groups, _ := s.Catalog().List(t.Context())
		if err := s.Catalog().Advance(t.Context(), catalog.Live, groups...); err != nil {
			t.Fatal(err)
		}
		test.change(m)
		s.means.gather = func(context.Context) means { return m }
		s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
			return []reply[keeper.Summary]{{value: keeper.Summary{Ready: true, Buckets: group.Buckets, Serving: 1, Asleep: 1, Boots: []store.Boot{7, 7, 7, 7, 7}}}}
		}
		if err := s.Ready(t.Context()); (err == nil) != test.ready {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}

func TestTheOnlyGatewayIsStillMissedOnceItsMachineCountsAsDead(t *testing.T) {
	t.Parallel()
	list := topology.New([]topology.Machine{{Host: "a", Roles: topology.Roles{Shards: 5}}, {Host: "b", Roles: topology.Roles{Gateways: 1}}}).List
	list.SetDead("b", true)
	if New(Config{}, topology.Of(list, "a")).askServers(t.Context(), newRoll(), topology.Gateway).lacking() == nil {
		t.Error("nothing is lacking")
	}
}

func TestAGatewayWithoutMailDoesNotWork(t *testing.T) {
	t.Parallel()
	control, err := httpjson.NewClient(auth.Security{})
	if err != nil {
		t.Fatal(err)
	}
	defer control.Close()
	internal, mail := golden.Must(port.Reserve("127.0.0.1:0")), golden.Must(port.Reserve("127.0.0.1:0"))
	defer internal.Release()
	defer mail.Release()
	go gateway.Run(t.Context(), nil, gateway.Config{Listen: "127.0.0.1:0", Internal: internal.Address, Mail: natsbox.Config{Servers: []natsbox.Server{{URL: mail.Address}}}.In("test")})
	s := New(Config{Control: control}, topology.Topology{})
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		var state serverState
		if state, err = s.askServer(t.Context(), topology.Server{Kind: topology.Gateway, Host: "a", Control: internal.Address}); err == nil {
			if state.working || !strings.Contains(state.trouble, "no mailbox server") {
				t.Errorf("its state is %+v", state)
			}
			return
		}
	}
	t.Fatal(err)
}
