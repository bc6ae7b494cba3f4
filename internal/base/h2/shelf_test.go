package h2

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func TestAShelvedRequestIsStillAnOpenStream(t *testing.T) {
	shelved := make(chan Shelved, 100)
	attack(t, func(s *Stream) { shelved <- s.Shelve() }, func(t *testing.T, p *peer) {
		heard := map[uint32]string{}
		go func() {
			for f, err := p.ReadFrame(); err == nil; f, err = p.ReadFrame() {
				heard[f.Header().StreamID] += fmt.Sprint(f.Header().Type, " ")
			}
		}()
		for range 51 { // one more than may be open
			p.ask("/", true)
		}
		p.WriteRSTStream(3, http2.ErrCodeCancel)
		p.WriteWindowUpdate(5, 100)
		p.WriteData(7, true, []byte("after its end"))
		p.ask("/", true)
		p.after(t, 2*time.Minute, false, false) // it is not idle

		var all []Shelved
		for len(shelved) > 0 {
			all = append(all, <-shelved)
		}
		if all[0].server.reader.stunted {
			t.Error("the connection is read as if it had been of no use")
		}
		for i := range all {
			all[i*7%len(all)].Respond(429, nil, []byte("later"), func() {})
		}
		p.after(t, limits.Timeout, false, true)
		unusual := map[uint32]string{3: "", 7: "RST_STREAM ", 101: "RST_STREAM "}
		for id := uint32(1); id < p.next; id += 2 {
			want, ok := unusual[id]
			if !ok {
				want = "HEADERS DATA "
			}
			if heard[id] != want {
				t.Errorf("stream %d got %q, want %q", id, heard[id], want)
			}
		}
	})
}

// A transcript has all that a client says, which reaches the server in pieces of some size. It keeps what the server says.
type transcript struct {
	tape
	piece int
	heard bytes.Buffer
	atEnd func()
}

func (t *transcript) Write(p []byte) (int, error) { return t.heard.Write(p) }

func (t *transcript) Read(p []byte) (int, error) {
	n, err := t.in.Read(p[:min(len(p), t.piece)])
	if err != nil {
		t.atEnd()
	}
	return n, err
}

// Byte by byte, no frame is ever whole, so the library's framer takes them all.
func TestAShedRequestsBodyIsDroppedHoweverItComes(t *testing.T) {
	sent := bytes.NewBufferString(http2.ClientPreface)
	p := &peer{Framer: http2.NewFramer(sent, nil), next: 1}
	p.WriteSettings()
	p.ask("/shed", true)  // 1
	p.ask("/shed", false) // 3
	p.ask("/shed", false) // 5, whose body is mixed with others
	p.ask("/1", false)    // 7, which is served
	p.WriteData(5, false, []byte("some"))
	p.WriteData(3, true, []byte("all"))
	p.WriteDataPadded(5, true, []byte("more"), []byte{0})
	p.WriteData(7, true, []byte("kept"))
	p.ask("/shed", false) // 9, whose body comes after its answer
	p.ask("/shed", false) // 11, which is taken back
	p.WriteRSTStream(11, http2.ErrCodeCancel)
	p.ask("/shed", true) // 13, which goes on after its end
	p.WriteData(13, true, nil)
	p.ask("/shed", false) // 15, whose body is too large
	for range limits.Body/maxFrame + 2 {
		p.WriteData(15, false, make([]byte, maxFrame))
	}
	p.WriteData(15, true, nil)
	p.WriteHeaders(http2.HeadersFrameParam{StreamID: 17, BlockFragment: append(blockFor("/shed"), 0x84), EndHeaders: true, EndStream: true}) // two paths
	const answer, reset = "HEADERS DATA ", "RST_STREAM "
	want := map[uint32]string{1: answer, 3: answer, 5: answer, 7: answer, 9: answer, 13: reset, 15: answer, 17: reset}

	for _, piece := range []int{1, 50, 1 << 20} {
		var shed []Shelved
		socket := &transcript{tape: tape{in: bytes.NewReader(sent.Bytes())}, piece: piece}
		socket.atEnd = func() {
			for _, s := range shed {
				s.Respond(429, nil, []byte("later"), func() {})
			}
			if c := shed[0].server; shed[1].Len() != 6 || c.serving != 0 || len(c.shelf) != 0 || len(c.streams) != 1 || !c.streams[9].cut {
				t.Errorf("%d are being served, %v are shelved, and %v are open", c.serving, c.shelf, c.streams)
			}
		}
		srv := server(func(s *Stream) {
			if string(s.Body) != "kept" {
				t.Errorf("%v is served with %q", s.Header, s.Body)
			}
			echo(s)
		})
		srv.Sheds = func(header []Field) bool { return Get(header, ":path") == "/shed" }
		srv.Shed = func(s Shelved) {
			if len(shed) < 2 || !shed[1].Join(s) { // the first stays alone
				shed = append(shed, s)
			}
		}
		srv.Serve(t.Context(), socket)

		heard, framer := map[uint32]string{}, http2.NewFramer(nil, &socket.heard)
		for f, err := framer.ReadFrame(); err == nil; f, err = framer.ReadFrame() {
			heard[f.Header().StreamID] += fmt.Sprint(f.Header().Type, " ")
		}
		if delete(heard, 0); !maps.Equal(heard, want) {
			t.Errorf("in pieces of %d, the streams got %v", piece, heard)
		}
	}
}

// Bug QC3. The answers outgrow what may wait to be written, and one's headers are what fills that.
func TestEveryShelvedAnswerHasItsBody(t *testing.T) {
	shelved := make(chan Shelved, 100)
	attack(t, func(s *Stream) { shelved <- s.Shelve() }, func(t *testing.T, p *peer) {
		const requests = 40
		for range requests {
			p.ask("/", true)
		}
		synctest.Wait()
		for range requests {
			(<-shelved).Respond(429, []Field{{Name: "long", Value: strings.Repeat("~", maxFrame/2), Sensitive: true}}, []byte("later"), nil)
		}
		bodies := 0
		for f, err := p.ReadFrame(); err == nil; f, err = p.ReadFrame() {
			if data, ok := f.(*http2.DataFrame); ok && data.StreamEnded() {
				bodies++
			}
		}
		if bodies != requests {
			t.Errorf("%d of %d answers were ended", bodies, requests)
		}
	})
}
