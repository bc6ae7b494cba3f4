// Package agent answers for one machine. It serves the part of the admin API
// that concerns processes, for its own machine alone; package admin asks every
// machine's agent and adds up the answers.
package agent

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/supervisor"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
)

// patience is how long a server has to answer. One that does not, being paused
// perhaps, is described by what it last said.
const patience = 500 * time.Millisecond

// A Child is one of the machine's servers.
type Child struct {
	topology.Server
	DataDir string
	Public  string // a gateway's address, as clients know it
}

// An Agent is safe for concurrent use.
type Agent struct {
	supervisor *supervisor.Supervisor
	control    *httpjson.Client
	ledger     ledger
	stutter    stutter
	watched    chan struct{} // the totals have been asked for

	mu       sync.Mutex
	children map[string]Child           // by ID
	workers  map[run][]platform.Process // what each launcher last listed
}

// A run is one life of a child's process.
type run struct {
	Child
	supervisor.Status
}

// New returns the agent of a supervisor's children, which it reaches through control.
func New(s *supervisor.Supervisor, control *httpjson.Client) *Agent {
	return &Agent{supervisor: s, control: control, watched: make(chan struct{}, 1)}
}

// SetChildren describes the supervisor's children.
func (a *Agent) SetChildren(children []Child) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.children = map[string]Child{}
	for _, c := range children {
		a.children[c.ID()] = c
	}
}

// API returns the calls that package admin makes. The caller guards them.
func (a *Agent) API() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/processes", func(w http.ResponseWriter, r *http.Request) {
		httpjson.Answer(w, a.processes(r.Context()))
	})
	mux.HandleFunc("GET /v1/totals", a.serveTotals)
	mux.HandleFunc("POST /v1/signals", func(w http.ResponseWriter, r *http.Request) {
		var s admin.Signals
		if httpjson.Decode(w, r, &s) {
			httpjson.Answer(w, a.signal(r.Context(), s))
		}
	})
	return mux
}

// runs lists the children that are running.
func (a *Agent) runs() (runs []run) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, status := range a.supervisor.Status() {
		if child, ok := a.children[status.ID]; ok && status.PID != 0 {
			runs = append(runs, run{child, status})
		}
	}
	return runs
}

// listWorkers lists the workers of each launcher among runs.
func (a *Agent) listWorkers(ctx context.Context, runs []run) map[run][]platform.Process {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lists := map[run][]platform.Process{}
	var wg sync.WaitGroup
	for _, r := range runs {
		if r.Kind != topology.Launcher {
			continue
		}
		wg.Go(func() {
			list, err := a.launcher(r).Processes(ctx)
			a.mu.Lock()
			defer a.mu.Unlock()
			if err != nil {
				list = a.workers[r]
			}
			lists[r] = list
		})
	}
	wg.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.workers = lists
	return lists
}

func (a *Agent) launcher(r run) *platform.Client { return platform.At(a.control, r.Address) }

func (a *Agent) processes(ctx context.Context) (view admin.Processes) {
	runs := a.runs()
	workers := a.listWorkers(ctx, runs)
	for _, r := range runs {
		view.Processes = append(view.Processes, admin.Process{
			ID: r.Status.ID, Kind: string(r.Kind), Host: r.Host, PID: r.PID, StartedAt: r.Started.UnixMilli(),
			DataDir: r.DataDir, Address: r.Public, Restarts: r.Restarts,
		})
	}
	for _, r := range runs {
		for _, w := range workers[r] {
			view.Processes = append(view.Processes, admin.Process{
				ID: w.ID, Kind: admin.KindWorker, Host: w.Host, PID: w.PID, StartedAt: w.StartedAt, Deadline: w.Deadline,
			})
		}
	}
	return view
}

// signal signals those of the processes that are on this machine.
func (a *Agent) signal(ctx context.Context, s admin.Signals) (done admin.Signalled) {
	sig, ok := s.Number()
	if !ok {
		return done
	}
	stutters := s.Signal.Signal == admin.Stutter
	if !stutters {
		a.stutter.remove(s.IDs)
	}
	wanted := map[string]bool{}
	for _, id := range s.IDs {
		wanted[id] = true
	}
	// Workers are signalled from here, not through their launcher, so that a
	// storm is one instant and a paused launcher is no shelter.
	var victims []platform.Process
	for r, workers := range a.listWorkers(ctx, a.runs()) {
		for _, w := range workers {
			if wanted[w.ID] && isChild(w.PID, r.PID) {
				victims = append(victims, w)
			}
		}
	}
	for _, w := range victims {
		var reached bool
		if stutters {
			reached = a.stutter.add(w.ID, w.PID)
		} else {
			reached = syscall.Kill(w.PID, sig) == nil
		}
		if reached {
			done.Signalled = append(done.Signalled, w.ID)
		}
	}
	for _, status := range a.supervisor.Status() {
		var reached bool
		switch {
		case !wanted[status.ID]:
		case stutters:
			reached = status.PID != 0 && a.stutter.add(status.ID, status.PID)
		default:
			reached = a.supervisor.Signal(status.ID, sig, time.Duration(s.DownMS)*time.Millisecond)
		}
		if reached {
			done.Signalled = append(done.Signalled, status.ID)
		}
	}
	return done
}
