package ledger

import (
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A Viewer decodes a command and then its answer, with no allocation as a rule. What it returns points into
// their bytes and into the Viewer, and holds only until its next Command. The nil Viewer makes copies.
type Viewer struct {
	seats [3 * MaxHeld]int // for a command, its booking, and the hold that this quotes
	used  int
	name  []byte // of the booking that a hold has made
}

func (v *Viewer) reader(data []byte) codec.Reader {
	if v == nil {
		return codec.NewReader(data)
	}
	return codec.NewViewer(data)
}

// Command is DecodeCommand.
func (v *Viewer) Command(data []byte) (Command, error) {
	v.reset()
	r := v.reader(data)
	c := readCommand(&r, v)
	if err := finish(&r); err != nil {
		return Command{}, err
	}
	return c, c.Validate()
}

// Booking is DecodeBooking. Like Command, it ends what the Viewer has returned before.
func (v *Viewer) Booking(key string, value []byte) (b Booking, _ error) {
	v.reset()
	r := v.reader(value)
	b.read(&r, v, key)
	b.readHold(&r, v)
	return b, finish(&r)
}

func (v *Viewer) reset() {
	if v != nil {
		v.used, v.name = 0, v.name[:0]
	}
}

func (v *Viewer) makeSeats(n int) []int {
	if v == nil || v.used+n > len(v.seats) {
		return make([]int, n)
	}
	v.used += n
	return v.seats[v.used-n : v.used : v.used]
}

// bookingName returns the name of the booking made by the hold at an index. Its mark, if it has one, is what is left of r.
func (v *Viewer) bookingName(index uint64, r *codec.Reader) string {
	name := appendBookingName(make([]byte, 0, 32), index)
	if r.Len() > 0 {
		name = append(append(name, markSeparator...), r.Bytes()...)
	}
	if v == nil {
		return string(name)
	}
	v.name = append(v.name, name...)
	return unsafe.String(&v.name[len(v.name)-len(name)], len(name))
}
