package h2

import (
	"fmt"
	"testing"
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
			all[i*7%len(all)].Respond(429, nil, []byte("later"))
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
