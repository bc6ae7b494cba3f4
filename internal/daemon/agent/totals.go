package agent

import (
	"context"
	"maps"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

const (
	// sampleEvery bounds how much of a killed server's last work the totals miss.
	sampleEvery = 5 * time.Second
	// watchedFor is how long after a question another is expected. Only differences between answers mean anything.
	watchedFor = 15 * time.Minute
)

// Sample keeps the totals fresh while somebody watches them, until ctx is done.
func (a *Agent) Sample(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.watched:
		}
		for began := time.Now(); time.Since(began) < watchedFor && clock.Sleep(ctx, sampleEvery); {
			a.totals(ctx)
		}
	}
}

func (a *Agent) serveTotals(w http.ResponseWriter, r *http.Request) {
	select {
	case a.watched <- struct{}{}:
	default:
	}
	httpjson.Answer(w, a.totals(r.Context()))
}

// A tally is amounts that only grow.
type tally struct {
	cpu      map[string]float64 // seconds, by kind of process
	counters admin.Counters
}

func newTally() *tally { return &tally{map[string]float64{}, admin.Counters{}} }

// A ledger turns readings, which start again with each process, into totals.
type ledger struct {
	mu    sync.Mutex // held throughout a sample
	total *tally
	last  map[run]*tally
	peaks map[string]int64
}

// advance adds to total what has been gained from last to now.
func advance[N uint64 | float64](total, last, now map[string]N) {
	for name, n := range now {
		if n >= last[name] {
			total[name] += n - last[name]
			last[name] = n
		}
	}
}

func (a *Agent) totals(ctx context.Context) admin.Totals {
	l := &a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.total == nil {
		l.total, l.peaks = newTally(), map[string]int64{}
	}

	runs := a.runs()
	counters := make([]admin.Counters, len(runs))
	errs := make([]error, len(runs))
	var wg sync.WaitGroup
	for i, r := range runs {
		wg.Go(func() { counters[i], errs[i] = a.count(ctx, r) })
	}
	workers := a.listWorkers(ctx, runs)
	wg.Wait()

	view := admin.Totals{At: time.Now().UnixMilli(), Machines: 1, Kinds: map[string]admin.Usage{}}
	var memory census
	l.total.cpu[admin.KindUp], _ = cpu(os.Getpid())
	memory.add(admin.KindUp, os.Getpid())
	readings := map[run]*tally{}
	for i, r := range runs {
		if errs[i] != nil {
			view.Stale = append(view.Stale, r.ID)
		}
		now := map[string]float64{}
		now[string(r.Kind)], _ = cpu(r.PID)
		memory.add(string(r.Kind), r.PID)
		if r.Kind == topology.Launcher {
			var pids []int
			for _, w := range workers[r] {
				pids = append(pids, w.PID)
				memory.add(admin.KindWorker, w.PID)
			}
			now[admin.KindWorker] = familyCPU(r.PID, pids)
		}
		if readings[r] = l.last[r]; readings[r] == nil {
			readings[r] = newTally()
		}
		advance(l.total.cpu, readings[r].cpu, now)
		advance(l.total.counters, readings[r].counters, counters[i])
	}
	l.last = readings

	for kind, seconds := range l.total.cpu {
		m := memory[kind]
		l.peaks[kind] = max(l.peaks[kind], m.peak)
		view.Kinds[kind] = admin.Usage{Processes: m.processes, CPUSeconds: seconds, MemoryBytes: m.own + m.shared, PeakBytes: l.peaks[kind]}
	}
	view.Counters = maps.Clone(l.total.counters)
	for _, status := range a.supervisor.Status() {
		view.Counters[admin.ServerRestarts] += uint64(status.Restarts)
	}
	return view
}

// count asks a server what it has done since it started. Zeros, which is what a
// silent server gives, leave the totals as they are.
func (a *Agent) count(ctx context.Context, r run) (admin.Counters, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	switch r.Kind {
	case topology.Store:
		var c shard.Counters
		err := a.control.Get(ctx, r.Control, shard.CountersPath, &c)
		return admin.Counters{
			admin.StoreClaims: c.Claims, admin.StoreReads: c.Reads, admin.StoreWrites: c.Writes, admin.StorePolls: c.Polls,
			admin.StoreWriteParts: c.WriteParts, admin.StoreReadParts: c.ReadParts,
			admin.StoreRejectedWrites: c.Fenced, admin.StoreReadBytes: c.BytesOut, admin.StoreWrittenBytes: c.BytesIn,
			admin.StoreWrittenItems: c.Items,
		}, err
	case topology.Mailbox:
		var s mailserver.Stats
		err := a.control.Get(ctx, r.Control, mailserver.StatsPath, &s)
		return admin.Counters{admin.MailLetters: uint64(s.LettersIn), admin.MailBytes: uint64(s.BytesIn)}, err
	case topology.Launcher:
		s, err := a.launcher(r).Stats(ctx)
		return admin.Counters{
			admin.WorkersStarted: s.Started, admin.WorkersKilled: s.TimedOut + s.RandomKilled + s.Killed,
			admin.WorkersCrashed: s.Crashed, admin.LaunchesThrottled: s.Throttled,
		}, err
	case topology.Keeper:
		s, err := keeperserver.NewClient(a.control).Summary(ctx, r.Control)
		t := s.Totals
		return admin.Counters{
			admin.MailMessages: t.Messages, admin.LoggedBytes: t.BytesLogged, admin.Elections: t.Elections, admin.MachinePanics: t.Panics,
			admin.WorkersSilent: t.Silent, admin.WorkersMoved: t.ForRelocation, admin.Zombies: t.Zombies,
			admin.Moved: t.Moves, admin.MovesCancelled: t.MovesCancelled,
			admin.Sleeps: t.Sleeps, admin.Wakes: t.Wakes, admin.Reseats: t.Reseats,
			admin.MoveCopiedBytes: t.CopiedBytes,
		}, err
	}
	return nil, nil
}
