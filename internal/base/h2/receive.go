package h2

import (
	"errors"
	"io"
	"net/http"
	"net/textproto"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxDiscard is how much of a body that is too large is read and dropped.
	// Many clients read no answer until they have sent everything.
	maxDiscard = 16 << 20

	streamCost = 1 << 10 // roughly, without its headers and body

	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlow     = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// read takes frames until the connection ends.
func (c *conn) read() {
	defer c.finish()
	for {
		f, err := c.framer.ReadFrame()
		if !c.take(f, err) {
			return
		}
	}
}

func (c *conn) take(f http2.Frame, err error) (more bool) {
	c.mu.Lock()
	defer c.unlock()
	c.cost = frameCost
	if err == nil && c.err == nil {
		c.cost = costOf(f)
		err = c.handle(f)
	}
	if err != nil {
		c.object(err)
	}
	c.end.spend(c.cost)
	// A peer that does not read is not read, or it could queue answers without end.
	for len(c.out) > maxQueued && c.err == nil {
		c.work.Signal()
		c.room.Wait()
	}
	return c.err == nil
}

// object ends the stream or the connection that an error is about.
func (c *conn) object(err error) {
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if e, ok := err.(http2.StreamError); ok {
		if c.streams[e.StreamID] != nil && e.Code != http2.ErrCodeProtocol {
			c.reset(e.StreamID, e.Code)
			return
		}
		// The framer may have dropped headers, and the tables would then differ.
		err = http2.ConnectionError(e.Code)
	}
	if code, ok := err.(http2.ConnectionError); ok {
		c.framer.WriteGoAway(c.end.taken(), http2.ErrCode(code), nil)
	}
	c.fail(err)
}

// finish ends every stream, and waits for the socket to be closed.
func (c *conn) finish() {
	c.mu.Lock()
	c.fail(io.ErrClosedPipe) // if a callback has panicked
	c.clock.Stop()
	c.blocked = nil
	for id := range c.streams {
		c.lose(id, c.err)
	}
	c.unlock()
	<-c.closed
}

func (c *conn) handle(f http2.Frame) error {
	if _, ok := f.(*http2.SettingsFrame); !ok && !c.greeted {
		return errProtocol
	}
	c.end.recall(f.Header().StreamID)
	switch f := f.(type) {
	case *http2.HeadersFrame:
		c.block.begin(f, c.ticks)
		return c.takeHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame: // the framer has checked its place
		return c.takeHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return c.takeData(f)
	case *http2.WindowUpdateFrame:
		return c.takeWindow(f.StreamID, int(f.Increment))
	case *http2.SettingsFrame:
		return c.takeSettings(f)
	case *http2.RSTStreamFrame:
		if c.unused(f.StreamID) {
			return errProtocol
		}
		c.lose(f.StreamID, http2.StreamError{StreamID: f.StreamID, Code: f.ErrCode})
	case *http2.PingFrame:
		if !f.IsAck() {
			c.framer.WritePing(true, f.Data)
		}
	case *http2.GoAwayFrame:
		c.end.goneAway(f.LastStreamID)
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// unused reports whether no stream has had this id yet. Nothing is ever pushed.
func (c *conn) unused(id uint32) bool { return id > c.last || id%2 == 0 }

func (c *conn) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	before := c.streamWindow
	if err := f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(s.Val)
			c.indexed = nil
		case http2.SettingInitialWindowSize:
			c.streamWindow = int(s.Val)
		}
		c.end.settled(s)
		return s.Valid()
	}); err != nil {
		return err
	}
	if change := c.streamWindow - before; change != 0 {
		for _, s := range c.streams {
			if s.window += change; s.window > maxWindow {
				return errFlow
			}
		}
	}
	c.greeted = true
	c.framer.WriteSettingsAck()
	c.resume()
	return nil
}

func (c *conn) takeWindow(id uint32, more int) error {
	switch s := c.streams[id]; {
	case id == 0:
		if c.window += more; c.window > maxWindow {
			return errFlow
		}
	case c.unused(id):
		return errProtocol
	case s != nil:
		if s.window += more; s.window > maxWindow {
			c.reset(id, http2.ErrCodeFlowControl)
		}
	}
	c.resume()
	return nil
}

func (c *conn) takeHeaders(id uint32, fragment []byte, last bool) (err error) {
	b := &c.block
	if err := b.add(fragment, last); err != nil || !last {
		return err
	}
	s := c.streams[id]
	if s == nil {
		if s, err = c.end.open(id); s == nil {
			return err
		}
	}
	switch {
	case s.cut:
	case s.ended:
		c.reset(id, http2.ErrCodeStreamClosed)
	case b.malformed, s.headed && (!b.endsStream || b.pseudo > 0): // trailers are dropped
		c.reset(id, http2.ErrCodeProtocol)
	case !s.headed && !c.takeHead(s):
		c.reset(id, http2.ErrCodeProtocol)
	default:
		c.waive(s)
		if b.endsStream {
			c.takeEnd(s)
		}
	}
	return nil
}

// waive makes the frame that is being handled free, if its request is wanted.
func (c *conn) waive(s *Stream) {
	if s.Wanted {
		c.cost = 0
	}
}

func (c *conn) takeHead(s *Stream) bool {
	b := &c.block
	s.Header, s.length, s.headed = append(s.Header[:0], b.fields...), b.length, true
	if b.size > b.limit {
		s.Err = ErrHeaderTooLarge
	}
	c.charge(s, s.held+streamCost+min(b.size, b.limit)+len(b.fields)*int(Field{}.Size()))
	return c.end.head(s)
}

