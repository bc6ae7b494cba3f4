package ledger_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A sailing is the ledger, run on one scope.
type sailing struct {
	*ledgertest.Cluster
	keys int
}

func newSailing() *sailing { return &sailing{Cluster: ledgertest.New("r")} }

func (s *sailing) send(write bool, body []byte) state.Outcome {
	s.keys++
	r := mail.Request{Verb: mail.Read, Command: state.Command{Scope: "s", ID: strconv.Itoa(s.keys), Body: body}}
	if write {
		r.Verb = mail.Write
	}
	o, _ := s.Do(context.Background(), group.Group{Name: "r"}, r)
	return o
}

func (s *sailing) do(t testing.TB, c ledger.Command) (ledger.Answer, state.Outcome) {
	t.Helper()
	o := s.send(c.Op.Writes(), c.Encode())
	a, err := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
	if err != nil {
		t.Fatalf("%+v: %v", c, err)
	}
	return a, o
}

// A model is the booking rules, with no thought for speed.
type model struct {
	capacity int
	bookings []*ledger.Booking
}

func (m *model) seatMap() []byte {
	text := bytes.Repeat([]byte{'.'}, m.capacity)
	for _, b := range m.bookings {
		for _, seat := range b.Seats {
			switch b.State {
			case ledger.Held:
				text[seat-1] = 'H'
			case ledger.Sold:
				text[seat-1] = 'S'
			}
		}
	}
	return text
}

func (m *model) do(c ledger.Command, index uint64, at int64) (ledger.Code, ledger.Booking) {
	for _, b := range m.bookings {
		if b.State == ledger.Held && at >= b.ExpiresAt {
			b.State = ledger.Expired
		}
	}
	if c.Op == ledger.Hold {
		return m.hold(c, index, at)
	}
	if c.Op == ledger.ReadSeats {
		return ledger.OK, ledger.Booking{}
	}
	i := slices.IndexFunc(m.bookings, func(b *ledger.Booking) bool { return b.Name == c.Booking })
	if i < 0 {
		return ledger.NoSuchBooking, ledger.Booking{}
	}
	b := m.bookings[i]
	step, changes := map[ledger.Op][2]ledger.State{
		ledger.Sell: {ledger.Held, ledger.Sold}, ledger.Release: {ledger.Held, ledger.Released},
		ledger.Refund: {ledger.Sold, ledger.Refunded}, ledger.Extend: {ledger.Held, ledger.Held},
	}[c.Op]
	if changes {
		if b.State != step[0] {
			return ledger.WrongState, ledger.Booking{Name: b.Name, State: b.State, Seats: b.Seats}
		}
		b.State = step[1]
	}
	if c.Op == ledger.Extend {
		b.ExpiresAt = max(b.ExpiresAt, at+c.TTL)
	}
	return ledger.OK, *b
}

func (m *model) hold(c ledger.Command, index uint64, at int64) (ledger.Code, ledger.Booking) {
	text, seats := m.seatMap(), c.Seats
	for i, char := range text {
		if char == '.' && len(seats) < c.Count {
			seats = append(seats, i+1)
		}
	}
	switch {
	case len(seats) < c.Count:
		return ledger.SoldOut, ledger.Booking{}
	case slices.Max(seats) > m.capacity:
		return ledger.NoSuchSeat, ledger.Booking{}
	case slices.ContainsFunc(seats, func(seat int) bool { return text[seat-1] != '.' }):
		return ledger.SeatTaken, ledger.Booking{}
	}
	b := ledger.Booking{Name: ledger.BookingName(index), State: ledger.Held, Seats: seats, Customer: c.Customer, Details: c.Details, ExpiresAt: at + c.TTL}
	m.bookings = append(m.bookings, &b)
	return ledger.OK, b
}

func (m *model) draw(r *rand.Rand) ledger.Command {
	c := ledger.Command{Op: ledger.Hold, Customer: "c" + strconv.Itoa(r.IntN(9)), Details: "é"[:2*r.IntN(2)], TTL: 100 * (1 + r.Int64N(5))}
	switch n := r.IntN(10); {
	case n < 2:
		c.Count = 1 + r.IntN(4)
	case n < 4:
		for _, i := range r.Perm(m.capacity + 2)[:1+r.IntN(3)] {
			c.Seats = append(c.Seats, i+1)
		}
	case n < 5:
		c.Op = ledger.ReadSeats
	default:
		c.Op = []ledger.Op{ledger.Sell, ledger.Release, ledger.Refund, ledger.Extend, ledger.ReadBooking}[n-5]
		c.Booking = "nobody"
		if i := len(m.bookings) - 1 - r.IntN(8); i >= 0 {
			c.Booking = m.bookings[i].Name
		}
	}
	return c
}

