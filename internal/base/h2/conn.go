// Package h2 is HTTP/2 for many small exchanges: whole requests in, and answers
// out, by callback. An answer is whole too, unless it is sent in pieces (pieces.go).
//
// A connection has two goroutines however many streams it carries. One read
// brings every request that has arrived, and one write takes every answer that
// is ready. net/http spends a goroutine and several hand-overs on each stream
// (journal/decisions/gateway.md).
//
// conn.go, receive.go and send.go are what both ends share. Frames and header
// compression are golang.org/x/net's, but for the plainest frames and for decoding (decoder.go).
package h2

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// What the protocol starts with. This end never uses larger frames or tables.
	firstWindow = 1<<16 - 1
	maxFrame    = 16 << 10
	tableSize   = 4096

	// window is what the peer may send. Limits bound what is kept of it, so flow
	// control need not, and no message that is allowed uses up a stream's.
	window    = 1 << 30
	maxWindow = 1<<31 - 1

	// Time is counted in ticks of one timer, so a stream needs none of its own.
	ticksPerTimeout = 8

	keptBuffer = 2 << 10 // the largest that a spare stream keeps
)

// Why a message is incomplete.
var (
	ErrHeaderTooLarge = errors.New("h2: the headers are too large")
	ErrBodyTooLarge   = errors.New("h2: the body is too large")
)

var errTimeout = errors.New("h2: the peer is too slow")

// A Field is a header. One whose value seldom repeats should be Sensitive, which
// keeps it from pushing the others out of the peer's table.
type Field = hpack.HeaderField

// Limits bound what a peer can make this end keep.
type Limits struct {
	Header  int           // bytes of one message's headers
	Body    int           // bytes of its body
	Timeout time.Duration // for the peer to do its part of an exchange

	// Larger, if set, returns the limit on a body that has passed Body. It is called with the connection locked.
	Larger func(*Stream) int
}

// An end is what differs between a server and a client. Its methods are called
// with the connection locked.
type end interface {
	// open returns the stream for headers that belong to none, or nil to drop them. It may unlock.
	open(id uint32) (*Stream, error)
	// recall opens a stream again if it is shelved.
	recall(id uint32)
	// drops reports whether some bytes of a body are of no use, and have been dealt with.
	drops(id uint32, bytes int, ends bool) bool
	// head takes a stream's first headers, and reports whether they are well formed.
	head(s *Stream) bool
	// whole takes a stream on which the peer has said everything. It may unlock.
	whole(s *Stream)
	// lost takes a stream that has ended early. It may unlock.
	lost(s *Stream, err error)
	// sent takes a stream on which this end has said everything.
	sent(s *Stream)
	settled(http2.Setting)
	goneAway(last uint32)
	// taken returns the last stream that the peer began.
	taken() uint32
	tick()
	// spend takes the cost of a frame that has been handled. It may unlock, and wait.
	spend(cost int)
}

type conn struct {
	socket net.Conn
	limits Limits
	end    end
	framer *http2.Framer // its reading half is the reader's; its writing half, under mu
	reader reader        // the reader's
	block  block         // under mu
	hold   func(bytes int)

	gathering atomic.Bool // see [Client.Gather]

	mu      sync.Mutex
	streams map[uint32]*Stream // that are open or half closed
	last    uint32             // the highest stream so far
	err     error              // why the connection is ending
	greeted bool               // the peer's first settings have come
	ticks   int
	clock   *time.Timer

	cost     int // of the frame that is being handled; see credit.go
	received int // bytes since the peer's window was last topped up
	held     int // bytes in streams that wait on the peer
	reported int // to hold

	sender
}

// A Stream is one exchange.
type Stream struct {
	Header []Field // the peer's, with the pseudo-headers first
	Body   []byte
	Err    error // ErrHeaderTooLarge or ErrBodyTooLarge, if either is cut short

	Wanted bool // see Server.Wants
	Note   any  // what Wants leaves for Handle

	id       uint32
	open     bool // it is in its connection's streams
	since    int  // the tick at which it began to wait on the peer
	headed   bool // the peer's headers have come
	ended    bool // and all the rest
	cut      bool // or the rest is too long to wait for
	length   int  // of the peer's body as announced, or -1
	received int
	held     int
	window   int    // how much more may be sent
	unsent   []byte // of this end's body

	server   *serverConn
	served   bool // the handler has it
	headOnly bool // its method is HEAD
	gone     func()
	answer   func(status int, body []byte, err error)

	// Of an answer in pieces.
	more    bool          // this end's body goes on after what is unsent
	drained chan struct{} // closed when nothing is unsent
	status  int           // of the answer, at a client
	piece   func([]byte) bool
	heard   func(*Stream)
}

