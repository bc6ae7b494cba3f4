package natsbox

import (
	"slices"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
)

// A hub that alone has lost a lane's hand sends by a spare, where the lane's listeners are not.
// But the other hubs are. So it redirects there, one of them passes that on by the hand, and the
// listeners use the spare as well for a time. All of these letters hold the spare's tag.
//
// A hub that it writes to hears the letter on the spare, but would answer by the hand. So it redirects
// that one by name. For all hubs to heed every redirect would flood a cluster that has really lost a hand.
//
// If every hub has lost the hand, no letter can tell the listeners. But a keeper then replaces the
// workers that it does not hear, and tells their successors as it starts them: see [Post.Spares].
const (
	// No mailbox can have these names.
	toHubs = "~beckon"
	toLane = "~come"
	toHub  = "~come~" // and the name at which it listens

	// A redirect reaches one hub at random, which may have lost the hand too.
	redirectEvery = health.Doubt
	// comeFor is how long a redirect is heeded. Meanwhile the lane's letters are copied.
	comeFor = 5 * time.Second
)

// stranded reports whether the lane has lost its whole hand, and has a spare.
func (ln *lane) stranded() bool {
	present := func(w way) bool { return w.state() != down }
	return len(ln.ways) > handSize && ln.connected && !slices.ContainsFunc(ln.ways[:handSize], present)
}

// planRedirect has a hub redirect for as long as a lane is stranded. It does not wait for a letter
// to send, since a keeper may only be listening.
func (p *Post) planRedirect(ln *lane) {
	if !p.hub || ln.redirecting || !ln.stranded() {
		return
	}
	ln.redirecting = true
	time.AfterFunc(redirectEvery, func() { p.redirect(ln) })
}

func (p *Post) redirect(ln *lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return
	}
	if now := p.now(); ln.stranded() && now >= ln.returnUntil { // before that, the hand may be on its way back too
		spares, _ := ln.choose(now)
		for _, s := range spares {
			ln.signal(toHubs, []byte(s.tag), now) // by the other spare too: the other hubs may have lost this one
		}
	}
	ln.redirecting, ln.named = false, nil
	p.planRedirect(ln)
}

// redirectByName goes before a letter, in case that is for a hub: at most once for each name between two redirects.
func (ln *lane) redirectByName(name string, spares []*server, now time.Duration) {
	if !ln.redirecting || !ln.stranded() || now < ln.returnUntil || ln.named[name] {
		return
	}
	if ln.named == nil {
		ln.named = map[string]bool{}
	}
	ln.named[name] = true
	for _, s := range spares {
		s.line.publish(parcel{to: mailbox.Address{Lane: ln.id, Name: toHub + name}, letter: []byte(s.tag), sent: now, copied: true}, ln, "", now)
	}
}

// Spares names the servers by which the post hears a lane, if none of the lane's hand answers.
// It does not wait for those to be given up: the keeper gives up the workers sooner.
func (p *Post) Spares(id mailbox.Lane) (tags []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ln := p.lanes[id]
	if ln == nil || len(ln.ways) <= handSize || slices.ContainsFunc(ln.ways[:handSize], way.mayWork) {
		return nil
	}
	for _, w := range ln.ways[handSize:] {
		if w.isUp() {
			tags = append(tags, w.tag)
		}
	}
	return tags
}

// UseSpares has a new listener begin as if it had been redirected to what a hub's Spares returned.
func (p *Post) UseSpares(id mailbox.Lane, tags []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, tag := range tags {
		ln := p.lane(id)
		p.heedRedirects(ln)
		p.come(ln, tag)
	}
}

// signal sends a spare's tag by each of the lane's ways that is up.
func (ln *lane) signal(name string, tag []byte, now time.Duration) {
	for _, w := range ln.ways {
		if w.isUp() {
			w.line.publish(parcel{to: mailbox.Address{Lane: ln.id, Name: name}, letter: tag, sent: now, copied: true}, ln, "", now)
		}
	}
}

// redirects returns a listener that has each redirect at an address dealt with, under the post's lock.
func (p *Post) redirects(at mailbox.Address, deal func(ln *lane, tag []byte)) *listener {
	return &listener{at: at, handle: func(m *nats.Msg) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if id, ok := laneOf(m.Subject); ok && p.life.Err() == nil {
			deal(p.lane(id), m.Data)
		}
	}}
}

// passOnRedirects has a new hub take its turn at that.
func (p *Post) passOnRedirects() {
	who := p.redirects(mailbox.Address{Lane: mailbox.AnyLane, Name: toHubs}, func(ln *lane, tag []byte) {
		ln.signal(toLane, tag, p.now()) // by a spare too, which keeps those who have come
	})
	who.queue, p.everywhere = toHubs, append(p.everywhere, who)
	for _, s := range p.servers {
		s.line.subscribe(who)
	}
}

// heedRedirects has a lane that is listened on go where it is redirected.
func (p *Post) heedRedirects(ln *lane) {
	if ln.heeding || len(p.servers) <= handSize {
		return
	}
	ln.heeding = true
	ln.listen(p.heeder(mailbox.Address{Lane: ln.id, Name: toLane}))
}

// heeder returns a listener that goes where the redirects at an address say.
func (p *Post) heeder(at mailbox.Address) *listener {
	return p.redirects(at, func(ln *lane, tag []byte) { p.come(ln, string(tag)) })
}

// come has a lane use a spare as well, for a time.
func (p *Post) come(ln *lane, tag string) {
	if i := slices.IndexFunc(ln.order, func(s *server) bool { return s.tag == tag }); i >= 0 && len(p.servers) > handSize {
		if ln.redirected == nil {
			ln.redirected = map[*server]time.Duration{}
		}
		ln.redirected[ln.order[i]] = p.now() + comeFor
		p.fit(ln)
	}
}

// forgetRedirects lets go of the spares that nobody has asked for lately.
func (p *Post) forgetRedirects(ln *lane, now time.Duration) {
	for s, until := range ln.redirected {
		if now >= until {
			delete(ln.redirected, s)
			p.fit(ln)
		}
	}
}

func (ln *lane) isRedirectedTo(s *server) bool { return ln.redirected[s] != 0 }
