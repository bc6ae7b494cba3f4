package mailserver

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A narrow connection takes so many bytes of each write at once. For the rest, its other end must read.
type narrow struct {
	net.Conn
	room  int
	taken []string
}

func (n *narrow) TryWrite(b []byte) int {
	b = b[:min(len(b), n.room)]
	n.taken = append(n.taken, string(b))
	return len(b)
}

// newOutlet returns one whose rounds do not run by themselves.
func newOutlet(room int) (_ *outlet, _ *narrow, listener net.Conn) {
	ours, theirs := net.Pipe()
	n := &narrow{Conn: ours, room: room}
	return &outlet{Conn: n, rounds: new(rounds)}, n, theirs
}

func TestTheLettersOfARoundShareAWrite(t *testing.T) {
	o, socket, _ := newOutlet(100)
	io.WriteString(o, "one ")
	io.WriteString(o, "two")
	o.rounds.deliver()
	io.WriteString(o, "three")
	o.rounds.deliver()
	io.WriteString(o, "farewell")
	o.Close()
	if want := []string{"one two", "three", "farewell"}; !slices.Equal(socket.taken, want) {
		t.Errorf("wrote %q, want %q", socket.taken, want)
	}
}

func TestASlowListenerGetsEveryByteInOrder(t *testing.T) {
	o, _, listener := newOutlet(0)
	defer o.Close()
	sent := make([]byte, 10*maxGathered)
	rand.Read(sent)
	go func() {
		for i, piece := range slices.Collect(slices.Chunk(sent, 1000)) {
			if o.Write(piece); i%100 == 0 {
				o.rounds.deliver()
			}
		}
		o.rounds.deliver()
	}()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(listener, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the bytes differ, with the error %v", err)
	}
}

func TestAListenerThatHasStoppedHoldsUpItsWriterAndNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _, _ := newOutlet(2)
		defer o.Close()
		io.WriteString(o, "too long")
		o.rounds.deliver()
		deadline := time.Now().Add(5 * time.Second)
		o.SetWriteDeadline(deadline)
		if _, err := io.WriteString(o, "more"); !errors.Is(err, os.ErrDeadlineExceeded) || time.Until(deadline) != 0 {
			t.Errorf("the write ended with %v, %v before its deadline", err, time.Until(deadline))
		}
	})
}
