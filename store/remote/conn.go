package remote

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

const (
	// linger is how long a connection with no call is kept.
	linger = time.Minute
	// sweep is the least time between two searches for overdue calls.
	sweep = 10 * time.Millisecond
	// quick is how soon a shard must answer, for its calls to need no store.Grace.
	quick      = store.Timeout / 2
	readBuffer = 16 << 10
	// maxKept is the largest write buffer that is kept for reuse, unless it was needed within largeKept. A multi-call fits.
	maxKept   = 128 << 10
	largeKept = time.Second
)

// A conn is one connection to a shard. Once it has failed it is never used
// again, so an answer cannot be matched to a call of another connection.
type conn struct {
	client  *Client
	shard   int
	address string
	dialAt  time.Time
	pause   time.Duration // from then until the next may be dialled
	wake    chan struct{} // there is something to write; closed on failure
	boot    atomic.Uint64 // the shard's, once an answer has shown it

	mu      sync.Mutex
	socket  net.Conn // nil until connected
	failed  bool
	unsent  []byte
	number  uint64 // of the latest call
	pending map[uint64]pending
	heard   time.Time     // when the shard last answered
	held    time.Time     // when it last said that it holds an answer
	paged   time.Time     // when it last answered a bulky read
	grace   time.Duration // for its calls: none after a quick answer, so that a link which dies is given up no later
	timer   *time.Timer   // for the oldest pending call, or else for linger

	carriers *[wire.RecentFrames]carrier // nil until it has sent a frame

	session *session // nil until it or an earlier one has carried a bid
	opening []byte   // if not nil, this alone is sent until the shard has said where the session is
}

type pending struct {
	sent  time.Time
	held  time.Duration // from then until the shard last said that it holds the answer
	done  callback
	place int // in the session
	bulky bool
}

// A carrier is the call that last had a frame's body.
type carrier struct{ frame, call uint64 }

// resumeNumber is that of the call which names the session.
const resumeNumber = math.MaxUint64

func newConn(client *Client, shard int, address string, dialAt time.Time, s *session) *conn {
	cfg := client.cfg
	hello := wire.Hello{Token: cfg.Security.Token, Cluster: cfg.Cluster, Instance: cfg.Instance, Shard: shard}
	c := &conn{
		client:  client,
		shard:   shard,
		address: address,
		dialAt:  dialAt,
		wake:    make(chan struct{}, 1),
		unsent:  hello.Append(nil),
		pending: map[uint64]pending{},
		grace:   store.Grace,
	}
	if s != nil {
		c.enter(s, false)
		c.opening, c.unsent = c.unsent, nil
	}
	return c
}

func (c *conn) enter(s *session, opens bool) {
	resume := wire.Call{Number: resumeNumber, Op: wire.Resume, Session: s.id, Opens: opens}
	c.session, c.unsent = s, resume.Append(c.unsent)
}

// resumed takes the mark of the session's last call, and lets the calls go that have waited for it.
func (c *conn) resumed(mark uint32) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.failed || c.opening == nil:
	case !c.session.remembers(mark):
		c.client.halt()
		return errForgotten
	default:
		c.opening = nil
		c.ring()
	}
	return nil
}

func (c *conn) ring() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// send queues a call, unless the connection has failed.
func (c *conn) send(call *wire.Call, done callback) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failed {
		return false
	}
	if c.timer == nil {
		c.timer = time.AfterFunc(store.Timeout, c.expire)
	} else if len(c.pending) == 0 {
		c.timer.Reset(store.Timeout)
	}
	c.number++
	now := time.Now()
	call.Number, call.Clock, call.Critical = c.number, now.UnixMilli(), call.HasCriticalPart()
	if call.Op == wire.Claim && c.session == nil {
		c.enter(&session{id: chance.Source{}.Uint64()}, true)
	}
	c.leaveOutBodies(call)
	p := pending{sent: now, done: done, bulky: call.Op == wire.Read && call.Query.IsBulky()}
	if c.unsent = call.Append(c.unsent); c.session != nil {
		p.place = c.session.note(wire.MarkOf(c.unsent))
	}
	c.pending[c.number] = p
	if c.opening == nil {
		c.ring()
	}
	return true
}

