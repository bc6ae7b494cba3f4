package mailserver

import (
	"net"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/rawio"
)

const (
	// roundEvery is how long a busy server lets letters gather. A booking waits for half of it four times. Reading them comes on top. See journal/decisions/the-wire.md.
	roundEvery = 200 * time.Microsecond
	// A server is busy from so many writes in that time. With fewer, hardly two are for one listener.
	busyWrites = 3
	// maxGathered bounds what waits for a round on one connection. Any more is written at once.
	maxGathered = 64 << 10
)

// rounds writes to the listeners. NATS would write each letter as soon as it has read it, and a write
// costs more than all else that is done for a letter. Here, all that one look at the senders has
// brought for a listener shares a write.
type rounds struct {
	wake  chan struct{}
	done  chan struct{}
	taken []*outlet // for this round

	mu     sync.Mutex
	due    []*outlet
	writes int
}

func startRounds() (r *rounds, stop func()) {
	r = &rounds{wake: make(chan struct{}, 1), done: make(chan struct{})}
	go r.run()
	return r, sync.OnceFunc(func() { close(r.done) })
}

func (r *rounds) run() {
	pacer := rawio.NewPacer(roundEvery)
	defer pacer.Close()
	for {
		select {
		case <-r.wake:
		case <-r.done:
			return
		}
		pacer.Settle()
		began := time.Now()
		pacer.Rest(began, r.deliver()/busyWrites)
	}
}

// deliver makes one round. It returns the writes so far, less a remainder under busyWrites that counts the next time.
func (r *rounds) deliver() (writes int) {
	r.mu.Lock()
	r.taken, r.due = r.due, r.taken[:0]
	for _, o := range r.taken {
		o.due = false
	}
	writes = r.writes - r.writes%busyWrites
	r.writes -= writes
	r.mu.Unlock()
	for _, o := range r.taken {
		o.flush()
	}
	clear(r.taken)
	return writes
}

func (r *rounds) add(o *outlet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.writes++; o.due {
		return
	}
	o.due, r.due = true, append(r.due, o)
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// An outlet is a connection whose writes wait for the next round. To NATS it is a socket with a
// little more room: once a listener has stopped reading, Write waits, until its deadline.
type outlet struct {
	net.Conn // a [rawio.TryWriter]
	rounds   *rounds
	due      bool // under the lock of rounds

	mu       sync.Mutex
	gathered *[]byte       // nil if there is nothing
	drained  chan struct{} // closed when what the socket had no room for is out; nil if there is no such thing
	err      error
	deadline time.Time // of writes
}

// buffers are shared, so that idle connections have none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// SetWriteDeadline only takes note, since NATS sets one and clears it for every write.
func (o *outlet) SetWriteDeadline(t time.Time) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.deadline = t
	return nil
}

func (o *outlet) Write(p []byte) (int, error) {
	o.mu.Lock()
	for o.drained != nil {
		o.awaitRoom()
	}
	if o.err != nil {
		defer o.mu.Unlock()
		return 0, o.err
	}
	if o.gathered == nil {
		o.gathered = buffers.Get().(*[]byte)
	}
	*o.gathered = append(*o.gathered, p...)
	full := len(*o.gathered) >= maxGathered
	o.mu.Unlock()
	if full {
		o.flush()
	} else {
		o.rounds.add(o)
	}
	return len(p), nil
}

func (o *outlet) awaitRoom() {
	o.Conn.SetWriteDeadline(o.deadline)
	drained := o.drained
	o.mu.Unlock()
	<-drained
	o.mu.Lock()
}

// flush never waits. What the socket has no room for is left to a goroutine.
func (o *outlet) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	b := o.gathered
	if b == nil {
		return
	}
	o.gathered = nil
	if rest := (*b)[o.Conn.(rawio.TryWriter).TryWrite(*b):]; len(rest) > 0 {
		o.drained = make(chan struct{})
		go o.drain(rest)
		return
	}
	*b = (*b)[:0]
	buffers.Put(b)
}

func (o *outlet) drain(rest []byte) {
	_, err := o.Conn.Write(rest)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.Conn.SetWriteDeadline(time.Time{})
	close(o.drained)
	o.drained, o.err = nil, err
}

// Close first sends what it can, which may say why.
func (o *outlet) Close() error {
	o.flush()
	return o.Conn.Close()
}
