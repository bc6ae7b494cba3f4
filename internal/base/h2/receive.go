package h2

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"runtime"

	"golang.org/x/net/http2"
)

const (
	// maxDiscard is how much of a body that is too large is read and dropped.
	// Many clients read no answer until they have sent everything.
	maxDiscard = 16 << 20

	frameHeader = 9 // bytes

	streamCost = 1 << 10 // roughly, without its headers and body

	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlow     = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// read takes frames until the connection ends.
func (c *conn) read() {
	defer c.finish()
	for c.takePlain() && c.take(c.framer.ReadFrame()) {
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
	return c.settle(err)
}

// takePlain takes the frames that have been read whole, for as long as the framer would have nothing to do but copy them:
// a body's, and all of a message's headers, with neither padding nor a priority. Nearly all are such.
func (c *conn) takePlain() (more bool) {
	c.mu.Lock()
	defer c.unlock()
	const endsStream, endsHeaders = http2.FlagHeadersEndStream, http2.FlagHeadersEndHeaders
	for more = c.err == nil; more && c.greeted && !c.block.open && len(c.reader.unread) >= frameHeader; {
		b := c.reader.unread
		length, kind, flags, id := int(binary.BigEndian.Uint32(b)>>8), http2.FrameType(b[3]), http2.Flags(b[4]), binary.BigEndian.Uint32(b[5:])
		isData, isHeaders := kind == http2.FrameData && flags&^endsStream == 0, kind == http2.FrameHeaders && flags&^endsStream == endsHeaders
		if !isData && !isHeaders || length > min(maxFrame, len(b)-frameHeader) || id == 0 || id > lastStream {
			break
		}
		payload := b[frameHeader : frameHeader+length]
		c.reader.unread, c.cost = b[frameHeader+length:], frameCost+length
		if isData {
			more = c.settle(c.takeData(id, length, payload, flags.Has(endsStream)))
		} else {
			c.block.begin(flags.Has(endsStream), false, c.ticks)
			more = c.settle(c.takeHeaders(id, payload, true))
		}
	}
	return more
}

// settle follows each frame.
func (c *conn) settle(err error) (more bool) {
	if err != nil {
		c.object(err)
	}
	c.end.spend(c.cost)
	// A peer that does not read is not read, or it could queue answers without end.
	for len(c.out) > maxQueued && c.err == nil {
		c.report()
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
		if c.stream(e.StreamID) != nil && e.Code != http2.ErrCodeProtocol {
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
	switch f := f.(type) {
	case *http2.HeadersFrame:
		c.block.begin(f.StreamEnded(), f.Priority.StreamDep == f.StreamID, c.ticks)
		return c.takeHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame: // the framer has checked its place
		return c.takeHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return c.takeData(f.StreamID, int(f.Length), f.Data(), f.StreamEnded())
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
	switch s := c.stream(id); {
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
	s := c.stream(id)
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

// takeData takes a frame whose length may include padding.
func (c *conn) takeData(id uint32, length int, data []byte, ends bool) error {
	if c.received += length; c.received >= window/2 {
		c.framer.WriteWindowUpdate(0, uint32(c.received))
		c.received = 0
	}
	if c.end.drops(id, len(data), ends) {
		return nil
	}
	s := c.stream(id)
	switch {
	case c.unused(id), s != nil && !s.headed:
		return errProtocol
	case s != nil && s.cut:
		if s.cut = !ends; !s.cut && !s.served && s.unsent == nil {
			c.end.sent(s)
		}
		return nil
	case s == nil || s.ended:
		c.reset(id, http2.ErrCodeStreamClosed)
		return nil
	}
	if s.piece != nil && s.status == http.StatusOK {
		c.takePiece(s, length, data, ends)
		return nil
	}
	if s.received += len(data); s.received > c.limits.Body && (c.limits.Larger == nil || s.received > c.limits.Larger(s)) {
		s.Err = ErrBodyTooLarge
	} else {
		before := cap(s.Body)
		s.Body = append(s.Body, data...)
		c.charge(s, s.held+cap(s.Body)-before)
	}
	if s.Err == nil && (len(data) > 0 || ends) {
		c.waive(s)
	}
	switch {
	case ends:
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
