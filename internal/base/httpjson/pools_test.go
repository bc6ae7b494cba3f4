package httpjson

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// A relay is a name, or a proxy, that leads each new connection to the present address. When a
// server dies, it keeps that one's connections open, and takes all that is sent on them.
type relay struct {
	net.Listener
	to atomic.Pointer[target]
}

type target struct {
	address string
	dead    atomic.Bool
	calls   atomic.Int32
}

func newRelay(t *testing.T, to *target) *relay {
	r := &relay{Listener: listen(t)}
	r.to.Store(to)
	go func() {
		for near, err := r.Accept(); err == nil; near, err = r.Accept() {
			to := r.to.Load()
			far, err := net.Dial("tcp", to.address)
			if err != nil {
				near.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			go io.Copy(gated{far, to}, near)
			go func() {
				if io.Copy(gated{near, to}, far); !to.dead.Load() {
					near.Close()
				}
			}()
		}
	}()
	return r
}

type gated struct {
	to io.Writer
	by *target
}

func (g gated) Write(p []byte) (int, error) {
	if g.by.dead.Load() {
		return len(p), nil
	}
	return g.to.Write(p)
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// machine starts a control port, which answers after a moment, so that calls which are made together have connections of their own.
func machine(t *testing.T, s auth.Security) *target {
	l := listen(t)
	m := &target{address: l.Addr().String()}
	go serve(t.Context(), l, listener.Control(), s, Guard(s, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		m.calls.Add(1)
		time.Sleep(20 * time.Millisecond)
	})))
	return m
}

func (r *relay) call(c *Client, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return c.Get(ctx, r.Addr().String(), "/", nil)
}

func (r *relay) callTogether(c *Client) {
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() { r.call(c, 10*time.Second) })
	}
	calls.Wait()
}

var meant = auth.Security{Token: "token", Instance: "this", Machine: "127.0.0.1"}

func client(t *testing.T, make func(auth.Security) (*Client, error)) *Client {
	c, err := make(meant.Client())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAMachineTakesNoCallForAnother(t *testing.T) {
	t.Parallel()
	other := machine(t, auth.Security{Token: meant.Token, Machine: "other"})
	r, c := newRelay(t, other), client(t, NewClient)
	err := r.call(c, 10*time.Second)
	if other.calls.Load() > 0 {
		t.Fatal("it has carried out another machine's call")
	}
	if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "dial" {
		t.Error("its refusal is taken for the word of the machine that was meant:", err)
	}
	if err := r.call(c.Whoever(), 10*time.Second); err != nil {
		t.Error("a call for whoever is there:", err)
	}
}

// Bug VP1.
func TestNoConnectionToAWrongServerIsKept(t *testing.T) {
	t.Parallel()
	stranger := listen(t)
	go http.Serve(stranger, http.NotFoundHandler())
	for name, wrong := range map[string]*target{
		"another machine":  machine(t, auth.Security{Token: meant.Token, Machine: "other"}),
		"another instance": machine(t, auth.Security{Token: meant.Token, Instance: "other"}),
		"another cluster":  machine(t, auth.Security{Token: "other"}),
		"another program":  {address: stranger.Addr().String()},
	} {
		r, c := newRelay(t, wrong), client(t, NewClient)
		for range 3 {
			if r.call(c, 10*time.Second) == nil {
				t.Error(name, "has answered")
			}
		}
		r.to.Store(machine(t, meant))
		if err := r.call(c, 10*time.Second); err != nil {
			t.Errorf("the name leads to its machine again, and a call still reaches %s: %v", name, err)
		}
	}
}

// Bug VP2.
func TestOneSilenceEndsAllConnectionsThatAProxyKeepsOpen(t *testing.T) {
	t.Parallel()
	old := machine(t, meant)
	r, c := newRelay(t, old), client(t, NewClient)
	r.callTogether(c)
	old.dead.Store(true)
	r.to.Store(machine(t, meant))
	if r.call(c, 100*time.Millisecond) == nil {
		t.Fatal("no connection was kept")
	}
	if err := r.call(c, 5*time.Second); err != nil {
		t.Error("the next call goes to the dead machine too:", err)
	}
}

// Bug VP2.
func TestAProxyThatTakesTheSentinelKeepsNoMachineOut(t *testing.T) {
	t.Parallel()
	old := machine(t, meant)
	r, c := newRelay(t, old), client(t, NewFleetClient)
	r.callTogether(c)
	old.dead.Store(true)
	for range 20 {
		r.call(c, suspectAfter/10)
	}
	r.to.Store(machine(t, meant))
	for began := time.Now(); r.call(c, time.Second) != nil; {
		if time.Since(began) > 5*sentinelLife {
			t.Fatal("the machine is back at another address, and calls still wait for the old one")
		}
	}
}
