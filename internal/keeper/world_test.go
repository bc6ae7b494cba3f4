package keeper

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

const (
	ms        = time.Millisecond
	coldStart = 200 * ms
)

// A world is all that a keeper deals with, on simulated time: mail, counters in
// a store, launchers, and workers that claim and report but run no Raft.
type world struct {
	testing.TB
	loop      *loop.Loop
	lifetime  time.Duration
	groups    []group.Group
	launchers []Launcher

	counters  map[string]store.Incarnation
	workers   map[group.Slot][]*fakeWorker
	listeners map[string][]*fakeKeeper
	born      int

	// Faults.
	loss                  float64
	mailStops             time.Duration // until when
	duplicates            bool
	noExits               bool // and no census, as on Lambda
	crashing              bool
	crashingCrews         []group.Crew
	swallow               int // launches to accept and never start
	deadShard             int
	down                  map[string]bool
	hung                  map[string]bool // calls to these launchers time out
	full                  map[string]bool
	suspect               bool // every record
	declining             bool // every offer
	rationed              bool
	ration                int
	perStart, startsUntil time.Duration // the cores start one worker after another
	slowStart             time.Duration // the median wait before a start, if that is not coldStart

	// What happened.
	launches      []launchRecord
	gone          map[group.Slot]int // by receiver
	released      int                // Gones and HandoverDones to the slot itself
	dismissed     int                // requests to hand over
	lastDismissed group.Slot
	offers        int
	timeouts      int
	censuses      int
	busy          time.Duration // real time spent in keepers
}

type launchRecord struct {
	invocation.Orders
	at       time.Duration
	launcher string
}

func newWorld(t testing.TB, groups, nodesPerWorker, launchers int) *world {
	w := &world{
		TB: t, loop: loop.New(1), lifetime: 10 * time.Minute, deadShard: -1,
		counters: map[string]store.Incarnation{}, workers: map[group.Slot][]*fakeWorker{},
		listeners: map[string][]*fakeKeeper{}, down: map[string]bool{}, gone: map[group.Slot]int{},
	}
	w.addGroups(groups, nodesPerWorker)
	for i := range launchers {
		w.launchers = append(w.launchers, Launcher{Name: fmt.Sprint("launcher-", i), Host: fmt.Sprint("host-", i)})
	}
	return w
}

func (w *world) addGroups(count, nodesPerWorker int) {
	for range count {
		n := group.Number(len(w.groups) + 1)
		w.groups = append(w.groups, group.Group{
			ID: group.ID(n), Name: fmt.Sprint("route-", n), Number: n, Shards: []int{0, 1, 2, 3, 4}, Crew: 1 + group.Crew(len(w.groups)/nodesPerWorker),
		})
	}
}

func (w *world) now() time.Duration { return w.loop.Now() }

func (w *world) run(d time.Duration) {
	end := w.now() + d
	for at, ok := w.loop.Next(); ok && at <= end; at, ok = w.loop.Next() {
		w.loop.Turn(at, 0)
	}
	w.loop.Turn(end, 0)
}

// until runs until f holds, and fails the test if that takes longer than limit.
func (w *world) until(what string, limit time.Duration, f func() bool) time.Duration {
	w.Helper()
	start := w.now()
	for !f() {
		if w.now()-start > limit {
			w.Fatalf("not within %v: %s", limit, what)
		}
		w.run(20 * ms)
	}
	return w.now() - start
}

// running counts the nodes of g that a live worker has the newest claim on.
func (w *world) running(g group.Group) (count int) {
	for _, n := range g.Nodes() {
		if slices.ContainsFunc(w.workers[g.Slot(n)], func(f *fakeWorker) bool {
			i := slices.IndexFunc(f.nodes, func(r mail.NodeReport) bool { return r.Group == g.ID })
			return !f.paused && i >= 0 && f.nodes[i].Incarnation != 0 && f.nodes[i].Incarnation == w.counters[g.Partition(n)]
		}) {
			count++
		}
	}
	return count
}

func (w *world) all(least int) bool {
	return w.running(group.Catalog) >= least && !slices.ContainsFunc(w.groups, func(g group.Group) bool { return w.running(g) < least })
}

func (w *world) staffed() bool { return w.all(5) }
func (w *world) quorate() bool { return w.all(3) }

