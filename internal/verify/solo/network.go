package solo

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Network is some groups of one machine, with one clock and a catalog. Unless it is
// Paused, each of its methods ends by delivering all the messages that can be. It is not safe for concurrent use.
type Network struct {
	Config // of each new group
	Paused bool

	members map[string]*member
	made    uint64 // routes
	eras    state.Eras
}

type member struct {
	*Group
	route uint64
	stuck map[rsm.LetterID]bool // letters whose command has panicked
}

// NewNetwork returns one with no group.
func NewNetwork(cfg Config) *Network { return &Network{Config: cfg, members: map[string]*member{}} }

// Create makes a group with a new RouteID, in the place of any with its name.
func (n *Network) Create(name string) *Group {
	n.made++
	n.members[name] = &member{New(n.Config), n.made, map[rsm.LetterID]bool{}}
	return n.Group(name)
}

// Delete deletes a group.
func (n *Network) Delete(name string) {
	delete(n.members, name)
	n.Run()
}

// Group returns the group with a name, or nil. A restore replaces it.
func (n *Network) Group(name string) *Group {
	if m := n.members[name]; m != nil {
		return m.Group
	}
	return nil
}

// RouteID returns that of the group with a name.
func (n *Network) RouteID(name string) uint64 { return n.members[name].route }

func (n *Network) names() []string { return slices.Sorted(maps.Keys(n.members)) }

// Write is Group.Write for a client, whose outcome has its messages' replies. If those cannot come, or the command waits
// for one that cannot, its Status is Waiting. It can then be repeated.
func (n *Network) Write(name string, c state.Command) state.Outcome {
	g := n.Group(name)
	o := g.Write(c)
	heard := n.run()
	if o.Status == state.Waiting && !n.Paused {
		o = g.Write(c)
		heard = n.run()
	}
	for i := range o.Sent {
		id := rsm.LetterID{Index: o.Index, Ordinal: i}
		p, ok := heard[hearing{name, id}]
		if !ok && slices.ContainsFunc(g.letters(), func(l rsm.Letter) bool { return l.ID == id }) {
			return state.Outcome{Status: state.Waiting}
		}
		var lost state.Status
		if g.await(func() bool {
			if !ok {
				p, lost, ok = g.state.KeptReply(c, id)
			}
			return ok
		}); lost != 0 {
			return state.Outcome{Status: lost, At: g.Now}
		}
		o.Replies = append(o.Replies, p)
	}
	return o
}

// Advance lets time pass. Each timer runs at its own time, and its messages arrive at once.
func (n *Network) Advance(d time.Duration) {
	for until := n.Now + d.Milliseconds(); n.Now < until; {
		next := until
		for _, m := range n.members {
			if due := m.Due(); due > n.Now && !m.Group.stuck {
				next = min(next, due)
			}
		}
		n.Now = next
		for _, name := range n.names() {
			m := n.members[name]
			m.Group.Advance(time.Duration(next-m.Now) * time.Millisecond)
		}
		n.Run()
	}
}

// A Backup is one group at one moment.
type Backup struct {
	name  string
	route uint64
	log   []state.Batch
}

// Backup returns a group as it is now.
func (n *Network) Backup(name string) Backup {
	m := n.members[name]
	return Backup{name, m.route, slices.Clip(m.log)}
}

// Restore sets some groups back, each to its own moment, and begins an era.
func (n *Network) Restore(backups ...Backup) {
	const stride = 1 << 32 // above any index of a test
	n.eras.Era += stride
	for _, b := range backups {
		cfg := n.Config
		cfg.Era = n.eras.Era
		g := New(cfg)
		for _, batch := range b.log {
			g.await(func() bool {
				done, err := g.state.Replay(1, batch, func(state.Outcome) {})
				must(err)
				return done
			})
			g.logged(batch)
			g.Version = max(g.Version, batch.Version)
		}
		if g.Leap(n.eras.Era); g.state.OwesEra() {
			g.Write(g.state.OwnEra())
		}
		g.fireTimers()
		n.members[b.name] = &member{g, b.route, map[rsm.LetterID]bool{}}
		n.eras.Setbacks = slices.DeleteFunc(n.eras.Setbacks, func(s state.Setback) bool { return s.Group == b.name })
		n.eras.Setbacks = append(n.eras.Setbacks, state.Setback{Group: b.name, Era: n.eras.Era})
	}
	n.Run()
}

