package bench

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// Cost is what a phase used. What could not be measured is left out.
type Cost struct {
	Seconds   float64        `json:"seconds,omitempty"` // between the cluster's two readings
	Kinds     map[string]Use `json:"kinds,omitempty"`   // the cluster, by kind of process
	Cluster   Use            `json:"cluster,omitzero"`
	Generator Use            `json:"generator"`
	// MostMemory is the most that the whole cluster had at any reading.
	MostMemory int64          `json:"most_memory_bytes,omitempty"`
	Counters   admin.Counters `json:"counters,omitempty"`
	Threads    int            `json:"threads,omitempty"` // of a fleet, at the end
	// Unheard names machines that did not answer. The cores and memory have only their last known figures.
	Unheard []string `json:"unheard,omitempty"`
	// Stale names machines and servers that were too slow to tell their counters, which may then be too low.
	Stale   []string `json:"stale,omitempty"`
	Disk    Disk     `json:"disk,omitzero"`
	Machine Machine  `json:"machine,omitzero"`
	// RouteBytes is the size of the bookings on all routes at the end.
	RouteBytes int `json:"route_bytes"`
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

// Disk is what the store's shards did to their disk.
type Disk struct {
	WrittenBytes uint64 `json:"written_bytes"`
	UsedBytes    int64  `json:"used_bytes"`      // at the end
	MostBytes    int64  `json:"most_used_bytes"` // at any reading
}

// Machine is how busy the generator's machine was, in cores. It shows whether a run had it to itself.
type Machine struct {
	Busy   float64 `json:"busy_cores"`
	Stolen float64 `json:"stolen_cores"` // a virtual machine's waits for its host
	// Wanted is how many of the generator's threads were waiting for a core, on average.
	Wanted  float64 `json:"wanted_cores"`
	Packets float64 `json:"loopback_packets_per_s"`
	Sockets int     `json:"sockets"` // of TCP, at the end
}

func (r reading) since(then reading) Cost {
	seconds := r.at.Sub(then.at).Seconds()
	c, used := CostBetween(then.totals, r.totals), CostBetween(then.used, r.used)
	c.Kinds, c.Cluster, c.Unheard, c.Threads = used.Kinds, used.Cluster, used.Unheard, r.threads
	c.Generator = Use{1, (r.ownCPU - then.ownCPU).Seconds() / seconds, r.ownMemory, r.ownMemory}
	c.Machine = Machine{(r.busy - then.busy) / seconds, (r.stolen - then.stolen) / seconds, max(0, r.queued-then.queued) / seconds,
		float64(r.packets-then.packets) / seconds, r.sockets}
	c.RouteBytes = r.routeBytes
	if c.Kinds != nil {
		c.MostMemory = r.mostMemory
	}
	if r.disk.UsedBytes > 0 && then.disk.UsedBytes > 0 {
		c.Disk = r.disk
		c.Disk.WrittenBytes -= then.disk.WrittenBytes
	}
	return c
}

// CostBetween returns what the cluster used between two of its totals. It names the
// machines that either lacks, whose work would seem to have cost nothing.
func CostBetween(then, now admin.Totals) (c Cost) {
	if then.At == 0 || now.At <= then.At {
		return c
	}
	for kind, u := range then.Kinds {
		if now.Kinds[kind].CPUSeconds < u.CPUSeconds-1.0/ticksPerSecond { // an `up` has restarted, and counts anew
			return c
		}
	}
	c.Seconds = (time.Duration(now.At-then.At) * time.Millisecond).Seconds()
	c.Kinds, c.Counters = map[string]Use{}, admin.Counters{}
	for kind, u := range now.Kinds {
		cores := (u.CPUSeconds - then.Kinds[kind].CPUSeconds) / c.Seconds
		c.Kinds[kind] = Use{u.Processes, cores, u.MemoryBytes, u.PeakBytes}
		c.Cluster.add(c.Kinds[kind])
	}
	c.Unheard = union(then.Unreachable, now.Unreachable)
	c.Stale = union(c.Unheard, then.Stale, now.Stale)
	for name, n := range now.Counters {
		c.Counters[name] = n - min(n, then.Counters[name])
	}
	return c
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// add takes in another part's cost. Only the first part has measured the cluster.
func (c *Cost) add(o Cost) {
	if o.Kinds != nil {
		*c, o = o, *c
	}
	c.Generator.add(o.Generator)
	c.RouteBytes += o.RouteBytes
}
