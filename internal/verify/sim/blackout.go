package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/trust"
	"github.com/ferrybook/mayfly/internal/proto/group"
	witnesses "github.com/ferrybook/mayfly/internal/quorum"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// In this act shards restart beside one or two that are absent, and their disks are trusted. The absent ones
// return at any moment, with their workers if they were only cut off. Nothing may be lost, as long as fewer
// disks have gone back unseen than the trust allows for.

// blackoutSeeds is how many seeds there are for each that has the act.
const blackoutSeeds = 9

var absences = []lastingFault[*shard]{
	{"blackout: shard dies", func(w *world, _ *illness, s *shard) { w.reboot(s); s.down = forever }},
	{"blackout: shard's disk full", func(_ *world, _ *illness, s *shard) { s.full = forever }},
	{"blackout: shard cut off", func(w *world, _ *illness, s *shard) {
		w.cuts = append(w.cuts, w.deadLink(s.host.place, ^s.host.place)...)
	}},
}

func (w *world) blackout() {
	if slices.ContainsFunc(w.groups(), func(r *route) bool { return r.ruined || r.hasLost() }) || len(w.viable()) == 0 {
		return
	}
	// Calls and letters may go wrong, but nothing else strikes, not even what is left of the storm.
	w.plan.budget, w.plan.mishaps[provisionerStops] = 0, 0
	w.plan.strikes = []*strike{{hit: func(*world, target) bool { return false }}}
	w.stormy = w.chance(0.5)
	r, most := pick(w.dice, w.viable()...), pick(w.dice, witnesses.InPairs, witnesses.Alone)
	members := slices.Clone(r.members)
	w.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if w.chance(0.5) { // so that the last writes are on a bare majority, which has the absent
		for _, m := range members[r.Quorum():] {
			m.shard.down = w.now + 2*time.Second
		}
	}
	present := members[r.Quorum()-1].shard
	old := present.current
	w.callFor(w.span(100*ms, time.Second))

	absent := map[int]bool{}
	for _, m := range members[:min(1+w.IntN(int(most)), r.Size()/2)] {
		absent[slices.Index(w.shards, m.shard)] = true
		inflict(w, nil, absences, m.shard, m.shard.host.name)
	}
	if len(absent) > 0 && w.plan.spareShards > 0 && w.catalog == nil && w.chance(0.5) { // its record was being rebuilt
		w.moveAtOnce(r, members[0].node, slices.DeleteFunc(w.Perm(len(w.shards)), func(shard int) bool { return slices.Contains(r.Shards, shard) })[0])
	}
	for number, s := range w.shards {
		if !absent[number] && w.chance(0.85) {
			w.restart(s)
		}
	}
	if w.chance(0.5) {
		w.killWorkers()
	}
	switch {
	case most == witnesses.InPairs && w.chance(0.6):
		w.restore(present, old)
	case most == witnesses.Alone && w.chance(0.3):
		w.restore(present, nil)
	}

	var stuck []group.Group
	for range 1 + w.IntN(4) {
		stuck = w.trustDisks(absent, most, w.upto(time.Second)).Stuck
		if w.callFor(w.span(100*ms, 3*time.Second)); w.chance(0.2) {
			w.upset(r)
		}
	}
	if w.stormy, w.catalogDown = false, 0; w.chance(0.7) {
		w.demandWithout(absent, most, stuck)
	}
	w.heal()
	w.readBack()
}

// demandWithout demands that the routes answer which trust can help, while the absent shards stay away.
func (w *world) demandWithout(absent map[int]bool, most witnesses.Trust, stuck []group.Group) {
	w.runFor(time.Second, nil) // for the warrants that are on their way
	plan := w.trustDisks(absent, most, 0)
	if stuck = append(stuck, plan.Stuck...); slices.ContainsFunc(stuck, group.Group.IsCatalog) {
		return
	}
	var calls []*operation
	for _, r := range w.viable() {
		if !slices.ContainsFunc(stuck, func(g group.Group) bool { return g.ID == r.ID }) {
			calls = append(calls, w.invent(r))
			w.begin(calls[len(calls)-1], w.gateways[0], func() {})
		}
	}
	// A worker may yet find that its record has gone back. Beside a lost record the wait is not enough, and an operator steps in.
	answered := func() bool { return !slices.ContainsFunc(calls, func(op *operation) bool { return !op.answered }) }
	if !w.runFor(patience/2, answered) && len(w.planTrust(absent, most).Stuck) > len(plan.Stuck) {
		w.trustDisks(absent, witnesses.Alone, 0)
	}
	w.await(patience/2, calls)
}

func (w *world) callFor(d time.Duration) {
	for i := 0; i < 5 && len(w.viable()) > 0; i++ { // a strike from the storm may still come
		w.begin(w.invent(pick(w.dice, w.viable()...)), pick(w.dice, w.gateways...), func() {})
		w.runFor(d/5, nil)
	}
}

// trustDisks does what `mayfly trust-disks` or --trust-disks-after would. Each warrant is stored
// within some time, even if its shard has restarted by then.
func (w *world) trustDisks(absent map[int]bool, most witnesses.Trust, within time.Duration) trust.Plan {
	plan := w.planTrust(absent, most)
	for _, number := range slices.Sorted(maps.Keys(plan.Warrants)) {
		w.after(w.upto(within), func() { w.storeWarrant(number, w.warrantOf(number).Add(plan.Warrants[number])) })
	}
	return plan
}

func (w *world) planTrust(absent map[int]bool, most witnesses.Trust) trust.Plan {
	look := trust.Look{Absent: absent, Warrants: map[int]witnesses.Warrant{}}
	for number := range w.shards {
		look.Warrants[number] = w.warrantOf(number)
	}
	w.withProvisioner(func(p records.Provisioner) {
		for _, r := range w.groups() {
			p.Inspect(r.Group, func(inv records.Inventory) { look.Inventories = append(look.Inventories, inv) })
		}
	})
	for _, g := range look.BeforeMoves() {
		w.withProvisioner(func(p records.Provisioner) {
			p.Inspect(g, func(inv records.Inventory) { look.Earlier = append(look.Earlier, inv) })
		})
	}
	plan, _ := look.Plan(most)
	return plan
}

func (w *world) warrantOf(number int) witnesses.Warrant {
	q := witnesses.WarrantQuery(number)
	return witnesses.WarrantIn(w.shards[number].partition(q.Partition).read(q))
}

func (w *world) storeWarrant(number int, warrant witnesses.Warrant) {
	s := w.shards[number]
	w.say(s.host.name, "is TRUSTED under boot %04x without %v", uint16(warrant.Boot), warrant.Without)
	s.change(witnesses.WarrantQuery(number).Partition, store.Fence{}, store.Batch{Puts: []store.Item{warrant.Item()}})
}
