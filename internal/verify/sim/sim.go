// Package sim runs whole clusters from a seed, under every fault that Mayfly
// claims to survive, and checks its promises.
//
// The workers, nodes, logs, snapshots, ledger, keepers and group clients are the real
// ones, each process on a loop of its own. Time, the store's servers, the mail
// and the function platform are simulated, and do the worst that their contracts
// allow. Only one goroutine runs at a time, and it draws every chance from one seed,
// so a run replays exactly.
//
// A run has three acts. In the storm, clients book while faults strike (plan.go,
// faults.go, strikes.go, losses.go). In half the runs they strike in step with the
// protocol (nemesis.go, links.go, zombies.go), and in some the routes are created
// meanwhile (catalog.go), or change crews (crews.go) or shards (moves.go), or the workers' program changes (deployments.go).
// Then everything heals, and each route must
// answer within five seconds. Then an audit reads it all back. Half the runs have a
// fourth act, in which a minority's faults stay (linger.go). Either act with faults may have
// slow parts too (slow.go). In some, disks are then trusted after a power cut (blackout.go). Some jolt a busy cluster whose mail and processor time
// are limited (capacity.go). Last, an operator rescues the routes that were ruined
// (aftermath.go, succession.go). Checks watch
// throughout: the disks and the mail (watch.go, promises.go), the nodes and the clients
// against a model (oracle.go), and at the end the clients' history alone
// (linearizable.go).
package sim

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// recovery is how soon after the last fault each route must answer.
	recovery = 5 * time.Second
	// patience is how long anything else may take once there are no faults.
	patience = 30 * time.Second
	// maxEvents ends a run that is spinning.
	maxEvents = 3_000_000
)

// Options change what a run tells, never what happens in it.
type Options struct {
	Trace io.Writer // is told of every event up to the failure, if not nil
	// Ignore lists checks that do not end the run. It shows what a breach leads to.
	Ignore []Check
	// NodeClocks gives each node number a clock, and tells no worker its machine, as on Lambda.
	// No route is then excused for having heard too few.
	NodeClocks bool
	// Leaps has each keeper raise the routes' floors as it starts, as a restore would, so that the indexes leap.
	Leaps bool
	// Successions has an operator accept losses by mistake, in the storm: see acceptByMistake.
	Successions bool
	// Blackouts gives every seed so many, in which disks are trusted: see blackout.go.
	Blackouts int
	// Zones deals the launchers and the shards over so many zones, and tells the keepers.
	Zones int
	// Wary has the workers of every seed notice their long pauses, as real ones do.
	Wary bool
	// Crowd gives every worker so many nodes, so that its frames have many parts and its nodes tick in turn.
	Crowd int
	// Healing has the stewards choose moves too: see healing.go.
	Healing bool
	// Errands has half the calls set timers, delete ranges, and carry IDs that expire: see errands.go.
	Errands bool
	// Line has half the calls take from pools, amend, alter, cancel, list and search: see line.go.
	Line bool
	// Messages has half the calls send messages between routes: see messages.go.
	Messages bool
	// Journeys, beside that, has most calls sell journeys: see journeys.go.
	Journeys bool
	// Moves has records move in every seed: see moves.go.
	Moves bool
	// Sleep has idle routes sleep: see sleep.go.
	Sleep bool
	// Readers, beside that, has feeds and exports that are not shown every decision: see readers.go.
	Readers bool
	// Stalls has mailboxes keep large entries for several terms: see stalls.go.
	Stalls bool
	// Strain has full launchers, departed shards and lasting faults beside a real catalog: see strain.go.
	Strain bool

	events *atomic.Int64 // counts the run's, for another goroutine to watch, if not nil
}