// each visits the workers in a fixed order.
func (w *world) each(f func(*fakeWorker)) {
	for c := range w.groups[len(w.groups)-1].Crew + 1 {
		for _, n := range group.Catalog.Nodes() {
			for _, worker := range slices.Clone(w.workers[group.Slot{Crew: c, Node: n}]) {
				f(worker)
			}
		}
	}
}

func (w *world) worker(crew group.Crew, n group.Node) *fakeWorker {
	return w.workers[group.Slot{Crew: crew, Node: n}][0]
}

func (w *world) later(d time.Duration, f func()) { w.loop.After(w.loop.Jitter(d), f) }

// afterColdStart gives a slow start the long tail that a launcher does.
func (w *world) afterColdStart(start func()) {
	if w.slowStart == 0 {
		w.later(coldStart, start)
		return
	}
	w.loop.After(delay.Latency{P50: w.slowStart, P99: w.slowStart * 5 / 2}.Draw(w.loop.Rand()), start)
}

func (w *world) onCores(start func()) {
	if w.perStart == 0 {
		start()
		return
	}
	w.startsUntil = max(w.startsUntil, w.now()) + w.perStart
	w.loop.After(w.startsUntil-w.now(), start)
}

func (w *world) post(f func()) {
	if w.now() < w.mailStops {
		w.loop.After(w.mailStops-w.now(), func() { w.post(f) })
	} else if w.loop.Rand().Float64() >= w.loss {
		w.later(2*ms, f)
	}
}

func (w *world) tell(to mailbox.Address, m mail.Message) { w.carry(nil, to, []mail.Message{m}) }

// carry posts a letter, from a keeper or with nil from anyone else.
func (w *world) carry(from *fakeKeeper, to mailbox.Address, letter []mail.Message) {
	w.post(func() {
		for _, k := range w.listeners[to.Name] {
			if !k.cutOff && (!k.islanded || from == k) && (k.loses == nil || !k.loses(letter)) {
				k.do(func() { k.Receive(letter) })
			}
		}
	})
}

// A fakeKeeper is a real keeper on a loop of its own, so that it can be paused.
type fakeKeeper struct {
	*Keeper
	store.Shards
	world        *world
	alarm        *loop.Timer
	own          *loop.Loop
	inbox        []func()
	paused, dead bool
	cutOff       bool
	ownShards    []int // that it reaches even when islanded
	lostShards   []int // that do not answer it
	islanded     bool  // it reaches only itself, by mail, and the first launcher
	narrow       bool  // its launches reach only that launcher

	loses func(letter []mail.Message) bool // on its way to this keeper
}

func (w *world) start(name string) *fakeKeeper {
	k := &fakeKeeper{world: w, own: loop.New(w.loop.Rand().Uint64())}
	k.alarm = w.loop.NewTimer(func() { k.do(func() {}) })
	k.do(func() {
		k.Keeper = Start(Options{
			Name: name, ColdStart: coldStart, Loop: k.own, Shards: k, Platform: k, Mail: k, Logger: slog.New(slog.DiscardHandler),
			Listen: func(at mailbox.Address) func() {
				w.listeners[at.Name] = append(w.listeners[at.Name], k)
				return func() {
					w.listeners[at.Name] = slices.DeleteFunc(slices.Clone(w.listeners[at.Name]), func(o *fakeKeeper) bool { return o == k })
				}
			},
		})
		k.AddLaunchers(w.launchers...)
	})
	w.later(300*ms, k.list)
	return k
}

func (k *fakeKeeper) list() { k.do(func() { k.SetGroups(k.world.groups) }) }

func (k *fakeKeeper) do(f func()) {
	if k.inbox = append(k.inbox, f); k.paused || k.dead {
		return
	}
	events, began := k.inbox, time.Now()
	k.inbox = nil
	k.own.Turn(k.world.now(), 0, events...)
	k.world.busy += time.Since(began)
	if at, ok := k.own.Next(); ok {
		k.alarm.Reset(at - k.world.now())
	}
}

