package httpjson

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// A starved server takes a time over each proof and each call, and counts those. It needs no network.
type starved struct {
	takes                 atomic.Int64
	connections, requests atomic.Int32
	arrivals              chan net.Conn
	closed                chan struct{}
}

func (s *starved) Accept() (net.Conn, error) {
	select {
	case c := <-s.arrivals:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *starved) Close() error   { close(s.closed); return nil }
func (s *starved) Addr() net.Addr { return &net.TCPAddr{} }

// starve returns such a server, and has a client call it.
func starve(t *testing.T, takes time.Duration, kind func(*Client) *Client) (*starved, *Client) {
	link := auth.Security{Token: "token", Own: true}
	s := &starved{arrivals: make(chan net.Conn), closed: make(chan struct{})}
	s.takes.Store(int64(takes))
	handler := checked(proving(link, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { s.requests.Add(1) })))
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Duration(s.takes.Load()))
		nameProtocol(w.Header())
		handler.ServeHTTP(w, r)
	})}
	go server.Serve(s)

	plain, err := NewClient(link)
	if err != nil {
		t.Fatal(err)
	}
	c := kind(plain)
	c.pools.model.DialContext = c.challenging(func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		s.connections.Add(1)
		s.arrivals <- far
		return near, nil
	})
	t.Cleanup(func() {
		time.Sleep(time.Minute)
		c.Close()
		server.Close()
	})
	return s, c
}

// poll makes calls in turn, and gives each a second.
func poll(c *Client, calls int) (err error) {
	for range calls {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		err = c.Get(ctx, "server:1", "/", nil)
		cancel()
	}
	return err
}

// Bug QO4. Each call that timed out cost a connection and a proof, which made the next answer later still.
func TestLateAnswersCostNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := starve(t, 2500*time.Millisecond, func(c *Client) *Client { return c })
		poll(c, 20)
		before := s.connections.Load()
		if err := poll(c, 100); !errors.Is(err, context.DeadlineExceeded) {
			t.Error("a late call ends with", err)
		}
		if more := s.connections.Load() - before; more > 0 {
			t.Errorf("late answers have cost %d more connections, after %d", more, before)
		}
	})
}

// Bug QO4.
func TestAPoliteClientAsksNoMoreOfAServerThatOwesAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, takes = 100, 4500 * time.Millisecond
		s, c := starve(t, takes, (*Client).Polite)
		poll(c, calls)
		if n := s.requests.Load(); time.Duration(n)*takes > calls*time.Second || s.connections.Load() != 1 {
			t.Errorf("%d calls have piled up, on %d connections", n, s.connections.Load())
		}
		s.takes.Store(0)
		if err := poll(c, int(takes/time.Second)+2); err != nil {
			t.Error("the server is well again, and a call gets", err)
		}
	})
}

// It may have died behind a proxy.
func TestAPoliteClientDoesNotWaitForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := starve(t, 0, (*Client).Polite)
		poll(c, 1)
		s.takes.Store(int64(time.Minute))
		poll(c, 1)
		s.takes.Store(0)
		if err := poll(c, int(linger/time.Second)+1); err != nil {
			t.Error("another server has the address, and a call gets", err)
		}
	})
}
