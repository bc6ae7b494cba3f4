package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// Day is the scenario of a day with a peak and a quiet night, in which Config.Duration stands for two hours.
// Run it with and without --idle-after to see what sleep saves, and what it costs.
const Day = "day"

// hours has the parts of that day, each with its share of the peak's rate.
var hours = []struct {
	name  string
	hours time.Duration
	pace  float64
}{{"daytime", 8, 0.2}, {"evening", 4, 0.005}, {"night", 8, 0.0002}, {"morning", 2, 0.2}, {"peak", 2, 1}}

func (l *Load) planDay(twoHours time.Duration) (steps []step) {
	for _, h := range hours {
		steps = append(steps, step{name: h.name, pace: h.pace, length: h.hours / 2 * twoHours})
	}
	steps[0].enter = func(context.Context) error {
		l.flows.Go(l.countWorkers)
		return nil
	}
	return steps
}

// countWorkers adds up the workers' seconds, as a platform would bill them.
func (l *Load) countWorkers() {
	running := 0
	for last := l.Elapsed(); Sleep(l.arriving, time.Second/2) == nil; {
		if workers, err := l.target.Processes(l.arriving, admin.KindWorker); err == nil {
			running = len(workers)
		}
		now := l.Elapsed()
		l.workerSeconds, last = l.workerSeconds+float64(running)*(now-last).Seconds(), now
	}
}

// printDay is that scenario's summary.
func (r *Result) printDay(w io.Writer) {
	var cpu float64
	for _, p := range r.Phases {
		workers := p.Cost.Kinds[admin.KindWorker]
		cpu += p.Cost.Cluster.Cores * p.Cost.Seconds
		fmt.Fprintf(w, "%s: %.0f writes/s at p50 %v, p99 %v; %d workers at its end, %.2f cores, %d MB\n",
			p.Name, p.Writes.Goodput, p.Writes.P50, p.Writes.P99, workers.Processes, p.Cost.Cluster.Cores, p.Cost.Cluster.MemoryBytes/1e6)
	}
	fmt.Fprintln(w, r.verdict())
	if len(r.Phases) == 0 {
		return
	}
	from, to := r.Phases[0].From, r.Phases[len(r.Phases)-1].To
	whole := series.Sum(r.Seconds, from, to)
	writes := FiguresOf(&whole.Streams[series.Writes], to-from)
	fmt.Fprintf(w, "day: %d s, %.0f worker-seconds, %.0f core-seconds; write p50 %v, write p99 %v, write p99.9 %v\n",
		to-from, r.WorkerSeconds, cpu, writes.P50, writes.P99, writes.P999)
}
