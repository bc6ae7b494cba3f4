package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Machines is the scenario of a fleet, whose phases are Config.Phases.
const Machines = "machines"

// Idle is the phase with no load, not even followers. It can only come first, and has half the usual length.
const Idle = "idle"

// A MachineFault is harm to whole machines of a fleet. Each is both a phase here and a fault of package chaos.
type MachineFault struct {
	Name, About string
	// Start does the harm to so many machines, if it is of a kind that takes a number. Unless it fails, heal must be called.
	Start func(f *spawn.Fleet, victims int, rng *rand.Rand) (heal func() error, err error)

	atLeader blow // in place of Start, for the machine that leads the most routes
}

// MachineFaults lists them.
var MachineFaults = []MachineFault{
	{Name: "pause-front", About: "the `up` of a machine in front is stopped", Start: harm(lastFront, pauseUp)},
	{Name: "pause-seed", About: "the `up` of a seed is stopped", Start: harm(lastSeed, pauseUp)},
	{Name: "pause-launcher", About: "the `up` of a launcher's machine is stopped", Start: harm(lastMachines, pauseUp)},
	{Name: "hiccups", About: "each second, any one machine's `up` is stopped for 0.3 s", Start: inTurn(pauseUp)},
	{Name: "freezes", About: "each second, any one whole machine is stopped for 0.3 s", Start: inTurn(freeze)},
	{Name: "dead-launchers", About: "launchers' machines are dead, and refuse connections", Start: harm(lastMachines, kill)},
	{Name: "hung-launchers", About: "launchers' machines are stopped whole, and answer nothing", Start: harm(lastMachines, freeze)},
}

// lastingFaults are phases only: with those above, any one machine can be dead, hung or slow.
var lastingFaults = []MachineFault{
	{Name: "dead-leader", About: "the machine that leads the most routes is dead", atLeader: kill},
	{Name: "hung-leader", About: "it is stopped whole", atLeader: freeze},
	{Name: "slow-leader", About: "it is stopped whole for 60 ms in every 80", atLeader: stutter},
	{Name: "slow-launchers", About: "launchers' machines are stopped whole for 60 ms in every 80", Start: harm(lastMachines, stutter)},
	{Name: "dead-seed", About: "a seed, which has a shard, is dead", Start: harm(lastSeed, kill)},
	{Name: "hung-seed", About: "it is stopped whole", Start: harm(lastSeed, freeze)},
	{Name: "slow-seed", About: "it is stopped whole for 60 ms in every 80", Start: harm(lastSeed, stutter)},
	{Name: "dead-front", About: "a machine in front is dead", Start: harm(lastFront, kill)},
	{Name: "hung-front", About: "it is stopped whole", Start: harm(lastFront, freeze)},
	{Name: "slow-front", About: "it is stopped whole for 60 ms in every 80", Start: harm(lastFront, stutter)},
	{Name: "dead-zone", About: "every machine of one zone is dead", Start: harmZone(kill)},
	{Name: "hung-zone", About: "they are stopped whole, so to the rest they seem cut off", Start: harmZone(freeze)},
}

func lastFront(f *spawn.Fleet, _ int) []*spawn.Cluster { return f.Ups[f.FirstLauncher()-1:][:1] }
func lastSeed(f *spawn.Fleet, _ int) []*spawn.Cluster  { return f.Ups[group.MaxNodes-1:][:1] }

// lastMachines returns n that have only a launcher, or none if there are fewer.
func lastMachines(f *spawn.Fleet, n int) []*spawn.Cluster {
	if n > f.Machines-f.FirstLauncher() {
		return nil
	}
	return f.Ups[f.Machines-n:]
}

// begin aims by where the workers are, since most machines of a large fleet have none.
func (f MachineFault) begin(ctx context.Context, t *Target, victims int, rng *rand.Rand) (heal func() error, err error) {
	routes, err := t.View(ctx)
	if err != nil {
		return nil, err
	}
	if f.atLeader == nil {
		return f.Start(busiestLast(t.Fleet, routes, rng), victims, rng)
	}
	led := hostCount{}
	for _, r := range routes {
		if r.Leader > 0 {
			led[r.Nodes[r.Leader-1].Host]++
		}
	}
	if len(led) == 0 {
		return nil, fmt.Errorf("%w: no route has a leader", ErrNoVictim)
	}
	return f.atLeader(slices.MaxFunc(t.Fleet.Ups, led.compare)), nil
}

