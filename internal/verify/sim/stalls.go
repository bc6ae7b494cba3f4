package sim

import "time"

// A letter that is late by itself finds nothing to fit onto. But a stalled connection keeps a whole run
// of them in order, from several terms, and then hands them over at once. With large entries
// the follower is by then several appends behind, so old leaders' appends meet a new one's halfway.

// withStalls turns a plan on that: large entries, stalled mailboxes, and leaders that change meanwhile.
func (p *plan) withStalls(d dice) {
	p.stalls, p.bandwidth, p.pageBytes, p.scale = true, 0, 0, 1
	p.details, p.readShare, p.clients = 32<<10-200, 0.1, 4+d.IntN(8)
	p.calm, p.stormy, p.operations = time.Second, 4*time.Second, 300
	p.strikeEvery, p.budget = max(p.strikeEvery, 2*time.Second), min(p.budget, 2)
	p.favour(workerKilled, workerSlandered, workerIsolated)
}

const mailboxStalled = "mailbox stalled"

// stallMailboxes stalls one worker's mailbox after another, for as long as faults last.
func (w *world) stallMailboxes() {
	if !w.stormy {
		return
	}
	w.after(w.span(500*ms, 2*time.Second), w.stallMailboxes)
	r := w.routes[0]
	name := r.slot(pick(w.dice, r.Nodes()...)).Address().Name
	if _, stalled := w.stalled[name]; stalled {
		return
	}
	w.stalled[name] = nil
	w.say("FAULT", "%s: %s", mailboxStalled, name)
	w.reach(mailboxStalled)
	if leader := r.leader; leader != nil {
		w.after(w.span(20*ms, 400*ms), func() { w.strike(leader) })
	}
	w.after(min(w.span(500*ms, 2*time.Second), w.plan.calm+w.plan.stormy-w.now), func() {
		letters := w.stalled[name]
		delete(w.stalled, name)
		for _, l := range letters[min(w.IntN(4), len(letters)):] { // the first may have been lost
			for _, p := range w.listeners[name] {
				w.passLetter(l, p) // no cut stops it: it left long ago
			}
		}
	})
}
