package natsbox

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	// A server is probed when it has said nothing since doubtLetters letters
	// were sent, the first of them doubtAfter ago, or since any letter was sent
	// doubtAnyAfter ago. This is checked while sending and nowhere else, so an
	// idle line has no timer, and one that gets answers is never probed.
	doubtLetters  = 3
	doubtAfter    = 100 * time.Millisecond
	doubtAnyAfter = 900 * time.Millisecond

	// A server that takes longer than patience over a probe, or over the first
	// handshake, is passed over. After giveUpAfter it is dialled again.
	patience    = 250 * time.Millisecond
	giveUpAfter = 3 * time.Second

	minRedial = 20 * time.Millisecond
	maxRedial = 500 * time.Millisecond

	// maxUnread bounds the letters that have arrived for one listener.
	maxUnread = 16 << 20
)

type state uint8

const (
	opening state = iota // the first try at connecting, which letters wait for
	up
	silent // connected, and late with the answer to a probe
	down
)

// A line is the connection to one server, kept up until the post closes. It
// dials for itself because the NATS client, while it reconnects, makes senders
// wait for the handshake, which a stopped server never finishes.
type line struct {
	post   *Post
	url    string
	prefix string // of its subjects

	state     state
	conn      *nats.Conn // while up or silent
	socket    *socket    // under conn
	listeners map[*listener]*nats.Subscription

	unanswered int       // letters sent since the server last said anything
	since      time.Time // when the first of them was sent
	probing    bool
	unsure     tray // letters sent while probing, to repeat if the probe fails
}

func open(p *Post, server int) *line {
	l := &line{
		post: p, url: p.cfg.Servers[server].URL, prefix: p.cfg.prefix() + "." + strconv.Itoa(server) + ".",
		listeners: map[*listener]*nats.Subscription{},
	}
	p.tasks.Go(l.run)
	return l
}

func (l *line) run() {
	p := l.post
	overdue := time.AfterFunc(patience, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if l.state == opening {
			l.become(down)
		}
	})
	defer overdue.Stop()

	complained := false
	for wait := minRedial; p.life.Err() == nil; wait = min(2*wait, maxRedial) {
		err := l.serve(func() { overdue.Stop(); wait, complained = minRedial, false })
		if err != nil && !away(err) && !complained {
			slog.Warn("mailbox server refuses the connection", "subjects", l.prefix+">", "err", err)
			complained = true
		}
		p.mu.Lock()
		l.conn, l.socket, l.probing = nil, nil, false
		l.become(down)
		p.mu.Unlock()
		select {
		case <-time.After(wait/2 + rand.N(wait/2)):
		case <-p.life.Done():
		}
	}
}

// away reports whether err means a server that is not there, which is routine,
// rather than one that will not have us.
func away(err error) bool {
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, nats.ErrNoServers) || errors.Is(err, io.EOF)
}

// serve connects, and returns when the connection has ended.
func (l *line) serve(connected func()) error {
	p := l.post
	ctx, hangUp := context.WithCancel(p.life)
	defer hangUp()
	d := &dialer{ctx: ctx}
	conn, err := nats.Connect(l.url, slices.Concat(p.credentials, []nats.Option{
		nats.SetCustomDialer(d), nats.SkipHostLookup(), nats.Timeout(giveUpAfter),
		nats.NoReconnect(), nats.IgnoreDiscoveredServers(),
		nats.FlusherTimeout(0),       // a socket's writes never wait
		nats.SkipSubjectValidation(), // see validName
		nats.ClosedHandler(func(*nats.Conn) { hangUp() }),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) {
			slog.Warn("mail is being dropped", "subjects", l.prefix+">", "err", err)
		}),
	})...)
	if err != nil {
		return err
	}
	defer conn.Close()
	connected()

	p.mu.Lock()
	l.conn, l.socket, l.unanswered = conn, d.socket, 0
	// Subscriptions go first, so that they are in place for any answer.
	for who := range l.listeners {
		l.subscribe(who)
	}
	l.become(up)
	p.mu.Unlock()

	<-ctx.Done()
	return nil
}

// become changes the state, and so the way that letters take.
func (l *line) become(s state) {
	l.state = s
	if unsure := l.unsure.take(); l.post.life.Err() == nil {
		l.post.reroute(unsure...)
	}
}

func (l *line) subscribe(who *listener) {
	l.listeners[who] = nil
	if l.conn == nil {
		return
	}
	// This fails only if the connection has ended, and the next one subscribes again.
	if sub, err := l.conn.Subscribe(l.prefix+who.at.Name+laneSuffix(who.at.Lane), who.handle); err == nil {
		sub.SetPendingLimits(-1, maxUnread)
		l.listeners[who] = sub
	}
}

func (l *line) unsubscribe(who *listener) {
	if sub := l.listeners[who]; sub != nil {
		sub.Unsubscribe()
	}
	delete(l.listeners, who)
}

func (l *line) publish(c parcel, ln *lane, m mark, now time.Time) {
	if l.socket.heard() || l.unanswered == 0 {
		l.unanswered, l.since = 0, now
	}
	l.unanswered++
	quiet := now.Sub(l.since)
	if !l.probing && (quiet > doubtAnyAfter || quiet > doubtAfter && l.unanswered >= doubtLetters) {
		l.probing = true
		conn := l.conn
		l.post.tasks.Go(func() { l.probe(conn) })
	}
	if l.socket.full() {
		return
	}
	err := l.conn.PublishRequest(l.prefix+c.to.Name+ln.suffix, string(m), c.letter)
	if errors.Is(err, nats.ErrConnectionClosed) || l.probing && l.state == up {
		l.unsure.keep(c, now)
	}
}

// probe finds out whether the server is there. A late one keeps its connection
// for a while: if the machine is merely busy, dialling again makes that worse.
func (l *line) probe(conn *nats.Conn) {
	p := l.post
	whileConnected := func(f func()) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if l.conn == conn {
			f()
		}
	}
	err := conn.FlushTimeout(patience)
	if errors.Is(err, nats.ErrTimeout) {
		whileConnected(func() { l.become(silent) })
		err = conn.FlushTimeout(giveUpAfter)
	}
	if err != nil {
		conn.Close()
		return
	}
	whileConnected(func() {
		l.probing, l.unsure = false, tray{}
		l.become(up)
	})
}
