package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A bitmap has one bit for each seat, numbered from 1.
type bitmap []byte

func newBitmap(capacity int) bitmap { return make(bitmap, (capacity+7)/8) }

func (b bitmap) has(seat int) bool { return b[(seat-1)/8]&(1<<((seat-1)%8)) != 0 }
func (b bitmap) set(seat int)      { b[(seat-1)/8] |= 1 << ((seat - 1) % 8) }
func (b bitmap) unset(seat int)    { b[(seat-1)/8] &^= 1 << ((seat - 1) % 8) }

// A SeatMap says which of a sailing's seats are free, held and sold.
type SeatMap struct {
	capacity   int
	sold, held bitmap
}

// Capacity returns the number of seats.
func (m SeatMap) Capacity() int { return m.capacity }

// Free returns the number of seats that are neither held nor sold.
func (m SeatMap) Free() int {
	free, i := m.capacity, 0
	for ; i+8 <= len(m.sold); i += 8 {
		free -= bits.OnesCount64(binary.LittleEndian.Uint64(m.sold[i:]) | binary.LittleEndian.Uint64(m.held[i:]))
	}
	for ; i < len(m.sold); i++ {
		free -= bits.OnesCount8(m.sold[i] | m.held[i])
	}
	return free
}

// String returns one character for each seat: '.' free, 'H' held, 'S' sold.
func (m SeatMap) String() string { return string(m.Append(nil)) }

// spread moves bit i of its index to the lowest bit of byte i.
var spread = func() (table [256]uint64) {
	for b := range table {
		for i := range 8 {
			table[b] |= uint64(b>>i&1) << (8 * i)
		}
	}
	return table
}()

// Append appends the map's String to text, eight seats at a time.
func (m SeatMap) Append(text []byte) []byte {
	end := len(text) + m.capacity
	text = slices.Grow(text, 8*len(m.sold))
	for i, sold := range m.sold {
		eight := spread[0xff]*'.' + spread[sold]*('S'-'.') + spread[m.held[i]&^sold]*('H'-'.')
		text = binary.LittleEndian.AppendUint64(text, eight)
	}
	return text[:end]
}

func (m SeatMap) exists(seat int) bool { return 1 <= seat && seat <= m.capacity }
func (m SeatMap) taken(seat int) bool  { return m.sold.has(seat) || m.held.has(seat) }

// lowest returns the n lowest-numbered free seats, or nil if there are fewer.
func (m SeatMap) lowest(n int) []int {
	var seats []int
	for i := range m.sold {
		for free := ^(m.sold[i] | m.held[i]); free != 0; free &= free - 1 {
			seat := 8*i + bits.TrailingZeros8(free) + 1
			if !m.exists(seat) {
				return nil
			}
			if seats = append(seats, seat); len(seats) == n {
				return seats
			}
		}
	}
	return nil
}

func (m SeatMap) size() int { return 6 + 2*len(m.sold) }

func (m SeatMap) write(w *codec.Writer) {
	w.Uint(uint64(m.capacity))
	w.Bytes(m.sold)
	w.Bytes(m.held)
}

func readSeatMap(r *codec.Reader) SeatMap {
	capacity, sold, held := r.Uint(), r.Bytes(), r.Bytes()
	if capacity > MaxSeats || len(sold) != int(capacity+7)/8 || len(held) != len(sold) {
		r.Fail()
		return SeatMap{}
	}
	return SeatMap{int(capacity), sold, held}
}

// A lease says until when one seat is held: the time in its upper 48 bits, and
// the seat in its lower 16. Leases therefore sort by expiry.
type lease uint64

const leaseSize = 8

func newLease(expiresAt int64, seat int) lease { return lease(expiresAt)<<16 | lease(seat) }

func (l lease) expiresAt() int64 { return int64(l >> 16) }
func (l lease) seat() int        { return int(uint16(l)) }

// leases is a sorted list, searched where it lies: a sailing on sale has
// thousands, and most commands look at a dozen.
type leases []byte

func (ls leases) len() int       { return len(ls) / leaseSize }
func (ls leases) at(i int) lease { return lease(binary.BigEndian.Uint64(ls[i*leaseSize:])) }