// A Step is something that a group's leader is about to do: deliver a message, run a Recheck, or log an era.
type Step struct {
	Group string
	rsm.Letter
}

// Steps lists all that can be done next, in a fixed order. Some messages will be turned away until another step has been taken.
func (n *Network) Steps() (steps []Step) {
	for _, name := range n.names() {
		m := n.members[name]
		if _, due := m.state.NextEra(n.eras); due || m.state.OwesEra() {
			steps = append(steps, Step{Group: name})
		}
		busy := map[[2]string]bool{}
		for _, l := range m.letters() {
			thread := [2]string{l.Scope, l.Name}
			if !m.stuck[l.ID] && !(l.IsMessage() && busy[thread]) {
				steps = append(steps, Step{name, l})
			}
			busy[thread] = busy[thread] || l.IsMessage()
		}
	}
	return steps
}

func (g *Group) letters() (all []rsm.Letter) {
	for from, more := (rsm.LetterID{}), g.state.Outbox().Rows > 0; more; more = from != (rsm.LetterID{}) {
		g.await(func() bool {
			page, next, ok := g.state.Letters(from)
			if ok {
				all, from = append(all, page...), next
			}
			return ok
		})
	}
	return all
}

// Take takes a step that is still to be done, and reports whether that changed anything. With loseReply, a message
// is applied and stays to be sent again.
func (n *Network) Take(s Step, loseReply bool) bool {
	_, ok := n.take(s, loseReply)
	return ok
}

func (n *Network) take(s Step, loseReply bool) (p state.Response, ok bool) {
	m := n.members[s.Group]
	switch {
	case s.ID != rsm.LetterID{}:
	case m.state.OwesEra():
		return p, m.Write(m.state.OwnEra()).Status == state.Decided
	default:
		c, due := m.state.NextEra(n.eras)
		return p, due && m.Write(c).Status == state.Decided
	}
	if s.IsMessage() {
		p = n.deliver(s)
	}
	if s.IsMessage() && p.Status == state.Overloaded || loseReply && s.IsMessage() && p.Status != state.Failed {
		return p, p.Status != state.Overloaded
	}
	failure := state.Outcome{Status: p.Status, Answer: p.Answer}
	if p.Status != state.Failed {
		failure = m.Write(s.Settlement(p))
	}
	if failure.Status == state.Failed {
		m.stuck[s.ID] = true
		n.Stuck(fmt.Errorf("a message, its reply or a recheck has failed: %s", failure.Answer))
	}
	return p, failure.Status != state.Failed
}

// Message returns the write that carries a step's message.
func (n *Network) Message(s Step) (c state.Command) {
	from := n.members[s.Group]
	from.await(func() (ok bool) { c, ok = from.state.Message(s.ID, s.Group, from.route); return ok })
	return c
}

func (n *Network) deliver(s Step) state.Response {
	to := n.members[s.To.Group]
	if to == nil || cmp.Or(s.To.ID, to.route) != to.route {
		return state.Response{From: s.To, Status: state.Gone}
	}
	c := n.Message(s)
	o := to.Write(c)
	if o.Status == state.Overloaded && to.state.OwesEra() {
		to.Write(to.state.OwnEra())
		o = to.Write(c)
	}
	return state.Response{From: state.Address{Group: s.To.Group, ID: to.route, Scope: s.To.Scope}, Status: o.Status, Answer: o.Answer}
}

// Run takes steps until none is left, unless the network is paused.
func (n *Network) Run() { n.run() }

type hearing struct {
	group string
	id    rsm.LetterID
}

func (n *Network) run() map[hearing]state.Response {
	heard := map[hearing]state.Response{}
	for rounds, moved := 0, !n.Paused; moved; rounds++ {
		if rounds == mostRounds {
			n.Paused = true
			n.Stuck(errors.New("messages go back and forth, while no time passes"))
			break
		}
		moved = false
		for _, s := range n.Steps() {
			if p, ok := n.take(s, false); ok {
				heard[hearing{s.Group, s.ID}], moved = p, true
			}
		}
	}
	return heard
}