func TestLedgerFollowsTheRules(t *testing.T) {
	seen := map[ledger.Code]bool{}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		s, m := newSailing(), &model{capacity: 1 + r.IntN(70)}
		s.do(t, ledger.Command{Op: ledger.Open, Capacity: m.capacity})
		for range 400 {
			if r.IntN(8) == 0 {
				s.Pass([]int64{1, 99, 100}[r.IntN(3)]) // often exactly to an expiry
			}
			// The library keeps what it has handed out, for runs that it throws away.
			lent := maps.Clone(s.Values("r", "s"))
			copied := slices.Clone(lent["$"])

			c := m.draw(r)
			a, o := s.do(t, c)
			code, booking := m.do(c, o.Index, o.At)
			if seen[code] = true; a.Code != code || !reflect.DeepEqual(a.Booking, booking) {
				t.Fatalf("seed %d: %+v\n got %v %+v\nwant %v %+v", seed, c, a.Code, a.Booking, code, booking)
			}
			want := m.seatMap()
			if c.Op == ledger.ReadSeats && (a.Map.String() != string(want) || a.Map.Free() != bytes.Count(want, []byte("."))) {
				t.Fatalf("seed %d: map %s with %d free, want %s", seed, a.Map, a.Map.Free(), want)
			}
			if !bytes.Equal(lent["$"], copied) {
				t.Fatalf("seed %d: %+v changed a stored value in place", seed, c)
			}
		}
		a, o := s.do(t, ledger.Command{Op: ledger.Retire})
		m.do(ledger.Command{Op: ledger.ReadSeats}, o.Index, o.At)
		if seen[a.Code] = true; (a.Code == ledger.HoldsLive) != bytes.Contains(m.seatMap(), []byte("H")) {
			t.Fatalf("seed %d: retiring %s gave %v", seed, m.seatMap(), a.Code)
		}
	}
	for code := ledger.NoSuchBooking; code <= ledger.HoldsLive; code++ {
		if !seen[code] {
			t.Errorf("no seed reached %v", code)
		}
	}
}

// cold is a Tx on which nothing has been fetched yet.
type cold struct {
	mayfly.Tx
	asked []string
}

func (c *cold) Get(key string) ([]byte, bool) {
	c.asked = append(c.asked, key)
	return nil, false
}

func TestOneRoundOfFetchesIsEnough(t *testing.T) {
	for _, op := range []ledger.Op{ledger.Sell, ledger.Release, ledger.Refund, ledger.Extend, ledger.ReadBooking} {
		tx, run := new(cold), ledger.Ledger{}.Query
		if op.Writes() {
			run = ledger.Ledger{}.Apply
		}
		run(tx, ledger.Command{Op: op, Booking: "b1", TTL: ledger.DefaultTTL}.Encode())
		if slices.Sort(tx.asked); !slices.Equal(tx.asked, []string{"$", "b1"}) {
			t.Errorf("%v asked for %q", op, tx.asked)
		}
	}
}

var samples = []ledger.Command{
	{Op: ledger.Open, Capacity: 20},
	{Op: ledger.Hold, Seats: []int{13, 12}, Customer: "c7", TTL: 600_000, Details: "d"},
	{Op: ledger.Hold, Count: 2, Customer: "c8", TTL: 100},
	{Op: ledger.Extend, Booking: "b3", TTL: 200},
	{Op: ledger.Sell, Booking: "b2"},
	{Op: ledger.Release, Booking: "b2"},
	{Op: ledger.ReadSeats},
	{Op: ledger.ReadBooking, Booking: "b3"},
	{Op: ledger.ListSailings, Count: 1},
	{Op: ledger.Refund, Booking: "b2"},
	{Op: ledger.Retire},
}

