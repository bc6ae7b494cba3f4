package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/mailbox"
)

// A letter is mail on its way.
type letter struct {
	from  *process
	to    mailbox.Address
	bytes []byte
}

// Send makes a process a mailbox.Sender.
func (p *process) Send(to mailbox.Address, body []byte) {
	l := letter{p, to, bytes.Clone(body)}
	p.act(atSend, func() { p.w.carry(l) })
}

// carry takes a letter to the mailbox service.
func (w *world) carry(l letter) {
	w.inspect(l)
	if w.director != nil {
		w.director.carry(l)
		return
	}
	w.emit(l.from.host, nil, func() { w.sortLetter(func() { w.forward(l) }) })
}

// forward is the mailbox service: it does all that its contract allows.
func (w *world) forward(l letter) {
	if w.befalls(mailLost) {
		return
	}
	if w.befalls(mailGarbled) {
		l.bytes[w.IntN(len(l.bytes))] ^= 1 << w.IntN(8)
	}
	if w.befalls(mailHeld) {
		w.held[l.to.Name] = append(w.held[l.to.Name], l)
		if w.chance(0.5) {
			return
		}
	}
	for again := true; again; again = w.befalls(mailRepeated) {
		delay := w.plan.mailDelay/2 + w.upto(w.plan.mailDelay)
		if w.befalls(mailLate) {
			delay = w.span(ms, 8*time.Second)
		}
		w.after(delay, func() { w.arrive(l) })
	}
}

// arrive hands a letter to everyone who listens at its address.
func (w *world) arrive(l letter) {
	if waiting, stalled := w.stalled[l.to.Name]; stalled {
		w.stalled[l.to.Name] = append(waiting, l)
		return
	}
	for _, p := range w.listeners[l.to.Name] {
		if w.reaches(l.from.host, p.host) && !severed(w.mailCuts, l.from.host, p.host) && !laneLost(l, p.host) {
			w.passLetter(l, p)
		}
	}
}

// laneLost reports whether just one end of a letter has lost its lane's servers, and gone on to the spares.
func laneLost(l letter, to *host) bool {
	return slices.Contains(l.from.host.lostLanes, l.to.Lane) != slices.Contains(to.lostLanes, l.to.Lane)
}

func (p *process) receive(l letter) {
	p.post(func() {
		if p.w.trace != nil && l.to.Name != "keepers" {
			p.w.say(p.name, "from %s: %s", l.from, describe(l.bytes))
		}
		if deliver := p.apart[l.to.Name]; deliver != nil {
			deliver(bytes.Clone(l.bytes))
			return
		}
		p.deliver(bytes.Clone(l.bytes))
	})
}

// listenApart is the Listen of worker.Config, which a worker calls at most once.
func (p *process) listenApart(at mailbox.Address, deliver func([]byte)) {
	p.apart = map[string]func([]byte){at.Name: deliver}
	p.listen(at)
}

// listen subscribes p to an address. Letters that were held there for a later
// incarnation now go to it.
func (p *process) listen(at mailbox.Address) (stop func()) {
	w := p.w
	p.addresses = append(p.addresses, at)
	w.listeners[at.Name] = append(w.listeners[at.Name], p)
	for _, l := range w.held[at.Name] {
		w.after(w.span(ms, time.Second), func() { w.arrive(l) })
	}
	delete(w.held, at.Name)
	return func() { p.unlisten(at) }
}

func (p *process) unlisten(at mailbox.Address) {
	p.w.listeners[at.Name] = slices.DeleteFunc(p.w.listeners[at.Name], func(q *process) bool { return q == p })
}
