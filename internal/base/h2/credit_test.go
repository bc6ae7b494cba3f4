package h2

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// throttled runs f against a server that wants every path but /unwanted, and
// gives a debtor a turn each 10 ms. It returns the turns given.
func throttled(t *testing.T, handle func(*Stream), f func(*peer)) int {
	var turns atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		srv := server(handle)
		srv.Wants = func(s *Stream) bool { return s.Get(":path") != "/unwanted" }
		srv.Throttle = func() error {
			turns.Add(1)
			time.Sleep(10 * time.Millisecond)
			return nil
		}
		go srv.Serve(t.Context(), theirs)
		p := &peer{Framer: http2.NewFramer(ours, ours), socket: ours, next: 1}
		io.WriteString(ours, http2.ClientPreface)
		p.drain()
		p.WriteSettings()
		f(p)
		time.Sleep(time.Second)
	})
	return int(turns.Load())
}

func refuse(s *Stream) { s.Respond(404, nil, make([]byte, 50)) }

func TestWasteIsThrottled(t *testing.T) {
	const rounds = 500
	for name, waste := range map[string]func(*peer){
		"rapid reset":       func(p *peer) { id, _ := p.ask("/", true); p.WriteRSTStream(id, http2.ErrCodeCancel) },
		"unwanted requests": func(p *peer) { p.ask("/unwanted", true) },
		"pings":             func(p *peer) { p.WritePing(false, [8]byte{}) },
		"settings":          func(p *peer) { p.WriteSettings() },
		"window updates":    func(p *peer) { p.WriteWindowUpdate(0, 1) },
		"unknown frames":    func(p *peer) { p.WriteRawFrame(0xf0, 0, 0, nil) },
		"priorities":        func(p *peer) { p.WritePriority(1, http2.PriorityParam{}) },
		"resets provoked":   func(p *peer) { id, _ := p.ask("/", false); p.WriteWindowUpdate(id, maxWindow) },
		"empty data": func(p *peer) {
			if p.next == 1 {
				p.ask("/", false)
			}
			p.WriteData(1, false, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			turns := throttled(t, refuse, func(p *peer) {
				for range rounds {
					waste(p)
				}
			})
			if turns < rounds*frameCost/allowance-1 {
				t.Errorf("%d rounds took only %d turns", rounds, turns)
			}
		})
	}
}

// The client here opens as many streams as it may before any is answered, updates
// both windows for every answer, and in the end takes back all that it has open.
func TestAnHonestClientIsNeverThrottled(t *testing.T) {
	streams := server(nil).Streams
	turns := throttled(t, func(s *Stream) { time.AfterFunc(time.Millisecond, func() { s.Respond(200, nil, make([]byte, 200)) }) }, func(p *peer) {
		round := func(then func(id uint32), wait time.Duration) {
			var ids []uint32
			for range streams {
				id, _ := p.ask("/", false)
				ids = append(ids, id)
			}
			for _, id := range ids {
				p.WriteData(id, true, []byte("body"))
			}
			time.Sleep(wait)
			for _, id := range ids {
				then(id)
			}
		}
		for range 20 {
			round(func(id uint32) { p.WriteWindowUpdate(0, 200); p.WriteWindowUpdate(id, 200) }, 2*time.Millisecond)
		}
		round(func(uint32) {}, 2*time.Millisecond)
		round(func(id uint32) { p.WriteRSTStream(id, http2.ErrCodeCancel) }, 0)
	})
	if turns > 0 {
		t.Errorf("it waited for %d turns", turns)
	}
}

func TestUnfinishedHeadersAreOwnedUpToAndEnded(t *testing.T) {
	for name, finished := range map[string]bool{"never finished": false, "finished": true} {
		t.Run(name, func(t *testing.T) {
			attack(t, refuse, func(t *testing.T, p *peer) {
				p.drain()
				p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: blockFor("/"), EndStream: true})
				for range 2 {
					p.WriteContinuation(1, false, bytes.Repeat([]byte{0x82}, 10_000))
				}
				p.after(t, limits.Timeout/2, true, false)
				if finished {
					p.WriteContinuation(1, true, nil)
				}
				p.after(t, limits.Timeout, false, !finished)
			})
		})
	}
}
