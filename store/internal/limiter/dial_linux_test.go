package limiter

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/linktest"
)

func TestOnlyADeadServerLosesItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		dead    bool
		request string
	}{
		"slow":                      {false, "request"},
		"dead before the request":   {true, "request"},
		"dead while it is answered": {true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			linktest.Run(t, func(network *linktest.Network) {
				check := func(err error) {
					t.Helper()
					if err != nil {
						t.Fatal(err)
					}
				}
				l, err := net.Listen("tcp", "127.0.0.1:0")
				check(err)
				defer l.Close()
				client, err := Dialer().Dial("tcp", l.Addr().String())
				check(err)
				defer client.Close()
				server, err := l.Accept()
				check(err)
				defer server.Close()
				if test.dead {
					network.Deafen(server)
				}
				client.Write([]byte(test.request))
				client.SetReadDeadline(time.Now().Add(5 * time.Second))
				_, err = client.Read(make([]byte, 1))
				if errors.Is(err, syscall.ETIMEDOUT) != test.dead {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}