func (c *conn) takeData(f *http2.DataFrame) error {
	if c.received += int(f.Length); c.received >= window/2 {
		c.framer.WriteWindowUpdate(0, uint32(c.received))
		c.received = 0
	}
	s := c.streams[f.StreamID]
	switch {
	case c.unused(f.StreamID), s != nil && !s.headed:
		return errProtocol
	case s != nil && s.cut:
		if s.cut = !f.StreamEnded(); !s.cut && !s.served && s.unsent == nil {
			c.end.sent(s)
		}
		return nil
	case s == nil || s.ended:
		c.reset(f.StreamID, http2.ErrCodeStreamClosed)
		return nil
	}
	if s.piece != nil && s.status == http.StatusOK {
		c.takePiece(s, f)
		return nil
	}
	if s.received += len(f.Data()); s.received > c.limits.Body && (c.limits.Larger == nil || s.received > c.limits.Larger(s)) {
		s.Err = ErrBodyTooLarge
	} else {
		before := cap(s.Body)
		s.Body = append(s.Body, f.Data()...)
		c.charge(s, s.held+cap(s.Body)-before)
	}
	if s.Err == nil && (len(f.Data()) > 0 || f.StreamEnded()) {
		c.waive(s)
	}
	switch {
	case f.StreamEnded():
		c.takeEnd(s)
	case s.received <= c.limits.Body+maxDiscard:
	case s.server != nil && s.Err != nil: // it is answered now, and the rest is dropped
		s.cut, s.length = true, -1
		c.takeEnd(s)
	default:
		c.reset(s.id, http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}

func (c *conn) takeEnd(s *Stream) {
	if s.length >= 0 && s.length != s.received {
		c.reset(s.id, http2.ErrCodeProtocol)
		return
	}
	s.ended = true
	c.charge(s, 0)
	c.end.whole(s)
}

// A block is the headers that are being read.
type block struct {
	decoder *hpack.Decoder
	limit   int

	open    bool   // more of it is to come
	since   int    // the tick at which it began
	pending []byte // its fragments so far

	fields                []Field
	pseudo                int // how many of them are pseudo-headers
	size, encoded         int
	length                int // the content-length, or -1
	endsStream, malformed bool
}

// hopeless is how many times the limit a block may be before its connection is
// dropped. Short of that it is decoded, to keep the tables in step, and refused.
const hopeless = 8

func (b *block) init(limit int) {
	b.limit, b.decoder = limit, hpack.NewDecoder(tableSize, b.emit)
	b.decoder.SetMaxStringLength(hopeless * limit)
}

func (b *block) begin(f *http2.HeadersFrame, tick int) {
	*b = block{decoder: b.decoder, limit: b.limit, since: tick, fields: b.fields[:0], length: -1,
		endsStream: f.StreamEnded(), malformed: f.Priority.StreamDep == f.StreamID}
	b.decoder.SetEmitEnabled(true)
}

func (b *block) add(fragment []byte, last bool) error {
	const frameHeader = 9 // so that empty frames count too
	if b.encoded += frameHeader + len(fragment); b.encoded > hopeless*b.limit {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	// Fragments wait here, where they are counted and then let go. The decoder
	// would keep a buffer of their size for as long as the connection lasts.
	b.open = !last
	if b.open {
		b.pending = append(b.pending, fragment...)
		return nil
	}
	if b.pending != nil {
		fragment, b.pending = append(b.pending, fragment...), nil
	}
	if _, err := b.decoder.Write(fragment); err != nil || b.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	return nil
}

func (b *block) emit(f Field) {
	if b.size += len(f.Name) + len(f.Value) + len(": \r\n"); b.size > b.limit { // as HTTP/1.1 has it
		b.decoder.SetEmitEnabled(false)
		return
	}
	ok := httpguts.ValidHeaderFieldValue(f.Value)
	if !f.IsPseudo() {
		f.Value = textproto.TrimString(f.Value) // as in HTTP/1.1, or one key could count as two
	}
	switch f.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		ok = false
	case "te":
		ok = f.Value == "trailers"
	case "content-length":
		n, err := strconv.ParseUint(f.Value, 10, 62)
		ok = err == nil && (b.length < 0 || b.length == int(n))
		b.length = int(n)
	default:
		if f.IsPseudo() {
			ok = ok && b.pseudo == len(b.fields)
			b.pseudo++
		} else {
			ok = ok && httpguts.ValidHeaderFieldName(f.Name) && f.Name == strings.ToLower(f.Name)
		}
	}
	b.fields, b.malformed = append(b.fields, f), b.malformed || !ok
}

// A reader is a buffer that starts small, as most connections stay, and grows
// whenever one read fills it, unless it is stunted.
type reader struct {
	from        io.Reader
	buf, unread []byte
	full        bool
	stunted     bool
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.buf == nil || r.full && !r.stunted && len(r.buf) < 64<<10 {
			r.buf = make([]byte, max(2*len(r.buf), 2<<10))
		} else if r.full {
			runtime.Gosched() // a peer that always has more must not keep a core to itself
		}
		n, err := r.from.Read(r.buf)
		if n == 0 {
			return 0, err
		}
		r.unread, r.full = r.buf[:n], n == len(r.buf)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
