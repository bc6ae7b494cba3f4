package gateway

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/collector"
)

const (
	watchEvery = 50 * time.Millisecond

	// A gateway is strained if it is this far behind with its sockets at two
	// looks in a row. One such look may be a burst of replies, or a collection.
	longLag = 10 * time.Millisecond

	calmLooks = 60

	heapSlack = 8 << 20 // see [collector.New]; the ballast comes on top
)

// fitCores keeps GOMAXPROCS fitted to the load until ctx is done. What it was at first is the most.
func fitCores(ctx context.Context) error {
	probe, err := newProbe()
	if err != nil {
		return err
	}
	defer probe.in.Close()
	cores := cores{now: 1, least: 1, most: runtime.GOMAXPROCS(0)}
	defer runtime.GOMAXPROCS(cores.most)
	garbage := collector.New(heapSlack)
	for lagged := false; ctx.Err() == nil; {
		runtime.GOMAXPROCS(cores.now)
		garbage.Tend()
		start, before := time.Now(), cpuTime()
		time.Sleep(watchEvery)
		lags := probe.lag() > longLag
		cores.adjust(float64(cpuTime()-before)/float64(time.Since(start)), lags && lagged)
		lagged = lags
	}
	return nil
}

// A probe times how long a byte that is ready waits to be read. Counting runnable
// goroutines does not show that: Go takes ready sockets 128 at a time, and the
// rest of the backlog stays in the kernel.
type probe struct {
	in   *os.File
	read chan struct{}
}

func newProbe() (probe, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return probe{}, err
	}
	p := probe{in, make(chan struct{})}
	go func() {
		defer out.Close()
		defer close(p.read)
		for b := make([]byte, 1); ; p.read <- struct{}{} {
			if _, err := out.Read(b); err != nil {
				return
			}
		}
	}()
	return p, nil
}

func (p probe) lag() time.Duration {
	start := time.Now()
	if _, err := p.in.Write([]byte{0}); err == nil {
		<-p.read
	}
	return time.Since(start)
}

// cpuTime returns what this process has used.
func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// cores keeps GOMAXPROCS a little above what the gateway uses. Requests are tiny,
// and the scheduler wakes an idle core for each one: a request costs least on
// one core, and far more with cores to spare (journal/decisions/gateway.md).
type cores struct {
	now, least, most int
	used             float64 // smoothed
	calm             int     // looks in a row at which one fewer would have done
}

// adjust takes the cores used since the last look. A gateway that is strained and
// yet gets little of its cores is being kept waiting by the machine, and more
// threads would only take time from the workers that it waits for.
//
// On one core it naps, and grows cheaper as it gets busier. A second costs a third
// more for the same work (journal/decisions/front.md), so that is only for one that cannot keep up.
func (c *cores) adjust(used float64, strained bool) {
	c.used += (used - c.used) / 4 // a burst, or a collection, is no reason to grow
	switch share := min(used, c.used) / float64(c.now); {
	case c.now == 1 && (share < 0.9 || !strained):
	case share > 0.7, share > 0.3 && strained:
		c.now, c.calm = min(c.now+max(1, c.now/2), c.most), 0
	case c.used > max(0.6*float64(c.now-1), 1.1): // the same work costs much less on one
		c.calm = 0
	default:
		if c.calm++; c.calm == calmLooks {
			c.now, c.calm = max(c.now-max(1, c.now/4), c.least), 0
		}
	}
}
