package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestWhichFoldersCountAsCopies(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir()) // of another machine than the original's
	m := &machine{Settings: Settings{Data: t.TempDir()}}
	if !m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(t.TempDir())}) {
		t.Error("a copy of the files passes for the original")
	}
	if m.isCopy(datadir.Card{Path: m.Data}) {
		t.Error("an older release's folder counts as a copy")
	}
	if m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(m.Data)}) { // so its clone does not either
		t.Error("a volume that has moved to another machine counts as a copy")
	}
}

// Bug TS2.
func TestOnlyACopyOfAFolderThatRanHereTakesItsPlace(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	m := &machine{Settings: Settings{Data: filepath.Join(t.TempDir(), "data")}}
	var births []string
	for i := range 3 {
		os.Rename(m.Data, fmt.Sprint(m.Data, i))
		golden.Must(0, os.Mkdir(m.Data, 0o700))
		folder := golden.Must(datadir.Lock(m.Data))
		golden.Must(0, errors.Join(folder.WriteCard(datadir.Card{Cluster: "ours"}), folder.LeaveLandmark("ours")))
		folder.Unlock()
		births = append(births, datadir.BirthOf(m.Data))
	}
	if m.isCopy(datadir.Card{Path: m.Data, Birth: births[0]}) {
		t.Error("a folder that is put back a second time counts as a copy")
	}
	if !m.isCopy(datadir.Card{Path: m.Data, Birth: datadir.BirthOf(t.TempDir())}) {
		t.Error("a copy from another machine passes for the original")
	}
}

// K201. The machine has been drained since its backup, and is restored from that.
func TestALandmarkNamesTheLastSeedsOfItsCluster(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	m := &machine{Settings: Settings{Data: t.TempDir()}, cluster: "ours"}
	m.folder, m.memos = golden.Must(datadir.Lock(m.Data)), &memoWriter{dir: m.Data, at: (&ports{basePort: 14000}).of}
	defer m.folder.Unlock()
	on := func(host string) members.List {
		return members.First([]members.Spec{{Host: host, Roles: topology.Roles{Shards: 5}}}, nil)
	}
	names := func(want ...string) {
		for limit := time.Now().Add(time.Minute); !slices.Equal(m.tracer("")("ours").Machines, want); time.Sleep(time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatalf("the landmark shows %+v, and not %v", m.tracer("")("ours"), want)
			}
		}
	}
	golden.Must(0, m.folder.WriteCard(datadir.Card{Cluster: "ours"}))
	m.leaveLandmark(on("first"))
	names("first:14000")
	later := on("later")
	later.Settings = members.Settings{members.LogRetention: {Value: time.Hour}}
	m.memos.write(later)
	names("later:14000")
	if m.tracer("")("ours").Stopped {
		t.Error("a cluster that runs is seen to have stopped")
	}
	golden.Must(0, m.folder.WriteCard(datadir.Card{}))
	if m.origin.Cluster = "ours"; m.rememberedRetention() != time.Hour {
		t.Errorf("a restore in place would begin with a retention of %v", m.rememberedRetention())
	}
	if !m.tracer("")("ours").Stopped || m.tracer("")("another").Stopped {
		t.Error("the landmark does not tell which cluster has stopped here")
	}

	t.Log("bug CF5: a trial has run at the path since, and before it a release that wrote no memo")
	golden.Must(0, errors.Join(m.folder.LeaveLandmark("older"), m.folder.LeaveLandmark("trial")))
	if trace := m.tracer("")("ours"); !trace.Vacated || !slices.Equal(trace.Machines, []string{"later:14000"}) {
		t.Errorf("the trial hides the move: %+v", trace)
	}
	if m.tracer("")("older").Vacated {
		t.Error("a machine that remembers no others vouches for them")
	}

	t.Log("bug CH1: a restore of it has run at the path and moved, and the next is given another path")
	origin := group.NewClusterID()
	golden.Must(0, m.folder.LeaveLandmark(origin))
	m.cluster = group.NewClusterIDFrom(origin)
	golden.Must(0, m.folder.WriteCard(datadir.Card{Cluster: m.cluster}))
	m.leaveLandmark(on("moved"))
	m.Data = t.TempDir()
	for limit := time.Now().Add(time.Minute); !slices.Contains(m.tracer("")(origin).Machines, "moved:14000"); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("another path hides the move: %+v", m.tracer("")(origin))
		}
	}
}

// Bug CF2.
func TestEveryMachineWithAShardIsRemembered(t *testing.T) {
	var specs []members.Spec
	for i := range 7 {
		specs = append(specs, members.Spec{Host: fmt.Sprint("m", i), Roles: topology.Roles{Shards: 1}})
	}
	l := members.First(append(specs, members.Spec{Host: "gateway", Roles: topology.Roles{Gateways: 1}}), nil)
	l.Machines[5].Gone = true
	if got := instance.Holders(l); !slices.Equal(got, []string{"m0", "m1", "m2", "m3", "m4", "m6"}) {
		t.Errorf("it remembers %v", got)
	}
}

// Bug CF4.
func TestAMachineWithoutACardMustShowThatTheOriginHadIt(t *testing.T) {
	m := &machine{Settings: Settings{File: "cluster.toml"}}
	if got := m.originControls(datadir.Card{}, "own:14000"); !slices.Equal(got, []string{"own:14000"}) {
		t.Errorf("its founding would ask %v", got)
	}
}
