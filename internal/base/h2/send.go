package h2

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// Bodies are framed only while less than maxFramed waits to be written, so
	// that a large one holds up the small ones behind it for one write at most.
	maxFramed = 256 << 10
	maxQueued = 4 * maxFramed

	mostIndexed = 16

	// AnswerPart is how much of a long body a peer must take in each Timeout.
	AnswerPart = 64 << 10
)

// A sender is a connection's way out. It is guarded by the connection's lock.
type sender struct {
	out          buffer // frames for the next write
	writing      int    // bytes in the write that is under way
	writingSince int
	work, room   sync.Cond     // out has grown; it has been taken
	closed       chan struct{} // once the socket is

	encoder *hpack.Encoder
	encoded buffer
	indexed []indexed // since the encoder's table last changed

	window       int       // how much more the peer takes, on all streams together
	streamWindow int       // and on a new one
	blocked      []*Stream // with more of a body to send, oldest first
}

// An indexed header is one that the encoder has written as one byte. To find that again takes it two maps.
type indexed struct {
	name, value string
	code        byte
}

type buffer []byte

func (b *buffer) Write(p []byte) (int, error) {
	if *b == nil {
		*b = *buffers.Get().(*buffer)
	}
	*b = append(*b, p...)
	return len(p), nil
}

// buffers are shared, so that idle connections have none.
var buffers = sync.Pool{New: func() any { return new(buffer) }}

func (s *sender) init(mu *sync.Mutex) {
	s.work.L, s.room.L, s.closed = mu, mu, make(chan struct{})
	s.encoded = buffer{}
	s.encoder = hpack.NewEncoder(&s.encoded)
	s.window, s.streamWindow = firstWindow, firstWindow
}

// write sends what is queued until the connection ends, and closes the socket.
func (c *conn) write() {
	defer close(c.closed)
	defer c.socket.Close()
	for {
		batch, last := c.nextBatch()
		var err error
		if len(batch) > 0 {
			err = c.writeInParts(batch)
			buffers.Put(new(batch[:0]))
		}
		c.mu.Lock()
		if c.writing = 0; err != nil {
			c.fail(err)
		}
		c.resume()
		c.unlock()
		if last || err != nil {
			return
		}
	}
}

// writeInParts gives the peer its time for each part of a batch.
func (c *conn) writeInParts(batch []byte) error {
	for {
		n, err := c.socket.Write(batch[:min(len(batch), AnswerPart)])
		if batch = batch[n:]; err != nil || len(batch) == 0 {
			return err
		}
		c.mu.Lock()
		c.writingSince = c.ticks
		for _, s := range c.blocked {
			if s.window > 0 { // it waits for its turn on the link, and not for its reader
				s.since = c.ticks
			}
		}
		c.mu.Unlock()
	}
}

func (c *conn) nextBatch() (batch buffer, last bool) {
	c.mu.Lock()
	for len(c.out) == 0 && c.err == nil {
		c.work.Wait()
	}
	c.mu.Unlock()
	runtime.Gosched() // whoever is about to queue more can share this write

	c.mu.Lock()
	defer c.mu.Unlock()
	batch, c.out = c.out, nil
	c.writing, c.writingSince = len(batch), c.ticks
	c.room.Signal()
	return batch, c.err != nil
}

// field adds a header to those that sendHeaders will send.
func (c *conn) field(name, value string) {
	for i := range c.indexed {
		if known := &c.indexed[i]; known.value == value && known.name == name {
			c.encoded = append(c.encoded, known.code)
			return
		}
	}
	start := len(c.encoded)
	c.encoder.WriteField(Field{Name: name, Value: value})
	if len(c.encoded) > start+1 || len(c.indexed) == mostIndexed {
		c.indexed = c.indexed[:0]
	} else {
		c.indexed = append(c.indexed, indexed{strings.Clone(name), strings.Clone(value), c.encoded[start]})
	}
}

