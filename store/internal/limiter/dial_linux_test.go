package limiter

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// deafen makes a socket drop all that arrives, as if its machine had lost power.
func deafen(c net.Conn) (err error) {
	raw, _ := c.(*net.TCPConn).SyscallConn()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return err
}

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
				check(deafen(server))
			}
			client.Write([]byte(test.request))
			client.SetReadDeadline(time.Now().Add(5 * time.Second))
			_, err = client.Read(make([]byte, 1))
			if errors.Is(err, syscall.ETIMEDOUT) != test.dead {
				t.Errorf("got %v", err)
			}
		})
	}
}
