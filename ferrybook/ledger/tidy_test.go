package ledger_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A meter is a ledger that counts the rows which its last query has scanned.
type meter struct {
	dumping
	rows *int
}

type meteredTx struct {
	mayfly.Tx
	meter
}

func (m meter) Query(tx mayfly.Tx, query []byte) []byte {
	*m.rows = 0
	return m.dumping.Query(meteredTx{tx, m}, query)
}

func (m meteredTx) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range m.Tx.Scan(from) {
			*m.rows++
			if !yield(key, value) {
				return
			}
		}
	}
}

// A rush is a fleet with one route, whose holds are made in bulk.
type rush struct {
	*fleet
	meter
}

func newRush(t *testing.T, version uint32) rush {
	m := meter{rows: new(int)}
	r := rush{fleetOf(t, m, version), m}
	r.Create("r")
	return r
}

func (r rush) together(p ledger.Place, n int, command func(i int) ledger.Command) {
	commands := make([]state.Command, n)
	for i := range commands {
		c := r.keyed(command(i))
		commands[i] = state.Command{Scope: p.Sailing, ID: c.key, Body: c.Encode()}
	}
	for some := range slices.Chunk(commands, 500) {
		r.Group(p.Route).WriteTogether(some...)
	}
}

func (r rush) holds(p ledger.Place, n int, ttl func(i int) time.Duration) {
	r.together(p, n, func(i int) ledger.Command {
		return ledger.Command{Op: ledger.Hold, Take: amounts("cabins", 1), Customer: "c", TTL: ttl(i).Milliseconds()}
	})
}

func (r rush) wantShortRead(p ledger.Place, free int64, mostRows int) {
	r.t.Helper()
	if a, _ := r.read(p, ledger.Command{Op: ledger.ReadSeats}); a.Free.Of("cabins") != free || *r.rows > mostRows {
		r.t.Fatalf("a read walks %d rows, and finds %d cabins free of %d", *r.rows, a.Free.Of("cabins"), free)
	}
}

func aMinute(int) time.Duration { return time.Minute }

// Bugs BD10 and BL3.
func TestHoldsThatHaveExpiredAreNotWalkedByEveryRead(t *testing.T) {
	r := newRush(t, 4)
	p := r.open("r", "s", 5000)
	r.holds(p, 5000, func(i int) time.Duration { return []time.Duration{time.Minute, time.Hour}[i%2] })
	r.Advance(time.Minute)
	r.wantShortRead(p, 2500, 1)
	r.Advance(time.Hour)
	r.wantShortRead(p, 5000, 0)
	if due := r.Group("r").Due(); due != 0 {
		t.Errorf("the route is to wake at %d", due)
	}
}

func TestHoldsThatAreFewOrSoldWakeNoRoute(t *testing.T) {
	r := newRush(t, 4)
	for i := range 8 {
		r.holds(r.open("r", fmt.Sprint("few", i), 5000), 256, aMinute)
	}
	p := r.open("r", "sold", 5000)
	if r.Group("r").Due() != 0 {
		t.Fatal("a few holds have set a timer")
	}
	r.holds(p, 2000, aMinute)
	for c, more := (ledger.Command{Op: ledger.ListBookings, Count: ledger.MaxListed}), true; more; more = c.From != "" {
		a, _ := r.read(p, c)
		r.together(p, len(a.Bookings), func(i int) ledger.Command { return ledger.Command{Op: ledger.Sell, Booking: a.Bookings[i].Name} })
		c.From = a.Next
	}
	r.Advance(time.Minute)
	if o := r.Group("r").History(r.Group("r").Read("sold", nil).Index-1, 10); strings.Contains(string(o.Answer), "$tidy") {
		t.Error("a timer has fired for a hold that was sold")
	}
}

// Bug BD10. Holds of version 3 have no timers.
func TestARefusedWriteStoresALongSweep(t *testing.T) {
	r := newRush(t, 3)
	p := r.open("r", "s", 5000)
	r.holds(p, 1000, aMinute)
	r.Advance(time.Minute)
	refused, before := ledger.Command{Op: ledger.Sell, Booking: "b0"}, r.stored(p)
	if r.expect(p, refused, ledger.NoSuchBooking); !slices.Equal(r.stored(p), before) || r.Group("r").Due() != 0 {
		t.Fatal("version 3 does not do what it did")
	}
	r.Group("r").Raise(4)
	r.expect(p, refused, ledger.NoSuchBooking)
	r.wantShortRead(p, 5000, 0)
}