func (k *fakeKeeper) Send(to mailbox.Address, letter []byte) {
	if k.cutOff || k.islanded && to.Name != mail.AllKeepers {
		return
	}
	w := k.world
	messages, err := mail.Decode(letter)
	if err != nil {
		w.Fatal(err)
	}
	if to.Name == mail.AllKeepers {
		w.carry(k, to, messages)
		return
	}
	s := group.Slot{Crew: group.Crew(to.Lane), Node: group.Node(to.Name[len(to.Name)-1] - '0')}
	for _, m := range messages {
		switch m := m.(type) {
		case *mail.HandoverRequest:
			w.dismissed++
			w.lastDismissed = s
		case *mail.HandoverDone:
			w.released++
		case *mail.Gone:
			if m.Node == s.Node {
				w.released++
			} else {
				w.gone[s]++
			}
		case *mail.TakeOn:
			w.offers++
			w.post(func() {
				for _, f := range w.workers[s] {
					f.takeOn(m)
				}
			})
		case *mail.GiveUp:
			w.post(func() {
				for _, f := range w.workers[s] {
					f.giveUp(m)
				}
			})
		case *mail.RollCall:
			w.post(func() {
				for _, f := range w.workers[s] {
					f.hear(m)
				}
			})
		}
	}
}

func (k *fakeKeeper) Read(shard int, q store.Query, done func(store.Page, error)) {
	w := k.world
	if shard != w.deadShard && (!k.islanded || slices.Contains(k.ownShards, shard)) && !slices.Contains(k.lostShards, shard) {
		w.later(8*ms, func() { k.do(func() { done(store.Page{Incarnation: w.counters[q.Partition]}, nil) }) })
	}
}

func (k *fakeKeeper) reaches(launcher string) bool {
	return !k.world.down[launcher] && (!k.islanded || launcher == k.world.launchers[0].Name)
}

var errDown = errors.New("connection refused")

func (k *fakeKeeper) timeOut(done func()) { k.world.loop.After(time.Second, func() { k.do(done) }) }

func (k *fakeKeeper) Launch(launcher string, o invocation.Orders, done func(error)) {
	w := k.world
	if w.hung[launcher] || k.narrow && launcher != w.launchers[0].Name {
		k.timeOut(func() { done(errDown) })
		return
	}
	w.later(ms, func() {
		var err error
		switch {
		case !k.reaches(launcher):
			err = errDown
		case w.full[launcher]:
			err = platform.ErrFull
		case w.rationed && w.ration == 0:
			err = platform.ErrThrottled
		case w.swallow > 0:
			w.swallow--
		default:
			w.ration--
			w.launches = append(w.launches, launchRecord{o, w.now(), launcher})
			w.afterColdStart(func() { w.onCores(func() { w.spawn(launcher, o) }) })
			if w.duplicates {
				w.later(coldStart, func() { w.spawn(launcher, o) })
			}
		}
		k.do(func() { done(err) })
	})
}

func (k *fakeKeeper) ListWorkers(launcher string, done func([]platform.Process, error)) {
	w := k.world
	w.censuses++
	if w.hung[launcher] {
		k.timeOut(func() { done(nil, errDown) })
		return
	}
	w.later(ms, func() {
		var listed []platform.Process
		var err error
		switch {
		case w.noExits:
			err = errors.ErrUnsupported
		case !k.reaches(launcher):
			err = errDown
		default:
			w.each(func(f *fakeWorker) {
				if f.launcher == launcher {
					listed = append(listed, platform.Process{ID: f.name, Slot: f.Slot})
				}
			})
		}
		k.do(func() { done(listed, err) })
	})
}

type fakeWorker struct {
	invocation.Orders
	world          *world
	loop           *loop.Loop
	name, launcher string
	born           time.Duration
	nodes          []mail.NodeReport
	paused         bool
	links          []mail.Link
	slow           bool
	rollCall       uint64
}

func (w *world) spawn(launcher string, o invocation.Orders) {
	w.born++
	f := &fakeWorker{Orders: o, world: w, loop: w.loop.Child(), name: fmt.Sprint("worker-", w.born), launcher: launcher, born: w.now()}
	w.workers[o.Slot] = append(w.workers[o.Slot], f)
	if w.crashing || slices.Contains(w.crashingCrews, o.Slot.Crew) {
		f.exit(false)
		return
	}
	for i, a := range o.Assignments {
		f.nodes = append(f.nodes, mail.NodeReport{Group: a.Group.ID, Role: mail.Recovering})
		wait := 30*ms + time.Duration(i) // so that no two reports are of one age
		if o.Handover {
			wait += 100*ms + time.Duration(i)*handoverNode
		}
		f.loop.After(wait, func() { f.claim(a) })
	}
	f.loop.After(w.lifetime, func() {
		w.timeouts++
		f.exit(false)
	})
	f.tick()
}

