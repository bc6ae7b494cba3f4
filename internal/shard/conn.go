package shard

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

const (
	// patience is how long a peer may take over its hello, or stay silent in the
	// middle of a call, or leave answers unread. A paused worker does the last
	// two, and must not sit on the budget.
	patience = 5 * time.Second
	// quantum is the most that is read from or written to one socket in a tick.
	quantum = 256 << 10
	// maxUnsent is how far a peer may fall behind in reading its answers.
	maxUnsent = 32 << 20
	// The loop keeps maxBuffers write buffers for reuse, of up to maxKept bytes each.
	maxBuffers, maxKept = 32, 256 << 10
	// It keeps the memory of maxRooms frames too.
	maxRooms = 64
)

// A socket never blocks: when it can move nothing, it returns 0 and no error.
type socket interface {
	id() int
	read([]byte) (int, error)
	write([]byte) (int, error)
	close()
}

// A conn is one caller's connection, after its hello.
type conn struct {
	socket
	closed bool
	guest  bool // a library client's
	clock  callersClock
	frames *recentFrames // nil until it has sent one

	session *session // nil until it has named one
	last    uint32   // the session's last call, as this connection knows it

	// The message being read: its header, then the part of its body that is wanted,
	// then the part that is not.
	header  []byte
	body    []byte
	skip    int
	call    *call // nil if the call is being shed
	heardAt time.Duration

	pages   pageLine
	unsent  []byte  // held against the budget
	cut     bool    // unsent is the end of a buffer that may be far larger
	large   *[]byte // that buffer, if makeRoom has given it
	movedAt time.Duration
}

func (l *loop) adopt(s socket) *conn {
	c := &conn{socket: s, header: make([]byte, 0, wire.Header), pages: pageLine{guess: firstGuess}}
	l.conns[s.id()] = c
	l.meter.connections.Add(1)
	return c
}

// close stops reading and answering. Calls that were read in full still land.
func (l *loop) close(c *conn) {
	if c.closed {
		return
	}
	delete(l.conns, c.id())
	l.meter.connections.Add(-1)
	l.budget.give(len(c.unsent))
	if c.call != nil {
		l.release(c.call)
	}
	l.sessions.leave(c.session)
	c.close()
	*c = conn{closed: true, pages: c.pages}
}

func (l *loop) closeStalled(now time.Duration) {
	for _, c := range l.conns {
		if c.call != nil && now-c.heardAt > patience || len(c.unsent) > 0 && now-c.movedAt > patience {
			l.close(c)
		}
	}
}

func (l *loop) receive(c *conn, scratch []byte) {
	n, err := c.read(scratch)
	l.meter.bytesIn.Add(uint64(n))
	for data := scratch[:n]; len(data) > 0 && err == nil && !c.closed; {
		data, err = l.consume(c, data)
	}
	if err != nil {
		l.close(c)
	} else if n > 0 && c.call != nil {
		c.heardAt = l.now()
	}
}

// consume takes bytes up to the end of a message at most, and returns the rest.
func (l *loop) consume(c *conn, data []byte) (rest []byte, err error) {
	if c.skip > 0 && c.body == nil {
		n := min(c.skip, len(data))
		c.skip -= n
		return data[n:], nil
	}
	if c.body == nil {
		if c.header, data = fill(c.header, data); len(c.header) < cap(c.header) {
			return nil, nil
		}
		size, err := wire.Size(c.header, wire.MaxCall)
		if err != nil {
			return nil, err
		}
		wanted := size
		if c.call = l.admit(c, size); c.call == nil {
			wanted = min(size, binary.MaxVarintLen64) // enough for its number
		}
		if c.header = c.header[:0]; c.call != nil && size <= len(data) && wire.OpOf(data[:size]) == wire.WriteFrames {
			return data[size:], l.takeCall(c, data[:size], true)
		}
		c.body, c.skip = make([]byte, 0, wanted), size-wanted
	}
	if c.body, data = fill(c.body, data); len(c.body) < cap(c.body) {
		return nil, nil
	}
	body := c.body
	if c.body = nil; c.call == nil {
		l.meter.shed.Add(1)
		l.answer(c, &wire.Answer{Number: wire.NumberOf(body), Err: errBusy})
		return data, nil
	}
	return data, l.takeCall(c, body, false)
}

