package ledger

import (
	"fmt"
	"reflect"
	"testing"
)

// One viewer decodes all of these in turn. The list has more seats than it has room for.
func TestAViewerGivesWhatTheDecodersDo(t *testing.T) {
	var v Viewer
	for n := range MaxHeld {
		seats := func(from int) (list []int) {
			for i := range n + 1 {
				list = append(list, from+i)
			}
			return list
		}
		booking := func(from int) Booking {
			return Booking{Name: fmt.Sprint("b", from, "-mark", n), State: Held, Seats: seats(from), Customer: fmt.Sprint("c", from)}
		}
		hold := Command{Op: Hold, Seats: seats(1), Customer: fmt.Sprint("customer", n), Details: "details", TTL: MinTTL}
		for _, call := range []struct {
			c     Command
			a     Answer
			quote []byte
		}{
			{hold, Answer{Booking: booking(1)}, nil},
			{Command{Op: Hold, Count: n + 1, Customer: "c", TTL: MinTTL}, Answer{Booking: booking(100)}, nil},
			{Command{Op: Amend, Booking: "b1", Given: GivenSeats, Seats: seats(200)}, Answer{Booking: booking(300)}, hold.Encode()},
			{Command{Op: ListBookings, Count: 5}, Answer{Bookings: []Booking{booking(1), booking(100), booking(200), booking(300), booking(400)}}, nil},
		} {
			command, answer := call.c.Encode(), append(call.a.Encode(call.c), call.quote...)
			want, wrong := DecodeAnswer(call.c, uint64(n), 7, answer)
			c, bad := v.Command(command)
			a, err := v.Answer(&c, uint64(n), 7, answer)
			if wrong != nil || bad != nil || err != nil || !reflect.DeepEqual(c, call.c) || !reflect.DeepEqual(a, want) {
				t.Fatalf("%+v and %+v are viewed as %+v and %+v: %v, %v, %v", call.c, want, c, a, wrong, bad, err)
			}
		}
	}
}