// leaveOutBodies spares both ends the bytes of the frames that the shard still has. The bandwidth
// cap has charged for them all the same, since a cloud store would need them. The caller holds mu.
func (c *conn) leaveOutBodies(call *wire.Call) {
	for i := range call.Frames {
		if c.carriers == nil {
			c.carriers = new([wire.RecentFrames]carrier)
		}
		f := &call.Frames[i]
		last := &c.carriers[f.Number%wire.RecentFrames]
		if _, unanswered := c.pending[last.call]; unanswered && last.frame == f.Number && len(f.Body) <= wire.MaxRecent {
			f.Body = nil
		} else {
			*last = carrier{f.Number, call.Number}
		}
	}
}

// run connects, and then writes whatever was queued during its last write.
func (c *conn) run() {
	socket, err := c.dial()
	if err != nil {
		c.fail(err)
		return
	}
	if c.opening != nil { // only receive changes it
		if _, err := socket.Write(c.opening); err != nil {
			c.fail(err)
		}
	}
	go func() { c.fail(c.receive(socket)) }()
	var out []byte
	var lastLarge time.Time
	for range c.wake {
		c.mu.Lock()
		out, c.unsent = c.unsent, out[:0]
		c.mu.Unlock()
		if len(out) == 0 {
			continue
		}
		if err := write(socket, out); err != nil {
			c.fail(err)
		}
		if len(out) > maxKept && cap(out) <= store.MaxBatch {
			lastLarge = time.Now()
		} else if cap(out) > store.MaxBatch || cap(out) > maxKept && time.Since(lastLarge) > largeKept {
			out = nil
		}
	}
}

// write sets a deadline only if it must wait. What has not left by then has timed out, and would only make later calls late too.
func write(socket net.Conn, b []byte) error {
	if quick, ok := socket.(rawio.TryWriter); ok {
		if b = b[quick.TryWrite(b):]; len(b) == 0 {
			return nil
		}
		defer socket.SetWriteDeadline(time.Time{})
	}
	socket.SetWriteDeadline(time.Now().Add(store.Timeout))
	_, err := socket.Write(b)
	return err
}

