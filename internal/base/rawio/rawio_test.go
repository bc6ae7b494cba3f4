package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestConnBehavesLikeAnyOther(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	must(err)
	far, err := l.Accept()
	must(err)
	near, far = Conn(near), Conn(far)
	defer far.Close()

	far.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline got %v", err)
	}
	far.SetReadDeadline(time.Time{})

	sent := make([]byte, 16<<20) // more than a socket holds
	rand.Read(sent)
	go func() { near.Write(sent); near.Close() }()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, %v", len(got), len(sent), err)
	}
	if _, err := far.Write(sent); err == nil {
		t.Error("a write to a closed peer succeeded")
	}
}

func TestTryWriteDoesNotWait(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	unread, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	data := make([]byte, 64<<20)
	if n := Conn(unread).(TryWriter).TryWrite(data); n == 0 || n == len(data) {
		t.Errorf("it wrote %d bytes", n)
	}
}
