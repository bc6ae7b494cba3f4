package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Four routes need 25 workers at one node a worker, and each of two launchers has room for 15.
func TestARepackingWaitsForLaunchersAndNeedsTheirRoom(t *testing.T) {
	top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5, Launchers: 2}}})
	var bothWork atomic.Bool
	for n := range top.Servers[topology.Launcher] {
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			httpjson.Answer(w, platform.Stats{Capacity: 18, Unusable: n == 1 && !bothWork.Load()})
		}))
		t.Cleanup(port.Close)
		top.Servers[topology.Launcher][n].Address = port.Listener.Addr().String()
	}
	wanted := catalog.Packing{Most: 4}
	s := New(Config{
		Control: golden.Must(httpjson.NewClient(auth.Security{})), GroupClient: &slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}, Replicas: 5,
		Packing: func(topology.Topology, catalog.Packing) catalog.Packing { return wanted },
	}, top)
	pack := func() catalog.Packing {
		if err := s.Pack(t.Context()); err != nil {
			t.Fatal(err)
		}
		return golden.Must(s.cluster.Load().catalog.Packing(t.Context()))
	}
	pack()
	if err := s.Create(t.Context(), "", "a", "b", "c", "d"); err != nil {
		t.Fatal(err)
	}

	wanted.Most = 1
	if s.SetTopology(top); pack() == wanted {
		t.Fatal("the routes have moved to workers that cannot start")
	}
	bothWork.Store(true)
	for tries := 0; pack() != wanted; tries++ {
		if tries == launcherTries {
			t.Fatal("a launcher that was late has not been counted")
		}
	}
}

func TestAMachineThatKeepsThePackingUndoesNoRivalsChange(t *testing.T) {
	top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}})
	groupClient, given := &slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}, catalog.Packing{Most: 4}
	rival := New(Config{GroupClient: groupClient}, top).cluster.Load().catalog
	golden.Must(rival.Repack(t.Context(), catalog.Packing{Most: 1}))
	s := New(Config{GroupClient: groupClient, Packing: func(_ topology.Topology, stored catalog.Packing) catalog.Packing {
		golden.Must(rival.Repack(t.Context(), given))
		return stored
	}}, top)
	if err := s.Pack(t.Context()); err != nil {
		t.Fatal(err)
	}
	if stored := golden.Must(rival.Packing(t.Context())); stored != given {
		t.Errorf("the packing has gone back to %+v", stored)
	}
}

func TestALauncherThatHasNeverRunGivesNoRoom(t *testing.T) {
	top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5, Launchers: 2}}})
	for n := range top.Servers[topology.Launcher] {
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if n == 1 {
				panic(http.ErrAbortHandler)
			}
			httpjson.Answer(w, platform.Stats{Capacity: 18})
		}))
		t.Cleanup(port.Close)
		top.Servers[topology.Launcher][n].Address = port.Listener.Addr().String()
	}
	s := New(Config{Control: golden.Must(httpjson.NewClient(auth.Security{})), Replicas: 5, Door: "m"}, top)
	places, err := s.places(t.Context(), 18)
	for tries := 0; err != nil && tries < 20; tries++ { // the first launcher may be slow
		places, err = s.places(t.Context(), 18)
	}
	if places != 18 {
		t.Errorf("%d places are counted, of 18: %v", places, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if places, err := s.places(ctx, 19); err == nil {
		t.Errorf("%d places are counted, and the silent launcher's are not known", places)
	}
}
