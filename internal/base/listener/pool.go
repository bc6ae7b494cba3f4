package listener

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Pool is the connections of one port. It is safe for concurrent use.
//
// It wraps no connection, so that a server can still tell a plain socket or a TLS
// one for what it is, and reads and writes cost nothing more.
type Pool struct {
	limits Limits

	mu        sync.Mutex
	strangers Queue[*Ticket]
	expelled  uint64 // of them

	hellos      Queue[*Ticket] // those of them whose handshakes wait
	hellosSince time.Time      // when there last were none
	inRounds    bool
	accepted    atomic.Uint64

	trusted                     *evictor
	strangerBytes, trustedBytes *evictor
	turns                       <-chan time.Time // of those that are throttled

	complaints rate.Sometimes
}

// NewPool returns an empty pool.
func NewPool(limits Limits) *Pool {
	return &Pool{
		limits:        limits,
		trusted:       newEvictor(limits.Trusted),
		strangerBytes: newEvictor(strangerBytes),
		trustedBytes:  newEvictor(limits.Bytes),
		turns:         time.Tick(throttleEvery),
		complaints:    rate.Sometimes{Interval: time.Second},
	}
}

// Accept returns l's next connection, admitted. It fails only once l is closed.
func (p *Pool) Accept(l net.Listener) (net.Conn, *Ticket, error) {
	const pause = 20 * time.Millisecond
	if p.accepted.Add(1)%acceptsPerRound == 0 {
		makeWay()
	}
	for {
		c, err := l.Accept()
		switch {
		case err == nil:
			return c, p.Admit(c), nil
		case errors.Is(err, net.ErrClosed):
			return nil, nil, err
		}
		// The process is most likely out of descriptors, which passes.
		p.complaints.Do(func() { slog.Warn("cannot accept a connection", "err", err) })
		time.Sleep(pause)
	}
}

// Admit takes in a new connection as a stranger, and hangs up on another if the
// port is full. It may wait a moment, and is called from the goroutine that
// accepts. The caller must see that the ticket's Leave is called.
func (p *Pool) Admit(c net.Conn) *Ticket {
	for p.fullOfABurst() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(p.untilRoom())

	t := &Ticket{pool: p, socket: c, source: sourceOf(c), arrived: time.Now(), gone: make(chan struct{})}
	if secure, ok := c.(*tls.Conn); ok {
		t.socket = secure.NetConn() // a polite goodbye could block
	}
	for _, g := range []*guest{&t.place, &t.strangerBytes, &t.trustedBytes} {
		g.socket = t
	}
	t.deadline = time.AfterFunc(AuthTimeout, func() { t.Close() })

	p.mu.Lock()
	var surplus *Ticket
	if p.strangers.Len() >= p.limits.Strangers {
		surplus = p.strangers.First()
		p.strangers.Remove(surplus)
		p.expelled++
	}
	p.strangers.Push(t, t.source)
	p.mu.Unlock()
	if surplus != nil {
		surplus.Close()
	}
	return t
}

// fullOfABurst reports whether a newcomer would put out a stranger that only waits for its handshake, and will soon have it.
func (p *Pool) fullOfABurst() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.strangers.Len() >= p.limits.Strangers && p.burstLeft() > 0
}

// untilRoom returns how long it is until a stranger could be put out, having had
// the time that it takes to accept as many as its address has. A longer wait would hold
// up every newcomer in the kernel's queue.
func (p *Pool) untilRoom() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.strangers.Len() < p.limits.Strangers {
		return 0
	}
	grace := time.Duration(p.strangers.Most()) * acceptEvery
	return grace - time.Since(p.strangers.First().arrived)
}

func sourceOf(c net.Conn) netip.Addr {
	tcp, _ := c.RemoteAddr().(*net.TCPAddr)
	return tcp.AddrPort().Addr() // the zero address, if it is not TCP
}

// Expelled returns how many connections have been closed to make room.
func (p *Pool) Expelled() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.expelled + p.trusted.expulsions() + p.strangerBytes.expulsions() + p.trustedBytes.expulsions()
}

// Close hangs up on everyone.
func (p *Pool) Close() {
	p.mu.Lock()
	for p.strangers.Len() > 0 {
		t := p.strangers.First()
		p.strangers.Remove(t)
		t.Close()
	}
	p.mu.Unlock()
	p.trusted.empty()
}

// A Ticket is one connection's standing in its pool.
type Ticket struct {
	pool     *Pool
	socket   io.Closer
	source   netip.Addr
	arrived  time.Time
	turn     chan struct{} // closed when its handshake may go on
	deadline *time.Timer   // for it to be trusted
	trusted  atomic.Bool
	reads    atomic.Int64 // before it was trusted

	place, strangerBytes, trustedBytes guest

	gone chan struct{} // closed once the connection has been hung up on, or has left
	once sync.Once
}

// Trust notes that the connection has shown the token, again or for the first
// time. When there are too many, the one that did so longest ago is put out.
// It must not be called at the same time as Hold or Leave.
func (t *Ticket) Trust() {
	p := t.pool
	if t.trusted.Load() {
		p.trusted.renew(&t.place)
		return
	}
	t.trusted.Store(true)
	t.ceaseToBeStranger()
	p.trusted.resize(&t.place, 1)
}

// Trusted reports whether Trust has been called.
func (t *Ticket) Trusted() bool { return t.trusted.Load() }

// Hold says how many bytes now wait on the client, to be sent or to be read.
// When its kind holds too many, those that have held some longest are put out.
func (t *Ticket) Hold(bytes int) {
	if t.trusted.Load() {
		t.pool.trustedBytes.resize(&t.trustedBytes, bytes)
	} else {
		t.pool.strangerBytes.resize(&t.strangerBytes, bytes)
	}
}

// Throttle makes a connection that is wasting the server's time wait for its
// turn. All share one rate, so more connections buy no more work.
// It fails if the connection is hung up on first.
func (t *Ticket) Throttle() error {
	select {
	case <-t.pool.turns:
		return nil
	case <-t.gone:
		return net.ErrClosed
	}
}

// BeforeRead throttles a connection that has been read more often than it takes to show
// a token, and has not. That bounds what it can cost by dripping or by pouring, whatever
// the parser.
func (t *Ticket) BeforeRead() error {
	if t.trusted.Load() {
		return nil
	}
	reads := t.reads.Add(1)
	if reads <= freeReads {
		return nil
	}
	return t.Throttle()
}

// Leave gives up all that the connection has in the pool. It is called when the
// connection is closed, or passes into other care.
func (t *Ticket) Leave() {
	t.ceaseToBeStranger()
	t.pool.trusted.leave(&t.place)
	t.pool.trustedBytes.leave(&t.trustedBytes)
	t.once.Do(func() { close(t.gone) })
}

// Close hangs up on the connection. Its server then finds out, and calls Leave.
func (t *Ticket) Close() error {
	t.once.Do(func() { close(t.gone) })
	return t.socket.Close()
}

func (t *Ticket) ceaseToBeStranger() {
	p := t.pool
	t.deadline.Stop()
	p.strangerBytes.leave(&t.strangerBytes)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.strangers.Remove(t)
	p.hellos.Remove(t)
}
