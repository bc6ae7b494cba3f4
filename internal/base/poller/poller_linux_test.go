package poller

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// pair returns both ends of a connection. The server's is a Socket.
func pair(t *testing.T) (server *Socket, client *net.TCPConn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var p Poller
	defer p.Close() // it goes on for as long as its socket does
	dialled, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := p.Listener(l).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close(); dialled.Close() })
	return accepted.(*Socket), dialled.(*net.TCPConn)
}

func TestASocketIsAConn(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		server, client := pair(t)
		return server, client, func() { server.Close(); client.Close() }, nil
	})
}

// A signal is a Reader that is closed when it is served.
type signal chan struct{}

func (signal) Preload(int) bool { return false }
func (signal) Fetch()           {}
func (s signal) Serve()         { close(s) }

func TestAnEndThatCameWithTheLastBytesIsRead(t *testing.T) {
	server, client := pair(t)
	client.Write([]byte("last"))
	client.CloseWrite()
	for ended := false; !ended; time.Sleep(time.Millisecond) {
		server.mu.Lock()
		ended = server.ended
		server.mu.Unlock()
	}
	server.SetReadDeadline(time.Now().Add(10 * time.Second))
	if got, err := io.ReadAll(server); string(got) != "last" || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestTheCallbackComesWheneverAReadWouldNotWait(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*Socket, net.Conn)
		want  error
	}{
		"bytes":       {func(_ *Socket, c net.Conn) { c.Write([]byte("x")) }, nil},
		"a hang-up":   {func(_ *Socket, c net.Conn) { c.Close() }, io.EOF},
		"its closing": {func(s *Socket, _ net.Conn) { s.Close() }, net.ErrClosed},
		"a deadline that has been put off": {func(s *Socket, _ net.Conn) {
			s.SetWriteDeadline(time.Now().Add(time.Millisecond))
			s.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		}, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			server, client := pair(t)
			server.SetHasty(true)
			if _, err := server.Read(make([]byte, 8)); err != ErrEmpty {
				t.Fatalf("a hasty read of nothing: %v", err)
			}
			called := make(signal)
			if !server.OnReadable(called) {
				t.Fatal("it is readable at once")
			}
			c.cause(server, client)
			<-called
			if server.OnReadable(called) {
				t.Error("it is no longer readable")
			}
			if _, err := server.Read(make([]byte, 8)); !errors.Is(err, c.want) {
				t.Errorf("the read got %v, want %v", err, c.want)
			}
		})
	}
}

func TestWhatHastyWritesLeaveIsSentInOrder(t *testing.T) {
	server, client := pair(t)
	server.SetHasty(true)
	var sent []byte
	for more := 3; more > 0; {
		part := make([]byte, 50_000)
		rand.Read(part)
		if n, err := server.Write(part); n != len(part) || err != nil {
			t.Fatal(n, err)
		}
		if sent = append(sent, part...); server.Unsent() > 0 {
			more--
		}
	}
	server.SetHasty(false)
	go func() {
		server.Write(nil)
		server.CloseWrite()
	}()
	if got, err := io.ReadAll(client); !bytes.Equal(got, sent) || err != nil {
		t.Errorf("got %d bytes of %d, %v", len(got), len(sent), err)
	}
}

// A step is a Reader that is called when it is served.
type step func()

func (step) Preload(int) bool { return false }
func (step) Fetch()           {}
func (s step) Serve()         { s() }

// Bug ZD2. In an overload another goroutine's turn is long, so a backlog must not wait for many of those.
func TestABacklogIsServedWithoutYielding(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const batches = 16
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var (
		p             Poller
		clients       []net.Conn
		turns, served atomic.Int64
	)
	defer p.Close()
	written := make(chan struct{})
	for range batches * batch {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		server, err := p.Listener(l).Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		s := server.(*Socket)
		s.SetHasty(true)
		s.Read(make([]byte, 1))
		s.OnReadable(step(func() { <-written; served.Add(1) }))
		clients = append(clients, client)
	}
	for _, c := range clients {
		c.Write([]byte("x"))
	}
	close(written)
	for last := int64(0); last < batches*batch; runtime.Gosched() {
		if now := served.Load(); now > last {
			last = now
			turns.Add(1)
		}
	}
	if turns.Load() > batches/2 { // the runtime may stop the poller now and then
		t.Errorf("the backlog took %d turns", turns.Load())
	}
}

// Bug BD6.
func TestTheKernelTakesLittleBeyondALimitOnWhatIsUnsent(t *testing.T) {
	server, client := pair(t)
	client.SetReadBuffer(32 << 10)
	server.LimitUnsent(32 << 10)
	server.SetHasty(true)
	taken := 0
	for piece := make([]byte, 32<<10); server.Unsent() == 0; taken += len(piece) {
		if _, err := server.Write(piece); err != nil {
			t.Fatal(err)
		}
	}
	if taken > 512<<10 {
		t.Errorf("the kernel has taken %d bytes for a peer that reads none", taken)
	}
}

func TestASocketSpeaksUntilItsPeerHangsUp(t *testing.T) {
	server, client := pair(t)
	client.Write([]byte("a"))
	if !server.Speaks() {
		t.Error("it does not speak")
	}
	client.Close()
	if got, err := io.ReadAll(server); string(got) != "a" || err != nil {
		t.Errorf("it has %q, %v", got, err)
	}
	for server.Speaks() { // the read may have met the end before the poller did
		runtime.Gosched()
	}

	silent, _ := pair(t)
	go silent.Close()
	if silent.Speaks() {
		t.Error("one that was sent nothing speaks")
	}
}
