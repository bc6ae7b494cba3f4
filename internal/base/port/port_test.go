package port

import (
	"errors"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/auth"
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

func TestAnOwnedPortIsForItsOwnersServersAlone(t *testing.T) {
	r, err := Own("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, number, _ := net.SplitHostPort(r.Address)
	for range 3 {
		if c, err := net.Dial("tcp", r.Address); err == nil {
			c.Close()
			t.Fatal("a reservation accepted a connection")
		}
		for _, addr := range []string{r.Address, ":" + number} {
			if _, err := Own(addr); !errors.Is(err, ErrInUse) {
				t.Fatalf("a second owner of %s: %v", addr, err)
			}
			if l, err := net.Listen("tcp", addr); err == nil {
				l.Close()
				t.Fatalf("a stranger could listen at %s", addr)
			}
		}
		visit(t, r.Address)
	}
	// The server's last connections linger in the kernel, and must not keep out the next `up`.
	r.Release()
	if r, err = Own(r.Address); err != nil {
		t.Fatal(err)
	}
	r.Release()
}

// visit runs a server for one connection, which it is the first to close.
func visit(t *testing.T, addr string) {
	l, err := auth.Security{}.Listen(addr)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

// A client of localhost tries ::1 first, and the server listens only at 127.0.0.1.
func TestLocalhostIsOwnedOnBothOfItsAddresses(t *testing.T) {
	owned, err := Own("localhost:0")
	if err != nil {
		t.Fatal(err)
	}
	defer owned.Release()
	other, err := Own("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer other.Release()
	extended := Extend(strings.Replace(other.Address, "127.0.0.1", "localhost", 1))
	defer extended.Release()
	for _, r := range []Reservation{owned, extended} {
		addr := strings.Replace(r.Address, "localhost", "[::1]", 1)
		if l, err := net.Listen("tcp", addr); err == nil {
			l.Close()
			t.Errorf("a stranger could listen at %s", addr)
		}
		visit(t, r.Address)
	}
}

// startChildren keeps starting programs until the test ends. A child has a copy of each of its
// parent's sockets from its fork until its exec.
func startChildren(t *testing.T) {
	var starting sync.WaitGroup
	t.Cleanup(starting.Wait)
	for range 4 {
		starting.Go(func() {
			for t.Context().Err() == nil {
				exec.Command("true").Run()
			}
		})
	}
}

// Bug A37.
func TestAPortIsExtendedWhileChildrenAreStarted(t *testing.T) {
	startChildren(t)
	for range 5000 {
		owned, err := Own("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		extended, err := hold(owned.Address, unix.SO_REUSEPORT) // as Extend does, which hides a failure
		if owned.Release(); err != nil {
			t.Fatal(err)
		}
		extended.Release()
	}
}

// Bug F8.
func TestAPortIsReservedWhileChildrenAreStarted(t *testing.T) {
	startChildren(t)
	for range 5000 {
		r, err := Reserve("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		l, err := net.Listen("tcp", r.Address)
		r.Release()
		if err != nil {
			t.Fatalf("its server cannot listen: %v", err)
		}
		l.Close()
	}
}
