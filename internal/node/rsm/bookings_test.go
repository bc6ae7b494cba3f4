package rsm_test

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A seller is one route's leader, and what its customers know.
type seller struct {
	*node
	opened   int
	sailings [4]string
	held     [][2]string // sailings and bookings
}

// BenchmarkBookings is the ledger and the state alone, for many routes, so that their memory is as cold as a
// worker's. An operation is a write, a read and a follower's page, with its share of the snapshots and merges.
//
//	go test ./internal/node/rsm -run - -bench Bookings -benchtime 600000x
func BenchmarkBookings(b *testing.B) {
	const routes, perSecond = 500, 10_000
	w := newWorld(b, 1, 1, func(w *world) { w.machine, w.newest, w.retention = ledger.Ledger{}, 2, 168*time.Hour })
	cache, details := lsm.NewCache(routes*480<<10), w.noise(1<<20)
	var sellers []*seller
	for range routes {
		own := *w
		own.sharedCache, own.shards = cache, []*memstore.Store{memstore.New()}
		s := &seller{node: &node{world: &own, self: 1}}
		s.restart()
		s.lead()
		sellers = append(sellers, s)
	}
	book := func(i int) {
		s := sellers[int(routes*math.Pow(w.rand.Float64(), 3))] // about as skewed as a heavy day
		s.book(details)
		if i%10 == 0 {
			w.turn(w.loop.Now() + 10*time.Second/perSecond)
		}
	}
	for i := range 300_000 {
		book(i)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		book(i)
	}
	stored := 0
	for _, s := range sellers {
		stored += s.size()
	}
	b.ReportMetric(float64(heap()-stored)/routes/1000, "KB/route")
	runtime.KeepAlive(sellers)
}

func (s *seller) book(details string) {
	slot := s.rand.IntN(len(s.sailings))
	scope, c := s.sailings[slot], ledger.Command{Op: ledger.Hold, Count: 1 + s.rand.IntN(3), Customer: "customer-17", TTL: ledger.DefaultTTL}
	switch {
	case scope == "":
		s.opened++
		scope, c = fmt.Sprint("sailing-", s.opened), ledger.Command{Op: ledger.Open, Capacity: 500}
		s.sailings[slot] = scope
	case len(s.held) > 8 && s.rand.IntN(2) == 0:
		scope, c = s.held[0][0], ledger.Command{Op: ledger.Sell, Booking: s.held[0][1]}
		s.held = s.held[1:]
	default:
		c.Details = details[s.rand.IntN(len(details)-400):][:s.rand.IntN(400)]
	}
	id := []byte("0f8fad5b-d9cb-469f-a165-000000000000")
	for i, bits := 24, s.rand.Uint64(); i < len(id); i, bits = i+1, bits>>4 {
		id[i] = "0123456789abcdef"[bits&15]
	}
	command := state.Command{Scope: scope, ID: string(id), Body: c.Encode()}
	var o state.Outcome
	draft := s.state.Draft(s.loop.Wall(), 2)
	s.until("a command", func() (ok bool) { o, ok = draft.Add(command); return ok })
	draft.Close(1)
	s.until("a quotation", func() bool { _, ok := s.state.Complete(scope, o); return ok })
	s.state.Tail(o.Index, o.Index, 1000)
	s.state.Maintain(s.loop.Wall())

	read := ledger.Command{Op: ledger.ReadSeats}
	if c.Op == ledger.Hold {
		if a, _ := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer); a.Code != ledger.OK {
			s.sailings[slot] = ""
		} else if s.held = append(s.held, [2]string{scope, a.Booking.Name}); s.rand.IntN(2) == 0 {
			scope, read = s.held[0][0], ledger.Command{Op: ledger.ReadBooking, Booking: s.held[0][1]}
		}
	}
	query := read.Encode()
	s.until("a query", func() (ok bool) { _, _, ok = s.state.Query(scope, query); return ok })
}

// until is retry, but cheap for a call that does not miss.
func (s *seller) until(what string, call func() bool) {
	if !call() {
		s.retry(what, call)
	}
}