// offset returns where l is, or belongs.
func (ls leases) offset(l lease) int {
	return leaseSize * sort.Search(ls.len(), func(i int) bool { return ls.at(i) >= l })
}

func (ls leases) has(l lease) bool {
	i := ls.offset(l) / leaseSize
	return i < ls.len() && ls.at(i) == l
}

// seats is all that is stored about a sailing's seats: the map, and a lease for
// each seat of a plain hold. Any other hold has a leaseRow.
type seats struct {
	SeatMap
	leases leases
}

func newSeats(capacity int) seats {
	return seats{SeatMap: SeatMap{capacity, newBitmap(capacity), newBitmap(capacity)}}
}

// readLeasedSeats returns a view of a stored value's end.
func readLeasedSeats(value []byte) (s seats, ok bool) {
	r := codec.NewReader(value)
	s.SeatMap = readSeatMap(&r)
	s.leases = value[len(value)-r.Len():]
	return s, r.Err() == nil && len(s.leases)%leaseSize == 0
}

// expire frees the seats whose leases have ended by logged time. That is written back
// only along with some other change, so it costs no timer and no entry of its own.
func (s *seats) expire(tx mayfly.Tx) (ok bool) {
	if s.leases.len() == 0 || !tx.Reached(s.leases.at(0).expiresAt()) {
		return true
	}
	passed := sort.Search(s.leases.len(), func(i int) bool { return !tx.Reached(s.leases.at(i).expiresAt()) })
	s.held = slices.Clone(s.held)
	var putOff leases // by a leap of the clock
	for i := range passed {
		switch l := s.leases.at(i); {
		case !s.exists(l.seat()):
			return false
			//guard:unconfirmed-leap-frees-no-seat true
		case tx.Reached(holdEnds(tx, l.seat(), l.expiresAt())):
			s.held.unset(l.seat())
		default:
			putOff = binary.BigEndian.AppendUint64(putOff, uint64(l))
		}
	}
	if s.leases = s.leases[passed*leaseSize:]; putOff != nil {
		s.leases = append(putOff, s.leases...)
	}
	return true
}

// resize sets the number of seats, unless that would drop one that is taken.
func (s *seats) resize(capacity int) (ok bool) {
	for seat := capacity + 1; seat <= s.capacity; seat++ {
		//guard:no-taken-seat-is-altered-away false
		if s.taken(seat) {
			return false
		}
	}
	resized := newSeats(capacity).SeatMap
	copy(resized.sold, s.sold)
	copy(resized.held, s.held)
	s.SeatMap = resized
	return true
}

// encode returns a header, and then s as it is after a booking has changed from
// before to after. Either may be the zero Booking. It leaves s as it is, and
// copies its bytes once.
func (s *seats) encode(header []byte, before, after *Booking) []byte {
	w := append(make(codec.Writer, 0, len(header)+s.size()+len(s.leases)+leaseSize*len(after.Seats)), header...)
	s.write(&w)
	r := codec.NewReader(w[len(header):])
	next := seats{readSeatMap(&r), append(leases(w[len(w):]), s.leases...)} // views of w
	for _, seat := range before.Seats {
		next.vacate(seat, before)
	}
	for _, seat := range after.Seats {
		next.occupy(seat, after)
	}
	return w[:len(w)+len(next.leases)]
}

func (s *seats) vacate(seat int, b *Booking) {
	switch b.State {
	case Sold:
		s.sold.unset(seat)
	case Held:
		s.held.unset(seat)
		if i := s.leases.offset(newLease(b.ExpiresAt, seat)); b.leasedBySeats() && i < len(s.leases) {
			s.leases = slices.Delete(s.leases, i, i+leaseSize)
		}
	}
}

func (s *seats) occupy(seat int, b *Booking) {
	switch b.State {
	case Sold:
		s.sold.set(seat)
	case Held:
		if s.held.set(seat); !b.leasedBySeats() {
			return
		}
		l := newLease(b.ExpiresAt, seat)
		var bytes [leaseSize]byte
		binary.BigEndian.PutUint64(bytes[:], uint64(l))
		s.leases = slices.Insert(s.leases, s.leases.offset(l), bytes[:]...)
	}
}
