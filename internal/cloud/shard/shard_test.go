package shard

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/cloud/delay"
	"github.com/ferrybook/mayfly/internal/storewire"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

const ms = time.Millisecond

// A rig is a server over a memory store, reached through pipes so that it can
// run on synctest's clock.
type rig struct {
	*testing.T
	*Server
	mem *memstore.Store
}

func simulate(t *testing.T, cfg Config, test func(rig)) {
	synctest.Test(t, func(t *testing.T) {
		mem := memstore.New()
		s := NewServer(mem, cfg)
		go s.agenda.run(t.Context())
		test(rig{t, s, mem})
	})
}

type caller struct {
	*testing.T
	net.Conn
	r *bufio.Reader
}

func (r rig) connect() caller {
	near, far := net.Pipe()
	go newConn(r.Server, far).serve(r.Context())
	near.Write(storewire.AppendHello(nil, ""))
	return caller{r.T, near, bufio.NewReader(near)}
}

func (c caller) send(call storewire.Call) { c.Write(call.Append(nil)) }

func (c caller) receive() (a storewire.Answer) {
	body, err := storewire.Frame(c.r, storewire.MaxAnswer)
	if err != nil || a.Parse(body) != nil {
		c.Fatalf("no answer: %v", err)
	}
	return a
}

func (c caller) do(call storewire.Call) storewire.Answer { c.send(call); return c.receive() }

func bid(n store.Incarnation) storewire.Call {
	return storewire.Call{Op: storewire.Claim, Bid: store.Bid{Partition: "p", Incarnation: n}}
}

func write(boot store.Boot, size int) storewire.Call {
	call := storewire.Call{Op: storewire.Write, Claim: store.Claim{Partition: "p", Boot: boot, Incarnation: 1}}
	if size > 0 {
		call.Batch.Puts = []store.Item{{Key: []byte("k"), Value: make([]byte, size)}}
	}
	return call
}

var read = storewire.Call{Op: storewire.Read, Query: store.Query{Partition: "p"}}

func (r rig) control(method, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	r.Control().ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(body)))
	return w
}

func TestEveryCallWaitsItsWholeDelay(t *testing.T) {
	simulate(t, Config{Latency: delay.Latency{P50: 10 * ms, P99: 10 * ms}}, func(r rig) {
		c := r.connect()
		for _, factor := range []time.Duration{1, 10, 1} {
			r.control("PUT", SlowdownPath, fmt.Sprintf(`{"factor":%d}`, factor))
			for _, call := range slices.Repeat([]storewire.Call{bid(1), write(1, 0), write(1, 10), read}, 50) {
				start := time.Now()
				if c.do(call); time.Since(start) < factor*10*ms || time.Since(start) > factor*10*ms+ms {
					r.Fatalf("with a slowdown of %d, a call took %v", factor, time.Since(start))
				}
			}
		}
		if w := r.control("PUT", SlowdownPath, `{"factor":0.5}`); w.Code != http.StatusBadRequest {
			r.Errorf("a speed-up got %d", w.Code)
		}
	})
}

func TestDelaysKeepTheirPercentiles(t *testing.T) {
	for _, spells := range []bool{false, true} {
		d := newDelays(delay.Latency{P50: 10 * ms, P99: 80 * ms}, spells)
		var waits []time.Duration
		var repeats, early int
		for now := time.Duration(0); len(waits) < 400_000; now += spell/4 + 1 {
			effect, end := d.draw("p", now)
			if effect < now || effect > end {
				t.Fatalf("a call from %v to %v takes effect at %v", now, end, effect)
			}
			if effect-now < end-effect {
				early++
			}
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
		if early < n/3 || early > n*2/3 {
			t.Errorf("spells %t: %d of %d calls take effect in the first half of their delay", spells, early, n)
		}
		if want := map[bool]int{true: n * 3 / 4}[spells]; max(repeats-want, want-repeats) > n/100 {
			t.Errorf("spells %t: %d of %d calls wait as long as the one before", spells, repeats, n)
		}
	}
}

func TestCallLandsAfterItsCallerDies(t *testing.T) {
	simulate(t, Config{Latency: delay.Latency{P50: time.Second, P99: time.Second}}, func(r rig) {
		c := r.connect()
		c.send(bid(7))
		c.Close()
		synctest.Wait()
		before, _ := r.mem.Read(context.Background(), read.Query)
		time.Sleep(2 * time.Second)
		if after, _ := r.mem.Read(context.Background(), read.Query); before.Incarnation != 0 || after.Incarnation != 7 {
			r.Errorf("the counter was %d when the caller died, and %d later", before.Incarnation, after.Incarnation)
		}
	})
}

func TestOverloadIsRefusedAndSparesSmallCalls(t *testing.T) {
	simulate(t, Config{Latency: delay.Latency{P50: time.Second, P99: time.Second}}, func(r rig) {
		r.budget.limit = 4 << 20
		c := r.connect()
		boot := c.do(bid(1)).Page.Boot
		var sending sync.WaitGroup
		sending.Go(func() {
			for range 10 {
				c.send(write(boot, 1e6))
			}
			c.send(write(boot, 200))
		})
		landed := 0
		for range 11 {
			if c.receive().Err == nil {
				landed++
			}
		}
		sending.Wait()
		synctest.Wait()
		if shed, held := r.Counters().Shed, r.budget.used.Load(); landed != 4 || shed != 7 || held != 0 {
			r.Errorf("%d calls landed, %d were shed, and %d bytes are still held", landed, shed, held)
		}
	})
}

func TestPausedCallerHoldsNothingForLong(t *testing.T) {
	simulate(t, Config{}, func(r rig) {
		reader, writer := r.connect(), r.connect()
		reader.do(write(reader.do(bid(1)).Page.Boot, 1e6))
		for range 100 {
			reader.send(read) // and never takes the answers
		}
		large := write(1, 1e6)
		writer.Write(large.Append(nil)[:1000]) // and never sends the rest
		synctest.Wait()
		if held := r.budget.used.Load(); held > 2*maxUnsent {
			r.Errorf("%d bytes are held", held)
		}
		time.Sleep(patience + time.Second)
		if held, open := r.budget.used.Load(), r.Counters().Connections; held != 0 || open != 0 {
			r.Errorf("%d bytes and %d connections are still held", held, open)
		}
	})
}

func TestCounters(t *testing.T) {
	simulate(t, Config{}, func(r rig) {
		c := r.connect()
		boot := c.do(bid(1)).Page.Boot
		for _, call := range []storewire.Call{write(boot, 1000), write(boot, 0), read, bid(2), bid(1), write(boot, 1), write(boot+1, 1)} {
			c.do(call)
		}
		got := r.Counters()
		want := Counters{Claims: 3, Writes: 3, Polls: 1, Reads: 1, Fenced: 1, Restarted: 1, Connections: 1, BytesIn: got.BytesIn, BytesOut: got.BytesOut}
		if got != want || got.BytesIn < 1000 || got.BytesOut < 1000 {
			r.Errorf("got %+v", got)
		}
		if body := r.control("GET", "/metrics", "").Body.String(); !strings.Contains(body, `mayfly_store_rejected_writes_total{reason="fenced"} 1`) {
			r.Errorf("metrics:\n%s", body)
		}
	})
}
