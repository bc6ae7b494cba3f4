package chaos

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// share returns a share of the workers, at random.
func (t *trial) share(share float64) []string {
	workers := t.all(admin.KindWorker)
	return some(t.rng, workers, max(1, int(share*float64(len(workers))+0.5)))
}

func leaderOf(r admin.Route) (n admin.Node) {
	if r.Leader > 0 && r.Leader <= len(r.Nodes) {
		n = r.Nodes[r.Leader-1]
	}
	return n
}

// victims returns the workers that pick chooses, in a quarter of the routes. Of
// routes that share workers only one is chosen, so that none loses more than was meant.
// A route shows no leader during an election, and none does while its keeper is silent, so it may look again.
func (t *trial) victims(pick func(admin.Route) []admin.Node) []string {
	for limit := time.Now().Add(promised); ; t.sleep(viewLag / 10) {
		if workers := t.victimsNow(pick); len(workers) > 0 || t.err != nil || time.Now().After(limit) {
			return workers
		}
	}
}

func (t *trial) victimsNow(pick func(admin.Route) []admin.Node) (workers []string) {
	view, spoken := t.viewNow(), map[string]bool{}
	for _, r := range some(t.rng, view, min(50, (len(view)+3)/4)) {
		if slices.ContainsFunc(r.Nodes, func(n admin.Node) bool { return n.Worker != "" && spoken[n.Worker] }) {
			continue
		}
		for _, n := range r.Nodes {
			spoken[n.Worker] = true
		}
		for _, n := range pick(r) {
			if n.Worker != "" {
				workers = append(workers, n.Worker)
			}
		}
	}
	return workers
}

func (t *trial) leaders() []string {
	return t.victims(func(r admin.Route) []admin.Node { return []admin.Node{leaderOf(r)} })
}

func (t *trial) majorities() []string {
	return t.victims(func(r admin.Route) []admin.Node { return some(t.rng, r.Nodes, len(r.Nodes)/2+1) })
}

// ledBy returns the routes whose leader was on one of the workers or shards.
func (t *trial) ledBy(ids []string) map[string]bool {
	routes := map[string]bool{}
	for _, r := range t.view {
		if n := leaderOf(r); slices.Contains(ids, n.Worker) || slices.Contains(ids, n.StoreShard) {
			routes[r.Route] = true
		}
	}
	return routes
}

func killWorkers(t *trial) {
	for range 3 {
		t.sleep(time.Duration(t.rng.Int64N(int64(time.Second))))
		t.kill(t.share(0.1))
	}
	t.recovers(0)
}

func killLeaders(t *trial) {
	leaders := t.leaders()
	t.kill(leaders)
	t.holdEverywhere()
	if waits := t.probe("a route that lost its leader writes again, at worst", time.Second, t.ledBy(leaders)); waits != nil {
		t.wait("and at the median", waits[len(waits)/2], 300*time.Millisecond)
	}
	t.recovers(0)
	watch := min(t.Watch, 2*promised)
	t.holdsFlow(watch)
	t.writesAfterKill(watch, 0)
}

func killMajorities(t *trial) {
	t.kill(t.majorities())
	t.recovers(0)
}

func killAllWorkers(t *trial) {
	t.kill(t.all(admin.KindWorker))
	t.recovers(5 * time.Second)
	t.newcomers()
}

func pauseWorkers(t *trial) {
	workers := t.share(0.1)
	t.pause(workers)
	t.probe("every route writes, during the fault", 0, nil)
	t.wake(workers, false)
}

func pauseLeaders(t *trial) {
	leaders := t.leaders()
	t.pause(leaders)
	t.probe("a route whose leader hangs writes again", time.Second, t.ledBy(leaders))
	t.wake(leaders, true)
}

func pauseMajorities(t *trial) {
	workers := t.majorities()
	t.pause(workers)
	t.probe("every route writes, during the fault", 0, nil)
	t.wake(workers, false)
}

