package worker_test

import (
	"fmt"
	"math"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/worker"
	"github.com/ferrybook/mayfly/store"
)

// A timed worker has a loop of its own, so that its turns can be told from the stand-ins' work.
type timed struct {
	store.MultiShards
	events  []func()
	letters [][]byte
}

func (w *timed) post(f func()) { w.events = append(w.events, f) }

func (w *timed) WriteFrames(shard int, frames []*store.Frame, done func([]store.Verdicts)) {
	for _, f := range frames {
		f.Encoded = []byte{} // so that its memory is used again, as with a real client
	}
	w.MultiShards.WriteFrames(shard, frames, func(v []store.Verdicts) { w.post(func() { done(v) }) })
}

func (w *timed) MultiRead(shard int, queries []store.Query, done func([]store.Result)) {
	w.MultiShards.MultiRead(shard, queries, func(r []store.Result) { w.post(func() { done(r) }) })
}

// A stopwatch sums the workers' turns.
type stopwatch struct{ spent time.Duration }

func (s *stopwatch) start(c *crew, cfg worker.Config) (deliver func([]byte)) {
	t, l := &timed{MultiShards: c}, loop.New(uint64(cfg.Slot.Node))
	l.Turn(c.loop.Now(), c.loop.Wall())
	cfg.Loop, cfg.Shards, cfg.Multi = l, loop.Posted(c, t.post), t
	w := worker.Start(cfg)
	var turn *loop.Timer
	turn = c.loop.After(0, func() {
		turn.Reset(loop.BusyPeriod)
		events, began := t.events, time.Now()
		t.events = nil
		l.Turn(c.loop.Now(), c.loop.Wall(), append(events, func() { w.DeliverAll(t.letters) })...)
		s.spent, t.letters = s.spent+time.Since(began), t.letters[:0]
	})
	return func(letter []byte) { t.letters = append(t.letters, letter) }
}

// A shop offers bookings as the peak has them: holds and sales, as many reads, and a follower of each route.
type shop struct {
	*crew
	tb      testing.TB
	routes  []shopRoute
	waiting int
}

type shopRoute struct {
	holds int
	held  []sale
	last  sale
}

type sale struct{ sailing, booking string }

const perSailing = 400

func (s *shop) ask(route int, verb mail.Verb, sailing string, c ledger.Command) {
	r := mail.Request{Verb: verb, Command: state.Command{Scope: sailing, Body: c.Encode()}}
	if verb == mail.Write {
		r.ID = fmt.Sprintf("%08x-0000-4000-8000-%012x", s.rand.Uint32(), s.rand.Uint64()>>16)
	}
	s.waiting++
	s.groupClient.Do(s.groups[route], r, func(o state.Outcome, err error) {
		if s.waiting--; err != nil {
			s.tb.Fatal(err)
		}
		if c.Op != ledger.Hold {
			return
		}
		if a, _ := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer); a.Code == ledger.OK {
			r := &s.routes[route]
			r.last = sale{sailing, a.Booking.Name}
			r.held = append(r.held, r.last)
		}
	})
}

func (s *shop) popular() int { return int(math.Pow(s.rand.Float64(), 3) * float64(len(s.groups))) }

func (s *shop) write() {
	route := s.popular()
	r := &s.routes[route]
	if len(r.held) > 20 || len(r.held) > 0 && s.rand.IntN(3) == 0 {
		s.ask(route, mail.Write, r.held[0].sailing, ledger.Command{Op: ledger.Sell, Booking: r.held[0].booking})
		r.held = r.held[1:]
		return
	}
	c := ledger.Command{Op: ledger.Hold, Count: 1, Customer: "customer", TTL: 600_000}
	for range s.rand.IntN(16) {
		c.Details += fmt.Sprintf("%016x", s.rand.Uint64())
	}
	if r.holds%perSailing == 0 {
		c = ledger.Command{Op: ledger.Open, Capacity: perSailing}
	}
	s.ask(route, mail.Write, fmt.Sprint("sailing-", r.holds/perSailing), c)
	r.holds++
}

func (s *shop) read() {
	route := s.popular()
	if last := s.routes[route].last; last.booking != "" && s.rand.IntN(2) == 0 {
		s.ask(route, mail.Read, last.sailing, ledger.Command{Op: ledger.ReadBooking, Booking: last.booking})
	} else {
		s.ask(route, mail.Read, fmt.Sprint("sailing-", s.routes[route].holds/perSailing), ledger.Command{Op: ledger.ReadSeats})
	}
}

func (s *shop) follow(route int) {
	r := mail.Request{Verb: mail.Tail, From: 1, Limit: 1000, Wait: time.Hour, Take: func(state.Outcome) bool { return true }}
	s.groupClient.Do(s.groups[route], r, func(state.Outcome, error) {})
}

// trade offers so many bookings, 13 a millisecond.
func (s *shop) trade(bookings int) {
	for i := 0; i < bookings || s.waiting > 0; {
		now := s.loop.Now() + loop.BusyPeriod
		s.loop.Turn(now, 1_800_000_000_000+now.Milliseconds(), func() {
			for end := min(i+6+i%2, bookings); i < end; i++ {
				s.write()
				s.read()
			}
		})
	}
}

// BenchmarkCrew is the work of a booking on all five nodes, without the sockets. Only turns-ns/op leaves out the
// stand-ins for the store, the mail and the gateway.
func BenchmarkCrew(b *testing.B) {
	var watch stopwatch
	c := newCrewBy(b, 667, true, worker.Config{Clock: 1}, watch.start)
	s := &shop{crew: c, tb: b, routes: make([]shopRoute, len(c.groups))}
	for route := range s.routes {
		s.follow(route)
	}
	s.trade(20_000)
	b.ReportAllocs()
	b.ResetTimer()
	watch.spent = 0
	s.trade(b.N)
	b.StopTimer()
	b.ReportMetric(float64(watch.spent)/float64(b.N), "turns-ns/op")
	c.disk = nil
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	b.ReportMetric(float64(live[0].Value.Uint64())/5e6, "live-MB/worker")
	runtime.KeepAlive(c)
}