// Get returns the first value of one of the peer's headers.
func (s *Stream) Get(name string) string { return Get(s.Header, name) }

// Get returns the first value of a header, whose name is in lower case.
func Get(header []Field, name string) string {
	for i := range header {
		if header[i].Name == name {
			return header[i].Value
		}
	}
	return ""
}

func (c *conn) init(socket net.Conn, limits Limits, e end) {
	c.socket, c.limits, c.end, c.streams = socket, limits, e, map[uint32]*Stream{}
	c.reader.from = socket
	c.framer = http2.NewFramer(&c.out, &c.reader)
	c.framer.SetMaxReadFrameSize(maxFrame)
	c.framer.SetReuseFrames()
	c.block.init(limits.Header)
	c.sender.init(&c.mu)
}

// start greets the peer.
func (c *conn) start(settings ...http2.Setting) {
	c.mu.Lock()
	defer c.unlock()
	c.framer.WriteSettings(append(settings, http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})...)
	c.framer.WriteWindowUpdate(0, window-firstWindow)
	c.clock = time.AfterFunc(c.limits.Timeout/ticksPerTimeout, c.tick)
	go c.write()
}

// unlock wakes the writer if it has work, and owns up to the memory held.
func (c *conn) unlock() {
	if len(c.out) > 0 && !c.gathering.Load() {
		c.work.Signal()
	}
	c.report()
	c.mu.Unlock()
}

// report owns up to the memory held.
func (c *conn) report() {
	const grain = 16 << 10
	held := (c.held + cap(c.block.pending) + len(c.out) + c.writing) / grain * grain
	if c.err != nil {
		held = 0
	}
	if held != c.reported && c.hold != nil {
		c.reported = held
		c.hold(held)
	}
}

func (c *conn) tick() {
	c.mu.Lock()
	defer c.unlock()
	c.ticks++
	if c.writing > 0 && c.late(c.writingSince) || !c.greeted && c.late(0) || c.block.open && c.late(c.block.since) {
		c.fail(errTimeout)
	}
	if c.err == nil {
		c.end.tick()
		c.clock.Reset(c.limits.Timeout / ticksPerTimeout)
	}
}

func (c *conn) late(since int) bool { return c.ticks-since > ticksPerTimeout }

// fail ends the connection: the writer sends what is queued, if the peer takes
// it promptly, and closes the socket, which stops the reader.
func (c *conn) fail(err error) {
	if c.err == nil {
		c.err = err
		c.socket.SetWriteDeadline(time.Now().Add(c.limits.Timeout / ticksPerTimeout))
		c.work.Signal()
		c.room.Signal()
	}
}

// stream returns the one that a frame is for, if that is open.
func (c *conn) stream(id uint32) *Stream {
	if c.unused(id) {
		return nil
	}
	c.end.recall(id)
	return c.streams[id]
}

func (c *conn) add(id uint32) *Stream {
	s := spareStreams.Get().(*Stream)
	s.id, s.since, s.window, s.length, s.open = id, c.ticks, c.streamWindow, -1, true
	c.streams[id], c.last = s, max(c.last, id)
	return s
}

// remove closes a stream. The caller may go on using what the peer sent.
func (c *conn) remove(s *Stream) {
	delete(c.streams, s.id)
	s.open = false
	c.unblock(s)
	c.charge(s, 0)
}

// spareStreams are shared, so that idle connections have none.
var spareStreams = sync.Pool{New: func() any { return new(Stream) }}

// recycle keeps a closed stream for its buffers.
func (c *conn) recycle(s *Stream) {
	if cap(s.Body) <= keptBuffer && cap(s.Header) <= 16 {
		clear(s.Header)
		*s = Stream{Header: s.Header[:0], Body: s.Body[:0]}
		spareStreams.Put(s)
	}
}

// charge sets how much s holds until the peer acts.
func (c *conn) charge(s *Stream, bytes int) {
	c.held += bytes - s.held
	s.held = bytes
}

// reset ends a stream, if it is open, and tells the peer.
func (c *conn) reset(id uint32, code http2.ErrCode) {
	c.framer.WriteRSTStream(id, code)
	c.lose(id, http2.StreamError{StreamID: id, Code: code})
}

func (c *conn) lose(id uint32, err error) {
	if s := c.stream(id); s != nil {
		c.remove(s)
		c.end.lost(s, err)
	}
}
