package shard

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/wire"
)

const ms = time.Millisecond

// A rig is a loop with a made-up clock and sockets, over a memory store whose
// writes take fsync. Package remote tests the real ones.
type rig struct {
	*testing.T
	*loop
	mem     *memstore.Store
	clock   time.Duration
	fsync   time.Duration
	scratch []byte
}

func newRig(t *testing.T, latency time.Duration) *rig {
	r := &rig{T: t, mem: memstore.New(), scratch: make([]byte, quantum)}
	s := NewServer(r.mem, Config{Latency: delay.Latency{P50: latency, P99: latency}})
	s.store, r.loop = r, newLoop(s, func() time.Duration { return r.clock })
	return r
}

func (r *rig) StartClaim(b store.Bid, done func(store.Claim, error)) {
	done(r.mem.Claim(context.Background(), b))
}

func (r *rig) Together(start func()) { start() }

func (r *rig) StartWrite(c store.Claim, b store.Batch, done func(error)) {
	r.clock += r.fsync
	done(r.mem.Write(context.Background(), c, b))
}

func (r *rig) StartRead(q store.Query, done func(store.Page, error)) {
	done(r.mem.Read(context.Background(), q))
}

func (r *rig) pass(d time.Duration) {
	for end := r.clock + d; r.clock < end; r.clock += r.tick {
		for _, c := range r.conns {
			r.loop.receive(c, r.scratch)
		}
		r.advance(0)
	}
}

// A caller is the far end of a socket.
type caller struct {
	*rig
	number       int
	sent, heard  bytes.Buffer
	dead, paused bool
	trickle      bool // the socket moves one byte at a time
}

func (r *rig) connect() *caller {
	c := &caller{rig: r, number: len(r.conns)}
	r.adopt(c)
	return c
}

func (c *caller) id() int { return c.number }
func (c *caller) close()  {}

func (c *caller) read(b []byte) (int, error) {
	if c.trickle {
		b = b[:1]
	}
	n, _ := c.sent.Read(b)
	if n == 0 && c.dead {
		return 0, io.EOF
	}
	return n, nil
}

func (c *caller) write(b []byte) (int, error) {
	if c.paused {
		return 0, nil
	} else if c.trickle {
		b = b[:1]
	}
	return c.heard.Write(b)
}

func (c *caller) send(call wire.Call) { c.sent.Write(call.Append(nil)) }

func (c *caller) await() (a wire.Answer) {
	for start := c.clock; c.heard.Len() == 0 || len(c.unsent) > 0; c.pass(c.tick) {
		if c.clock-start > time.Minute {
			c.Fatal("no answer")
		}
	}
	if body, err := wire.ReadBody(&c.heard, wire.MaxAnswer); err != nil || a.Parse(body) != nil {
		c.Fatalf("a bad answer: %v", err)
	}
	if a.Held {
		return c.await()
	}
	return a
}

func (c *caller) do(call wire.Call) wire.Answer { c.send(call); return c.await() }

func bid(n store.Incarnation) wire.Call {
	return wire.Call{Op: wire.Claim, Bid: store.Bid{Partition: "p", Incarnation: n}}
}

func write(boot store.Boot, size int) wire.Call {
	call := wire.Call{Op: wire.Write, Claim: store.Claim{Partition: "p", Boot: boot, Incarnation: 1}}
	if size > 0 {
		call.Batch.Puts = []store.Item{{Key: []byte("k"), Value: make([]byte, size)}}
	}
	return call
}

var read = wire.Call{Op: wire.Read, Query: store.Query{Partition: "p"}}

func (r *rig) control(method, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	r.Control().ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(body)))
	return w
}

func TestEveryCallWaitsItsWholeDelayAndItsFsync(t *testing.T) {
	r := newRig(t, 10*ms)
	r.fsync = 3 * ms
	c := r.connect()
	for _, factor := range []time.Duration{1, 10, 1} {
		r.control("PUT", SlowdownPath, fmt.Sprintf(`{"factor":%d}`, factor))
		for _, call := range slices.Repeat([]wire.Call{bid(1), write(1, 10), read}, 50) {
			start, want := r.clock, factor*10*ms
			if call.Op == wire.Write {
				want += r.fsync
			}
			c.do(call)
			if took := r.clock - r.tick - start; took < want || took > want+2*r.tick {
				t.Fatalf("a call took %v, want %v", took, want)
			}
		}
	}
	if w := r.control("PUT", SlowdownPath, `{"factor":0.5}`); w.Code != http.StatusBadRequest {
		t.Errorf("a speed-up got %d", w.Code)
	}
}

func TestDelaysKeepTheirPercentiles(t *testing.T) {
	for _, spells := range []bool{false, true} {
		d := newDelays(Config{Latency: delay.Latency{P50: 10 * ms, P99: 80 * ms}, SlowSpells: spells})
		var waits []time.Duration
		var repeats int
		for now := time.Duration(0); len(waits) < 400_000; now += spell/4 + 1 {
			end := d.draw(callOn(wire.Write, "p"), now)
			if len(waits) > 0 && waits[len(waits)-1] == end-now {
				repeats++
			}
			waits = append(waits, end-now)
		}
		slices.Sort(waits)
		n := len(waits)
		if p50, p99 := waits[n/2], waits[n*99/100]; (p50-10*ms).Abs() > ms/2 || (p99-80*ms).Abs() > 6*ms {
			t.Errorf("spells %t: p50 %v, p99 %v", spells, p50, p99)
		}
		if want := map[bool]int{true: n * 3 / 4}[spells]; max(repeats-want, want-repeats) > n/100 {
			t.Errorf("spells %t: %d of %d calls wait as long as the one before", spells, repeats, n)
		}
	}
}

