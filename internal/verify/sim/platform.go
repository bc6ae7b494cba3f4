package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/worker"
)

// An instance is a process that runs the real worker.
type instance struct {
	*process
	invocation.Orders
	launcher *process
	machine  state.Machine // the first in its program
	unseen   bool          // its end is not reported
	clean    bool          // it left by itself
}

func programOf(m state.Machine) state.Program {
	program, err := state.NewProgram(m)
	if err != nil {
		panic(err)
	}
	return program
}

// startWorker starts a process at once, and kills it at the end of its lifetime.
func (w *world) startWorker(launcher *process, o invocation.Orders) *instance {
	w.started++
	name := fmt.Sprintf("%c%d", 'A'+rune(o.Slot.Node)-1, w.started)
	k := &instance{process: w.spawn(name, launcher.host), Orders: o, launcher: launcher, machine: w.program[0].Machine}
	k.node, k.stored = o.Slot.Node, map[*member]uint64{}
	k.network = network{rate: w.plan.bandwidth, smallFirst: w.plan.smallFirst}
	k.debt = startJobs
	w.workers = append(w.workers, k)
	w.say(name, "starts on %s for %v, to bid %d; relieves: %v", k.host.name, o.Slot, o.Assignments[0].Incarnation, o.Handover)

	k.listen(o.Slot.Address())
	program := catalog.Include(w.program)
	k.post(func() {
		k.deliver = worker.Start(worker.Config{
			Orders: o, Name: name, Host: k.host.name, Clock: k.clock().name, Verdict: k.clock().verdict, Life: w.plan.lifetime,
			Loop: k.loop, Shards: k.process, Multi: k.process, Clocks: k.process, Rooms: k.process, Mail: k.process, Logger: k.log, Scale: w.plan.scale, Cache: w.plan.cache, Trace: k,
			Listen:  k.listenApart,
			Program: program, Rash: !w.plan.wary, Boot: k.boot(), Invoked: w.invoked(),
			ShardCount: func() int { return len(w.shards) * min(w.plan.spareShards, 1) },
			Done:       func() { k.loop.Defer(k.exit) },
		}).Deliver
	})
	k.ended = func() {
		w.say(name, "ends")
		w.workers = slices.DeleteFunc(w.workers, func(other *instance) bool { return other == k })
		if !k.unseen {
			w.reportExit(k, k.clean)
		}
	}
	w.after(w.plan.lifetime, func() {
		if !k.dead {
			w.result.Faults["worker killed at the end of its lifetime"]++
			k.kill()
		}
	})
	return k
}

func (k *instance) exit() {
	k.act(atSend, func() {
		k.w.after(0, func() {
			k.clean = true
			k.kill()
		})
	})
}

func (w *world) reportExit(k *instance, clean bool) {
	exit := &mail.Exit{Slot: k.Slot, Worker: k.name, Invocation: k.Invocation, Clean: clean}
	w.after(ms, func() { w.carry(letter{k.launcher, k.Slot.Crew.Keeper(), mail.Encode(exit)}) })
}

// zone returns the zone of the launcher or the shard of a number.
func (w *world) zone(number int) string {
	if w.zones == 0 {
		return ""
	}
	return fmt.Sprint("zone", number%w.zones)
}

func (w *world) shardZones() (zones []string) {
	for i := range len(w.shards) * min(w.zones, 1) {
		zones = append(zones, w.zone(i))
	}
	return zones
}

// startKeeper runs the real keeper, and another when that one dies.
func (w *world) startKeeper(i int, h *host) {
	p := w.spawn(fmt.Sprintf("keeper%d", i+1), h)
	w.keepers[i] = p
	p.ended = func() {
		if w.catalog != nil {
			w.catalog.staffed[i] = nil // its successor must read the list afresh
		}
		w.after(w.span(10*ms, time.Second), func() { w.startKeeper(i, h) })
	}
	p.post(func() {
		registry := w.registryOf(p)
		k := keeper.Start(keeper.Options{
			Name: p.name, Host: h.name, ColdStart: w.plan.coldStart, Retention: w.plan.retention, Bandwidth: w.plan.bandwidth, Piggybacks: !w.plan.noPiggybacks,
			IdleAfter: w.plan.idleAfter, CrewSize: w.plan.nodesPerWorker, CrewCalls: w.plan.crewCalls, MostAwake: w.plan.mostAwake, MostDynamicCrews: w.plan.mostDynamicCrews,
			Loop: p.loop, Shards: p, Multi: p, Platform: fakePlatform{p}, Mail: p, Listen: p.listen, Logger: p.log,
			ShardZones: w.shardZones(), Registry: func(asked []group.ID, done func([]group.Group, error)) { registry(asked, done) },
		})
		p.deliver = k.Deliver
		p.summary = k.Summary
		for i, l := range w.launchers {
			k.AddLaunchers(keeper.Launcher{Name: l.name, Host: l.host.name, Zone: w.zone(i)})
		}
		var floor uint64
		if w.leaps {
			floor = w.newFloor()
		}
		setGroups := func(groups []group.Group) {
			for i := range groups {
				groups[i].Floor = max(groups[i].Floor, floor)
			}
			k.SetGroups(groups)
		}
		if w.catalog != nil {
			steward := w.startSteward(i, k, setGroups)
			registry = steward.ReadRegistry
			k.SetDirectory(steward)
			return
		}
		list := &listing{w: w, registry: registry}
		k.SetDirectory(list)
		p.relist = func() { list.refresh(); setGroups(w.liveGroups()) }
		p.relist()
	})
}

// platform is a keeper's way to the launchers.
type fakePlatform struct{ *process }

// ask has a launcher do something, and tells the keeper how it went.
func (p fakePlatform) ask(name string, do func(*process) error, done func(error)) {
	w := p.w
	l := w.launchers[slices.IndexFunc(w.launchers, func(l *process) bool { return l.name == name })]
	reaches := func(from, to *host) bool { return w.reaches(from, to) && !severed(w.launchCuts, from, to) }
	p.act(atSend, func() {
		w.after(ms, func() {
			err, delay := errTimeout, time.Second
			if reaches(p.host, l.host) {
				if outcome := do(l); reaches(l.host, p.host) {
					err, delay = outcome, ms
				}
			}
			w.emit(l.host, p.host, func() {
				w.after(delay, func() { p.post(func() { done(err) }) })
			})
		})
	})
}

func (p fakePlatform) Launch(name string, o invocation.Orders, done func(error)) {
	w := p.w
	p.ask(name, func(l *process) error {
		switch {
		case o.Slot.Crew == group.Catalog.Crew && w.catalog == nil:
			return nil
		case w.launchersFull(o):
			return platform.ErrFull
		case w.befalls(launchThrottled):
			return platform.ErrThrottled
		case w.befalls(launchLost):
			return nil
		}
		for again := true; again; again = w.befalls(launchRepeated) {
			delay := w.plan.coldStart/2 + w.upto(w.plan.coldStart)
			if w.befalls(launchLate) {
				delay = w.span(100*ms, 10*time.Second)
			}
			w.coldWorkers++
			w.after(delay, func() {
				w.coldWorkers--
				w.startWorker(l, o)
			})
		}
		return nil
	}, done)
}

func (p fakePlatform) ListWorkers(name string, done func([]platform.Process, error)) {
	var listed []platform.Process
	p.ask(name, func(l *process) error {
		for _, k := range p.w.workers {
			if k.launcher == l {
				listed = append(listed, platform.Process{ID: k.name, Slot: k.Slot})
			}
		}
		return nil
	}, func(err error) { done(listed, err) })
}
