package ledger

import (
	"iter"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A sailing's items are its timetable, and then each booking under its name.

var _ mayfly.Feeding = Ledger{}

// TimetableKey is the key of a timetable's item.
const TimetableKey = seatsKey

// Items yields a sailing's timetable and bookings.
func (Ledger) Items(tx mayfly.Tx, from string) iter.Seq[mayfly.Item] {
	return func(yield func(mayfly.Item) bool) {
		s, code := loadSailing(tx)
		mustRead(code != Damaged)
		if code == OK && from <= TimetableKey && !yield(timetableItem(s.timetable(tx))) {
			return
		}
		for b, ok := range s.bookings(tx, from) {
			if mustRead(ok); !yield(bookingItem(&b)) {
				return
			}
		}
	}
}

// Changes yields what a write has changed. All but a cancellation's bookings are in its answer, and those never change again.
func (Ledger) Changes(tx mayfly.Tx, command, answer []byte, from string) iter.Seq[mayfly.Item] {
	return func(yield func(mayfly.Item) bool) {
		if len(answer) == 0 || Code(answer[0]) != OK {
			return
		}
		c, err := DecodeCommand(command)
		a, bad := DecodeAnswer(c, tx.Index(), tx.Now(), answer)
		mustRead(err == nil && bad == nil)
		switch c.Op {
		case Retire:
			yield(mayfly.Item{Retired: true})
		case Open, Alter, Cancel:
			if from <= TimetableKey && !yield(timetableItem(a.Timetable)) || c.Op != Cancel {
				return
			}
			s, code := loadSailing(tx)
			mustRead(code == OK)
			for b, ok := range s.bookings(tx, from) {
				if mustRead(ok); b.Cancelled && !yield(bookingItem(&b)) {
					return
				}
			}
		default:
			if a.Booking.Name != "" && from <= a.Booking.Name {
				yield(bookingItem(&a.Booking))
			}
		}
	}
}

// mustRead stops a feed at what is damaged, which it would otherwise leave out.
func mustRead(ok bool) {
	if !ok {
		panic("what is stored for the sailing cannot be read")
	}
}

func timetableItem(t Timetable) mayfly.Item {
	var w codec.Writer
	t.write(&w)
	return mayfly.Item{Key: TimetableKey, Value: w}
}

func bookingItem(b *Booking) mayfly.Item {
	w := make(codec.Writer, 0, b.size())
	b.write(&w)
	item := mayfly.Item{Key: b.Name, Value: w, Quote: HoldIndex(b.Name), Lapsed: b.State == Expired}
	if b.State == Held || b.State == Expired {
		item.Due = b.ExpiresAt
	}
	return item
}

// DecodeTimetable reads the value of a timetable's item.
func DecodeTimetable(value []byte) (Timetable, error) {
	r := codec.NewReader(value)
	t := readTimetable(&r)
	return t, finish(&r)
}

// DecodeBooking reads a booking's item.
func DecodeBooking(key string, value []byte) (Booking, error) {
	return (*Viewer)(nil).Booking(key, value)
}
