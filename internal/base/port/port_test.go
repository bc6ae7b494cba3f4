package port

import (
	"errors"
	"net"
	"testing"
)

func TestAServerComesAndGoesOnAReservedPort(t *testing.T) {
	r, err := Reserve("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer r.Release()
	for range 3 {
		if c, err := net.Dial("tcp", r.Address); err == nil {
			c.Close()
			t.Fatal("a reservation accepted a connection")
		}
		l, err := net.Listen("tcp", r.Address)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Reserve(r.Address); !errors.Is(err, ErrInUse) {
			t.Errorf("reserving a port that is listened on: %v", err)
		}
		l.Close()
	}
}
