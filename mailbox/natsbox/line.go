package natsbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/mailbox"
)

const (
	// A server is probed when it has said nothing since doubtLetters letters
	// were sent, the first of them doubtAfter ago, or since any letter was sent
	// doubtAnyAfter ago. This is checked while sending and nowhere else, so an
	// idle line has no timer, and one that gets answers is never probed.
	doubtLetters  = 3
	doubtAfter    = health.Retry
	doubtAnyAfter = health.Stall

	// A line on which the post only listens is probed if it has been quiet from one roll call to the
	// next. The kernel's keep-alives may be answered by a proxy. These too are begun only by sending.
	rollCallEvery = 2 * time.Second

	// A server that takes longer than patience over a probe, or over the first
	// handshake, is passed over. After giveUpAfter it is dialled again.
	patience    = 250 * time.Millisecond
	giveUpAfter = 3 * time.Second
	// longestSilence takes giveUpAfter's place while several servers are late.
	longestSilence = 5 * giveUpAfter

	// No server comes back sooner than minRedial, and its workers' dials take the cores that it starts on.
	minRedial = 2 * health.Retry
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

// A line is the connection to one server, kept up until it is ended. It
// dials for itself because the NATS client, while it reconnects, makes senders
// wait for the handshake, which a stopped server never finishes.
type line struct {
	post   *Post
	url    string
	name   string // that its server should have, or "" if any will do
	prefix string // of its subjects
	life   context.Context
	end    context.CancelFunc
	// spare is how far past a lane's hand the server comes. The further, the less often
	// it is dialled, or ten thousand workers without mail would each keep dialling all.
	spare int

	state     state
	conn      *nats.Conn // while up or silent
	socket    *socket    // under conn
	listeners map[*listener][]*nats.Subscription

	// The socket's count of reads, at the last letter and the last roll call.
	readsAtLetter, readsAtRollCall uint32

	unanswered int // letters sent since the server last said anything
	debt       health.Debt
	probing    bool
	unsure     tray // letters sent while probing, to repeat if the probe fails
}

func open(p *Post, s *server, spare int) *line {
	l := &line{
		post: p, url: s.url, name: s.name, prefix: p.cfg.prefix() + "." + s.tag + ".", spare: spare,
		listeners: map[*listener][]*nats.Subscription{},
	}
	l.life, l.end = context.WithCancel(p.life)
	p.tasks.Go(func() { l.run(spare) })
	return l
}

func (l *line) run(spare int) {
	p := l.post
	// In an overload every handshake is late, and each has one more server dialled.
	overdue := time.AfterFunc(time.Duration(1+spare)*patience, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if l.state == opening {
			l.become(down)
		}
	})
	defer overdue.Stop()

	complaints := rate.Sometimes{Interval: time.Minute}
	for wait := minRedial; l.life.Err() == nil; wait = min(2*wait, maxRedial) {
		err := l.serve(func() { overdue.Stop(); wait = minRedial })
		if err != nil && !away(err) {
			complaints.Do(func() { slog.Warn("mailbox server refuses the connection", "subjects", l.prefix+">", "err", err) })
			wait = maxRedial
		}
		p.mu.Lock()
		l.conn, l.socket, l.probing = nil, nil, false
		l.become(down)
		pause := time.Duration(1+l.spare) * wait
		p.mu.Unlock()
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-l.life.Done():
		}
	}
}

// away reports whether err means a server that is not there, which is routine,
// rather than one that will not have us.
func away(err error) bool {
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, nats.ErrNoServers) || errors.Is(err, io.EOF) || errors.Is(err, context.Canceled)
}

// serve connects, and returns when the connection has ended.
func (l *line) serve(connected func()) error {
	p := l.post
	ctx, hangUp := context.WithCancelCause(l.life)
	defer hangUp(nil)
	d := &dialer{ctx: ctx, link: p.cfg.Security, judge: l.judge}
	conn, err := nats.Connect(l.url, slices.Concat(p.credentials, []nats.Option{
		nats.SetCustomDialer(d), nats.SkipHostLookup(), nats.Timeout(p.cfg.Security.Patience(giveUpAfter)),
		nats.NoReconnect(), nats.IgnoreDiscoveredServers(),
		nats.FlusherTimeout(0),       // a socket's writes never wait
		nats.SkipSubjectValidation(), // see validName
		nats.ClosedHandler(func(*nats.Conn) { hangUp(nil) }),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) {
			// A server that refuses a subscription forgets it, and keeps the connection. Only a new one asks again.
			if !errors.Is(err, nats.ErrSlowConsumer) {
				hangUp(err)
				return
			}
			slog.Warn("mail is being dropped", "subjects", l.prefix+">", "err", err)
		}),
	})...)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := l.judge(conn.ConnectedServerName()); err != nil {
		return err
	}
	lan.GiveUpAfter(d.socket.tcp, 0)
	if p.cfg.User != "" || p.cfg.Credentials != "" { // an account's own limit is announced just after the login
		if err := conn.FlushTimeout(giveUpAfter); err != nil {
			return err
		}
	}
	// Such a server would pass every probe, and drop the large letters for ever.
	if limit := conn.MaxPayload(); limit < mailbox.MaxLetter {
		return fmt.Errorf("its max_payload is %d, and must be at least %d", limit, mailbox.MaxLetter)
	}
	connected()
	p.reached.Store(true)

	p.mu.Lock()
	l.conn, l.socket, l.unanswered = conn, d.socket, 0
	l.readsAtLetter, l.readsAtRollCall = 0, 0
	l.debt.Pay()
	// Subscriptions go first, so that they are in place for any answer.
	for who := range l.listeners {
		l.subscribe(who)
	}
	l.become(up)
	p.mu.Unlock()

	<-ctx.Done()
	return context.Cause(ctx)
}

