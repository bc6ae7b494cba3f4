package natsbox

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
)

const (
	// Letters that have no server to go to are kept, up to keepBytes of them,
	// and are sent if one turns up within keepFor.
	keepBytes = 1 << 20
	keepFor   = time.Second

	// closeWithin bounds Close's effort to send what is queued.
	closeWithin = 300 * time.Millisecond
)

// A Post is a [mailbox.Post] over NATS. It connects to a server, in the
// background, when it first uses one of the server's lanes.
type Post struct {
	cfg         Config
	credentials []nats.Option
	life        context.Context
	end         context.CancelFunc
	tasks       sync.WaitGroup
	began       time.Time
	dispatch    func(mailbox.Address, []byte) // send, bound once
	reached     atomic.Bool

	mu      sync.Mutex // guards the servers, lines and lanes too; never held across a wait
	lists   []*list    // the newest first
	servers []*server  // of all those
	lanes   map[mailbox.Lane]*lane
	place   place
	// A hub is a post that listens on every lane. It is connected to every server, and times them.
	hub        bool
	everywhere []*listener
	rota       rota
	usual      usualDelay
	rollCalled time.Duration

	waiting tray
	emptied chan struct{} // set by Close; closed once waiting is empty
}

var _ mailbox.Post = (*Post)(nil)

// Dial returns a post. It waits for no server.
func Dial(cfg Config) (*Post, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	credentials, err := cfg.credentials()
	if err != nil {
		return nil, err
	}
	p := &Post{cfg: cfg, credentials: credentials, began: time.Now(), lanes: map[mailbox.Lane]*lane{}}
	p.dispatch = p.send
	p.lists = []*list{p.newList(cfg.Servers)}
	p.servers = p.lists[0].servers
	p.life, p.end = context.WithCancel(context.Background())
	return p, nil
}

// Send implements [mailbox.Sender].
func (p *Post) Send(to mailbox.Address, letter []byte) {
	if len(letter) > mailbox.MaxLetter {
		slog.Error("a letter is too long for the mail, and is dropped", "to", to.Name, "bytes", len(letter))
	} else if validName(to.Name) {
		p.cfg.Faults.send(to, letter, p.dispatch)
	}
}

// Reached reports whether the post has ever been connected to a server.
func (p *Post) Reached() bool { return p.reached.Load() }

// Connected reports whether it is now.
func (p *Post) Connected() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.servers, (*server).isConnected)
}

func (p *Post) now() time.Duration { return time.Since(p.began) }

func (p *Post) send(to mailbox.Address, letter []byte) {
	now := p.now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return
	}
	p.forward(parcel{to: to, letter: letter, sent: now}, now)
	if p.hub {
		p.planRound(now)
	}
	if now-p.rollCalled > rollCallEvery {
		p.callRoll(now)
	}
}

func (p *Post) forward(c parcel, now time.Duration) {
	ln := p.lane(c.to.Lane)
	p.forgetRedirects(ln, now)
	if c.to.Echo { // no answer is owed, and its sender tries again if there is no server
		servers, _ := ln.choose(now)
		for _, s := range servers {
			s.line.publish(c, ln, echoMark, now)
		}
		return
	}
	ln.debt.Ask(now)
	if p.hub && ln.debt.Owed(now) > health.Stall && ln.mayCopy(c.to.Name, now) { // a worker's letters often need no answer
		ln.searchUntil = max(ln.searchUntil, now+time.Nanosecond) // for this letter alone
	}
	servers, m := ln.choose(now)
	if len(servers) == 0 {
		p.waiting.keep(c, now)
	}
	c.copied = c.copied || len(servers) > 1
	if validName(c.to.Name) { // a redirect that is rerouted needs none of its own
		ln.redirectByName(c.to.Name, servers, now)
	}
	for _, s := range servers {
		s.line.publish(c, ln, m, now)
	}
}

// reroute gives the waiting letters, and any others, a new choice of line.
func (p *Post) reroute(others ...parcel) {
	now := p.now()
	for _, c := range append(others, p.waiting.take()...) {
		if now-c.sent < keepFor {
			p.forward(c, now)
		}
	}
	if p.emptied != nil && len(p.waiting.parcels) == 0 {
		close(p.emptied)
		p.emptied = nil
	}
}

func (p *Post) lane(id mailbox.Lane) *lane {
	ln := p.lanes[id]
	if ln == nil {
		ln = &lane{id: id, suffix: laneSuffix(id)}
		p.deal(ln)
		ln.search(p.now())
		p.fit(ln)
		ln.connected = slices.ContainsFunc(ln.ways, way.isConnected)
		p.lanes[id] = ln
		p.planRedirect(ln)
	}
	return ln
}

// fit gives a lane as many ways as it needs, and takes away the rest.
func (p *Post) fit(ln *lane) {
	reach := ln.reach()
	for len(ln.ways) < reach {
		p.addWay(ln)
	}
	p.dropWays(ln, ln.ways[reach:])
	ln.ways = ln.ways[:reach]
}

func (p *Post) addWay(ln *lane) {
	s := ln.order[len(ln.ways)]
	p.hold(s, max(0, len(ln.ways)+1-handSize))
	for _, who := range ln.listeners {
		s.line.subscribe(who)
	}
	ln.ways = append(ln.ways, way{server: s})
}

func (p *Post) dropWays(ln *lane, ways []way) {
	for _, w := range ways {
		for _, who := range ln.listeners {
			w.line.unsubscribe(who)
		}
		p.release(w.server)
	}
}

// hold keeps a line to a server until it is released.
func (p *Post) hold(s *server, spare int) {
	if s.holders == 0 {
		s.line = open(p, s, spare)
	}
	s.holders++
	s.line.spare = min(s.line.spare, spare)
}

