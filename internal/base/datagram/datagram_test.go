package datagram

import (
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

var link = auth.Security{Token: "token", Instance: "instance"}

// echo returns the port of a server that gives back each question, and how many it has had.
func echo(t *testing.T, addr string) (port string, asked *atomic.Int32) {
	return echoAs(t, "", addr)
}

func echoAs(t *testing.T, machine, addr string) (port string, asked *atomic.Int32) {
	named := link
	named.Machine = machine
	s, err := Listen(addr, named)
	if err != nil {
		t.Skip(err)
	}
	asked = new(atomic.Int32)
	go s.Serve(t.Context(), func(q []byte) []byte { asked.Add(1); return slices.Clone(q) })
	_, port, _ = net.SplitHostPort(s.conn.LocalAddr().String())
	return port, asked
}

func mustEcho(t *testing.T, addr string, question []byte, repeat bool) {
	c := NewClient(link)
	defer c.Close()
	c.Find(addr)
	c.Send(addr, question)
	for began := time.Now(); !bytes.Equal(c.Receive(), question); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("no answer from", addr)
		} else if repeat {
			c.Send(addr, question)
		}
	}
}

func TestAQuestionIsAnswered(t *testing.T) {
	for host, bind := range map[string]string{"127.0.0.1": "127.0.0.1:0", "::1": "[::1]:0", "localhost": ":0"} {
		t.Run(host, func(t *testing.T) {
			port, _ := echoAs(t, host, bind)
			mustEcho(t, net.JoinHostPort(host, port), bytes.Repeat([]byte("x"), MaxSize), true)
		})
	}
}

func TestAStrangerGetsNoAnswer(t *testing.T) {
	port, asked := echo(t, "127.0.0.1:0")
	addr := "127.0.0.1:" + port
	for _, other := range []auth.Security{{Token: "other", Instance: link.Instance}, {Token: link.Token, Instance: "other"}} {
		c := NewClient(other)
		defer c.Close()
		c.Find(addr)
		c.Send(addr, []byte("question"))
	}
	raw, err := net.Dial("udp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	_, ofAnswers := keys(link)
	for _, junk := range [][]byte{nil, {1}, make([]byte, 9000), ofAnswers.seal(new(packet), []byte("an answer, sent back"), []byte("127.0.0.1"))} {
		raw.Write(junk)
	}
	if mustEcho(t, addr, []byte("question"), false); asked.Load() != 1 {
		t.Errorf("%d questions were taken, and one had the key", asked.Load())
	}
}

// Bug QE1. Its answer would count for the machine that had the address before, and so one machine for two.
func TestAMachineAnswersNoQuestionForAnother(t *testing.T) {
	port, asked := echoAs(t, "localhost", ":0")
	c := NewClient(link)
	defer c.Close()
	c.Find("127.0.0.1:" + port)
	c.Send("127.0.0.1:"+port, []byte("for another name"))
	if mustEcho(t, "localhost:"+port, []byte("question"), true); c.Receive() != nil {
		t.Errorf("it has answered for another machine, in %d questions", asked.Load())
	}
}

// Loopback has no dead machines, so the test says when the socket is full of datagrams for them.
func TestAFullSocketLosesNoQuestionAndNoAnswer(t *testing.T) {
	port, _ := echo(t, "127.0.0.1:0")
	addr, c := "127.0.0.1:"+port, NewClient(link)
	defer c.Close()
	c.Find(addr)
	c.Send(addr, []byte("before"))
	full := c.fd
	c.sendTo = func(fd int, b []byte, to *address) error {
		if fd == full {
			return syscall.EAGAIN
		}
		return sendTo(fd, b, to)
	}
	c.Send(addr, []byte("after"))
	var got []string
	for began := time.Now(); len(got) < 2 || len(c.clogged) > 0; time.Sleep(time.Millisecond) {
		if answer := c.Receive(); answer != nil {
			got = append(got, string(answer))
		} else if time.Since(began) > 10*time.Second {
			t.Fatalf("the answers are %q, and %d full sockets are still open", got, len(c.clogged))
		}
	}
}
