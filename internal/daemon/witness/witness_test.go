package witness

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// One seed answers, at first hand, and another is silent.
func TestHowManySeedsADiskWaitsFor(t *testing.T) {
	h := restart(nil, 1).Advance(nil, true)
	seed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, recollection{h, true}) }))
	defer seed.Close()
	client := golden.Must(httpjson.NewClient(auth.Security{}))
	defer client.Close()
	machine := func(host, control string) topology.Machine {
		return topology.Machine{Host: host, Control: control, Roles: topology.Roles{Shards: 1}}
	}
	all := topology.New([]topology.Machine{machine("own", ""), machine("up", seed.Listener.Addr().String()), machine("silent", "127.0.0.1:1")})
	folder := golden.Must(datadir.Lock(t.TempDir()))
	defer folder.Unlock()
	m := NewMirror(Config{Self: "own", Control: client, Folder: folder, Topology: func() topology.Topology { return all }}, report{0: h})
	if v, err := m.judge(t.Context(), report{0: h}); err != nil || len(v.Unheard) != 1 {
		t.Errorf("on a machine that has just started: %v, %v", v, err)
	}
	m.firstHand[0] = true
	if v, err := m.judge(t.Context(), report{0: h}); err != nil || len(v.Unheard) != 1 {
		t.Errorf("on a machine that has heard of the shard only from another: %v, %v", v, err)
	}
	m.own[0] = h
	if v, err := m.judge(t.Context(), report{0: h}); err != nil || len(v.Unheard) != 0 {
		t.Errorf("on a machine that has stayed up: %v, %v", v, err)
	}
}

func TestAWitnessRemembersOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	folder := golden.Must(datadir.Lock(dir))
	defer folder.Unlock()
	m := NewMirror(Config{Folder: folder}, report{})
	first := restart(nil, 1)
	for i, h := range []History{first, restart(first, 2), first} {
		if i > 0 { // a new file finds no room
			spare := filepath.Join(dir, datadir.ProgressFile+".new")
			os.Remove(spare)
			if err := os.Symlink("/dev/full", spare); err != nil {
				t.Fatal(err)
			}
		}
		clear(m.remembered) // or it would refuse the last, which is there to make the file shorter
		if err := errors.Join(m.remember(report{0: h}), m.Save()); err != nil {
			t.Fatal(err)
		}
		if got := recalled(dir)[0]; !reflect.DeepEqual(got, h) {
			t.Fatalf("it was told %v, and remembers %v", h, got)
		}
	}
}

// BenchmarkASeedsSecond is what a seed does with a second's reports, but for the network.
func BenchmarkASeedsSecond(b *testing.B) {
	const shards, restarts = 1000, 10
	folder := golden.Must(datadir.Lock(b.TempDir()))
	defer folder.Unlock()
	m := NewMirror(Config{Folder: folder}, report{})
	var h History
	for range restarts {
		h = restart(h, store.NewBoot())
	}
	for b.Loop() {
		for number := range shards {
			m.remember(report{number: h})
		}
		if err := m.Save(); err != nil {
			b.Fatal(err)
		}
	}
}