func (p *Post) release(s *server) {
	s.holders--
	if s.holders == 0 {
		s.line.end()
		s.line = nil
	}
}

// A subject is PREFIX.SERVER.NAME.LANE.
func laneSuffix(id mailbox.Lane) string {
	if id == mailbox.AnyLane {
		return ".*"
	}
	return "." + strconv.FormatUint(uint64(id), 10)
}

func laneOf(subject string) (mailbox.Lane, bool) {
	id, err := strconv.ParseUint(subject[strings.LastIndexByte(subject, '.')+1:], 10, 32)
	return mailbox.Lane(id), err == nil
}

// A listener is one call of Listen.
type listener struct {
	at     mailbox.Address
	handle nats.MsgHandler
	queue  string // of those who name one, only one gets each letter
}

// Listen implements [mailbox.Post]. It panics on a name that is not valid.
func (p *Post) Listen(at mailbox.Address, deliver func(letter []byte)) (stop func()) {
	if !validName(at.Name) {
		panic("natsbox: cannot listen at " + strconv.Quote(at.Name))
	}
	var stopped atomic.Bool
	arrive := p.cfg.Faults.delayed(func(letter []byte) {
		if !stopped.Load() && p.life.Err() == nil {
			deliver(letter)
		}
	})
	var copies sieve
	who := &listener{at: at, handle: func(m *nats.Msg) {
		if p.heed(m, &copies) {
			arrive(m.Data)
		}
	}}

	p.mu.Lock()
	defer p.mu.Unlock()
	leave := func() {}
	switch {
	case p.life.Err() != nil:
	case at.Lane == mailbox.AnyLane:
		leave = p.listenEverywhere(who)
	default:
		ln := p.lane(at.Lane)
		p.heedRedirects(ln)
		leave = ln.listen(who)
	}
	return func() {
		stopped.Store(true)
		p.mu.Lock()
		defer p.mu.Unlock()
		leave()
	}
}

func (p *Post) listenEverywhere(who *listener) (leave func()) {
	all := []*listener{who, p.heeder(mailbox.Address{Lane: mailbox.AnyLane, Name: toHub + who.at.Name})}
	p.everywhere = append(p.everywhere, all...)
	for _, s := range p.servers {
		if !p.hub {
			p.hold(s, 0)
		}
		for _, who := range all {
			s.line.subscribe(who)
		}
	}
	if !p.hub {
		p.passOnRedirects()
	}
	p.hub = true
	return func() {
		p.everywhere = slices.DeleteFunc(p.everywhere, func(who *listener) bool { return slices.Contains(all, who) })
		for _, s := range p.servers {
			for _, who := range all {
				s.line.unsubscribe(who)
			}
		}
	}
}

func (ln *lane) listen(who *listener) (leave func()) {
	ln.listeners = append(ln.listeners, who)
	for _, w := range ln.ways {
		w.line.subscribe(who)
	}
	return func() {
		ln.listeners = slices.DeleteFunc(ln.listeners, func(l *listener) bool { return l == who })
		for _, w := range ln.ways {
			w.line.unsubscribe(who)
		}
	}
}

// heed takes note of the mark on a letter, and reports whether the letter passes its listener's sieve.
func (p *Post) heed(m *nats.Msg, copies *sieve) bool {
	id, ok := laneOf(m.Subject)
	d := digest{id, xxhash.Sum64(m.Data)}
	p.mu.Lock()
	defer p.mu.Unlock()
	if ok && p.life.Err() == nil && mark(m.Reply) != echoMark {
		p.lane(id).heed(mark(m.Reply), p.now())
	}
	return copies.passes(d, xxhash.Sum64String(m.Subject), p.now())
}

// Close implements [mailbox.Post]. When it returns, no connection is left.
func (p *Post) Close() error {
	ctx, cancel := context.WithTimeout(p.life, closeWithin)
	defer cancel()

	emptied := make(chan struct{})
	p.mu.Lock()
	p.emptied = emptied
	if ctx.Err() == nil {
		p.reroute()
	}
	p.mu.Unlock()
	select {
	case <-emptied:
	case <-ctx.Done():
	}

	var flushes sync.WaitGroup
	p.mu.Lock()
	for _, s := range p.servers {
		if s.isUp() {
			conn := s.line.conn
			flushes.Go(func() { conn.FlushWithContext(ctx) })
		}
	}
	p.mu.Unlock()
	flushes.Wait()

	p.mu.Lock()
	p.end() // under the lock, so that no task is added after this
	p.mu.Unlock()
	p.tasks.Wait()
	return nil
}

// A parcel is a letter on its way.
type parcel struct {
	to     mailbox.Address
	letter []byte
	sent   time.Duration
	// copied says that it goes, or has gone, by another server too. A late probe then sends no
	// further copy: when cores are short every probe is late, and the copies would multiply.
	copied bool
}

// A tray keeps copies of letters, up to keepBytes of them.
type tray struct {
	parcels []parcel
	bytes   int
}

// keep drops the letters that are too old, and then c if there is still no room.
func (t *tray) keep(c parcel, now time.Duration) {
	for len(t.parcels) > 0 && now-t.parcels[0].sent >= keepFor {
		t.bytes -= t.parcels[0].size()
		t.parcels[0] = parcel{}
		t.parcels = t.parcels[1:]
	}
	if t.bytes < keepBytes {
		c.letter = bytes.Clone(c.letter)
		t.parcels = append(t.parcels, c)
		t.bytes += c.size()
	}
}

func (t *tray) take() []parcel {
	parcels := t.parcels
	*t = tray{}
	return parcels
}

func (c parcel) size() int { return len(c.letter) + 64 }