// A world is one run.
type world struct {
	agenda
	dice
	plan     plan
	director director // in a story, decides in place of the dice
	trace    io.Writer
	ignore   []Check
	result   Result
	steps    int
	events   *atomic.Int64 // see Options
	over     chan struct{} // closed at the end, for the blocking code that still waits
	pools    []*task.Pool  // likewise stopped
	messages int           // that workers have sent

	stormy      bool
	lullUntil   time.Duration
	cuts        []*cut
	mailCuts    []*cut // that only letters meet
	launchCuts  []*cut // that only calls to launchers meet
	blocks      []*block
	hindrances  []*hindrance
	nemesis     *nemesis                  // nil if the run has a storm instead
	nodeClocks  [group.MaxNodes + 1]clock // see Options.NodeClocks
	leaps       bool                      // see Options.Leaps
	successions bool                      // see Options
	zones       int                       // see Options
	uptimeLost  time.Duration             // the most that any worker's monotonic clock has missed, in freezes or a reboot
	strictTime  bool                      // a route is not excused for having heard only wrong clocks

	hosts     []*host
	shards    []*shard
	launchers []*process
	keepers   []*process
	gateways  []*gateway
	straggler *straggler
	program   state.Program // that new workers run
	workers   []*instance   // that are alive
	started   int           // workers, ever
	processes []*process    // that are alive
	listeners map[string][]*process
	held      map[string][]letter
	stalled   map[string][]letter // see stalls.go

	capacity

	floors      []uint64   // that groups have been given
	eras        state.Eras // in a run with messages
	pastGivenUp bool       // by an operator: see aftermath.go

	routes         []*route
	catalog        *directory         // nil if the keepers are handed the routes
	catalogDown    time.Duration      // until when its stand-in is: see registryOf
	cutFromCatalog *process           // a keeper for which that stays down
	members        map[string]*member // by partition
	byID           map[group.ID]*route
	needs          map[state.Root][][]byte // the keys of each snapshot
	pieces         map[string][]byte       // every piece that was ever stored
	ticket         int64                   // orders the clients' calls and answers
}

// A director plays a story: a schedule that chance would seldom find.
type director interface {
	carry(letter)
	dial(*call)
}

// Run simulates the cluster and the faults that follow from a seed.
func Run(seed uint64, opt Options) Result {
	d := newDice(seed)
	p := newPlan(d)
	for (opt.Healing || opt.Strain) && !p.catalog || opt.Readers && (p.catalog || p.deployments) || opt.Stalls && (p.catalog || len(p.hindrances) > 0 || p.sizes[0] == 1) {
		p = newPlan(d)
	}
	p.healing = opt.Healing
	p.noPiggybacks = seed%2 == 1
	if seed%16 == 11 {
		p.stepTime = 13 * ms // so a turn has time for about two calls
	}
	if seed%followedSeeds == 0 {
		p.followers = 1 + d.IntN(3)
	}
	if p.nodeClocks = opt.NodeClocks; !p.nodeClocks {
		p.machines = [...]int{0, 0, 0, 5, 3, 2, 1}[seed%7]
	}
	if seed%regroupedSeeds == 2 {
		p.withMoves(d)
	}
	if opt.Moves || opt.Healing || seed%movingSeeds == 0 {
		p.withRecordMoves(d)
	}
	p.catalog = p.catalog && !opt.Successions
	p.wary = opt.Wary || seed%4 == 3
	p.errands = opt.Errands && !p.deployments
	p.line = opt.Line && !p.deployments
	p.raised = p.raised || p.line
	if opt.Crowd > 0 {
		p.sizes, p.nodesPerWorker, p.catalog = slices.Repeat(p.sizes, opt.Crowd)[:opt.Crowd], opt.Crowd, false
	}
	if opt.Messages {
		p.withMessages(d)
		p.journeys, p.raised = opt.Journeys, p.raised || opt.Journeys
	}
	if opt.Sleep {
		p.withSleep(d)
	}
	if opt.Stalls {
		p.withStalls(d)
	}
	if opt.Strain {
		p.withStrain(d)
	}
	w := newWorld(d, p, opt)
	w.leaps, w.successions, w.zones, w.events = opt.Leaps, opt.Successions, opt.Zones, opt.events
	w.say("PLAN", "seed %d: %v", seed, w.plan)
	for i := range w.keepers {
		w.startKeeper(i, w.newHost("keeper%d", i+1))
	}
	acts := []func(){w.weather, w.recover, w.audit, w.linger, w.aftermath}
	if seed%blackoutSeeds == 1 {
		opt.Blackouts = max(opt.Blackouts, 1)
	}
	for range opt.Blackouts {
		acts = slices.Insert(acts, len(acts)-1, w.blackout)
	}
	if seed%rushedSeeds == 0 {
		acts = slices.Insert(acts, len(acts)-1, w.rush)
	}
	if p.healing {
		acts = []func(){w.weather, w.recover, w.audit, w.outlive}
	}
	if opt.Messages {
		acts = []func(){w.weather, w.recover, w.audit}
	}
	if opt.Strain {
		acts = []func(){w.weather, w.recover, w.audit, w.strain}
	}
	if opt.Sleep {
		acts = slices.Insert(acts, 3, w.night)
	}
	if opt.Readers {
		w.after(p.calm+ms, w.startReaders)
		acts = []func(){w.weather, w.recover, w.audit, w.naps, w.export}
	}
	for _, act := range acts {
		if w.result.Failure == nil {
			act()
		}
	}
	return w.finish()
}