func (c *conn) dial() (net.Conn, error) {
	time.Sleep(time.Until(c.dialAt))
	ctx, cancel := context.WithTimeout(context.Background(), c.client.cfg.Security.Patience(store.Timeout))
	defer cancel()
	socket, err := c.client.dial(ctx, c.address)
	if err != nil {
		return nil, err
	}
	lan.Tune(socket)
	if security := c.client.cfg.Security; security.Challenges() {
		if err := challenge(ctx, socket, security, c.shard); err != nil {
			socket.Close()
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failed {
		socket.Close()
		return nil, net.ErrClosed
	}
	c.socket = socket
	return rawio.Conn(socket), nil
}

func (c *conn) receive(socket net.Conn) error {
	r := bufio.NewReaderSize(socket, readBuffer)
	for first := true; ; first = false {
		body, err := wire.ReadBody(r, wire.MaxAnswer)
		if err != nil {
			return err
		}
		if first { // from now on, expire notices a dead link
			lan.Relax(c.socket)
		}
		var a wire.Answer
		if err := a.Parse(body); err != nil {
			return err
		}
		if a.Number == 0 {
			return fmt.Errorf("turned away: %w", a.Err)
		}
		if a.Number == resumeNumber {
			if a.Err == nil {
				a.Err = c.resumed(a.Mark)
			}
			if a.Err != nil {
				return a.Err
			}
			continue
		}
		if a.Held {
			//guard:caller-waits-for-answer-that-is-held skip
			c.extend(a.Number)
			continue
		}
		c.boot.CompareAndSwap(0, uint64(a.Page.Boot))
		if a.Room != c.client.Room(c.shard) {
			c.client.setRoom(c.shard, a.Room)
		}
		done, ok := c.settle(a.Number, a.Err == nil)
		switch {
		case !ok: // it has timed out
		case c.client.throttle.pass(len(body)):
			done.run(a)
		default:
			held := a // so that only an answer that waits is moved to the heap
			c.client.throttle.hold(len(body), func() { done.run(held) })
		}
	}
}

func (c *conn) everAnswered() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.heard.IsZero()
}

// extend gives a call its time again.
func (c *conn) extend(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.heard, c.held, c.grace = now, now, store.Grace
	if p, ok := c.pending[number]; ok {
		p.held = now.Sub(p.sent)
		c.pending[number] = p
	}
}

// settle takes an answered call off the pending ones.
func (c *conn) settle(number uint64, succeeded bool) (done callback, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard = time.Now()
	p, ok := c.pending[number]
	delete(c.pending, number)
	switch {
	case !ok || c.heard.Sub(p.sent) > quick:
		c.grace = store.Grace
	case succeeded && p.done.time == nil: // a slow shard is quick to refuse, and to tell the time
		c.grace = 0
	}
	if succeeded && p.bulky {
		c.paged = c.heard
	}
	if succeeded && c.session != nil {
		c.session.arrived(p.place)
	}
	if ok && len(c.pending) == 0 {
		c.timer.Reset(linger)
	}
	return p.done, ok
}

// expire ends the calls that are overdue. If the shard has answered nothing
// since one of them was sent, it gives up the connection too: after a partition
// heals, a new one works at once, while TCP would still be backing off.
func (c *conn) expire() {
	c.mu.Lock()
	now, next := time.Now(), linger
	var overdue []callback
	var fatal error
	if len(c.pending) == 0 && now.Sub(c.heard) >= linger {
		fatal = errIdle
	}
	for number, p := range c.pending {
		if left := store.Timeout + c.grace + c.excused(p) - now.Sub(p.sent); left > 0 {
			next = min(next, max(left, sweep))
			continue
		}
		delete(c.pending, number)
		overdue = append(overdue, p.done)
		if c.heard.Before(p.sent) && !c.isNew(now) {
			fatal = errSilent
		}
	}
	if fatal != nil {
		c.failLocked(fatal)
	} else if !c.failed {
		c.timer.Reset(next)
	}
	c.mu.Unlock()
	for _, done := range overdue {
		done.fail(c.unknown(errSilent))
	}
}

// excused returns how much of a call's wait does not count. A bulky read waits its turn behind
// the others, and to repeat it would only make that line longer. The caller holds mu.
func (c *conn) excused(p pending) time.Duration {
	wait := p.held
	if p.bulky {
		wait = max(wait, c.paged.Sub(p.sent))
	}
	return min(wait, store.Longest-store.Timeout-store.Grace)
}

// isNew reports whether the shard has yet to answer, and should be given longer than a call is.
func (c *conn) isNew(now time.Time) bool {
	return c.heard.IsZero() && now.Sub(c.dialAt) < c.client.cfg.Security.Patience(0)
}

// fail closes the connection and ends its calls.
func (c *conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(err)
}

func (c *conn) failLocked(err error) {
	if c.failed {
		return
	}
	if c.opening != nil {
		c.session.unsent(int(c.number))
	}
	socket, ended := c.socket, c.pending
	c.failed, c.pending, c.unsent = true, nil, nil
	c.timer.Stop()
	close(c.wake)
	go func() {
		for _, p := range ended {
			p.done.fail(c.unknown(err))
		}
		if socket != nil {
			socket.Close() // last, because TLS may block to say goodbye
		}
	}()
}

func (c *conn) unknown(err error) error {
	return fmt.Errorf("shard %d at %s: %w", c.shard, c.address, err)
}
