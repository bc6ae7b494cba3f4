package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// In this act faults stay. Waiting them out is then no cure, and a route that
// still has a healthy majority must find a way round them.

// An illness is the faults that stay in one run.
type illness struct {
	shards places // that are of no use, or not always
	// A worker on a broken machine can be seen to be of no use, and is to be moved.
	// One with bad mail may look well to its keeper, so it only counts as lost.
	broken, badMail places
	gateway         *gateway // that is owed nothing, if any
	over            bool
}

// A lastingFault strikes a shard or a machine until the next healing.
type lastingFault[T any] struct {
	name string
	hit  func(*world, *illness, T)
}

const forever = 1000 * time.Hour

var shardFaults = []lastingFault[*shard]{
	{"for good: shard dead", func(_ *world, _ *illness, s *shard) { s.down = forever }},
	{"for good: shard's disk full", func(_ *world, _ *illness, s *shard) { s.full = forever }},
	{"for good: shard slow", func(_ *world, _ *illness, s *shard) { s.slow = forever }},
	{"for good: shard cut off", func(w *world, _ *illness, s *shard) {
		w.cuts = append(w.cuts, w.deadLink(s.host.place, ^s.host.place)...)
	}},
	{"for good: shard has dead links", func(w *world, _ *illness, s *shard) {
		w.cuts = append(w.cuts, w.deadLink(s.host.place, places(w.Uint64()))...)
	}},
	{"for good: shard keeps restarting", (*world).crashLoop},
}

