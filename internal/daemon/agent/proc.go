package agent

import (
	"syscall"

	"github.com/prometheus/procfs"
)

// ticksPerSecond is the unit of the times in /proc.
const ticksPerSecond = 100

// procs is /proc. Without it every process looks as if it had ended.
var procs, _ = procfs.NewDefaultFS()

// stat returns the zero value for a process that has ended.
func stat(pid int) (s procfs.ProcStat) {
	if p, err := procs.Proc(pid); err == nil {
		s, _ = p.Stat()
	}
	return s
}

func isChild(pid, parent int) bool { return stat(pid).PPID == parent }

// cpu returns the seconds used by a process, and by the children that it has reaped.
func cpu(pid int) (own, reaped float64) {
	s := stat(pid)
	return float64(s.UTime+s.STime) / ticksPerSecond, float64(s.CUTime+s.CSTime) / ticksPerSecond
}

// familyCPU returns the seconds used by all the children that parent has ever
// had, given those that were alive a moment ago. A child that is reaped during
// the count must be counted once, not twice or never, for it may have run for
// minutes.
func familyCPU(parent int, children []int) (seconds float64) {
	own := make([]float64, len(children))
	for i, pid := range children {
		own[i], _ = cpu(pid)
	}
	for range 10 {
		_, before := cpu(parent)
		seconds = before
		for i, pid := range children {
			if syscall.Kill(pid, 0) == nil { // far quicker than reading /proc again
				seconds += own[i]
			}
		}
		if _, after := cpu(parent); after == before {
			break
		}
	}
	return seconds
}

// A census adds up resident memory by kind of process. Processes of one kind map
// the same program, so its pages are counted once. That comes close to the
// kernel's PSS, which would cost a walk through every process's page tables.
type census map[string]struct {
	processes         int
	own, shared, peak int64
}

func (c *census) add(kind string, pid int) {
	p, err := procs.Proc(pid)
	if err != nil {
		return
	}
	s, err := p.NewStatus()
	if err != nil {
		return
	}
	if *c == nil {
		*c = census{}
	}
	m := (*c)[kind]
	m.processes++
	m.own += int64(s.RssAnon + s.RssShmem)
	m.shared = max(m.shared, int64(s.RssFile))
	m.peak = max(m.peak, int64(s.VmHWM))
	(*c)[kind] = m
}
