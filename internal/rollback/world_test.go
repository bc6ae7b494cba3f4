package rollback

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// This file simulates a shard and the other machines of its cluster, with the real waits and the real messages.

const (
	// tick is the length of a turn of the shard's loop, and relayTick is more than a relay's takes.
	tick, relayTick = 250 * time.Microsecond, ms
	// seeds is how many of the other machines have shards. They come first.
	seeds = 4
	// The shard's run, its count and its disk's step when it starts.
	run, count, firstStep = 1, 10, 7
)

type world struct {
	*testing.T
	*rand.Rand
	now      time.Duration
	agenda   agenda
	machines []*machine
	byHost   map[string]*machine
	circle   Circle
	loss     float64       // of datagrams
	steady   time.Duration // for which the shard's `up` has run without a gap
	// load is how many other threads want the machines' shared processors, or zero if each has its own.
	load int
	// network is nil if datagrams take no time but their machine's delay.
	network *network
	*host
	shards []*host // all that have been started
}

// A machine is another one.
type machine struct {
	Machine
	w *world

	delay        time.Duration // of its answers
	spread       time.Duration // by which that varies, either way
	deaf         bool          // its datagrams are dropped
	down         bool          // it answers no datagram, and refuses calls
	loses        int           // so many of the next datagrams
	pause        time.Duration // it runs only for a moment, at each multiple of this
	ahead, ranOn time.Duration // its clock, and its steady one
	woke         time.Duration // by that, when it last began to run
	sync         time.Duration // that a save takes

	freeAt time.Duration // when it will have done the work that it has
	hardware

	run         store.Boot // the last that it knows, if not the first
	count       uint64
	holds       map[int]Mark // by shard
	saved       Mark
	relay       *Relay
	relaying    bool
	asked       int
	called      int // of those, by other means than a datagram
	askedToSave int
	sent        int // questions, as a chief or a relay
	petitioned  int
}

func (m *machine) knowsBetter() { m.count = count + 1 }

// pausedFor returns how soon the machine runs.
func (m *machine) pausedFor() time.Duration {
	return m.pausedAt(m.w.now)
}

func (m *machine) pausedAt(t time.Duration) time.Duration {
	if m.pause == 0 || t%m.pause <= 10*ms {
		return m.stalledAt(t)
	}
	return m.pause - t%m.pause
}

// work has the machine handle a datagram, on a fair share of the processors. It returns how soon that is done.
func (m *machine) work() time.Duration {
	const processors, cost = 4, 25 * time.Microsecond
	w, threads := m.w, m.w.load
	if threads == 0 {
		return 0
	}
	for _, other := range w.machines {
		if other.freeAt > w.now {
			threads++
		}
	}
	turn := cost * time.Duration(max(threads/processors, 1))
	// Now and then it uses up its slice, and waits for every other thread's.
	if w.IntN(100) == 0 {
		turn += time.Duration(w.load/processors) * 3 * ms
	}
	m.freeAt = max(m.freeAt, w.now) + turn
	return m.freeAt - w.now
}

// A host is the shard's machine.
type host struct {
	w      *world
	asker  *Asker
	demand Demand
	grant  Grant // the most so far
	mark   Mark
	home   Mark
	turnAt time.Duration
	hardware

	recounting bool
	homeSync   time.Duration
	warnings   []Warning

	// inputs and draws are all that the asker has been given, so that a snapshot is a replay of some.
	inputs    []func(*Asker)
	draws     []uint64
	replaying int // one more than the draws that have been made again
}

// newWorld returns a small cluster that has been running for a while.
func newWorld(t *testing.T, machines int) *world { return newWorldOf(t, machines, 1) }

func newWorldOf(t *testing.T, machines int, seed uint64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), byHost: map[string]*machine{}}
	for i := range machines {
		name := fmt.Sprint("m", i)
		m := &machine{Machine: Machine{Host: name, Address: name, Front: i >= seeds}, w: w, count: count, holds: map[int]Mark{}, sync: ms}
		m.relay = NewRelay(m, m, w.Uint64)
		w.machines, w.byHost[name], w.circle.Members = append(w.machines, m), m, append(w.circle.Members, m.Machine)
	}
	w.startShard(0)
	return w
}