// Commands, answers and values outlive the program that wrote them.
func TestStoredBytesDoNotChange(t *testing.T) {
	s, got := newSailing(), ""
	for _, c := range samples {
		_, o := s.do(t, c)
		got += hex.EncodeToString(c.Encode()) + " " + hex.EncodeToString(o.Answer) + "\n"
	}
	for _, key := range slices.Sorted(maps.Keys(s.Values("r", "s"))) {
		got += key + " " + hex.EncodeToString(s.Values("r", "s")[key]) + "\n"
	}
	if got != storedBytes {
		t.Errorf("got\n%s", got)
	}
}

const storedBytes = `0114 00
02020d0c00c0cf240263370164 00
0200026402633800 00020102
07026233c801 000102010290c3e285e3680200026402633800
03026232 0002020d0c80dfab86e36802020d0c00c0cf240263370164
04026232 0702020d0c
40 00140300180003030000
41026233 000102010290c3e285e3680200026402633800
420001 000001731480c0e285e368
05026232 0004020d0c80dfab86e36802020d0c00c0cf240263370164
06 08
$ 14030000000303000001a3185c50c8000101a3185c50c80002
b2 04020d0c80dfab86e368
b3 0102010290c3e285e368
`

// FuzzLedger runs any command over any stored bytes.
func FuzzLedger(f *testing.F) {
	s := newSailing()
	for _, c := range samples {
		f.Add(c.Encode(), s.Values("r", "s")["$"], s.Values("r", "s")["b2"], uint16(150))
		s.do(f, c)
	}
	f.Fuzz(func(t *testing.T, command, seats, booking []byte, later uint16) {
		for _, write := range []bool{false, true} {
			s := newSailing()
			s.Values("r", "s")["$"], s.Values("r", "s")["b2"] = seats, booking
			s.Pass(int64(later))
			o := s.send(write, command)
			c, _ := ledger.DecodeCommand(command)
			if _, err := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer); err != nil {
				t.Fatalf("the answer %x to %+v: %v", o.Answer, c, err)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	s := newSailing()
	for _, c := range samples {
		f.Add(c.Encode(), s.send(c.Op.Writes(), c.Encode()).Answer)
	}
	f.Fuzz(func(t *testing.T, command, answer []byte) {
		c, err := ledger.DecodeCommand(command)
		if err != nil {
			return
		}
		if again, err := ledger.DecodeCommand(c.Encode()); err != nil || !reflect.DeepEqual(c, again) {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
		if a, err := ledger.DecodeAnswer(c, 1, 1, answer); err == nil && len(a.Map.String()) != a.Map.Capacity() {
			t.Fatalf("a map of %d seats is %q", a.Map.Capacity(), a.Map)
		}
	})
}

// frozen is a Tx that forgets its writes.
type frozen struct {
	mayfly.Tx
	values map[string][]byte
}

func (f frozen) Get(key string) ([]byte, bool) { return f.values[key], true }
func (frozen) Put(string, []byte)              {}
func (frozen) Keep()                           {}
func (frozen) Quote(uint64)                    {}
func (frozen) Index() uint64                   { return 1 << 20 }
func (frozen) Now() int64                      { return ledgertest.Epoch }
func (frozen) Version() int                    { return 2 }
func (frozen) DeadlineSince(_, t int64) int64  { return t }
func (frozen) Deadline(t int64) int64          { return t }
func (frozen) Reached(int64) bool              { return false }

// BenchmarkOnSale is the worst case: the largest sailing, nearly all of it held.
func BenchmarkOnSale(b *testing.B) {
	s := newSailing()
	s.do(b, ledger.Command{Op: ledger.Open, Capacity: ledger.MaxSeats})
	for range ledger.MaxSeats - 10 {
		s.do(b, ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ledger.DefaultTTL})
	}
	var tx mayfly.Tx = frozen{values: s.Values("r", "s")}
	for name, c := range map[string]ledger.Command{
		"refused": {Op: ledger.Hold, Seats: []int{12, 13}, Customer: "c7", TTL: ledger.DefaultTTL},
		"hold":    {Op: ledger.Hold, Count: 2, Customer: "c7", TTL: ledger.DefaultTTL},
		"sell":    {Op: ledger.Sell, Booking: "b2500"},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for command := c.Encode(); b.Loop(); {
				ledger.Ledger{}.Apply(tx, command)
			}
		})
	}
}