// takeCall takes the whole body of the call that is being read. Only that of a call of frames may be
// lent. Most of those are copies, whose bytes need not be kept.
func (l *loop) takeCall(c *conn, body []byte, lent bool) error {
	call := c.call
	if err := call.request.Parse(body); err != nil {
		return err
	}
	//guard:library-client-only-reads-the-list false
	if c.guest && !isForGuests(&call.request) {
		return errors.New("a guest may only read the list of routes")
	}
	if call.request.Op == wire.Resume {
		l.resume(call)
		return nil
	}
	if err := c.follow(wire.MarkOf(body)); err != nil {
		return err
	}
	c.call, call.session = nil, c.session.use()
	if call.request.Op == wire.Time {
		l.tellTime(call)
		return nil
	}
	call.keepFrames(lent)
	l.arrive(call)
	return nil
}

// isForGuests reports whether a call only reads the shard's copy of the catalog.
func isForGuests(call *wire.Call) bool {
	return call.Op == wire.Read && call.Query.Partition == store.Public
}

// resume puts a connection in a session, and tells its caller where that has come to.
func (l *loop) resume(call *call) {
	c, was := call.conn, call.conn.session
	c.call, c.session = nil, l.sessions.join(call.request.Session)
	l.sessions.leave(was)
	if !call.request.Opens { // or else its calls may be older than those of another connection
		c.last = c.session.last
	}
	l.answer(c, &wire.Answer{Number: call.request.Number, Mark: c.last})
	l.release(call)
}

// tellTime answers at once, since that says nothing of the store.
func (l *loop) tellTime(call *call) {
	l.answer(call.conn, &wire.Answer{Number: call.request.Number, Time: store.Time{Wall: time.Now().UnixMilli(), Machine: l.machine}})
	l.release(call)
}

// fill moves bytes from src to dst until dst is full.
func fill(dst, src []byte) (filled, rest []byte) {
	n := min(cap(dst)-len(dst), len(src))
	return append(dst, src[:n]...), src[n:]
}

// answer queues an answer for the next flush.
func (l *loop) answer(c *conn, a *wire.Answer) {
	before := len(c.unsent)
	if before > maxUnsent {
		l.close(c)
	}
	if c.closed {
		return
	}
	if before == 0 {
		l.unsent, c.movedAt = append(l.unsent, c), l.now()
		c.unsent = l.takeBuffer()
	}
	if l.disk != nil {
		a.Room = l.disk.Room()
	}
	c.makeRoom(a.Page)
	c.unsent = a.Append(c.unsent)
	l.budget.force(len(c.unsent) - before)
}

// flush writes to each connection what its socket will take.
func (l *loop) flush() {
	l.unsent = slices.DeleteFunc(l.unsent, func(c *conn) (done bool) {
		if c.closed {
			return true
		}
		n, err := c.write(c.unsent[:min(len(c.unsent), quantum)])
		if err != nil {
			l.close(c)
			return true
		}
		l.budget.give(n)
		l.meter.bytesOut.Add(uint64(n))
		switch {
		case n == len(c.unsent):
			l.keepBuffer(c)
		case n > 0:
			c.unsent, c.cut, c.movedAt = c.unsent[n:], true, l.now()
		}
		return len(c.unsent) == 0
	})
}

// takeBuffer returns an empty write buffer. Connections share them, since there may be
// thousands, and few have an answer in any one tick.
func (l *loop) takeBuffer() (buffer []byte) {
	if last := len(l.buffers) - 1; last >= 0 {
		buffer, l.buffers = l.buffers[last], l.buffers[:last]
	}
	return buffer
}

// keepBuffer takes back a connection's buffer, all of which has been written.
func (l *loop) keepBuffer(c *conn) {
	if !c.cut && cap(c.unsent) <= maxKept && len(l.buffers) < maxBuffers {
		l.buffers = append(l.buffers, c.unsent[:0])
	}
	if c.large != nil {
		largeBuffers.Put(c.large)
	}
	c.unsent, c.cut, c.large = nil, false, nil
}