// judge refuses a server by its name. Any of the cluster's would carry these subjects, but the others who use them are at the right one.
func (l *line) judge(name string) error {
	if l.name != "" && strings.HasPrefix(name, mailbox.ServerPrefix) && name != l.name {
		return fmt.Errorf("%s leads to another machine's server, %.80s", l.url, name)
	}
	return nil
}

// become changes the state, and so the way that letters take.
func (l *line) become(s state) {
	p, changed, unsure := l.post, s != l.state, l.unsure.take()
	l.state = s
	if p.life.Err() != nil {
		return
	}
	if changed {
		for _, ln := range p.lanes {
			p.fit(ln)
			ln.noteLines(p.now())
			p.planRedirect(ln)
		}
	}
	p.reroute(unsure...)
}

func (l *line) subscribe(who *listener) {
	l.listeners[who] = nil
	if l.conn == nil {
		return
	}
	hear := func(prefix string, handle nats.MsgHandler) {
		subject := prefix + who.at.Name + laneSuffix(who.at.Lane)
		// This fails only if the connection has ended, and the next one subscribes again.
		if sub, err := l.conn.QueueSubscribe(subject, who.queue, checked(subject, handle)); err == nil {
			sub.SetPendingLimits(-1, maxUnread)
			l.listeners[who] = append(l.listeners[who], sub)
		}
	}
	hear(l.prefix, who.handle)
	switch cfg := l.post.cfg; {
	case cfg.Guest || !validName(who.at.Name): // a redirect only says where to listen as well
		hear(l.guestsPrefix(), who.handle)
	case cfg.HearsGuest != nil:
		hear(l.guestsPrefix(), func(m *nats.Msg) {
			if cfg.HearsGuest(who.at.Name, m.Data) {
				who.handle(m)
			}
		})
	}
}

func (l *line) guestsPrefix() string { return l.prefix + mailbox.Guests + "." }

func (l *line) unsubscribe(who *listener) {
	for _, sub := range l.listeners[who] {
		sub.Unsubscribe()
	}
	delete(l.listeners, who)
}

func (l *line) publish(c parcel, ln *lane, m mark, now time.Duration) {
	if l.socket.heard(&l.readsAtLetter) {
		l.unanswered = 0
		l.debt.Pay()
	}
	l.unanswered++
	l.debt.Ask(now)
	quiet := l.debt.Owed(now)
	if quiet > doubtAnyAfter || quiet > doubtAfter && l.unanswered >= doubtLetters {
		l.doubt()
	}
	if l.socket.full() {
		return
	}
	prefix := l.prefix
	if l.post.cfg.Guest {
		prefix = l.guestsPrefix()
	}
	subject := prefix + c.to.Name + ln.suffix
	err := l.conn.PublishRequest(subject, postmark(subject, m, c.letter), c.letter)
	switch {
	case errors.Is(err, nats.ErrConnectionClosed):
		l.unsure.keep(c, now)
	case l.probing && l.state == up && !c.copied:
		c.copied = true
		l.unsure.keep(c, now)
	}
}

// callRoll has each line probed that has been quiet since the last time.
func (p *Post) callRoll(now time.Duration) {
	p.rollCalled = now
	for _, s := range p.servers {
		if l := s.line; s.isUp() && !l.socket.heard(&l.readsAtRollCall) {
			l.doubt()
		}
	}
}

// doubt has the line probed, if it is connected and not being probed already.
func (l *line) doubt() {
	conn := l.conn
	if conn != nil && !l.probing {
		l.probing = true
		tcp := l.socket.tcp
		l.post.tasks.Go(func() { l.probe(conn, tcp) })
	}
}

// probe finds out whether the server is there. A late one keeps its connection
// for a while: if the machine is merely busy, dialling again makes that worse.
func (l *line) probe(conn *nats.Conn, tcp net.Conn) {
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
		// A kernel that is silent ends the connection. One that answers may be a proxy's, but hardly for several servers at once.
		lan.GiveUpAfter(tcp, giveUpAfter)
		defer lan.GiveUpAfter(tcp, 0)
		err = conn.FlushTimeout(giveUpAfter)
		for waited := giveUpAfter; errors.Is(err, nats.ErrTimeout) && waited < longestSilence && p.hasSeveralLate(); waited += giveUpAfter {
			err = conn.FlushTimeout(giveUpAfter)
		}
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

// hasSeveralLate reports whether more than one server is late with the answer to a probe.
func (p *Post) hasSeveralLate() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	late := 0
	for _, s := range p.servers {
		if s.state() == silent {
			late++
		}
	}
	return late > 1
}
