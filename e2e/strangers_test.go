package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// The ports are found by asking the kernel, so a server that listens past
// package listener fails here, whatever its protocol.
func TestEveryPortLimitsStrangers(t *testing.T) {
	t.Parallel()
	c := startWith(t, spawn.Options{Env: []string{"MAYFLY_TOKEN=" + bookingToken, "MAYFLY_ADMIN_TOKEN=" + adminToken}})
	ports, kinds := map[string]string{}, map[string]bool{} // of one process of each kind
	for _, p := range append(c.processes(), admin.Process{Kind: admin.KindUp, PID: c.PID()}) {
		if kinds[p.Kind] {
			continue
		}
		kinds[p.Kind] = true
		for _, addr := range listening(p.PID) {
			ports[addr] = p.Kind
		}
	}
	if len(ports) < 10 {
		t.Fatalf("only these ports were found: %v", ports)
	}

	var stalls sync.WaitGroup
	for addr, kind := range ports {
		for name, stall := range ways {
			stalls.Go(func() {
				if err := stall(addr); err != nil {
					t.Errorf("%s at %s, %s: %v", kind, addr, name, err)
				}
			})
		}
	}
	stalls.Wait()

	crowd := gather(t, c.client(), "route-1")
	for addr, kind := range ports {
		eventually(t, kind+" at "+addr+" puts out a flood's connections, and no other", func() bool { return survivesFlood(t, addr) })
	}
	crowd.audit()
}

// ways are a stranger's ways to hold a port's time and memory. Each returns nil
// once the server has hung up.
var ways = map[string]func(addr string) error{
	"silence": func(addr string) error { return hangsUpAfter(addr, "") },
	"a body that never comes": func(addr string) error {
		return hangsUpAfter(addr, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\n")
	},
	"headers without end": func(addr string) error {
		conn := dialFrom("127.0.0.1", addr)
		defer conn.Close()
		// Little of this gets past the kernel's buffers.
		_, err := conn.Write(append([]byte("CONNECT "), bytes.Repeat([]byte("a"), 32<<20)...))
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("it did not hang up (%v)", err)
		}
		return nil
	},
	"large headers": func(addr string) error {
		conn := dialFrom("127.0.0.1", addr)
		defer conn.Close()
		fmt.Fprintf(conn, "GET /v1/routes HTTP/1.1\r\nHost: h\r\nA: %s\r\n\r\n", bytes.Repeat([]byte("a"), listener.MaxHeader))
		if answer, _ := io.ReadAll(conn); bytes.HasPrefix(answer, []byte("HTTP/1.1 401")) {
			return errors.New("it read them all")
		}
		return nil
	},
}

func dialFrom(source, addr string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	conn := must(dialer.Dial("tcp", addr))
	conn.SetDeadline(time.Now().Add(patience))
	return conn
}

func hangsUpAfter(addr, text string) error {
	conn := dialFrom("127.0.0.1", addr)
	defer conn.Close()
	io.WriteString(conn, text)
	if isOpen(conn) {
		return errors.New("it did not hang up")
	}
	return nil
}

// isOpen reads until the connection's deadline, unless the server hangs up first.
func isOpen(conn net.Conn) bool {
	_, err := io.Copy(io.Discard, conn)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// survivesFlood reports whether a stranger outlasts a later one, which comes from
// an address with too many. Timeouts alone would close the two in the other order.
func survivesFlood(t *testing.T, addr string) bool {
	honest := dialFrom("127.0.0.2", addr)
	defer honest.Close()
	flood := make([]net.Conn, listener.Data().Strangers+100)
	for i := range flood {
		flood[i] = dialFrom("127.0.0.3", addr)
		flood[i].(*net.TCPConn).SetLinger(0) // which leaves no port waiting
		defer flood[i].Close()
	}
	if isOpen(flood[0]) {
		t.Fatalf("%s keeps strangers for ever", addr)
	}
	honest.SetDeadline(time.Now().Add(100 * time.Millisecond))
	return isOpen(honest)
}
