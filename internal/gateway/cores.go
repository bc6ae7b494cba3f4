package gateway

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"
)

const (
	leastCores = 2 // so that writing out one long log holds up no booking
	coresEvery = 100 * time.Millisecond
	calmChecks = 30
)

// fitCores keeps GOMAXPROCS a little above what the gateway uses, until ctx is
// done. Requests are tiny, and the scheduler wakes an idle core for each one: a
// request costs over twice the CPU time with 32 cores on offer as with 2.
func fitCores(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	if most <= leastCores || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	cores, calm := leastCores, 0
	for ctx.Err() == nil {
		runtime.GOMAXPROCS(cores)
		start, before := time.Now(), cpuTime()
		time.Sleep(coresEvery)
		switch used := float64(cpuTime()-before) / float64(time.Since(start)); {
		case used > 0.65*float64(cores):
			cores, calm = min(cores+max(1, cores/2), most), 0
		case used > 0.55*float64(cores-1):
			calm = 0
		default:
			if calm++; calm == calmChecks {
				cores, calm = max(cores-max(1, cores/4), leastCores), 0
			}
		}
	}
}

// cpuTime returns what this process has used.
func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
