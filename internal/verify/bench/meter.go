package bench

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// sampleEvery is how often peaks are looked for. Each look costs the cluster a walk through /proc.
const sampleEvery = 5 * time.Second

// A meter measures a cluster from outside, so that it can measure any build. Its
// disks are seen only if it runs on this machine alone.
type meter struct {
	target *Target
	off    bool    // another part measures the cluster
	census *census // nil unless the target is a fleet

	mu         sync.Mutex
	last       sample
	writtenBy  map[int]uint64 // each shard's process, when it was last seen
	mostMemory int64          // since the last reading
}

type sample struct {
	totals  admin.Totals
	used    admin.Totals // the census's, or else the same
	threads int
	disk    Disk
}

// A reading is the meters at one moment, with the peaks since the one before.
type reading struct {
	sample
	at           time.Time
	mostMemory   int64
	routeBytes   int
	ownCPU       time.Duration
	ownMemory    int64
	busy, stolen float64 // seconds of this machine's cores
	queued       float64 // seconds that this process's threads have waited for one
	packets      uint64  // on loopback
	sockets      int
}

func newMeter(t *Target, part Part) *meter {
	m := &meter{target: t, off: !part.first(), writtenBy: map[int]uint64{}}
	if t.Fleet != nil {
		m.census = newCensus(t.Fleet)
	}
	return m
}

// watch takes samples until it is stopped.
func (m *meter) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	done.Go(func() {
		for Sleep(ctx, sampleEvery) == nil {
			m.mu.Lock()
			m.sample(ctx)
			m.mu.Unlock()
		}
	})
	return func() {
		cancel()
		done.Wait()
	}
}

// sample leaves out what the admin port does not tell. The report then says that it was not measured.
func (m *meter) sample(ctx context.Context) {
	if m.off {
		return
	}
	if m.census != nil {
		m.last.used, m.last.threads = m.census.take()
	} else {
		m.last.totals, _ = m.target.Totals(ctx)
		m.last.used = m.last.totals
	}
	var memory int64
	for _, u := range m.last.used.Kinds {
		memory += u.MemoryBytes
	}
	m.mostMemory = max(m.mostMemory, memory)

	disk := &m.last.disk
	disk.UsedBytes = 0
	if !m.target.IsLocal() || m.last.totals.Machines != 1 {
		return
	}
	shards, _ := m.target.Processes(ctx, admin.KindStore)
	for _, s := range shards {
		written := max(bytesWrittenBy(s.PID), m.writtenBy[s.PID])
		disk.WrittenBytes += written - m.writtenBy[s.PID]
		m.writtenBy[s.PID] = written
		disk.UsedBytes += bytesUsedBy(s.DataDir)
	}
	disk.MostBytes = max(disk.MostBytes, disk.UsedBytes)
}

// bytesWrittenBy returns what a process has sent to the disk, as the kernel counts it.
func bytesWrittenBy(pid int) uint64 {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	io, _ := p.IO()
	return io.WriteBytes
}

// bytesUsedBy returns the space that a folder's files take, as du counts it.
func bytesUsedBy(dir string) (used int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() { // files come and go meanwhile
			used += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return used
}

func (l *Load) read(ctx context.Context) reading {
	r := l.meter.read(ctx)
	r.routeBytes = l.holdings().Bytes
	if l.target.Fleet != nil { // only the cluster knows its counters
		r.totals, _ = l.target.Totals(ctx)
	}
	return r
}

func (m *meter) read(ctx context.Context) reading {
	r := reading{at: time.Now()}
	var self syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &self)
	r.ownCPU, r.ownMemory = time.Duration(self.Utime.Nano()+self.Stime.Nano()), self.Maxrss<<10
	r.busy, r.stolen = machineTime()
	r.queued = queuedTime()
	r.packets, r.sockets = machineNetwork()

	m.mu.Lock()
	defer m.mu.Unlock()
	m.sample(ctx)
	r.sample, r.mostMemory = m.last, m.mostMemory
	m.mostMemory, m.last.disk.MostBytes = 0, 0
	return r
}

func machineTime() (busy, stolen float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, cpu.Steal
}

func machineNetwork() (packets uint64, sockets int) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	devices, _ := proc.NetDev()
	if stat, err := proc.NetSockstat(); err == nil {
		for _, p := range stat.Protocols {
			if p.Protocol == "TCP" {
				sockets = p.InUse
			}
		}
	}
	return devices["lo"].RxPackets, sockets
}

func queuedTime() (seconds float64) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		seconds += time.Duration(stat.WaitingNanoseconds).Seconds()
	}
	return seconds
}

// Terms are the routes' terms at one moment.
type Terms map[string]uint64

// TermsOf returns those in a view of the routes.
func TermsOf(view []admin.Route) Terms {
	terms := Terms{}
	for _, r := range view {
		terms[r.Route] = r.Term
	}
	return terms
}

// Elections counts the terms that routes used, planned handovers included.
type Elections struct {
	Total int `json:"total"`
	Most  int `json:"most"` // on one route
}

// Since returns the elections since an earlier moment, or nil if either was not seen.
func (now Terms) Since(then Terms) *Elections {
	if len(now) == 0 || len(then) == 0 {
		return nil
	}
	e := new(Elections)
	for route, term := range now {
		used := int(term - min(term, then[route]))
		e.Total += used
		e.Most = max(e.Most, used)
	}
	return e
}

// look adds the leaders of this part's routes to the history, and returns their terms.
func (l *Load) look(ctx context.Context) Terms {
	view, _ := l.target.viewAwake(ctx) // if it never answers, the verdict says that no leader was watched
	byName := map[string]admin.Route{}
	for _, r := range view {
		byName[r.Route] = r
	}
	var mine []admin.Route
	for _, r := range l.routes {
		seen, ok := byName[r.name]
		if !ok {
			continue
		}
		mine = append(mine, seen)
		for _, n := range seen.Nodes {
			if n.Role == "leader" {
				r.recorder.Sighting(history.Sighting{Term: n.Term, Incarnation: n.Incarnation, Node: uint8(n.Node)})
			}
		}
	}
	return TermsOf(mine)
}

// watchLeaders looks as often as it can without adding much to the cluster's cost.
func (l *Load) watchLeaders() {
	every := max(time.Second, 5*time.Millisecond*time.Duration(l.target.Routes))
	for Sleep(l.arriving, every) == nil {
		l.look(l.arriving)
	}
}
