package natsbox

import (
	"bytes"
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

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

	mu      sync.Mutex // guards the lines too; never held across a wait
	lines   []*line    // by server; nil until needed
	lanes   map[mailbox.Lane]*lane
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
	p := &Post{
		cfg: cfg, credentials: credentials,
		lines: make([]*line, len(cfg.Servers)), lanes: map[mailbox.Lane]*lane{},
	}
	p.life, p.end = context.WithCancel(context.Background())
	return p, nil
}

// Send implements [mailbox.Sender].
func (p *Post) Send(to mailbox.Address, letter []byte) {
	if len(letter) <= mailbox.MaxLetter && validName(to.Name) {
		p.cfg.Faults.send(to, letter, p.send)
	}
}

func (p *Post) send(to mailbox.Address, letter []byte) {
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() == nil {
		p.forward(parcel{to, letter, now}, now)
	}
}

func (p *Post) forward(c parcel, now time.Time) {
	ln := p.lane(c.to.Lane)
	l, m := ln.choose(now)
	if l == nil {
		p.waiting.keep(c, now)
		return
	}
	l.publish(c, ln, m, now)
	if ln.doubles(l) {
		ln.primary.publish(c, ln, m, now)
	}
}

// reroute gives the waiting letters, and any others, a new choice of line.
func (p *Post) reroute(others ...parcel) {
	now := time.Now()
	for _, c := range append(others, p.waiting.take()...) {
		if now.Sub(c.sent) < keepFor {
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
		primary, secondary := p.cfg.Pair(id)
		ln = &lane{suffix: laneSuffix(id), primary: p.line(primary), secondary: p.line(secondary)}
		p.lanes[id] = ln
	}
	return ln
}

func (p *Post) line(server int) *line {
	if p.lines[server] == nil {
		p.lines[server] = open(p, server)
	}
	return p.lines[server]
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
	who := &listener{at, func(m *nats.Msg) {
		if m.Reply != "" {
			p.heed(m)
		}
		arrive(m.Data)
	}}

	p.mu.Lock()
	defer p.mu.Unlock()
	var lines []*line
	switch {
	case p.life.Err() != nil:
	case at.Lane == mailbox.AnyLane:
		for server := range p.lines {
			lines = append(lines, p.line(server))
		}
	default:
		lines = p.lane(at.Lane).lines()
	}
	for _, l := range lines {
		l.subscribe(who)
	}
	return func() {
		stopped.Store(true)
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, l := range lines {
			l.unsubscribe(who)
		}
	}
}

// heed takes note of the mark on a letter.
func (p *Post) heed(m *nats.Msg) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if id, ok := laneOf(m.Subject); ok && p.life.Err() == nil {
		p.lane(id).heed(mark(m.Reply), time.Now())
	}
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
	for _, l := range p.lines {
		if l != nil && l.state == up {
			conn := l.conn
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
	sent   time.Time
}

// A tray keeps copies of letters, up to keepBytes of them.
type tray struct {
	parcels []parcel
	bytes   int
}

// keep drops the letters that are too old, and then c if there is still no room.
func (t *tray) keep(c parcel, now time.Time) {
	for len(t.parcels) > 0 && now.Sub(t.parcels[0].sent) >= keepFor {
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