// fields adds several. A short one that is Sensitive goes as it is. The encoder would search both of its
// tables and compress it, which takes a tenth of a small exchange's time at the two ends, to save a few bytes.
func (c *conn) fields(header ...Field) {
	const short = 127 // such a length takes one byte
	for _, f := range header {
		switch {
		case !f.Sensitive:
			c.field(f.Name, f.Value)
		case len(f.Name) >= short || len(f.Value) >= short || len(c.encoded) == 0: // the encoder may have a table's size to say first
			c.encoder.WriteField(f)
		default:
			c.literal(f.Name, f.Value)
		}
	}
}

// literal adds a short header, which is not the first, as it is.
func (c *conn) literal(name, value string) {
	const neverIndexed = 0x10 // RFC 7541, 6.2.3
	c.encoded = append(append(c.encoded, neverIndexed, byte(len(name))), name...)
	c.encoded = append(append(c.encoded, byte(len(value))), value...)
}

// frame queues a part of a message. The framer would copy it twice.
func (c *conn) frame(kind http2.FrameType, id uint32, endsStream, endsHeaders bool, payload []byte) {
	var head [frameHeader]byte
	binary.BigEndian.PutUint32(head[:], uint32(len(payload))<<8|uint32(kind))
	if endsStream {
		head[4] |= byte(http2.FlagHeadersEndStream)
	}
	if endsHeaders {
		head[4] |= byte(http2.FlagHeadersEndHeaders)
	}
	binary.BigEndian.PutUint32(head[5:], id)
	c.out.Write(head[:])
	c.out.Write(payload)
}

func (c *conn) sendHeaders(s *Stream, endsStream bool) {
	first := c.encoded[:min(len(c.encoded), maxFrame)]
	rest := c.encoded[len(first):]
	c.frame(http2.FrameHeaders, s.id, endsStream, len(rest) == 0, first)
	for len(rest) > 0 {
		n := min(len(rest), maxFrame)
		c.frame(http2.FrameContinuation, s.id, false, n == len(rest), rest[:n])
		rest = rest[n:]
	}
	c.encoded = c.encoded[:0]
}

// send sends a message, and keeps none of it: what must wait is copied.
func (c *conn) send(s *Stream, header []Field, body []byte) {
	c.fields(header...)
	c.sendHeaders(s, len(body) == 0)
	if body = c.sendBody(s, body); len(body) == 0 {
		c.end.sent(s)
		return
	}
	c.postpone(s, body)
}

// postpone keeps the rest of a body until there is room for it.
func (c *conn) postpone(s *Stream, body []byte) {
	s.unsent, s.since = bytes.Clone(body), c.ticks
	c.blocked = append(c.blocked, s)
	c.charge(s, streamCost+len(body))
}

// sendBody frames as much as there is room for, and returns the rest.
func (c *conn) sendBody(s *Stream, body []byte) []byte {
	for len(body) > 0 && len(c.out) < maxFramed {
		n := min(len(body), maxFrame, c.window, s.window)
		if n <= 0 {
			break
		}
		c.frame(http2.FrameData, s.id, n == len(body) && !s.more, false, body[:n])
		body, c.window, s.window = body[n:], c.window-n, s.window-n
	}
	return body
}

// resume goes on with the bodies that had to wait, the short ones first.
func (c *conn) resume() {
	for _, most := range [...]int{maxFrame, maxWindow} {
		if len(c.blocked) == 0 || c.err != nil {
			return
		}
		c.blocked = slices.DeleteFunc(c.blocked, func(s *Stream) bool {
			if left := len(s.unsent); left <= most {
				if s.unsent = c.sendBody(s, s.unsent); len(s.unsent)/AnswerPart < left/AnswerPart {
					s.since = c.ticks
				}
			}
			if len(s.unsent) > 0 {
				return false
			}
			if s.unsent = nil; s.more {
				c.charge(s, 0)
				close(s.drained)
			} else {
				c.end.sent(s)
			}
			return true
		})
	}
}

func (c *conn) unblock(s *Stream) {
	if s.unsent != nil {
		if s.unsent = nil; s.more {
			close(s.drained)
		}
		c.blocked = slices.DeleteFunc(c.blocked, func(other *Stream) bool { return other == s })
	}
}