// Otherwise the witnesses' work would hide in the rest of the delay, which no real store allows.
func TestACallTakesEffectOnlyWhenItsDelayHasEnded(t *testing.T) {
	r := newRig(t, 100*ms)
	c := r.connect()
	for n := store.Incarnation(1); n <= 20; n++ {
		c.send(bid(n))
		r.pass(100 * ms)
		if page, _ := r.mem.Read(t.Context(), read.Query); page.Incarnation == n {
			t.Fatal("a bid has landed within its delay")
		}
		c.await()
	}
	if own := r.delays.own(); own != 100*ms {
		t.Errorf("the shard's own calls wait for %v", own)
	}
}

func TestCallLandsAfterItsCallerDies(t *testing.T) {
	r := newRig(t, time.Minute)
	r.delays.fresh = rand.New(rand.NewPCG(1, 2))
	c := r.connect()
	c.send(bid(7))
	c.dead = true
	r.pass(2 * r.tick)
	before, _ := r.mem.Read(t.Context(), read.Query)
	r.pass(time.Minute + time.Second)
	if after, _ := r.mem.Read(t.Context(), read.Query); len(r.conns) != 0 || before.Incarnation != 0 || after.Incarnation != 7 {
		t.Errorf("the counter was %d when the caller died, and %d later", before.Incarnation, after.Incarnation)
	}
}

func TestFramesMayArriveInPieces(t *testing.T) {
	c := newRig(t, 0).connect()
	c.trickle = true
	c.do(write(c.do(bid(1)).Page.Boot, 100))
	if a := c.do(read); a.Page.Size() != 101 {
		t.Errorf("got %+v", a)
	}
}

func TestOverloadIsRefusedAndSparesSmallCalls(t *testing.T) {
	r := newRig(t, time.Second)
	r.budget.limit = 4 << 20
	c := r.connect()
	boot := c.do(bid(1)).Page.Boot
	for i, size := range append(slices.Repeat([]int{1e6}, 10), 200) {
		call := write(boot, size)
		call.Number = uint64(i)
		c.send(call)
	}
	var landed []uint64
	for range 11 {
		if a := c.await(); a.Err == nil {
			landed = append(landed, a.Number)
		}
	}
	slices.Sort(landed)
	if shed, held := r.Counters().Shed, r.budget.used.Load(); !slices.Equal(landed, []uint64{0, 1, 2, 10}) || shed != 7 || held != 0 {
		t.Errorf("calls %v landed, %d were shed, and %d bytes are still held", landed, shed, held)
	}
}

func TestPausedCallerHoldsNothingForLong(t *testing.T) {
	r := newRig(t, 0)
	reader, greedy, writer := r.connect(), r.connect(), r.connect()
	reader.do(write(reader.do(bid(1)).Page.Boot, 1e6))
	reader.paused, greedy.paused = true, true
	reader.send(read)
	for range 100 {
		greedy.send(wire.Call{Op: wire.Read, Query: store.Query{Partition: "p", Last: true}}) // which waits in no line
	}
	writer.send(write(1, 1e6))
	writer.sent.Truncate(1000)
	r.pass(time.Second)
	if held := r.budget.used.Load(); held > maxUnsent || len(r.conns) != 2 {
		t.Errorf("%d bytes and %d connections are held", held, len(r.conns))
	}
	r.pass(patience + time.Second)
	if held := r.budget.used.Load(); held != 0 || len(r.conns) != 0 {
		t.Errorf("%d bytes and %d connections are still held", held, len(r.conns))
	}
}

func FuzzConnection(f *testing.F) {
	large, claim := write(1, 100), bid(1)
	f.Add(read.Append(large.Append(claim.Append(nil))), true)
	f.Add([]byte{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}, false)
	f.Fuzz(func(t *testing.T, stream []byte, overloaded bool) {
		r := newRig(t, 0)
		if overloaded {
			r.budget.limit = overhead + 50
		}
		c := r.connect()
		c.sent.Write(stream)
		c.dead = true
		if r.pass(10 * ms); r.budget.used.Load() != 0 || len(r.conns) != 0 {
			t.Errorf("%d bytes and %d connections are still held", r.budget.used.Load(), len(r.conns))
		}
	})
}

func TestCounters(t *testing.T) {
	r := newRig(t, 0)
	c := r.connect()
	boot := c.do(bid(1)).Page.Boot
	for _, call := range []wire.Call{write(boot, 1000), write(boot, 0), read, bid(2), bid(1), write(boot, 1), write(boot+1, 1)} {
		c.do(call)
	}
	got := r.Counters()
	want := Counters{Claims: 3, Writes: 3, Polls: 1, Reads: 1, Items: 3, WriteParts: 3, ReadParts: 1, Fenced: 1, Restarted: 1, Connections: 1, BytesIn: got.BytesIn, BytesOut: got.BytesOut}
	if got != want || got.BytesIn < 1000 || got.BytesOut < 1000 {
		t.Errorf("got %+v", got)
	}
	if body := r.control("GET", "/metrics", "").Body.String(); !strings.Contains(body, `mayfly_store_rejected_writes_total{reason="fenced"} 1`) {
		t.Errorf("metrics:\n%s", body)
	}
}