func newWorld(d dice, p plan, opt Options) *world {
	w := &world{
		dice: d, plan: p, trace: opt.Trace, ignore: opt.Ignore,
		result:    Result{Faults: map[string]int{}, Paths: map[string]int{}},
		over:      make(chan struct{}),
		keepers:   make([]*process, p.keepers),
		gateways:  make([]*gateway, 2),
		listeners: map[string][]*process{}, held: map[string][]letter{}, stalled: map[string][]letter{},
		members: map[string]*member{}, byID: map[group.ID]*route{},
		needs: map[state.Root][][]byte{}, pieces: map[string][]byte{},
	}
	for n := range w.nodeClocks {
		w.nodeClocks[n].setRight()
	}
	for range group.MaxNodes + p.spareShards {
		w.newShard()
	}
	for i := range 2 * group.MaxNodes {
		h := w.newHost("host%d", i)
		w.launchers = append(w.launchers, &process{w: w, name: h.name, host: h})
	}
	if p.machines > 0 {
		w.shareClocks(p.machines)
	}
	for i := range w.gateways {
		h := w.newHost("gateway%d", i+1)
		if i == 0 && p.machines > 0 {
			h.clock = w.launchers[0].host.clock
		}
		w.startGateway(i, h)
	}
	w.startStraggler()
	w.program = programOf(w.ledger())
	if p.catalog {
		w.foundCatalog()
		return w
	}
	if p.idleAfter > 0 {
		w.hearCatalog()
	}
	for _, size := range p.sizes {
		w.addRoute(size)
	}
	return w
}

func (w *world) newShard() {
	s := &shard{host: w.newHost("shard%d", len(w.shards))}
	s.restore(nil)
	w.reboot(s)
	w.shards = append(w.shards, s)
}

func (w *world) weather() {
	w.runFor(w.plan.calm, nil)
	w.stormy = true
	for range w.plan.clients {
		w.client()
	}
	if w.catalog != nil {
		w.useCatalog()
	} else {
		for range w.plan.followers {
			w.follower(w.routes[0], 1)
		}
	}
	if w.plan.idleAfter > 0 {
		w.after(w.upto(5*time.Second), w.lulls)
	}
	if w.plan.moves {
		w.moveRoutes()
	}
	if w.plan.healing {
		w.drainSome()
	}
	if w.plan.stalls {
		w.stallMailboxes()
	}
	if w.successions {
		for range 3 {
			w.after(w.upto(w.plan.stormy), w.acceptByMistake)
		}
	}
	if w.chance(slowShare) {
		w.slowSomeParts(pick(w.dice, w.groups()...))
	}
	if len(w.plan.hindrances) > 0 {
		w.nemesis = &nemesis{world: w}
		w.nemesis.hunt()
		w.nemesis = nil
		return
	}
	w.storm()
	w.runFor(w.plan.stormy, nil)
}

func (w *world) recover() {
	w.heal()
	w.recoverCatalog()
	w.awaitSuccessions()
	if len(w.viable()) < len(w.routes) {
		w.runFor(recovery, nil) // for a ruined route to show what it will do
	}
	if w.plan.quiet {
		w.awaitLeaders()
	}
	w.probe()
}

// probe demands that each route answers a write in time.
func (w *world) probe() {
	var probes []*operation
	for _, r := range w.viable() {
		op := r.operation("healed", ledger.Command{Op: ledger.Open, Capacity: 1})
		w.begin(op, w.gateways[0], func() {})
		probes = append(probes, op)
	}
	w.count(routeHealed, len(probes) > 0)
	healed := w.now
	w.await(recovery, probes)
	w.reach(fmt.Sprintf("every route answers within %d s of healing", 1+(w.now-healed)/time.Second))
}

