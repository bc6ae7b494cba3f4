package sim

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A process is one real core on a loop of its own. It meets the world only
// through its clocks, its mail and its store calls.
type process struct {
	w    *world
	name string
	host *host
	node group.Node // that a worker runs; 0 for any other process
	loop *loop.Loop
	log  *slog.Logger

	network  network
	breaker  health.Breaker // of its requests to the table, if there is one
	slowness slowness       // of which only a stutter counts

	// The monotonic clock read elapsed at the world's time since.
	elapsed, since time.Duration
	missed         time.Duration // by that clock, in freezes

	worked time.Duration // what its loop's stopwatch reads

	inbox   []func()
	alarm   event // the next turn
	dead    bool
	paused  bool
	frozen  bool     // the monotonic clock stands still during this pause
	pending []func() // what it did after a pause struck in the middle of a turn

	// See awaitProcessor.
	queued   bool
	servedAt time.Duration
	debt     int // jobs that its next turn costs besides

	addresses []mailbox.Address
	deliver   func(letter []byte)
	apart     map[string]func([]byte) // what takes its place at some addresses, by name
	ended     func()
	relist    func()                // tells a keeper which routes are live, in a run with no catalog
	summary   func() keeper.Summary // of a keeper

	// stored is, for a worker, the highest term that it has found in each of its
	// records or has put there.
	stored map[*member]uint64
}

func (w *world) spawn(name string, h *host) *process {
	p := &process{w: w, name: name, host: h, loop: loop.New(w.Uint64()), since: w.now, log: slog.New(diary{w: w, name: name})}
	p.loop.Stopwatch = p.stopwatch
	p.alarm = event{index: -1, do: p.turn}
	w.processes = append(w.processes, p)
	return p
}

func (p *process) stopwatch() time.Duration {
	p.worked += p.w.plan.stepTime
	return p.worked
}

// post has f run in p's next turn. Like a real scheduler, it lets events that
// arrive close together share one.
func (p *process) post(f func()) {
	if p.dead {
		return
	}
	if p.inbox = append(p.inbox, f); len(p.inbox) == 1 && !p.paused {
		p.w.move(&p.alarm, p.w.now+p.w.upto(p.w.plan.wakeUp))
	}
}

func (p *process) turn() {
	if p.dead || p.paused {
		return
	}
	if stopped := p.stoppedFor(); stopped > 0 {
		p.w.move(&p.alarm, p.w.now+stopped)
		return
	}
	if wait := p.awaitProcessor(); wait > 0 {
		p.w.move(&p.alarm, p.w.now+wait)
		return
	}
	defer func() {
		if r := recover(); r != nil {
			p.w.say(p.name, "%s", debug.Stack())
			p.w.fail(Crash, "%s panics: %v", p.name, r)
			p.kill()
		}
	}()
	p.elapsed += time.Duration(float64(p.w.now-p.since) * p.clock().rate)
	p.since = p.w.now
	inbox := p.inbox
	p.inbox = nil
	p.loop.Turn(p.elapsed, p.clock().wall(p.w.now), inbox...)
	if at, ok := p.loop.Next(); ok && len(p.inbox) == 0 {
		wait := time.Duration(float64(at-p.elapsed) / p.clock().rate)
		p.w.move(&p.alarm, p.w.now+max(wait, 0)+time.Microsecond)
	}
}

// act lets something that p does reach the world. A fault may strike just
// before it or just after, in the middle of a turn.
func (p *process) act(at moment, f func()) {
	before := p.w.Uint32()&1 == 0
	if before {
		p.w.tempt(p, at)
	}
	switch {
	case p.dead:
	case p.paused:
		p.pending = append(p.pending, f)
	default:
		f()
	}
	if !before {
		p.w.tempt(p, at)
	}
}

func (p *process) kill() {
	if p.dead {
		return
	}
	p.dead, p.inbox, p.pending = true, nil, nil
	p.w.processes = slices.DeleteFunc(p.w.processes, func(q *process) bool { return q == p })
	for _, at := range p.addresses {
		p.unlisten(at)
	}
	if p.ended != nil {
		p.ended()
	}
}

// pause stops p until resume. A stopped process finds that time has passed; a
// frozen machine's monotonic clock does not show it.
func (p *process) pause(frozen bool) {
	if !p.paused {
		p.paused, p.frozen = true, frozen
	}
}

func (p *process) resume() {
	if !p.paused || p.dead {
		return
	}
	p.w.say(p.name, "resumes")
	if p.paused = false; p.frozen {
		if p.missed += p.w.now - p.since; p.node != 0 {
			p.w.uptimeLost = max(p.w.uptimeLost, p.missed)
		}
		p.since = p.w.now
	}
	for _, f := range p.pending {
		f()
	}
	p.pending = nil
	p.w.move(&p.alarm, p.w.now)
}

// noteTerm is told of a term that p has found in a record, or has put there.
func (p *process) noteTerm(m *member, term uint64) {
	if p.stored != nil { // a keeper writes records too, but sends nothing at their terms
		p.stored[m] = max(p.stored[m], term)
	}
}

func (p *process) String() string { return p.name }

// A host is a machine: one end of the network.
type host struct {
	name  string
	place places
	clock *clock // which hosts may share

	slowness    slowness
	connections map[*host]*connection // by far end, once it is slow

	lostLanes []mailbox.Lane // see laneLost
}

func (w *world) newHost(format string, a ...any) *host {
	h := &host{name: fmt.Sprintf(format, a...), place: 2 << len(w.hosts), connections: map[*host]*connection{}}
	w.hosts = append(w.hosts, h)
	machine := fmt.Sprint("machine", len(w.hosts))
	h.clock = &clock{machine: machine, name: mail.HostOf(machine), rate: 1}
	return h
}

// places is a set of hosts.
type places uint64

// A cut loses all that one set of hosts sends to another.
type cut struct{ from, to places }

func (w *world) reaches(from, to *host) bool { return !severed(w.cuts, from, to) }

func severed(cuts []*cut, from, to *host) bool {
	return slices.ContainsFunc(cuts, func(c *cut) bool { return c.from&from.place != 0 && c.to&to.place != 0 })
}