// startShard makes a new shard the one that the world's methods speak of.
func (w *world) startShard(number int) {
	w.host = &host{w: w, mark: Mark{Step: firstStep}, turnAt: never, homeSync: ms}
	w.shards = append(w.shards, w.host)
	w.asker = NewAsker(w.host, number, firstStep, w.host.draw)
	w.do(func(a *Asker) { a.Counted(run, count) })
	w.seat()
	for _, m := range w.machines {
		w.do(func(a *Asker) { a.peer(m.Machine).leaps(0, 0, &Answer{}) })
	}
	w.pass(ms)
	w.note(w.now)
}

func (w *world) seat() {
	c := w.circle
	w.do(func(a *Asker) { a.Seat(c) })
}

func (w *world) note(began time.Duration) {
	now, steady := w.now, w.steady
	w.do(func(a *Asker) { a.Noted(now, began, steady) })
}

func (w *world) hosts(machines ...*machine) (hosts []string) {
	for _, m := range machines {
		hosts = append(hosts, m.Host)
	}
	return hosts
}

// savedBy has every member be a witness.
func (w *world) savedBy(need int) Panel {
	p := Panel{Witnesses: w.hosts(w.machines[:len(w.circle.Members)]...), Need: need}
	w.do(func(a *Asker) { a.SavedBy(p) })
	return p
}

// newLargeWorld has nine machines in three seats, two more chiefs, and the rest in sections.
func newLargeWorld(t *testing.T, machines int) *world { return newWorld(t, machines).enlarge() }

func (w *world) enlarge() *world {
	all := w.circle.Members
	members := min(11, len(all))
	w.circle = Circle{Members: all[:members], Rest: all[members:], Chiefs: slices.Concat(all[9:members], all[1:3])}
	for i := range 3 {
		w.circle.Seats = append(w.circle.Seats, w.hosts(w.machines[3*i:3*i+3]...))
	}
	w.seat()
	return w
}

func (w *world) bystander() *machine { return w.machines[len(w.machines)-1] }
func (w *world) chief() *machine     { return w.byHost[w.circle.Chiefs[0].Host] }

type event struct {
	at, order time.Duration
	do        func()
}

type agenda []event

func (h agenda) Len() int { return len(h) }
func (h agenda) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}
func (h agenda) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *agenda) Push(e any)   { *h = append(*h, e.(event)) }
func (h *agenda) Pop() any {
	e := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return e
}

func (w *world) after(d time.Duration, do func()) {
	if d < time.Hour {
		heap.Push(&w.agenda, event{w.now + d, time.Duration(w.Uint32()), do})
	}
}

