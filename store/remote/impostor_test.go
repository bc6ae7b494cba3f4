package remote

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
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
	knownissue.Expect(t, "K142", "is sent the token", story(auth.Security{Token: "secret"}))
}