func (f *fakeWorker) takeOn(offer *mail.TakeOn) {
	if f.paused || offer.Worker != f.name {
		return
	}
	for _, a := range offer.Assignments {
		had := slices.ContainsFunc(f.Assignments, func(own invocation.Assignment) bool { return own.Group.ID == a.Group.ID })
		if !had && !f.world.declining {
			f.Assignments = append(slices.Clip(f.Assignments), a)
			f.nodes = append(f.nodes, mail.NodeReport{Group: a.Group.ID, Role: mail.Recovering})
			f.loop.After(30*ms+time.Duration(len(f.nodes)), func() { f.claim(a) })
		}
	}
	f.hear(&mail.RollCall{Number: offer.RollCall})
}

func (f *fakeWorker) giveUp(left *mail.GiveUp) {
	for _, a := range f.Assignments {
		if !f.paused && !f.loop.Closed() && a.Group.Moves < left.Moves[a.Group.ID] {
			f.lose(a.Group.ID)
		}
	}
}

func (f *fakeWorker) claim(a invocation.Assignment) {
	w, partition := f.world, a.Group.Partition(f.Slot.Node)
	switch {
	case a.Group.Shard(f.Slot.Node) == w.deadShard:
		f.loop.After(100*ms, func() { f.claim(a) })
		return
	case a.Incarnation <= w.counters[partition]:
		f.lose(a.Group.ID)
		return
	}
	w.counters[partition] = a.Incarnation
	for _, other := range slices.Clone(w.workers[f.Slot]) {
		other.checkFence()
	}
	for i := range f.nodes {
		if n := &f.nodes[i]; n.Group == a.Group.ID {
			if n.Incarnation, n.Role, n.Suspect = a.Incarnation, mail.Follower, w.suspect; f.Slot.Node == 1 && !w.suspect {
				n.Role, n.Serving = mail.Leader, true
			}
		}
	}
	f.report()
}

func (f *fakeWorker) checkFence() {
	for _, a := range f.Assignments {
		claimed := slices.ContainsFunc(f.nodes, func(n mail.NodeReport) bool { return n.Group == a.Group.ID && n.Incarnation != 0 })
		if claimed && !f.paused && f.world.counters[a.Group.Partition(f.Slot.Node)] > a.Incarnation {
			f.lose(a.Group.ID)
		}
	}
}

func (f *fakeWorker) lose(g group.ID) {
	f.nodes = slices.DeleteFunc(f.nodes, func(n mail.NodeReport) bool { return n.Group == g })
	if f.report(); len(f.nodes) == 0 {
		f.exit(true)
	}
}

func (f *fakeWorker) tick() {
	f.report()
	f.loop.After(health.Tick, f.tick)
}

func (f *fakeWorker) hear(r *mail.RollCall) {
	if !f.paused {
		f.rollCall = r.Number
		f.report()
	}
}

func (f *fakeWorker) report() {
	if !f.paused {
		f.world.tell(f.Slot.Crew.Keeper(), f.describe())
	}
}

func (f *fakeWorker) describe() *mail.Report {
	age, host := f.world.now()-f.born, strings.Replace(f.launcher, "launcher", "host", 1)
	return &mail.Report{
		Slot: f.Slot, Worker: f.name, Invocation: f.Invocation, Age: age, Life: f.world.lifetime - age,
		Letters: uint64(age / ms), Nodes: slices.Clone(f.nodes), Host: host, Links: f.links, RollCall: f.rollCall, Slow: f.slow,
	}
}

func (f *fakeWorker) exit(clean bool) {
	if f.vanish(); !f.world.noExits {
		f.world.tell(f.Slot.Crew.Keeper(), &mail.Exit{Slot: f.Slot, Worker: f.name, Invocation: f.Invocation, Clean: clean})
	}
}

func (f *fakeWorker) vanish() {
	f.loop.Close()
	f.world.workers[f.Slot] = slices.DeleteFunc(slices.Clone(f.world.workers[f.Slot]), func(o *fakeWorker) bool { return o == f })
}
