package httpjson

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// hung returns a port at which only the kernel answers, and a client that has made many calls of it.
func hung(t *testing.T, calls int, life time.Duration) (*net.TCPListener, *Client) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	plain, err := NewClient(auth.Security{})
	if err != nil {
		t.Fatal(err)
	}
	c := plain.Polling(time.Second)
	c.ward.life = life
	t.Cleanup(c.Close)
	for range calls {
		ctx, cancel := context.WithTimeout(t.Context(), suspectAfter/10)
		if c.Get(ctx, l.Addr().String(), "/", nil) == nil {
			t.Fatal("it is answered")
		}
		cancel()
	}
	return l, c
}

func queued(l *net.TCPListener) (conns []net.Conn) {
	defer l.SetDeadline(time.Time{})
	for {
		l.SetDeadline(time.Now().Add(100 * time.Millisecond))
		c, err := l.Accept()
		if err != nil {
			return conns
		}
		conns = append(conns, c)
	}
}

func mustBeAnswered(t *testing.T, l net.Listener, c *Client) {
	go http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := c.Get(ctx, l.Addr().String(), "/", nil); err != nil {
		t.Error("the server is back, and a call gets", err)
	}
}

func TestAHungServerIsLeftFewConnections(t *testing.T) {
	t.Parallel()
	l, _ := hung(t, 60, sentinelLife)
	conns := queued(l)
	for _, c := range conns {
		c.Close()
	}
	if len(conns) > 20 {
		t.Errorf("%d connections have piled up", len(conns))
	}
}

func TestAHungServerIsCalledAsSoonAsItWakes(t *testing.T) {
	t.Parallel()
	l, c := hung(t, 20, time.Hour) // so that no renewal comes to its help
	mustBeAnswered(t, l, c)
}

// The caller has been resumed from a snapshot. The server hung up on its sentinel long ago, so only another byte finds that out.
func TestASentinelFromBeforeASnapshotHoldsUpNoCall(t *testing.T) {
	t.Parallel()
	l, c := hung(t, 20, time.Hour) // so that no renewal comes to its help
	for _, conn := range queued(l) {
		conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		io.Copy(io.Discard, conn)
		conn.SetReadDeadline(time.Time{})
		go func() {
			conn.Read(make([]byte, 1))
			conn.Close()
		}()
	}
	mustBeAnswered(t, l, c)
}
