package ledger

import (
	"iter"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A sailing's items are its timetable, its journeys, and then each booking under its name.

var _ mayfly.Feeding = Ledger{}

// TimetableKey is the key of a timetable's item.
const TimetableKey = seatsKey

// Items yields a sailing's timetable, journeys and bookings. A journey's expiry is a command's doing, and so is a leg's.
func (Ledger) Items(tx mayfly.Tx, from string) iter.Seq[mayfly.Item] {
	return func(yield func(mayfly.Item) bool) {
		s, code := loadSailing(tx)
		mustRead(code != Damaged)
		if code == OK && from <= TimetableKey && !yield(timetableItem(s.timetable(tx))) {
			return
		}
		for key, j := range journeyRows(tx, from) {
			item := mayfly.Item{Key: key, Skipped: true}
			if j.State != Pending {
				item = journeyItem(&j.Journey)
			}
			if !yield(item) {
				return
			}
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
		if IsReport(answer) {
			reportedChanges(answer, from, yield)
			return
		}
		if len(answer) == 0 || Code(answer[0]) != OK {
			return
		}
		c, err := DecodeCommand(command)
		a, bad := DecodeAnswer(c, tx.Index(), tx.Now(), answer)
		mustRead(err == nil && bad == nil)
		switch c.Op {
		case Retire:
		case Open, Alter, Cancel:
			if from <= TimetableKey && !yield(timetableItem(a.Timetable)) || c.Op != Cancel {
				return
			}
			s, code := loadSailing(tx)
			mustRead(code == OK)
			for b, ok := range s.bookings(tx, from) {
				item := mayfly.Item{Key: b.Name, Skipped: true}
				if mustRead(ok); b.Cancelled {
					item = bookingItem(&b)
				}
				if !yield(item) {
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

func reportedChanges(answer []byte, from string, yield func(mayfly.Item) bool) {
	r, err := DecodeReport(answer)
	mustRead(err == nil)
	var items []mayfly.Item
	for i := range r.Journeys {
		if j := &r.Journeys[i]; j.State != Pending {
			items = append(items, journeyItem(j))
		}
	}
	if r.Changed {
		items = append(items, bookingItem(r.Booking))
	}
	slices.SortFunc(items, func(a, b mayfly.Item) int { return strings.Compare(a.Key, b.Key) })
	for _, item := range items {
		if item.Key >= from && !yield(item) {
			return
		}
	}
}

// mustRead stops a feed at what is damaged, which it would otherwise leave out. It stops a journey's command too, which is then tried again.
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
	item := mayfly.Item{Key: b.Name, Value: w, Quote: b.holdIndex()}
	if b.lapses() {
		item.Due, item.Lapsed = b.ExpiresAt, b.State == Expired
	}
	return item
}

func journeyItem(j *Journey) mayfly.Item {
	w := make(codec.Writer, 0, 192)
	j.write(&w)
	return mayfly.Item{Key: journeyKey(j.Name), Value: w, Quote: JourneyIndex(j.Name)}
}

// IsJourneyKey reports whether an item is a journey.
func IsJourneyKey(key string) bool { return strings.HasPrefix(key, journeyPrefix) }

// DecodeJourney reads the value of a journey's item.
func DecodeJourney(value []byte) (Journey, error) {
	r := codec.NewReader(value)
	j := readJourney(&r)
	j.readHold(&r)
	return j, finish(&r)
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