func (w *world) pass(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		e := heap.Pop(&w.agenda).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// carry takes a question to a machine, and its answer back. hear is given nil for a call that is refused.
func (w *world) carry(from *hardware, to Machine, q *Question, byCall bool, hear func(*Answer)) {
	m, sent := w.byHost[to.Host], q.Append(nil)
	if len(sent) > MaxSize {
		w.Fatalf("a question takes %d bytes", len(sent))
	}
	if byCall {
		m.called++
	}
	isLost := func() bool { return !byCall && w.loss > 0 && w.Float64() < w.loss }
	switch {
	case m.down && byCall:
		w.after(tick, func() { hear(nil) })
		return
	case !byCall && m.loses > 0:
		m.loses--
		return
	case m.down, m.deaf && !byCall, isLost():
		return
	}
	m.asked++
	if from.beforeAsking != nil {
		from.beforeAsking(w.now, q)
	}
	began, out := w.now, w.network.send(w.now, from, q.Duty)+max(from.heldUntil-w.now, 0)
	w.after(out+m.pausedAt(began+out)+m.work(), func() {
		q, err := ParseQuestion(sent)
		if err != nil {
			w.Fatal(err)
		}
		delay := m.delay
		if m.spread > 0 {
			delay += time.Duration(w.Int64N(int64(2*m.spread))) - m.spread
		}
		m.answer(q, byCall, func(a Answer) {
			if isLost() || byCall && q.Duty != ToSave && w.now+delay-began >= Longest {
				return
			}
			back := delay + w.network.leg()
			w.after(back+from.stalledAt(w.now+back), func() {
				if a.Run != 0 {
					a.Time, a.Steady, a.Unbroken = w.now+m.ahead, w.now+m.ranOn, w.now+m.ranOn-m.woke
				}
				sent := a.Append(nil)
				got, err := ParseAnswer(sent)
				if err != nil || len(sent) > MaxSize {
					w.Fatalf("an answer of %d bytes: %v", len(sent), err)
				}
				hear(&got)
			})
		})
	})
}

func (m *machine) answer(q Question, byCall bool, reply func(Answer)) {
	if q.Duty == ToCensus {
		m.petitioned++
	}
	if q.Duty == ToRelay || q.Duty == ToCensus {
		if m.relay.Obey(m.w.now, q, byCall, reply); !m.relaying {
			m.relaying = true
			m.w.after(0, m.tendRelay)
		}
		return
	}
	a := Answer{Number: q.Number, Findings: m.Meet(q.Standings)}
	if q.Duty != ToMeet {
		a.Run = q.Standings[0].Run
	}
	if q.Duty == ToSave {
		m.askedToSave++
	}
	if q.Duty != ToSave || m.holds[q.Standings[0].Shard].Step < q.Standings[0].Mark.Step {
		reply(a)
		return
	}
	a.Saved = m.holds[q.Standings[0].Shard]
	m.w.after(m.sync, func() {
		if m.saved.Step < a.Saved.Step {
			m.saved = a.Saved
		}
		reply(a)
	})
}

func (m *machine) tendRelay() {
	if wait := m.pausedFor(); wait > 0 {
		m.w.after(wait, m.tendRelay)
	} else if m.relaying = m.relay.Tend(m.w.now); m.relaying {
		m.w.after(m.relay.Rest(m.w.now), m.tendRelay)
	}
}

func (m *machine) Meet(standings []Standing) []Finding {
	found := make([]Finding, len(standings))
	for i, s := range standings {
		if m.holds[s.Shard], found[i] = s.Meet(m.holds[s.Shard]); m.count > s.Count {
			found[i].Count = m.count
		}
		if m.run > s.Run {
			found[i].Count = math.MaxUint64
		}
	}
	return found
}

func (m *machine) Machines() int { return len(m.w.machines) + 1 }

func (m *machine) Sections(n int) [][]Machine {
	sections := make([][]Machine, n)
	for i, other := range m.w.machines {
		if other != m {
			sections[i%n] = append(sections[i%n], other.Machine)
		}
	}
	return sections
}

func (m *machine) Send(to Machine, q *Question, _ bool) {
	m.sent++
	m.w.carry(&m.hardware, to, q, false, func(a *Answer) { m.relay.Hear(m.w.now, a, false) })
}

func (m *machine) Call(to Machine, q Question) {
	m.w.carry(&m.hardware, to, &q, true, func(a *Answer) {
		if a == nil {
			m.relay.Refused(q.Number)
		} else {
			m.relay.Hear(m.w.now, a, true)
		}
	})
}

// do gives the asker an input.
func (h *host) do(input func(*Asker)) {
	h.inputs = append(h.inputs, input)
	input(h.asker)
}

func (h *host) draw() uint64 {
	if h.replaying > 0 {
		h.replaying++
		return h.draws[h.replaying-2]
	}
	h.draws = append(h.draws, h.w.Uint64())
	return h.draws[len(h.draws)-1]
}

// snapshot copies the shard's machine with its memory. resume puts the copy in its place, and to its clock no time has passed.
func (w *world) snapshot() (resume func()) {
	then, at := *w.host, w.now
	return func() {
		h, gap := w.host, w.now-at
		*h = then
		h.inputs, h.draws, h.replaying, h.recounting, h.turnAt = slices.Clip(h.inputs), slices.Clip(h.draws), 1, false, never
		h.asker = NewAsker(h, 0, firstStep, h.draw)
		for _, input := range h.inputs {
			input(h.asker)
		}
		h.replaying, w.now = 0, at
		for i := range w.agenda {
			w.agenda[i].at -= gap
		}
		for _, m := range w.machines {
			m.ahead, m.ranOn, m.relay = m.ahead+gap, m.ranOn+gap, NewRelay(m, m, w.Uint64)
		}
		if h.asker.homeBusy {
			h.do(func(a *Asker) { a.SavedAtHome(0) })
		}
	}
}

func (h *host) hear(q *Question, byCall bool) func(*Answer) {
	number := q.Number
	return func(got *Answer) {
		if now := h.w.now; got == nil {
			h.do(func(a *Asker) { a.Refused(now, number) })
		} else {
			h.do(func(a *Asker) { a.Hear(now, got, byCall) })
		}
	}
}

func (h *host) Send(to Machine, q *Question, _ bool) {
	if h.replaying == 0 {
		h.w.carry(&h.hardware, to, q, false, h.hear(q, false))
	}
}

func (h *host) Call(to Machine, q Question) {
	if h.replaying == 0 {
		h.w.carry(&h.hardware, to, &q, true, h.hear(&q, true))
	}
}

func (h *host) SaveAtHome(s Standing) {
	if life := h.asker; h.replaying == 0 {
		h.w.after(h.homeSync, func() {
			if h.asker == life {
				h.home = s.Mark
				h.do(func(a *Asker) { a.SavedAtHome(s.Mark.Step) })
			}
		})
	}
}

func (h *host) Lacks([]byte) bool { return true }

func (h *host) Warn(w Warning, _ Machine) { h.warnings = append(h.warnings, w) }

// Recount does what `up` does with a count.
func (h *host) Recount() {
	if h.recounting || h.replaying > 0 {
		return
	}
	w, life, took := h.w, h.asker, ms
	h.recounting = true
	w.after(tick, func() {
		began := w.now
		for _, m := range w.machines {
			if m.delay < Longest && !m.down && m.count > count {
				h.do((*Asker).FindBehind)
			}
			took = max(took, min(m.delay, Longest))
		}
		w.after(took, func() {
			if h.asker == life {
				w.note(began)
				w.after(Late, func() { h.recounting = false })
			}
		})
	})
}

// wake has the shard's loop take a turn, and then as many as the asker asks for.
func (h *host) wake(within time.Duration) {
	w := h.w
	within += h.stalledAt(w.now + within)
	at := w.now + within
	if h.turnAt >= w.now && h.turnAt <= at {
		return
	}
	h.turnAt = at
	w.after(within, func() {
		if h.turnAt != w.now {
			return
		}
		now, d := w.now, h.demand
		h.inputs, h.turnAt = append(h.inputs, func(a *Asker) { a.Tend(now, d) }), never
		g, again := h.asker.Tend(now, d)
		h.grant = Grant{max(h.grant.Calls, g.Calls), max(h.grant.Critical, g.Critical), max(h.grant.Step, g.Step), g.Slow}
		if h.grant.Calls < d.Calls || h.grant.Critical < d.Critical || h.grant.Step < d.Step {
			again = min(again, 2*tick) // the loop looks at the answers that it holds
		}
		h.wake(max(again, tick))
	})
}

// admit takes a call, and returns whether it may be answered.
func (w *world) admit() (isClear func() bool) {
	w.demand.Calls++
	call := w.demand.Calls
	w.wake(0)
	return func() bool { return call <= w.grant.Calls }
}

// admitCritical is admit for a claim, a vote or a rejoin's read.
func (w *world) admitCritical() (isClear func() bool) {
	w.admit()
	call := w.demand.Calls
	w.demand.Critical = call
	return func() bool { return call <= w.grant.Critical }
}

// commit makes a write, and returns whether it may be answered.
func (w *world) commit() (isClear func() bool) {
	m, asked := Mark{w.mark.Step + 1, Tag(1 + w.IntN(1<<16-1))}, w.admit()
	w.mark, w.demand.Step = m, m.Step
	w.do(func(a *Asker) { a.Committed(m) })
	return func() bool { return asked() && m.Step <= w.grant.Step }
}

// within reports whether something holds after a time.
func (w *world) within(d time.Duration, holds func() bool) bool {
	w.pass(d)
	return holds()
}

// clears reports whether a call that comes now is cleared within a time.
func (w *world) clears(d time.Duration) bool { return w.within(d, w.admit()) }

// keepsClearing checks that each of many calls is cleared within a time.
func (w *world) keepsClearing(d time.Duration) {
	w.Helper()
	var late []int
	for i := range 100 {
		w.pass(37 * ms)
		isClear := w.admit()
		w.after(d, func() {
			if !isClear() {
				late = append(late, i)
			}
		})
	}
	if w.pass(d); late != nil {
		w.Errorf("call %d still waits, and %d more", late[0], len(late)-1)
	}
}