// zombieLife is how long a zombie may take to find out and exit.
const zombieLife = 10 * time.Second

// wake ends a pause. Whichever of the workers were replaced meanwhile must exit.
// A leader wakes to mail that it acts on, so the store must have had to stop it.
func (t *trial) wake(paused []string, leaders bool) {
	t.lasting(t.Pause)
	zombies := t.unemployed(paused)
	t.totals = t.totalsNow()
	t.recovers(0)
	left := zombies
	for len(left) > 0 && t.err == nil { // at least once, even if a late recovery has used up their time
		t.sleep(200 * time.Millisecond)
		if left = t.unemployed(zombies); t.load.Elapsed() >= t.struck+zombieLife {
			break
		}
	}
	rejected := t.counted(admin.StoreRejectedWrites)
	t.count("zombies woken", len(zombies))
	t.verdict.Zombies += len(zombies)
	t.count("writes that the store rejected", int(rejected))
	if len(left) > 0 {
		t.fail(check.OneLeader, "%v after waking, the zombies %v had not exited", zombieLife, left)
	}
	if leaders && len(zombies) > 0 && rejected == 0 {
		t.fail(check.OneLeader, "%d replaced leaders woke, and the store rejected no write", len(zombies))
	}
}

// unemployed returns those of the workers that are alive and run no node.
func (t *trial) unemployed(workers []string) []string {
	alive, employed := t.all(admin.KindWorker), map[string]bool{}
	t.do(func() error {
		view, err := t.viewWithCatalog(t.ctx)
		for _, r := range view {
			for _, n := range r.Nodes {
				employed[n.Worker] = true
			}
		}
		return err
	})
	return slices.DeleteFunc(slices.Clone(workers), func(id string) bool { return employed[id] || !slices.Contains(alive, id) })
}

func storm(t *trial) {
	dead := t.share(0.3)
	t.view = t.viewNow()
	t.kill(dead)
	t.holdEverywhere()
	t.count("workers killed", len(dead))
	t.recovers(2 * time.Second)
	t.lasting(min(t.Watch, 2*promised))
	t.termsUsed(dead)
	t.newcomers()
	t.holdsFlow(t.Watch)
	t.writesAfterKill(t.Watch, 100*time.Millisecond)
}

func rationedStorm(t *trial) {
	fleet := float64(len(t.all(admin.KindWorker)))
	t.weather(func(w *platform.Weather) { w.Burst, w.Rate = max(1, int(0.1*fleet+0.5)), 0.01*fleet })
	t.kill(t.share(0.3))
	t.probe("every route writes again, under the ration", 5*time.Second, nil)
	t.count("starts refused", int(t.counted(admin.LaunchesThrottled)))
	t.recovers(0)
}

func duplicates(t *trial) {
	t.weather(func(w *platform.Weather) { w.Duplicates, w.Mute = 1, true })
	for range 3 {
		t.kill(t.share(0.1))
		t.lasting(t.Outage / 3)
	}
	t.recovers(0)
}

// shortLife is the workers' lifetime in the trials that watch them expire.
const shortLife = 20 * time.Second

func timeouts(t *trial) {
	t.under("--lifetime="+shortLife.String(), "--random-kills=0")
	t.weather(func(w *platform.Weather) { w.Abrupt = true })
	t.sleep(2*shortLife + time.Second) // the first generation knows its deadline
	t.count("workers killed by the timeout", int(t.counted(admin.WorkersKilled)))
	t.recovers(0)
}

func retirements(t *trial) {
	t.under("--lifetime="+shortLife.String(), "--random-kills=0")
	writes := t.watchWrites(max(t.Watch, shortLife))
	t.count("workers started", int(t.counted(admin.WorkersStarted)))
	t.limit("workers that met their timeout", float64(t.counted(admin.WorkersKilled)), "", 0)
	t.limit("failed calls", float64(writes.failed), "", 0)
	t.wait("longest write", writes.longest, 150*time.Millisecond)
}
