package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// Bug Z6. A gateway that wakes from a pause finds its deadline past, with the rest of a valid request in the socket.
func TestARequestThatIsLateIsNotCalledBad(t *testing.T) {
	for part, sent := range map[string]string{
		"body":       put + "Content-Length: 11\r\n\r\n",
		"head":       put + "Content-Le",
		"last chunk": put + "Transfer-Encoding: chunked\r\n\r\n0\r\n",
	} {
		t.Run(part, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
				ours, theirs := net.Pipe()
				defer ours.Close()
				go g.serveHTTP1(g.newConn(theirs, g.connections.Admit(theirs)))
				// A stranger is put out at the same moment, so the client makes itself known first.
				answers := bufio.NewReader(ours)
				io.WriteString(ours, "GET /readyz HTTP/1.1\r\nHost: h\r\n\r\n")
				first, err := http.ReadResponse(answers, nil)
				if err != nil {
					t.Fatal(err)
				}
				io.Copy(io.Discard, first.Body)

				io.WriteString(ours, sent)
				answer, err := http.ReadResponse(answers, nil)
				if err != nil || answer.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("after %q: %v, %v", sent, answer, err)
				}
			})
		})
	}
}

// Plain requests do not go through net/http.
func TestAPlainRequestThatIsLateIsNotCalledBad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
		ours, theirs := net.Pipe()
		defer ours.Close()
		c := g.newConn(theirs, g.connections.Admit(theirs))
		c.ahead = []byte(put + "Content-Length: 11\r\n\r\n")
		go func() {
			g.servePlain(c)
			theirs.Close()
		}()
		answer, err := http.ReadResponse(bufio.NewReader(ours), nil)
		if err != nil || answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the answer is %v, %v", answer, err)
		}
	})
}
