package bench

import (
	"context"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/admin"
)

// Cost is what a phase used.
type Cost struct {
	Kinds     map[string]Use `json:"kinds,omitempty"` // the cluster, by kind of process
	Cluster   Use            `json:"cluster"`
	Generator Use            `json:"generator"`
	Counters  admin.Counters `json:"counters,omitempty"`
}

// Use is the cores that some processes kept busy, and their memory at the end.
type Use struct {
	Processes   int     `json:"processes"`
	Cores       float64 `json:"cores"`
	MemoryBytes int64   `json:"memory_bytes"`
	PeakBytes   int64   `json:"peak_bytes"` // of any one of them, ever
}

func (u *Use) add(o Use) {
	*u = Use{u.Processes + o.Processes, u.Cores + o.Cores, u.MemoryBytes + o.MemoryBytes, max(u.PeakBytes, o.PeakBytes)}
}

// A reading is the meters at one moment.
type reading struct {
	at      time.Time
	self    syscall.Rusage
	cluster admin.Totals
}

func (l *Load) read(ctx context.Context, progress io.Writer) reading {
	r := reading{at: time.Now()}
	syscall.Getrusage(syscall.RUSAGE_SELF, &r.self)
	if l.Part.first() {
		var err error
		if r.cluster, err = l.target.Totals(ctx); err != nil {
			fmt.Fprintln(progress, "the cluster's cost will be missing:", err)
		}
	}
	return r
}

func (r reading) since(then reading) Cost {
	cpu := r.self.Utime.Nano() + r.self.Stime.Nano() - then.self.Utime.Nano() - then.self.Stime.Nano()
	c := CostBetween(then.cluster, r.cluster)
	c.Generator = Use{1, float64(cpu) / float64(r.at.Sub(then.at)), r.self.Maxrss << 10, r.self.Maxrss << 10}
	return c
}

// CostBetween returns what the cluster used between two of its totals.
func CostBetween(then, now admin.Totals) (c Cost) {
	if then.At == 0 || now.At <= then.At {
		return c
	}
	c.Kinds, c.Counters = map[string]Use{}, admin.Counters{}
	for kind, u := range now.Kinds {
		cores := (u.CPUSeconds - then.Kinds[kind].CPUSeconds) * 1000 / float64(now.At-then.At)
		c.Kinds[kind] = Use{u.Processes, cores, u.MemoryBytes, u.PeakBytes}
		c.Cluster.add(c.Kinds[kind])
	}
	for name, n := range now.Counters {
		c.Counters[name] = n - min(n, then.Counters[name])
	}
	return c
}