// busiestLast returns the fleet with its launchers' machines in the order of the nodes that they run, and otherwise by chance.
func busiestLast(f *spawn.Fleet, routes []admin.Route, rng *rand.Rand) *spawn.Fleet {
	nodes := hostCount{}
	for _, r := range routes {
		for _, n := range r.Nodes {
			nodes[n.Host]++
		}
	}
	sorted := *f
	sorted.Ups = slices.Clone(f.Ups)
	launchers := sorted.Ups[f.FirstLauncher():]
	rng.Shuffle(len(launchers), func(i, j int) { launchers[i], launchers[j] = launchers[j], launchers[i] })
	slices.SortStableFunc(launchers, nodes.compare)
	return &sorted
}

// A hostCount counts something by host.
type hostCount map[string]int

func (t hostCount) compare(a, b *spawn.Cluster) int { return t.of(a) - t.of(b) }

func (t hostCount) of(up *spawn.Cluster) int {
	host, _, _ := net.SplitHostPort(up.Admin)
	return t[host]
}

// A blow harms one machine, and returns what undoes that.
type blow func(*spawn.Cluster) (heal func() error)

func pauseUp(up *spawn.Cluster) func() error {
	up.SignalUp(syscall.SIGSTOP)
	return func() error { up.SignalUp(syscall.SIGCONT); return nil }
}

func freeze(up *spawn.Cluster) func() error {
	up.Signal(syscall.SIGSTOP)
	return func() error { up.Signal(syscall.SIGCONT); return nil }
}

func stutter(up *spawn.Cluster) func() error {
	const stopped, running = 60 * time.Millisecond, 20 * time.Millisecond
	return again(stopped, running, func() func() error { return freeze(up) })
}

// again strikes over and over, and heals each blow after a time.
func again(harmed, well time.Duration, strike func() (heal func() error)) (heal func() error) {
	lasting, end := context.WithCancel(context.Background())
	var striking sync.WaitGroup
	striking.Go(func() {
		for ; lasting.Err() == nil; Sleep(lasting, well) {
			wake := strike()
			Sleep(lasting, harmed)
			wake()
		}
	})
	return func() error { end(); striking.Wait(); return nil }
}

func kill(up *spawn.Cluster) func() error {
	up.Kill()
	return up.BeginAgain
}

func harm(choose func(*spawn.Fleet, int) []*spawn.Cluster, strike blow) func(*spawn.Fleet, int, *rand.Rand) (func() error, error) {
	return func(f *spawn.Fleet, victims int, _ *rand.Rand) (func() error, error) {
		var heals []func() error
		for _, up := range choose(f, victims) {
			heals = append(heals, strike(up))
		}
		if heals == nil {
			return nil, fmt.Errorf("%w: only %d machines have nothing but a launcher", ErrNoVictim, f.Machines-f.FirstLauncher())
		}
		return func() (err error) {
			for _, heal := range heals {
				if failed := heal(); failed != nil {
					err = failed
				}
			}
			return err
		}, nil
	}
}

func inTurn(strike blow) func(*spawn.Fleet, int, *rand.Rand) (func() error, error) {
	const stopped, every = 300 * time.Millisecond, time.Second
	return func(f *spawn.Fleet, _ int, rng *rand.Rand) (func() error, error) {
		rng = rand.New(rand.NewPCG(rng.Uint64(), 0))
		return again(stopped, every-stopped, func() func() error { return strike(f.Ups[rng.IntN(f.Machines)]) }), nil
	}
}

func machineFaultNamed(name string) (f MachineFault, ok bool) {
	all := slices.Concat(MachineFaults, lastingFaults)
	i := slices.IndexFunc(all, func(f MachineFault) bool { return f.Name == name })
	if i < 0 {
		return f, false
	}
	return all[i], true
}

// PhaseNames lists the phases that a fleet can have.
func PhaseNames() []string {
	names := []string{Idle, Steady}
	for _, f := range slices.Concat(MachineFaults, lastingFaults) {
		names = append(names, f.Name)
	}
	return names
}

// CheckPhases returns an error unless a fleet can have these phases.
func CheckPhases(phases []string) error {
	for i, name := range phases {
		if !slices.Contains(PhaseNames(), name) || name == Idle && i > 0 {
			return fmt.Errorf("the phases are %s, and %s can only come first", strings.Join(PhaseNames(), ", "), Idle)
		}
	}
	if len(phases) == 0 {
		return fmt.Errorf("there must be a phase, such as %s", Steady)
	}
	return nil
}