// awaitLeaders demands leaders in time with no client's call to prompt an election.
func (w *world) awaitLeaders() {
	for _, g := range w.gateways {
		g.pause(false)
	}
	waiting := w.viable()
	if !w.runFor(recovery, func() bool { waiting = slices.DeleteFunc(waiting, (*route).led); return len(waiting) == 0 }) {
		w.fail(Liveness, "%s has no leader after %v without faults or calls", waiting[0].Name, recovery)
	}
	for _, g := range w.gateways {
		g.resume()
	}
}

// audit kills every worker, half the time, so that only the disks can answer.
func (w *world) audit() {
	if w.chance(0.5) {
		w.say("AUDIT", "every worker is killed")
		w.killWorkers()
	}
	if w.plan.errands {
		w.awaitTimers()
	}
	if w.plan.messages {
		w.awaitMessages()
	}
	if w.plan.journeys {
		w.awaitJourneys()
	}
	w.readBack()
}

func (w *world) killWorkers() {
	for _, k := range slices.Clone(w.workers) {
		k.kill()
	}
}

// readBack reads everything, repeats some writes, and waits for every record to
// catch up.
func (w *world) readBack() {
	for _, r := range w.viable() {
		ask := func(op *operation) { w.begin(op, pick(w.dice, w.gateways...), func() {}) }
		ask(&operation{route: r, Request: mail.Request{Verb: mail.History, Limit: 1000}})
		for i := range r.opened {
			ask(r.operation(fmt.Sprintf("s%d", i+1), ledger.Command{Op: ledger.ReadSeats}))
			if w.plan.line {
				ask(r.operation(fmt.Sprintf("s%d", i+1), ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed}))
			}
		}
		for _, b := range r.bookings {
			ask(r.operation(b.sailing, ledger.Command{Op: ledger.ReadBooking, Booking: b.name}))
		}
		for _, op := range r.writes {
			if w.chance(0.3) {
				ask(repeat(op))
			}
		}
	}
	for _, r := range w.groups() {
		if r.ruined {
			continue
		}
		w.await(patience, w.owedAnswers(r))
		commit := uint64(len(r.log) - 1)
		for _, m := range r.members {
			if !w.runFor(patience, func() bool { m = m.current(); return m.trusted() && m.head.Last >= commit }) {
				w.fail(Liveness, "%s has not caught up with position %d after %v: %+v", m, commit, patience, m.head)
			}
			w.checkRecord(m)
		}
	}
}

// await demands that operations are answered in time.
func (w *world) await(limit time.Duration, ops []*operation) {
	answered := func() bool {
		for len(ops) > 0 && ops[0].answered {
			ops = ops[1:]
		}
		return len(ops) == 0
	}
	if !w.runFor(limit, answered) && len(ops) > 0 {
		w.fail(Liveness, "%v has no answer after %v without faults", ops[0], limit)
	}
}

// runFor lets time pass, and reports whether it stopped because done was true.
func (w *world) runFor(d time.Duration, done func() bool) bool {
	for limit := w.now + d; done == nil || !done(); w.steps++ {
		if w.events != nil {
			w.events.Add(1)
		}
		if w.steps == maxEvents {
			w.fail(Liveness, "still busy after %d events", maxEvents)
		}
		if w.result.Failure != nil || w.steps > maxEvents || !w.step(limit) {
			return false
		}
	}
	return true
}

func (w *world) finish() Result {
	close(w.over)
	for _, pool := range w.pools {
		pool.Stop()
	}
	// A stale answer that came before a stall is the worse news of the two.
	if f := w.result.Failure; !w.pastGivenUp && (f == nil || !f.Check.Safety()) {
		w.result.Failure = nil
		w.checkHistories()
		if w.result.Failure == nil {
			w.result.Failure = f
		}
	}
	for _, r := range w.groups() {
		w.result.Operations += len(r.operations)
	}
	w.result.Simulated = w.now
	return w.result
}

func (w *world) fail(c Check, format string, a ...any) {
	if w.result.Failure == nil && !slices.Contains(w.ignore, c) {
		w.result.Failure = &Failure{c, w.now, fmt.Sprintf(format, a...)}
	}
}

func (w *world) reach(path string) { w.result.Paths[path]++ }
