package worker

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A messenger carries the messages of a worker's leaders, as a gateway carries writes. It asks the keepers for
// each group that it does not know, and again whenever one is slow to answer. It has no group client until its first message.
type messenger struct {
	*Worker
	client *groupclient.Core
	routes map[string]*route
	review *loop.Timer

	begun   uint64            // deliveries
	lookups map[uint64]lookup // by number
	unasked []string
}

// A route is a group's name, and the messages that wait on it.
type route struct {
	mail.Listed
	waiting []*delivery   // oldest first; some may have ended
	asked   time.Duration // when all keepers last were
}

type delivery struct {
	number  uint64
	began   time.Duration
	asker   *loop.Loop
	machine string
	to      state.Address
	message state.Command
	done    func(state.Response) // nil once it has ended
	sentTo  group.ID
}

type lookup struct {
	names []string
	sent  time.Duration
	after uint64 // the last delivery that had begun by then
}

// Deliver implements [node.Messenger].
func (m *messenger) Deliver(asker *loop.Loop, machine string, to state.Address, message state.Command, done func(state.Response)) {
	if m.client == nil {
		m.start()
	}
	r := m.routes[to.Group]
	if r == nil {
		r = new(route)
		m.routes[to.Group] = r
	}
	m.begun++
	d := &delivery{number: m.begun, began: m.loop.Now(), asker: asker, machine: machine, to: to, message: message, done: done}
	for len(r.waiting) > 0 && r.waiting[0].done == nil {
		r.waiting[0], r.waiting = nil, r.waiting[1:]
	}
	r.waiting = append(r.waiting, d)
	m.review.Within(health.Retry)
	if m.send(r, d); d.sentTo != 0 {
		return
	}
	if m.unasked = append(m.unasked, to.Group); len(m.unasked) == 1 {
		m.loop.Defer(func() {
			known := slices.ContainsFunc(m.unasked, func(name string) bool { return m.routes[name] != nil && m.routes[name].Live })
			m.ask(m.cfg.Slot.Crew.Keeper(), m.unasked, known)
			m.unasked = nil
		})
	}
}

// Hosts implements [node.Messenger].
func (m *messenger) Hosts(group string) bool { return m.names[group] }

func (m *messenger) start() {
	m.client, m.routes, m.lookups = groupclient.New(m.loop, m.cfg.Mail), map[string]*route{}, map[uint64]lookup{}
	m.client.Wakes, m.client.Echoes, m.client.Quiet, m.client.TellsBars = true, true, true, true
	m.client.SetHost(m.cfg.Clock)
	m.review = m.loop.NewTimer(m.askAgain)
	m.cfg.Listen(m.client.Address(), func(letter []byte) {
		if m.checkPause(); !m.loop.Closed() {
			m.client.Deliver(letter)
		}
	})
}

// isFor reports whether a message may go to a group that has its name.
func (d *delivery) isFor(g *group.Group) bool {
	//guard:message-goes-only-to-route-with-its-id d.to.ID == 0 => true
	//guard:message-goes-only-to-its-own-machine g.Machine == d.machine => true
	return (d.to.ID == 0 || d.to.ID == uint64(g.RouteID())) && g.Machine == d.machine
}

// send sends a message to its route's group, unless it is on its way there or is not for that one.
func (m *messenger) send(r *route, d *delivery) {
	if d.done == nil || !r.Live || d.sentTo == r.ID || !d.isFor(&r.Group) {
		return
	}
	id, from := r.ID, state.Address{Group: d.to.Group, ID: uint64(r.RouteID()), Scope: d.to.Scope}
	d.sentTo = id
	m.client.Do(r.Group, mail.Request{Verb: mail.Write, Command: d.message}, func(o state.Outcome, err error) {
		switch {
		case d.sentTo != id:
		case err == groupclient.ErrBarred:
			m.end(d, state.Response{Status: state.Failed})
		case err != nil:
			m.end(d, state.Response{Status: state.Overloaded})
		default:
			m.end(d, state.Response{From: from, Status: o.Status, Answer: bytes.Clone(o.Answer)})
		}
	})
}

// end tells the leader once the group client has finished with the call.
func (m *messenger) end(d *delivery, p state.Response) {
	done := d.done
	if d.done, d.message = nil, (state.Command{}); done != nil && !d.asker.Closed() {
		d.asker.Defer(func() { done(p) })
	}
}

func (m *messenger) ask(to mailbox.Address, names []string, confirm bool) {
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(names))), mail.MaxLookup) {
		number := m.loop.Rand().Uint64()
		m.lookups[number] = lookup{some, m.loop.Now(), m.begun}
		m.out.Send(to, &mail.Lookup{Slot: m.cfg.Slot, Number: number, Names: some, Confirm: confirm})
	}
}

// askAgain turns to every keeper, since the crew's own may be dead, and a group that is silent may have moved, ended or gone.
// If none has said where a group is, it asks the gateways too.
func (m *messenger) askAgain() {
	now := m.loop.Now()
	maps.DeleteFunc(m.lookups, func(_ uint64, q lookup) bool { return now-q.sent > groupclient.Deadline })
	var late, unplaced []string
	for name, r := range m.routes {
		if r.waiting = slices.DeleteFunc(r.waiting, func(d *delivery) bool { return d.done == nil || d.asker.Closed() }); len(r.waiting) == 0 {
			if !r.Live {
				delete(m.routes, name)
			}
			continue
		}
		first, patience := r.waiting[0], health.Doubt
		if first.sentTo == 0 {
			patience = health.Retry
		}
		if age := now - first.began; age >= patience && now-r.asked >= min(age/2, health.Tick) {
			if late, r.asked = append(late, name), now; first.sentTo == 0 && age >= health.Doubt {
				unplaced = append(unplaced, name)
			}
		}
		m.review.Within(health.Doubt)
	}
	m.ask(mailbox.Address{Lane: m.cfg.Slot.Crew.Lane(), Name: mail.AllKeepers}, late, true)
	m.ask(mail.AllGateways, unplaced, false)
}

func (m *messenger) listed(l *mail.Listing) {
	q := m.lookups[l.Number]
	for _, name := range q.names {
		r := m.routes[name]
		if r == nil {
			continue
		}
		var g mail.Listed
		if i := slices.IndexFunc(l.Groups, func(g mail.Listed) bool { return g.Name == name }); i >= 0 {
			g = l.Groups[i]
		}
		if g.ID != 0 && g.Revision >= r.Revision {
			r.Listed = g
			m.client.Move(g.Group)
		}
		for _, d := range r.waiting {
			// A message that began later may be for a group that has been made since.
			//guard:only-catalog-says-that-group-is-gone l.Confirmed => true
			//guard:catalogs-word-counts-only-for-earlier-message d.number <= q.after => true
			if l.Confirmed && d.number <= q.after && (g.ID == 0 || !d.isFor(&g.Group)) {
				r.Live = r.Live && g.ID != 0
				m.end(d, state.Response{From: d.to, Status: state.Gone})
			}
			m.send(r, d)
		}
	}
}
