package timecheck

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A town is machines whose clocks can be set.
type town struct {
	t        *testing.T
	control  *httpjson.Client
	machines []topology.Machine
	skews    []atomic.Int64
}

func newTown(t *testing.T, n int, shape func(i int) (zone string, _ topology.Roles)) *town {
	w := &town{t: t, control: golden.Must(httpjson.NewClient(auth.Security{})), skews: make([]atomic.Int64, n)}
	t.Cleanup(w.control.Close)
	for i := range n {
		mux, host := http.NewServeMux(), fmt.Sprint("m", i)
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		zone, roles := shape(i)
		w.machines = append(w.machines, topology.Machine{Host: host, Zone: zone, Roles: roles, Control: server.Listener.Addr().String()})
		now := func() time.Time { return time.Now().Round(0).Add(time.Duration(w.skews[i].Load())) }
		HandleTime(mux, now)
		Checker{Self: host, Topology: func() topology.Topology { return topology.New(w.machines) }, Control: w.control, Now: now}.Handle(mux)
	}
	return w
}

// set moves the clocks of the machines from one number up to another.
func (w *town) set(from, to int, by time.Duration) {
	for i := from; i < to; i++ {
		w.skews[i].Add(int64(by))
	}
}

func (w *town) vouchesFor(i int) bool {
	var ahead int64
	return w.control.Get(w.t.Context(), w.machines[i].Control, platform.ClockPath, &ahead) == nil && ahead == 0
}

func seedsAndLaunchers(i int) (string, topology.Roles) {
	if i < 5 {
		return "", topology.Roles{Shards: 1}
	}
	return "", topology.Roles{Launchers: 1}
}

// Bug CA4.
func TestFourWrongSeedsOfTwelveMachinesRunNoWorker(t *testing.T) {
	w := newTown(t, 12, seedsAndLaunchers)
	if !w.vouchesFor(0) {
		t.Fatal("a right clock is refused")
	}
	w.set(0, 4, time.Hour)
	if w.vouchesFor(0) || w.vouchesFor(1) { // the second has just started
		t.Error("a clock that is an hour ahead is vouched for")
	}
	var stopped error
	if !w.vouchesFor(11) {
		stopped = errors.New("a right clock is refused")
	}
	knownissue.Expect(t, "CA4", "is refused", stopped)
	if w.set(0, 4, -time.Hour); !w.vouchesFor(0) || !w.vouchesFor(11) {
		t.Error("they are refused once the clocks are set")
	}
}

func TestTheChiefsStillOutvoteMostMachinesThatHaveHiddenAFreeze(t *testing.T) {
	w := newTown(t, 12, seedsAndLaunchers)
	if !w.vouchesFor(0) || !w.vouchesFor(11) {
		t.Fatal("a right clock is refused")
	}
	if w.set(5, 12, -time.Minute); !w.vouchesFor(0) || w.vouchesFor(11) {
		t.Error("the frozen machines have outvoted the seeds")
	}
}

// Bug CA4. The file lists the machines zone by zone.
func TestAZoneWithWrongClocksStopsNoOtherZone(t *testing.T) {
	w := newTown(t, 18, func(i int) (string, topology.Roles) {
		if i%6 < 2 {
			return fmt.Sprint("zone-", i/6), topology.Roles{Shards: 1}
		}
		return fmt.Sprint("zone-", i/6), topology.Roles{Gateways: 1, Launchers: 1}
	})
	w.set(0, 6, time.Hour)
	for i := range w.machines {
		if vouched := w.vouchesFor(i); vouched != (i >= 6) {
			t.Errorf("machine %d is vouched for: %t", i, vouched)
		}
	}
}

// Bug CA5. Two gateways have joined a single machine, which starts again.
func TestOneWrongClockOfThreeKeepsNoWorkerFromStarting(t *testing.T) {
	w := newTown(t, 3, func(i int) (string, topology.Roles) {
		if i == 0 {
			return "", topology.Roles{Shards: 5, Launchers: 1}
		}
		return "", topology.Roles{Gateways: 1}
	})
	w.set(2, 3, time.Hour)
	var stopped error
	if !w.vouchesFor(0) {
		stopped = errors.New("a right clock is refused")
	}
	knownissue.Expect(t, "CA5", "is refused", stopped)
}

// Bug CF3. After a power cut, the seeds are back, and the gateways' machines and a launcher's are silent.
func TestSilentMachinesCostAVerdictOnlyOneWait(t *testing.T) {
	t.Parallel()
	w := newTown(t, 12, func(i int) (string, topology.Roles) {
		if 5 <= i && i < 11 {
			return "", topology.Roles{Gateways: 1}
		}
		return seedsAndLaunchers(i)
	})
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer silent.Close()
	for i := 5; i < 12; i++ {
		w.machines[i].Control = silent.Listener.Addr().String()
	}
	for range 5 { // a busy machine may be late once, but two waits never end in time
		if began := time.Now(); w.vouchesFor(0) && time.Since(began) < 2*askTimeout {
			return
		}
	}
	t.Error("each verdict comes after the launcher has given up")
}
