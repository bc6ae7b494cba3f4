package natsbox

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
)

// A mark on a letter lists the servers by which its sender hears the lane: the tag of
// each, and a digit of flags. It travels as the NATS reply subject, which mail has no
// other use for.
//
// A server that is left out is one that the sender cannot reach, or has never been told
// of. Readers heed that, and a server's being slow, and pass both on once as high-water mark:
// a gateway that has lost a leader hears only from the followers, and the followers only
// from the leader. There it stops, or a complaint would keep itself alive.
type mark string

// echoMark is on a letter to its own sender. A lane that took that for an answer would stop looking for its listeners.
const echoMark mark = "-"

const (
	flagSlow      = 1 << iota // the sender has timed the server, and avoids it
	flagToldSlow              // it has heard that from someone who has
	flagToldUnfit             // it has heard from someone who does not hear by the server
)

// flags returns what the mark says of a server, and whether it lists it at all.
func (m mark) flags(tag string) (flags byte, listed bool) {
	for ; len(m) > len(tag); m = m[len(tag)+1:] {
		if string(m[:len(tag)]) == tag {
			return m[len(tag)] - '0', true
		}
	}
	return 0, false
}

// heedFor is how long a mark is heeded. That outlasts one lost heartbeat.
const heedFor = health.Absence

// blameWeight is what one letter counts for in a way's blame.
const blameWeight = 1.0 / 16

// A complaint says until when it is heeded at first hand, and as high-water mark.
type complaint struct{ witnessed, highWater time.Duration }

func (c complaint) stands(now time.Duration) bool { return now < max(c.witnessed, c.highWater) }

// A way is one server, as one lane knows it.
type way struct {
	*server
	slow  complaint
	unfit complaint // someone does not hear by it
	// blame is the share of recent letters that call it slow. Among many hubs somebody
	// complains of every server, and only of one that is truly slow do they all.
	blame float64
}

// A lane chooses among its servers. It has no clock and does no I/O.
type lane struct {
	id     mailbox.Lane
	suffix string    // of its subjects
	order  []*server // all of them, the preferred first
	hands  int       // how many of those are in its hand, or were lately
	ways   []way     // the first few, which are in use

	// Complaints age by the time of the last letter. So a gateway that seldom calls a
	// route still knows, the next time, how to reach it.
	heard time.Duration
	debt  health.Debt
	// Until this time, or until it hears a letter, the lane sends by every way.
	searchUntil time.Duration
	sought      map[string]time.Duration // see mayCopy
	// A lane that has had no connection at all gets them back one by one. Until returnUntil it
	// does not say which are missing. Each process would name others, and all would copy their letters.
	connected   bool
	returnUntil time.Duration

	redirecting bool                      // a redirect is planned
	named       map[string]bool           // who has been redirected by name since the last
	heeding     bool                      // it listens for redirects
	redirected  map[*server]time.Duration // until when

	listeners []*listener
	chosen    []*server // the memory of the last choice, for the next
	mark      mark
}

// reach returns how many ways the lane needs: its hand, and spares until two may work and it has
// all that it is redirected to.
//
// It takes one more beyond a server that is down, if that is in the hand or it is redirected there. A hub that
// sends by that one may have lost the rest, and then looks for its listeners on the next. To listen there adds
// no letter. A server that is only late does not count, or a lack of cores would have everyone dial.
func (ln *lane) reach() int {
	working, redirected, least := 0, 0, max(handSize, ln.hands)
	for i, s := range ln.order {
		if s.mayWork() {
			working++
		}
		if ln.isRedirectedTo(s) {
			redirected++
		}
		if s.state() == down && (i < handSize || ln.isRedirectedTo(s)) {
			least = max(i+2, handSize+1, ln.hands)
		}
		if i+1 >= least && working >= 2 && redirected == len(ln.redirected) {
			return i + 1
		}
	}
	return len(ln.order)
}

// noteLines is told when one of the post's lines has changed its state.
func (ln *lane) noteLines(now time.Duration) {
	was := ln.connected
	if ln.connected = slices.ContainsFunc(ln.ways, way.isConnected); ln.connected && !was {
		ln.returnUntil = now + health.Silence
	}
}

// search has the lane look for listeners, who may hold another list of servers.
func (ln *lane) search(now time.Duration) { ln.searchUntil = now + heedFor }