var machineFaults = []lastingFault[*host]{
	{"for good: machine has dead links to shards", (*world).loseShards},
	{"for good: machine cut off", func(w *world, ill *illness, h *host) {
		ill.broken |= h.place
		w.cuts = append(w.cuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
	}},
	{"for good: machine gets and sends no mail", func(w *world, ill *illness, h *host) {
		ill.broken |= h.place
		w.mailCuts = append(w.mailCuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
	}},
}

// mailFaults leave a machine in touch with the keepers.
var mailFaults = []lastingFault[*host]{
	{"for good: machine loses mail with some others", (*world).loseMail},
	{"for good: machine loses mail and shards", func(w *world, ill *illness, h *host) {
		w.loseShards(ill, h)
		w.loseMail(ill, h)
	}},
}

// keeperFaults strike one keeper of three.
var keeperFaults = []lastingFault[*host]{
	{"for good: keeper has dead links to shards", func(w *world, _ *illness, h *host) { w.cutFromShards(h) }},
	{"for good: keeper has dead links to launchers", func(w *world, _ *illness, h *host) { w.cutFromLaunchers(h) }},
	{"for good: keeper has only its mail", func(w *world, _ *illness, h *host) {
		w.cutFromShards(h)
		w.cutFromLaunchers(h)
	}},
	{"for good: keeper cut off", func(w *world, _ *illness, h *host) {
		w.cuts = append(w.cuts, w.deadLink(h.place, ^h.place)...)
	}},
	{"for good: keeper has only its own mail", func(w *world, _ *illness, h *host) {
		w.mailCuts = append(w.mailCuts, w.deadLink(h.place, ^h.place)...)
	}},
	{"for good: keeper gets or sends no mail", func(w *world, _ *illness, h *host) {
		w.mailCuts = append(w.mailCuts, w.deadLink(h.place, ^places(0))...)
	}},
}

var gatewayFaults = []lastingFault[*gateway]{
	// It goes on repeating its calls, and asking who leads. The other's calls must not suffer.
	{"for good: gateway gets or sends no mail", func(w *world, ill *illness, g *gateway) {
		ill.gateway = g
		w.mailCuts = append(w.mailCuts, w.deadLink(g.host.place, ^g.host.place)...)
	}},
}

// deadLink returns the cuts of a from b, of b from a, or both.
func (w *world) deadLink(a, b places) []*cut {
	both := []*cut{{a, b}, {b, a}}
	return pick(w.dice, both, both, both[:1], both[1:])
}

func (w *world) crashLoop(ill *illness, s *shard) {
	if ill.over {
		return
	}
	w.reboot(s)
	s.down = w.now + w.span(ms, time.Second)
	w.after(s.down-w.now+w.span(100*ms, 2*time.Second), func() { w.crashLoop(ill, s) })
}

func (w *world) loseShards(ill *illness, h *host) {
	ill.broken |= h.place
	w.cutFromShards(h)
}

func (w *world) cutFromShards(h *host) {
	share := pick(w.dice, 0.3, 0.6, 1)
	for _, s := range w.shards {
		if w.chance(share) {
			w.say("FAULT", "dead link between %s and %s", h.name, s.host.name)
			w.cuts = append(w.cuts, w.deadLink(h.place, s.host.place)...)
		}
	}
}

// cutFromLaunchers leaves a keeper its mail with the workers there.
func (w *world) cutFromLaunchers(h *host) {
	share := pick(w.dice, 0.3, 0.6, 1)
	for _, l := range w.launchers {
		if w.chance(share) {
			w.say("FAULT", "dead link between %s and the launcher on %s", h.name, l.host.name)
			w.launchCuts = append(w.launchCuts, w.deadLink(h.place, l.host.place)...)
		}
	}
}

// addKeepers brings their number up to three, and lets them share the buckets.
func (w *world) addKeepers() {
	for i := len(w.keepers); i < 3; i++ {
		if w.keepers = append(w.keepers, nil); w.catalog != nil {
			w.catalog.staffed = append(w.catalog.staffed, nil)
		}
		w.startKeeper(i, w.newHost("keeper%d", i+1))
	}
	w.runFor(time.Second+w.upto(2*time.Second), nil)
}

func (w *world) loseMail(ill *illness, h *host) {
	ill.broken &^= h.place
	ill.badMail |= h.place
	share := pick(w.dice, 0.2, 0.5, 0.8)
	others := slices.Clone(w.launchers)
	for _, g := range w.gateways {
		others = append(others, g.process)
	}
	for _, p := range others {
		if p.host != h && w.chance(share) {
			w.say("FAULT", "mail is lost between %s and %s", h.name, p.host.name)
			w.mailCuts = append(w.mailCuts, w.deadLink(h.place, p.host.place)...)
		}
	}
}

func inflict[T any](w *world, ill *illness, faults []lastingFault[T], victim T, name string) {
	f := pick(w.dice, faults...)
	w.say("FAULT", "%s (%s)", f.name, name)
	w.result.Faults[f.name]++
	f.hit(w, ill, victim)
}

// linger leaves faults in place, and demands progress all the same. Then it heals
// them, and checks all that the acts before it did.
func (w *world) linger() {
	if w.catalog == nil && w.chance(lingerShare) { // see strain.go for the rest
		w.sickSpell()
	}
}

func (w *world) sickSpell() {
	ill, usual := new(illness), w.plan.storeDelay
	r := pick(w.dice, w.routes...)
	w.runFor(recovery, r.led)
	sickKeeper := w.chance(0.25)
	if sickKeeper {
		w.addKeepers()
	}
	slow := w.chance(slowShare)
	switch draw := w.Float64(); {
	case slow && w.chance(0.5): // the slow parts are all
	case draw < 0.1:
		w.brownOut(ill)
	case draw < 0.3:
		w.squall()
		w.sicken(ill, r, r.Size()/2)
	default:
		w.sicken(ill, r, w.IntN(r.Size()/2+1)+w.IntN(2))
	}
	if owners := w.listeners[r.crew().Keeper().Name]; sickKeeper && len(owners) > 0 {
		inflict(w, ill, keeperFaults, owners[0].host, owners[0].name)
	}
	if w.chance(0.1) {
		inflict(w, ill, gatewayFaults, w.gateways[1], w.gateways[1].name)
	}
	if slow {
		w.slowSomeParts(r)
	}
	length := recovery + w.upto(2*recovery)
	if length > 2*recovery {
		w.after(recovery+w.upto(time.Second), func() { w.upset(r) })
	}
	w.demand(ill, length)

	ill.over, w.plan.storeDelay = true, usual
	for _, act := range []func(){w.recover, w.readBack} {
		if w.result.Failure == nil {
			act()
		}
	}
}

// lingerShare is the share of the seeds that have the act.
const lingerShare = 0.5

// brownOut slows the whole store. No route is owed its five seconds meanwhile, but
// each is once that ends, however far its timers have stretched.
func (w *world) brownOut(ill *illness) {
	median := w.span(100*ms, 1400*ms)
	w.say("FAULT", "the store's median is %v", median)
	w.result.Faults[wholeStoreSlow]++
	w.plan.storeDelay = delay.Latency{P50: median, P99: median + w.upto(2*median)}
	for _, s := range w.shards {
		ill.shards |= s.host.place
	}
}

const wholeStoreSlow = "for good: every shard slow"

// squall is a short storm, so that the faults that stay find the routes unsettled.
func (w *world) squall() {
	w.stormy = true
	for range 1 + w.IntN(3) {
		if len(w.workers) > 0 {
			w.strike(pick(w.dice, w.workers...))
		}
		w.runFor(w.span(ms, time.Second), nil)
	}
	w.heal()
}

// sicken strikes so many of r's nodes, each in its shard or in its worker's machine.
// Past a minority it strikes only a machine, and in a way that moving the worker cures.
func (w *world) sicken(ill *illness, r *route, count int) {
	order := w.Perm(r.Size())
	if r.leader != nil && w.chance(0.6) {
		i, j := slices.Index(order, int(r.leader.Slot.Node)-1), w.IntN(max(count, 1))
		order[i], order[j] = order[j], order[i]
	}
	for i, n := range order[:max(count, 1)] {
		m := r.members[n]
		switch h, minority := w.machineOf(m), i < r.Size()/2; {
		case minority && w.chance(0.5):
			ill.shards |= m.shard.host.place
			inflict(w, ill, shardFaults, m.shard, m.shard.host.name)
		case (ill.broken|ill.badMail)&h.place != 0:
		case minority && w.chance(0.5):
			inflict(w, ill, mailFaults, h, h.name)
		default:
			inflict(w, ill, machineFaults, h, h.name)
		}
	}
}

// machineOf returns where a node's newest worker runs, or any machine if it has none.
func (w *world) machineOf(m *member) *host {
	if k := w.workerOf(m); k != nil {
		return k.host
	}
	return pick(w.dice, w.launchers...).host
}

// upset is one of the things that happen every day, sick minority or not.
func (w *world) upset(r *route) {
	if r.leader != nil && w.chance(0.6) {
		w.say("FAULT", "%s is killed", r.leader)
		r.leader.kill()
		return
	}
	for _, s := range w.shards {
		if s.down <= w.now && w.chance(0.5) {
			w.say("FAULT", "%s restarts", s.host.name)
			w.reboot(s)
		}
	}
}

// owed reports whether r must answer in spite of an illness.
//
// It must if a majority of its records are trusted, on healthy shards, and run from
// healthy machines or from just one that is broken. Without a majority of trusted
// records, a rejoin needs every one of them, but no mail from a minority. It needs the catalog too.
func (w *world) owed(r *route, ill *illness) bool {
	healthy, trusted := 0, 0
	for _, m := range r.members {
		if m.shard.host.place&ill.shards != 0 {
			continue
		}
		healthy++
		if m.trusted() && !m.lost {
			trusted++
		}
	}
	deaf := w.nodesOn(r, ill.badMail)
	spare := trusted - r.Quorum() - deaf
	if spare < 0 && healthy == r.Size() {
		spare = min(r.Size()-r.Quorum()-deaf, 0)
	}
	if trusted-deaf < r.Quorum() && w.catalog != nil && !r.IsCatalog() && !w.owed(w.catalog.route, ill) {
		return false
	}
	return !r.ruined && spare >= 0 && w.nodesOn(r, ill.broken) <= spare+1
}

// nodesOn returns how many of r's nodes some machines run, counting at least one for
// each machine, since a replacement may start there at any time.
func (w *world) nodesOn(r *route, machines places) int {
	var nodes uint
	for _, k := range w.workers {
		if k.Slot.Crew == r.crew() && k.host.place&machines != 0 {
			nodes |= 1 << k.Slot.Node
		}
	}
	return max(bits.OnesCount(nodes), bits.OnesCount64(uint64(machines)))
}

// demand makes calls for a time. None may wait for five seconds in which its route
// was owed an answer. Some runs only read, since a write's commit proves reads too.
func (w *world) demand(ill *illness, length time.Duration) {
	w.plan.readShare = pick(w.dice, 0, 0.5, 1, 1)
	var (
		waiting []*operation
		excused = make([]time.Duration, len(w.routes)) // when each route was last owed nothing
		every   = w.span(200*ms, 2*time.Second)
	)
	for end, next := w.now+length, w.now; w.result.Failure == nil; w.runFor(50*ms, nil) {
		if w.now >= next && w.now < end {
			next += w.upto(2 * every)
			op := w.invent(pick(w.dice, w.routes...))
			g := pick(w.dice, w.gateways...)
			if w.begin(op, g, func() {}); g != ill.gateway {
				waiting = append(waiting, op)
			}
		}
		for i, r := range w.routes {
			if !w.owed(r, ill) {
				excused[i] = w.now
			}
		}
		owing := false
		waiting = slices.DeleteFunc(waiting, func(op *operation) bool {
			waited := w.now - max(op.beganAt, excused[op.route.Number-1])
			w.count(callOwed, waited > 0)
			switch {
			case op.answered && waited > 0:
				w.reach(fmt.Sprintf("with faults in place, a %s is answered within %d s", kindOf(op), 1+waited/time.Second))
			case waited >= recovery:
				w.fail(Liveness, "%v has no answer after %v with a healthy majority", op, recovery)
			case waited > 0:
				owing = true
			}
			return op.answered
		})
		if w.now >= end && !owing {
			return
		}
	}
}

func kindOf(op *operation) string {
	if op.Verb == mail.Write {
		return "write"
	}
	return "read"
}

// lastingFaultNames lists every fault of this act.
func lastingFaultNames() []string {
	names := []string{wholeStoreSlow}
	for _, f := range slices.Concat(shardFaults, absences) {
		names = append(names, f.name)
	}
	for _, f := range slices.Concat(machineFaults, mailFaults, keeperFaults) {
		names = append(names, f.name)
	}
	for _, f := range gatewayFaults {
		names = append(names, f.name)
	}
	for _, f := range slowFaults {
		names = append(names, f.name)
	}
	return names
}
