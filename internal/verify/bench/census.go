package bench

import (
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// ticksPerSecond is the unit of the times in /proc.
const ticksPerSecond = 100

// A census measures a fleet from /proc. Unlike the admin port, it sees a machine that hangs,
// and it costs the cluster nothing.
type census struct {
	fleet *spawn.Fleet
	cpu   map[string]float64 // seconds so far, by kind of process
	last  map[account]float64
}

// An account is one process, or all the workers that one launcher has ever had.
type account struct {
	kind string
	pid  int
}

func newCensus(f *spawn.Fleet) *census { return &census{fleet: f, cpu: map[string]float64{}} }

// take returns what the fleet has used so far, and how many threads it has.
func (c *census) take() (totals admin.Totals, threads int) {
	machines := map[int]bool{}
	for _, up := range c.fleet.Ups {
		machines[up.PID()] = true // which names its process group too
	}
	totals = admin.Totals{At: time.Now().UnixMilli(), Machines: len(machines), Kinds: map[string]admin.Usage{}}
	now := map[account]float64{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil || !machines[stat.PGRP] {
			continue
		}
		owner := account{kindOf(p, stat), stat.PID}
		switch owner.kind {
		case "":
			continue
		case admin.KindWorker:
			owner.pid = stat.PPID
		case admin.KindLauncher:
			now[account{admin.KindWorker, stat.PID}] += float64(stat.CUTime+stat.CSTime) / ticksPerSecond
		}
		now[owner] += stat.CPUTime()
		threads += stat.NumThreads

		// All map the same two programs, whose pages are left out.
		pages, _ := p.Statm()
		memory, u := int64(pages.Resident-pages.Shared)*int64(os.Getpagesize()), totals.Kinds[owner.kind]
		totals.Kinds[owner.kind] = admin.Usage{Processes: u.Processes + 1, MemoryBytes: u.MemoryBytes + memory, PeakBytes: max(u.PeakBytes, memory)}
	}
	for owner, seconds := range now {
		now[owner] = max(seconds, c.last[owner]) // a worker that ends during the walk is missed once
		c.cpu[owner.kind] += now[owner] - c.last[owner]
	}
	c.last = now
	for kind, seconds := range c.cpu {
		u := totals.Kinds[kind]
		u.CPUSeconds = seconds
		totals.Kinds[kind] = u
	}
	return totals, threads
}

// kindOf returns "" for a server that has yet to start, or has ended.
func kindOf(p procfs.Proc, stat procfs.ProcStat) string {
	switch {
	case stat.PID == stat.PGRP:
		return admin.KindUp
	case stat.PPID != stat.PGRP:
		return admin.KindWorker
	}
	args, _ := p.CmdLine()
	if len(args) < 3 || args[1] != "serve" {
		return ""
	}
	kind, _, _ := strings.Cut(args[2], "-")
	return kind
}
