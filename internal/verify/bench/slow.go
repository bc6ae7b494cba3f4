package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// A SlowPart is a fault that stays: some processes are made slow, and are not killed.
// Each is both a scenario here and a fault of package chaos.
type SlowPart struct {
	Name, About string
	signal      string
	choose      choice
	// contagious is set if processes that start later are made slow too.
	contagious bool
}

// SlowParts lists them.
var SlowParts = []SlowPart{
	{"stutter-mailbox", "the busiest mailbox server is stopped for 60 ms in every 80", admin.Stutter, busiestMailbox, false},
	{"stutter-leaders", "the workers of a tenth of the leaders stutter likewise, and their successors do not", admin.Stutter, tenthOfLeaders, false},
	{"stutter-shard", "the shard under the leader of route-1 stutters likewise", admin.Stutter, firstLeadersShard, false},
	{"stutter-gateway", "one gateway of several stutters likewise", admin.Stutter, spareGateway, false},
	{"vanished-gateway", "one gateway of several is stopped, and stays so", "STOP", spareGateway, false},
	{"stutter-all", "every process stutters, in step, and so do those that start later", admin.Stutter, everyProcess, true},
}

// Onset is how long a cluster has to get round a slow part, before its waits count.
const Onset = 5 * time.Second

// ErrNoVictim means that the cluster has no process that a slow part is meant for.
var ErrNoVictim = errors.New("there is no such process")

func slowPartNamed(name string) (p SlowPart, ok bool) {
	i := slices.IndexFunc(SlowParts, func(p SlowPart) bool { return p.Name == name })
	if i < 0 {
		return p, false
	}
	return SlowParts[i], true
}

// Start makes the part slow. Whether or not that fails, heal must be called.
func (p SlowPart) Start(ctx context.Context, t *Target, rng *rand.Rand) (heal func() error, err error) {
	var struck []string
	strike := func(ctx context.Context) error {
		ids, err := p.choose(ctx, t, rng)
		if err != nil {
			return err
		}
		struck = append(struck, ids...)
		slices.Sort(struck)
		struck = slices.Compact(struck)
		// A signal that was given up on might arrive after the one that heals.
		reached, err := t.Signal(context.WithoutCancel(ctx), admin.Signal{Signal: p.signal}, ids...)
		if err == nil && len(reached) == 0 {
			return ErrNoVictim
		}
		return err
	}
	err = strike(ctx)

	var (
		spreading sync.WaitGroup
		spreadErr error
	)
	lasting, end := context.WithCancel(ctx)
	always := context.WithoutCancel(ctx)
	if p.contagious && err == nil {
		spreading.Go(func() {
			for spreadErr == nil && Sleep(lasting, time.Second) == nil {
				spreadErr = strike(always)
			}
		})
	}
	return func() error {
		end()
		spreading.Wait()
		_, err := t.Signal(always, admin.Signal{Signal: "CONT"}, struck...)
		return errors.Join(spreadErr, err)
	}, err
}

// busiestMailbox goes by processor time, since with few crews a server may carry
// nothing. It cannot see that from another machine, and then takes the first.
func busiestMailbox(ctx context.Context, t *Target, _ *rand.Rand) ([]string, error) {
	servers, err := t.Processes(ctx, admin.KindMailbox)
	if len(servers) == 0 {
		return nil, cmp.Or(err, ErrNoVictim)
	}
	busiest := servers[0]
	if t.IsLocal() {
		busiest = slices.MaxFunc(servers, func(a, b admin.Process) int { return cmp.Compare(cpuSeconds(a.PID), cpuSeconds(b.PID)) })
	}
	return []string{busiest.ID}, nil
}

func cpuSeconds(pid int) float64 {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := p.Stat()
	return stat.CPUTime()
}

// tenthOfLeaders takes workers at random until they lead a tenth of the routes, or more if they are shared.
func tenthOfLeaders(ctx context.Context, t *Target, rng *rand.Rand) (ids []string, err error) {
	view, err := t.View(ctx)
	var leaders []string // a worker for each route
	for _, r := range view {
		if r.Leader > 0 {
			leaders = append(leaders, r.Nodes[r.Leader-1].Worker)
		}
	}
	for all := len(leaders); 10*(all-len(leaders)) < all; {
		victim := leaders[rng.IntN(len(leaders))]
		ids = append(ids, victim)
		leaders = slices.DeleteFunc(leaders, func(id string) bool { return id == victim })
	}
	return ids, err
}

func firstLeadersShard(ctx context.Context, t *Target, _ *rand.Rand) ([]string, error) {
	leader, err := t.firstLeader(ctx)
	return []string{leader.StoreShard}, err
}

func spareGateway(ctx context.Context, t *Target, rng *rand.Rand) ([]string, error) {
	gateways, err := t.Processes(ctx, admin.KindGateway)
	if len(gateways) < 2 {
		return nil, cmp.Or(err, fmt.Errorf("%w: it takes --gateways 2 or more", ErrNoVictim))
	}
	return []string{gateways[rng.IntN(len(gateways))].ID}, nil
}

func everyProcess(ctx context.Context, t *Target, _ *rand.Rand) (ids []string, err error) {
	var all admin.Processes
	err = t.Ask(ctx, "GET", "/v1/processes", nil, &all)
	for _, p := range all.Processes {
		ids = append(ids, p.ID)
	}
	return ids, err
}

// planSlowPart returns the steps that follow the first, and what heals the part.
func (l *Load) planSlowPart(p SlowPart) (steps []step, undo func() error) {
	heal := func() error { return nil }
	start := func(ctx context.Context) (err error) {
		if l.Part.first() {
			heal, err = p.Start(ctx, l.target, l.dice(diceOfFaults))
		}
		return err
	}
	steps = []step{{name: "onset", pace: 1, enter: start, length: Onset}, {name: p.Name, pace: 1}}
	return steps, func() error { return heal() }
}
