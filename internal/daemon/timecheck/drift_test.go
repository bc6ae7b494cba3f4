package timecheck

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

// A fleet is machines whose clocks move only when told. The first is the one that is checked.
type fleet struct {
	checker Checker
	mu      sync.Mutex
	clocks  []time.Duration
	down    map[int]bool
}

func newFleet(t *testing.T) *fleet {
	const size = 5
	f := &fleet{clocks: make([]time.Duration, size), down: map[int]bool{}}
	read := func(i int) time.Time {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.down[i] {
			panic(http.ErrAbortHandler)
		}
		return time.UnixMilli(1_800_000_000_000).Add(f.clocks[i])
	}
	var machines []topology.Machine
	for i := range size {
		mux := http.NewServeMux()
		HandleTime(mux, func() time.Time { return read(i) })
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		machines = append(machines, topology.Machine{Host: fmt.Sprint("m", i), Roles: topology.Roles{Shards: 1}, Control: server.Listener.Addr().String()})
	}
	control, err := httpjson.NewClient(auth.Security{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(control.Close)
	f.checker = Checker{
		Self: "m0", Topology: func() topology.Topology { return topology.New(machines) }, Control: control,
		Now: func() time.Time { return read(0) }, past: &past{wrong: map[string]bool{}},
	}
	return f
}

// pass moves each clock on at its rate. A machine without one is down.
func (f *fleet) pass(d time.Duration, rates ...float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.clocks {
		rate := 1.0
		if f.down[i] = i >= len(rates); !f.down[i] {
			rate = rates[i]
		}
		f.clocks[i] += time.Duration(float64(d) * rate)
	}
}

func (f *fleet) wantVouched(t *testing.T) {
	t.Helper()
	if ahead, err := f.checker.ahead(t.Context()); ahead != 0 || err != nil {
		t.Fatalf("a right clock is %v ahead, %v", ahead, err)
	}
}

// A launcher asks at least every two seconds, and ends its workers at the first verdict against it.
func TestTwoOfThreeMachinesThatDriftAlikeExpireNoHold(t *testing.T) {
	for _, rate := range []float64{1.3, 1.01, 0.7} {
		f := newFleet(t)
		f.pass(0, 1, 1, 1)
		f.wantVouched(t)
		for range 100 {
			f.pass(2*time.Second, rate, rate, 1)
			ahead, err := f.checker.ahead(t.Context())
			if off := f.clocks[0] - f.clocks[2]; off.Abs() > tolerance && ahead == 0 {
				t.Fatalf("at rate %v a clock that is %v off keeps its workers: %v", rate, off, err)
			}
		}
	}
}

// To this machine it is just as in the test above, with a rate of 0.77.
func TestOneClockOfThreeThatDriftsStopsNeitherOfTheOthers(t *testing.T) {
	f := newFleet(t)
	f.pass(0, 1, 1, 1)
	f.wantVouched(t)
	f.pass(6*time.Second, 1, 1, 1.3)
	var err error
	if ahead, _ := f.checker.ahead(t.Context()); ahead != 0 {
		err = fmt.Errorf("a right clock is found %v ahead, and loses its workers", ahead)
	}
	knownissue.Expect(t, "U7", "loses its workers", err)
}

func TestADriftThatNobodySawIsFoundWhenTheThirdMachineIsBack(t *testing.T) {
	f := newFleet(t)
	f.pass(0, 1, 1, 1)
	f.wantVouched(t)
	f.pass(time.Hour, 1.3, 1.3)
	f.pass(0, 1, 1, 1)
	if ahead, err := f.checker.ahead(t.Context()); ahead == 0 {
		t.Errorf("a clock that is %v off keeps its workers: %v", f.clocks[0]-f.clocks[2], err)
	}
}

func TestAThirdClockThatMustBeTheWrongOneStopsNeitherOfTheOthers(t *testing.T) {
	for name, story := range map[string]func(*testing.T, *fleet){
		"it has leapt": func(_ *testing.T, f *fleet) { f.pass(time.Second, 1, 1, 60) },
		"it was outvoted while four were up": func(t *testing.T, f *fleet) {
			f.pass(10*time.Second, 1, 1, 1.2, 1)
			f.wantVouched(t)
			mailboxtest.Until(t, "its answer is noted", func() bool {
				f.checker.past.mu.Lock()
				defer f.checker.past.mu.Unlock()
				return f.checker.past.wrong["m2"]
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.pass(0, 1, 1, 1)
			f.wantVouched(t)
			story(t, f)
			for _, later := range []time.Duration{time.Second, time.Hour} {
				f.pass(later, 1, 1, 1)
				if ahead, err := f.checker.ahead(t.Context()); !errors.Is(err, errTied) {
					t.Errorf("%v later a right clock is %v ahead, %v", later, ahead, err)
				}
			}
		})
	}
}
