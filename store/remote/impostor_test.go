package remote

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store/wire"
)

// Another program listens on a stopped shard's port, and says nothing.
func TestWhoeverHasAShardsPortIsSentNoToken(t *testing.T) {
	t.Parallel()
	story := func(security auth.Security) error {
		port := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer port.Close()
		heard := make(chan []byte, 1)
		go func() {
			for socket, err := port.Accept(); err == nil; socket, err = port.Accept() {
				sent := make([]byte, 4096)
				n, _ := socket.Read(sent) // a greeting is one write
				if socket.Close(); n > 0 {
					heard <- sent[:n]
					port.Close()
					return
				}
			}
		}()
		for c := dial(t, Config{Shards: []string{port.Addr().String()}, Security: security}); len(heard) == 0; {
			c.ping()
		}
		if bytes.Contains(<-heard, []byte(security.Token)) {
			return errors.New("it is sent the token")
		}
		return nil
	}
	if err := story(withTLS(t).Client()); err != nil {
		t.Fatal("with TLS: ", err)
	}
	if err := story(auth.Security{Token: "secret"}); err != nil {
		t.Fatal(err)
	}
}

// The other program answers, with a proof of its own or with one that it fetches from another shard.
func TestAPortWithoutItsShardsProofIsSentNoToken(t *testing.T) {
	t.Parallel()
	ours := auth.Security{Token: "secret"}
	for name, c := range map[string]struct {
		prover auth.Security
		shard  string
		sent   bool
	}{
		"the shard":     {ours, "0", true},
		"another shard": {ours, "1", false},
		"a stranger":    {auth.Security{Token: "guess"}, "0", false},
		"a guest":       {ours.Guest(), "0", false},
	} {
		port := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer port.Close()
		heard := make(chan []byte, 1)
		go func() {
			socket := golden.Must(port.Accept())
			defer socket.Close()
			hello := golden.Must(wire.ParseHello(golden.Must(wire.ReadBody(socket, wire.MaxHello))))
			socket.Write((&wire.Answer{Proof: c.prover.Prove(hello.Challenge, c.shard)}).Append(nil))
			next, _ := wire.ReadBody(socket, wire.MaxHello)
			heard <- next
		}()
		dial(t, Config{Shards: []string{port.Addr().String()}, Security: ours}).ping()
		if sent := bytes.Contains(<-heard, []byte(ours.Token)); sent != c.sent {
			t.Errorf("%s is sent the token: %t", name, sent)
		}
	}
}
