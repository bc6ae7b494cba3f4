package mailserver

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

func TestRefusesToStart(t *testing.T) {
	if _, err := Start(Config{Listen: "0.0.0.0:0"}); !errors.Is(err, auth.ErrExposed) {
		t.Errorf("beyond loopback with no token: %v", err)
	}
	s := start(t)
	if _, err := Start(Config{Listen: s.Addr()}); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("on a port in use: %v", err)
	}
}

func TestCountsLetters(t *testing.T) {
	s := start(t)
	conn, err := nats.Connect(s.Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SubscribeSync("heard")
	conn.Publish("heard", []byte("12345"))
	conn.Publish("unheard", []byte("123"))
	conn.Flush()
	conn.Flush() // the server counts once it is through a whole read
	got := s.Stats()
	want := Stats{PID: got.PID, StartedAt: got.StartedAt, Connections: 1, Listeners: 1, LettersIn: 2, LettersOut: 1, BytesIn: 8, BytesOut: 5}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func start(t *testing.T) *Server {
	s, err := Start(Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func TestStrangersArePutOutAndClientsAreNot(t *testing.T) {
	cfg := Config{Listen: "127.0.0.1:0", Security: auth.Security{Token: "t"}}
	s, err := startWithin(cfg, listener.Limits{Strangers: 5, Trusted: 100})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	client, err := nats.Connect(s.Addr(), nats.Token("t"), nats.NoReconnect())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var strangers []net.Conn
	for range 20 {
		conn, err := net.Dial("tcp", s.Addr())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Read(make([]byte, 1)) // the greeting shows that it has been accepted
		strangers = append(strangers, conn)
	}
	if said, _ := io.ReadAll(strangers[0]); strings.Contains(string(said), "Timeout") {
		t.Errorf("the oldest stranger was left to time out: %s", said)
	}
	if err := client.Flush(); err != nil {
		t.Error(err)
	}
}

// NATS skips spaces after CONNECT without counting them, as fast as they come.
func TestEndlessSpacesAreReadSlowly(t *testing.T) {
	s, err := Start(Config{Listen: "127.0.0.1:0", Security: auth.Security{Token: "t"}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	conn, err := net.Dial("tcp", s.Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const most = 64 << 20 // the kernel's buffers take a few megabytes
	spaces := "CONNECT" + strings.Repeat(" ", most)
	conn.SetWriteDeadline(time.Now().Add(time.Second))
	if _, err := io.WriteString(conn, spaces); err == nil {
		t.Errorf("%d spaces were read in a second", most)
	}
}