// planMachines returns the steps under load. Between two phases one fault ends and the next begins,
// and those seconds are reported apart.
func (l *Load) planMachines(cfg Config) (steps []step, undo func() error) {
	rng, harmed := l.dice(diceOfFaults), false
	var heal func() error
	undo = func() (err error) {
		if heal != nil {
			err, heal = heal(), nil
		}
		return err
	}
	for _, name := range cfg.Phases {
		fault, harms := machineFaultNamed(name)
		change := func(ctx context.Context) error {
			err := undo()
			if harms && err == nil {
				heal, err = fault.begin(ctx, l.target, max(cfg.Victims, 1), rng)
			}
			return err
		}
		if harms || harmed {
			steps = append(steps, step{name: "onset of " + name, pace: 1, enter: change, length: Onset})
		}
		if harmed = harms; name != Idle {
			steps = append(steps, step{name: name, pace: 1})
		}
	}
	if len(steps) > 1 && steps[0].name == Steady { // it is only there for comparison
		steps[0].length = min(cfg.Duration, 15*time.Second)
	}
	return steps, undo
}

// A Fleet describes the machines that a run started.
type Fleet struct {
	spawn.Layout
	ReadySeconds float64 `json:"ready_s"`
	Idle         Cost    `json:"idle,omitzero"`
}

// DescribeFleet returns nil unless the target is a fleet.
func (t *Target) DescribeFleet() *Fleet {
	if t.Fleet == nil {
		return nil
	}
	return &Fleet{Layout: t.Fleet.Layout, ReadySeconds: t.Fleet.Ready.Seconds()}
}

// measureIdle returns what a fleet costs while nobody asks anything of it.
func measureIdle(ctx context.Context, t *Target, length time.Duration) (Cost, error) {
	const settle = 3 * time.Second
	m := newMeter(t, Part{})
	if err := Sleep(ctx, settle); err != nil {
		return Cost{}, err
	}
	then := m.read(ctx)
	err := Sleep(ctx, length)
	return m.read(ctx).since(then), err
}

func (f *Fleet) print(w io.Writer) {
	fmt.Fprintf(w, "%d machines, %d with shards and %d in front, were ready in %.1f s\n", f.Machines, f.Shards, f.Fronts, f.ReadySeconds)
	if f.Idle.Kinds != nil {
		fmt.Fprintf(w, "%s: %s\n", Idle, f.Idle.brief())
	}
}

// printMachines gives each phase a line, and each onset a word.
func (r *Result) printMachines(w io.Writer) {
	r.Fleet.print(w)
	onset := ""
	for i, p := range r.Phases {
		if !slices.Contains(PhaseNames(), p.Name) {
			onset = fmt.Sprintf(" (%v at the onset)", p.Writes.P99)
			if r.Seconds != nil && i+1 < len(r.Phases) {
				both := series.Sum(r.Seconds, p.From, r.Phases[i+1].To)
				p99, ratio := both.Streams[series.Writes].Quantile(0.99), ""
				if usual := r.Phases[0]; usual.Name == Steady {
					ratio = fmt.Sprintf(", or %.2f times the usual", p99/usual.Writes.P99)
				}
				onset = fmt.Sprintf(" (%v at the onset, %v with it%s)", p.Writes.P99, p99, ratio)
			}
			continue
		}
		flag := ""
		if p.Invalid != "" {
			flag = " INVALID"
		}
		fmt.Fprintf(w, "%s%s: write p50 %v, p99 %v%s, p99.9 %v, read p99 %v; %s\n", p.Name, flag, p.Writes.P50, p.Writes.P99, onset, p.Writes.P999, p.Reads.P99, p.Cost.brief())
		onset = ""
	}
	fmt.Fprintln(w, r.verdict())
}

// brief says in one line what a fleet used.
func (c *Cost) brief() string {
	return fmt.Sprintf("%.2f cores (%s), %d MB, %d threads, %d sockets, %.0f packets/s; the host had %.1f cores busy and %.1f stolen",
		c.Cluster.Cores, c.coresByKind(", "), c.Cluster.MemoryBytes/1e6, c.Threads, c.Machine.Sockets, c.Machine.Packets, c.Machine.Busy, c.Machine.Stolen)
}