// mayCopy reports whether it is time to look for a listener again. One answer is enough. And if
// the listeners are silent for want of cores, each copy takes some more.
func (ln *lane) mayCopy(name string, now time.Duration) bool {
	if now < ln.sought[name] {
		return false
	}
	if ln.sought == nil {
		ln.sought = map[string]time.Duration{}
	}
	ln.sought[name] = now + health.Stall
	return true
}

// heed takes note of a letter that has arrived.
func (ln *lane) heed(m mark, now time.Duration) {
	ln.heard, ln.searchUntil, ln.sought = now, 0, nil
	ln.debt.Pay()
	if m == "" {
		return
	}
	until := now + heedFor
	for i := range ln.ways {
		w := &ln.ways[i]
		flags, listed := m.flags(w.tag)
		if !listed {
			w.unfit.witnessed = until
		}
		if flags&flagToldUnfit != 0 {
			w.unfit.highWater = until
		}
		if flags&flagSlow != 0 {
			w.slow.witnessed = until
		}
		if flags&flagToldSlow != 0 {
			w.slow.highWater = until
		}
		w.blame *= 1 - blameWeight
		if flags&(flagSlow|flagToldSlow) != 0 {
			w.blame += blameWeight
		}
	}
}

// choose returns the servers for the next letter, or none if it must wait. They are
// valid until the next call.
//
// A letter leaves a slow server, and is not copied, for that would add to the load. But
// where someone does not hear by the best server it goes by that one as well as by
// another: a third process may have lost the other, and not know it yet.
func (ln *lane) choose(now time.Duration) ([]*server, mark) {
	first := slices.IndexFunc(ln.ways, way.mayWork)
	if first < 0 {
		// With nothing better, use a silent line: when all seem to fail at once,
		// it is more likely this process that was held up.
		return ln.those(func(w way) bool { return w.state() == silent }, 1), ""
	}
	if ln.ways[first].state() == opening {
		return nil, ""
	}

	best := ln.best(now, way.isUp)
	other := ln.best(now, func(w way) bool { return w.isUp() && !w.unfit.stands(ln.heard) })
	wanted := func(w way) bool {
		return w.server == best || w.server == other || w.isUp() && ln.isRedirectedTo(w.server)
	}
	if now < ln.searchUntil || other == nil {
		wanted = way.isUp
	}
	return ln.those(wanted, len(ln.ways)), ln.markFor(best, now)
}

// best returns the first of the nearest fit ways that nobody finds slow, or else the least bad. A spare is never
// chosen for being near, since the listeners may not be there.
func (ln *lane) best(now time.Duration, fit func(way) bool) (best *server) {
	var least float64
	for i, w := range ln.ways {
		if !fit(w) {
			continue
		}
		badness := 0.0
		switch {
		case w.sheds(ln.id, now):
			badness = 1 + w.shedding.level(now)
		case w.slow.stands(ln.heard):
			badness = w.blame
		}
		if best == nil || badness < least || badness == least && i < handSize && w.nearness > best.nearness {
			best, least = w.server, badness
		}
	}
	return best
}

func (ln *lane) those(wanted func(way) bool, most int) []*server {
	ln.chosen = ln.chosen[:0]
	for _, w := range ln.ways {
		if wanted(w) && len(ln.chosen) < most {
			ln.chosen = append(ln.chosen, w.server)
		}
	}
	return ln.chosen
}

func (ln *lane) markFor(best *server, now time.Duration) mark {
	m := make([]byte, 0, 64)
	for _, w := range ln.ways {
		// A server that is only late is called slow, so that letters leave it. Left out, it would have them all copied.
		if !w.isConnected() && now >= ln.returnUntil {
			continue
		}
		var flags byte
		if w.server != best && (w.sheds(ln.id, now) || !w.isUp()) {
			flags |= flagSlow
		}
		if w.server != best && ln.heard < w.slow.witnessed {
			flags |= flagToldSlow
		}
		if ln.heard < w.unfit.witnessed {
			flags |= flagToldUnfit
		}
		m = append(append(m, w.tag...), '0'+flags)
	}
	if mark(m) != ln.mark { // which is seldom, and saves an allocation
		ln.mark = mark(m)
	}
	return ln.mark
}
