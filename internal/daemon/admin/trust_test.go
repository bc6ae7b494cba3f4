package admin

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/shard"
)

func TestNoShardIsWatchedWithoutTrustDisksAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { new(Server).TrustDisksAfter(ctx, 0); stop() }()
		if synctest.Wait(); ctx.Err() == nil {
			t.Error("it watches the shards, and would trust their disks at once")
		}
	})
}

func TestAnOutageNamesTheShardsThatAreAwaited(t *testing.T) {
	for _, atGate := range []bool{false, true} {
		var shards []serverState
		for n := range 5 {
			shards = append(shards, serverState{Server: topology.Server{Kind: topology.Store, Number: n}, answered: n < 3, working: n < 3})
		}
		if atGate {
			shards[2].working, shards[2].vigil = false, &shard.Vigil{Shards: []int{3, 4}}
		}
		route := Route{Route: "r", cause: keeper.Suspect, shards: group.Catalog.Shards, waits: !atGate}
		told := diagnose([]Route{route}, serverStates{topology.Store: shards}).String()
		if !strings.Contains(told, "without store-3, store-4\n") || !strings.Contains(told, "`mayfly trust-disks`") {
			t.Error(told)
		}
	}
}
