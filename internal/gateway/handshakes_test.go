package gateway

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A hello is a connection that counts the handshake's first read, and has ended then.
type hello struct {
	net.Conn
	read *atomic.Int64
}

func (h hello) Read([]byte) (int, error) { h.read.Add(1); return 0, io.EOF }

// Bug FL2. Thousands of handshakes used to run before the next answer was sent, so every client opened another connection.
func TestHandshakesLeaveTimeForTheConnectionsThatAreOpen(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const callers = 400
		g := troubledGateway(Limits{}, nil)
		var begun atomic.Int64
		for range callers {
			_, socket := net.Pipe()
			secure := tls.Server(hello{socket, &begun}, new(tls.Config))
			go g.serveConn(t.Context(), g.newConn(secure, g.connections.Admit(secure)))
		}
		if synctest.Wait(); begun.Load() > callers/10 {
			t.Errorf("%d handshakes ran with no break", begun.Load())
		}
		if time.Sleep(10 * time.Millisecond); begun.Load() != callers {
			t.Errorf("an idle gateway has begun only %d", begun.Load())
		}
	})
}
