package mailserver

import (
	"errors"
	"strings"
	"testing"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/link"
)

func TestRefusesToStart(t *testing.T) {
	if _, err := Start(Config{Listen: "0.0.0.0:0"}); !errors.Is(err, link.ErrExposed) {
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
