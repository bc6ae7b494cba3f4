package h2

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A peer writes whatever frames it likes to a server, and reads only if told to.
type peer struct {
	*http2.Framer
	socket net.Conn
	next   uint32
	held   atomic.Int64
	over   atomic.Bool
}

// attack runs f on fake time.
func attack(t *testing.T, handle func(*Stream), f func(*testing.T, *peer)) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		p, srv := &peer{Framer: http2.NewFramer(ours, ours), socket: ours, next: 1}, server(handle)
		srv.Hold = func(bytes int) { p.held.Store(int64(bytes)) }
		go func() {
			srv.Serve(t.Context(), theirs)
			p.over.Store(true)
		}()
		io.WriteString(ours, http2.ClientPreface)
		p.WriteSettings()
		f(t, p)
	})
}

func blockFor(path string) []byte {
	var b bytes.Buffer
	for _, f := range headerFor(path) {
		f.Sensitive = true
		hpack.NewEncoder(&b).WriteField(f)
	}
	return b.Bytes()
}

func (p *peer) ask(path string, whole bool) (id uint32, err error) {
	id, p.next = p.next, p.next+2
	return id, p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: blockFor(path), EndHeaders: true, EndStream: whole})
}

func (p *peer) drain() { go io.Copy(io.Discard, p.socket) }

func (p *peer) after(t *testing.T, d time.Duration, held, over bool) {
	t.Helper()
	time.Sleep(d)
	synctest.Wait()
	if p.held.Load() > 0 != held || p.over.Load() != over {
		t.Errorf("%d bytes are held, and the connection has ended: %t", p.held.Load(), p.over.Load())
	}
}

func TestRapidResetStartsFewRequests(t *testing.T) {
	var started atomic.Int64
	attack(t, func(*Stream) { started.Add(1) }, func(t *testing.T, p *peer) {
		p.drain()
		for range 1000 {
			id, _ := p.ask("/", true)
			p.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		if synctest.Wait(); started.Load() != 100 {
			t.Errorf("%d requests are being served", started.Load())
		}
	})
}

func TestPeerThatNeverReadsIsNotRead(t *testing.T) {
	attack(t, echo, func(t *testing.T, p *peer) {
		start, pings := time.Now(), 0
		for ; p.WritePing(false, [8]byte{}) == nil; pings++ {
		}
		if waited := time.Since(start); pings*17 > 2*maxQueued || waited < limits.Timeout || waited > 2*limits.Timeout {
			t.Errorf("%d pings were taken in %v", pings, waited)
		}
		p.after(t, 0, false, true)
	})
}

func TestStalledStreamsAreOwnedUpToAndEnded(t *testing.T) {
	for name, whole := range map[string]bool{"body part sent": false, "window never opened": true} {
		t.Run(name, func(t *testing.T) {
			attack(t, echo, func(t *testing.T, p *peer) {
				p.drain()
				for range 10 {
					id, _ := p.ask("/100", false)
					p.WriteData(id, whole, make([]byte, 10_000))
				}
				p.after(t, limits.Timeout/2, true, false)
				p.after(t, limits.Timeout, false, false)
				p.after(t, time.Minute, false, true)
			})
		})
	}
}

func TestEndlessHeadersEndTheConnection(t *testing.T) {
	attack(t, echo, func(t *testing.T, p *peer) {
		p.drain()
		p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: blockFor("/")})
		for range 10_000 {
			p.WriteContinuation(1, false, nil)
		}
		p.after(t, 0, false, true)
	})
}

func TestTrailersOfARefusedStreamAreDropped(t *testing.T) {
	attack(t, echo, func(t *testing.T, p *peer) {
		p.drain()
		var refused uint32
		for range server(nil).Streams + 1 {
			refused, _ = p.ask("/", false)
		}
		p.WriteHeaders(http2.HeadersFrameParam{StreamID: refused, BlockFragment: []byte{0, 1, 'a', 1, 'b'}, EndHeaders: true, EndStream: true})
		p.after(t, time.Second, true, false)
	})
}

func TestStoppingAnswersWhatWasTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		ctx, stop := context.WithCancel(t.Context())
		go server(func(s *Stream) { stop(); time.AfterFunc(time.Second, func() { echo(s) }) }).Serve(ctx, theirs)
		client, err := NewClient(t.Context(), ours, limits)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		answered := make(chan error)
		client.Send(headerFor("/"), nil, func(_ int, _ []byte, err error) { answered <- err })
		if err := <-answered; err != nil || !client.Spent() {
			t.Error(err, client.Spent())
		}
	})
}

func TestClientGivesUpOnSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		go server(func(*Stream) {}).Serve(t.Context(), theirs)
		client, _ := NewClient(t.Context(), ours, limits)
		answered := make(chan error)
		client.Send(headerFor("/"), nil, func(_ int, _ []byte, err error) { answered <- err })
		if err := <-answered; err != errTimeout || !client.Spent() {
			t.Error(err, client.Spent())
		}
	})
}

// A tape is a connection whose peer has said all that it will.
type tape struct {
	net.Conn
	in io.Reader
}

func (t tape) Read(p []byte) (int, error)     { return t.in.Read(p) }
func (tape) Write(p []byte) (int, error)      { return len(p), nil }
func (tape) Close() error                     { return nil }
func (tape) SetReadDeadline(time.Time) error  { return nil }
func (tape) SetWriteDeadline(time.Time) error { return nil }

func seed(f *testing.F, block []byte) {
	var b bytes.Buffer
	w := http2.NewFramer(&b, nil)
	w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 5}, http2.Setting{ID: http2.SettingHeaderTableSize})
	for id := uint32(1); id < 6; id += 2 {
		w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:1]})
		w.WriteContinuation(id, true, block[1:])
		w.WriteDataPadded(id, true, []byte("hello"), []byte{0})
		f.Add(bytes.Clone(b.Bytes()))
	}
	w.WriteWindowUpdate(1, 100)
	w.WriteRSTStream(3, http2.ErrCodeCancel)
	w.WritePing(false, [8]byte{})
	w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 500})
	w.WriteGoAway(1, http2.ErrCodeNo, nil)
	f.Add(b.Bytes())
}

func FuzzServer(f *testing.F) {
	seed(f, blockFor("/9"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		var (
			n     int
			later []*Stream
		)
		srv := server(func(s *Stream) {
			if len(s.Body) > limits.Body || s.Err == nil && s.Get(":method") == "" {
				t.Errorf("handled %v with %d bytes", s.Header, len(s.Body))
			}
			if n++; n%3 == 0 {
				s.Gone()
				later = append(later, s)
			} else {
				echo(s)
			}
		})
		srv.Sheds = func([]Field) bool { return n%5 > 2 }
		srv.Shed = func(s Shelved) {
			if n++; n%2 == 0 {
				s.Respond(429, nil, sent[:n%len(sent)], nil)
			}
		}
		srv.Serve(t.Context(), tape{in: io.MultiReader(strings.NewReader(http2.ClientPreface), bytes.NewReader(sent))})
		for _, s := range later {
			<-s.Gone()
			echo(s)
		}
	})
}

// FuzzClient requires one answer to each request, whatever the server says.
func FuzzClient(f *testing.F) {
	seed(f, []byte{0x88}) // status 200
	f.Fuzz(func(t *testing.T, sent []byte) {
		in, out := io.Pipe()
		defer in.Close()
		go http2.NewFramer(out, nil).WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 5})
		client, err := NewClient(t.Context(), tape{in: in}, limits)
		if err != nil {
			t.Fatal(err)
		}
		var answers [3]chan struct{}
		for i := range answers {
			answers[i] = make(chan struct{})
			client.Send(headerFor("/"), make([]byte, 4*i), func(int, []byte, error) { close(answers[i]) })
		}
		go func() {
			out.Write(sent)
			out.Close()
		}()
		for _, answer := range answers {
			<-answer
		}
	})
}
