package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

func (t *trial) since(then time.Duration) series.Millis { return series.In(t.load.Elapsed() - then) }

// terms returns how many terms each route has used since the trial began.
func (t *trial) terms() map[string]int {
	used := map[string]int{}
	for _, r := range t.viewNow() {
		used[r.Route] = int(r.Term)
	}
	for _, r := range t.view {
		used[r.Route] = max(0, used[r.Route]-int(r.Term))
	}
	return used
}

// termsUsed records what a storm cost in elections. Planned handovers in the
// same seconds are counted against it.
func (t *trial) termsUsed(dead []string) {
	used, beheaded := t.terms(), t.ledBy(dead)
	var all, spared []int
	for _, r := range t.view {
		all = append(all, used[r.Route])
		alive := slices.DeleteFunc(slices.Clone(r.Nodes), func(n admin.Node) bool {
			return n.Worker == "" || slices.Contains(dead, n.Worker)
		})
		if !beheaded[r.Route] && len(alive) > len(r.Nodes)/2 {
			spared = append(spared, used[r.Route])
		}
	}
	if slices.Sort(all); len(all) == 0 {
		return
	}
	t.limit("terms used by a route, for 99% of routes", float64(all[(99*len(all)+99)/100-1]), "", 2)
	t.count("and at most", all[len(all)-1])
	t.count("routes whose leader and a quorum survived", len(spared))
	t.limit("those of them that used a term", float64(len(slices.DeleteFunc(spared, func(n int) bool { return n == 0 }))), "", 0)
}

// holdEverywhere gives every route a new hold to decide, so that even a quiet one shows its gap.
func (t *trial) holdEverywhere() {
	if t.err == nil {
		t.load.HoldEverywhere(t.struck)
	}
}

// holdsFlow watches new holds for a while after a kill. One write that slips through
// is no recovery, if the route then stalls again.
func (t *trial) holdsFlow(watch time.Duration) {
	t.lasting(watch)
	gap := t.load.Between(t.struck, t.struck+watch).HoldGap
	t.wait("longest gap for new holds", gap.Length, 2*time.Second)
	if gap.Length > series.In(promised) {
		t.failLate("after the kill, no new hold was decided for %v", gap)
	}
}

// writesAfterKill shows what a gap cannot: a route that decides a trickle, while most writes wait.
func (t *trial) writesAfterKill(watch, goal time.Duration) {
	t.lasting(watch + time.Second)
	after := t.load.Between(t.struck, t.struck+watch)
	t.wait("write p99 over the "+watch.String()+" from the kill", after.Streams[series.Writes].Quantile(0.99), goal)
}

// newcomers records what the present workers read before they were of use.
func (t *trial) newcomers() {
	t.sleep(viewLag)
	var toVote, toAnswer uint64
	for _, r := range t.viewNow() {
		for _, n := range r.Nodes {
			toVote, toAnswer = max(toVote, n.BytesToVote), max(toAnswer, n.BytesToAnswer)
		}
	}
	t.limit("most read by a node before it could vote", float64(toVote)/1e6, "MB", 1)
	t.limit("most read by a leader before its first answer", float64(toAnswer)/1e6, "MB", 5)
	t.workerMemory()
}

func (t *trial) workerMemory() {
	t.limit("most memory that any worker has had", float64(t.totalsNow().Kinds[admin.KindWorker].PeakBytes)/1e6, "MB", 128)
}

type watched struct {
	failed  int // reads too
	longest series.Millis
}

// watchWrites lets the load run for whole seconds, from the next one on.
func (t *trial) watchWrites(d time.Duration) (w watched) {
	from := t.load.Elapsed().Truncate(time.Second) + time.Second
	t.sleep(d + 3*time.Second)
	p := t.load.Between(from, from+d)
	for i := range p.Streams {
		w.failed += p.Streams[i].Retried + p.Streams[i].Refused + p.Streams[i].Unanswered()
	}
	w.longest = p.Streams[series.Writes].Quantile(1)
	return w
}

// calm counts an election as planned if the leader that it replaced has retired.
func calm(t *trial) {
	t.under("--random-kills=0")
	t.limit("failed calls", float64(t.watchWrites(t.Watch).failed), "", 0)
	used := t.terms()
	t.sleep(promised) // for the last handovers to finish
	alive, began := t.all(admin.KindWorker), map[string]uint64{}
	for _, r := range t.view {
		began[r.Route] = r.Term
	}
	planned := map[string]int{}
	for r, worker := range t.watcher.reigns() {
		if r.Term >= began[r.route] && !slices.Contains(alive, worker) {
			planned[r.route]++
		}
	}
	elections, unplanned := 0, 0
	for route, n := range used {
		elections, unplanned = elections+n, unplanned+max(0, n-planned[route])
	}
	t.count("elections", elections)
	t.limit("unplanned elections", float64(unplanned), "", 0)
	written, logged := t.counted(admin.StoreWrittenBytes), t.counted(admin.LoggedBytes)
	t.limit("bytes written for each byte logged", float64(written)/float64(max(logged, 1)), "", 10)
	t.workerMemory()
}

// hush stops the load until the trial heals.
func (t *trial) hush() {
	t.load.SetPace(0)
	t.undo = append(t.undo, func() { t.load.SetPace(1) })
	t.sleep(promised)
}

func idle(t *trial) {
	t.watcher.resting.Store(true)
	defer t.watcher.resting.Store(false)
	t.hush()
	before := t.totalsNow()
	t.sleep(t.Watch)
	cost := bench.CostBetween(before, t.totalsNow())
	if cost.Kinds == nil {
		t.do(func() error { return skip("the cluster's cost could not be measured") })
	}
	t.limit("an idle route, with its share of every server", 1000*cost.Cluster.Cores/float64(max(1, len(t.view))), "millicores", 5)
}

// backstop cannot ask for a write, which would be traffic, nor a keeper for its
// view. So when the time is up it stops every worker, and only then wakes the
// keepers: whatever they hear was said before.
func backstop(t *trial) {
	if len(t.view) > 0 && len(t.view[0].Nodes) == 1 {
		t.do(func() error { return skip("a route with one node has nobody to take over") })
	}
	t.hush()
	t.view = t.viewNow()
	leaders, keepers, workers := t.leaders(), t.all(admin.KindKeeper), t.all(admin.KindWorker)
	t.pause(t.all(admin.KindLauncher))
	t.pause(keepers)
	t.pause(leaders)
	t.lasting(promised)
	t.pause(workers)
	t.do(func() error { return t.resume(context.WithoutCancel(t.ctx), keepers) })
	t.sleep(viewLag / 3)

	leaderless := t.ledBy(leaders)
	t.count("routes whose leader hung", len(leaderless))
	for _, r := range t.viewNow() {
		if slices.ContainsFunc(r.Nodes, func(n admin.Node) bool { return n.Role == "leader" && !slices.Contains(leaders, n.Worker) }) {
			delete(leaderless, r.Route)
		}
	}
	t.limit("those with no new leader after "+promised.String(), float64(len(leaderless)), "", 0)
	t.recovers(0)
}
