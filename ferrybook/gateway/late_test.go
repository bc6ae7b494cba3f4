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
	for part, sent := range map[string]string{"body": put + "Content-Length: 11\r\n\r\n", "head": put + "Content-Le"} {
		t.Run(part, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := New(backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
				ours, theirs := net.Pipe()
				defer ours.Close()
				go g.serveHTTP1(g.newConn(theirs, g.connections.Admit(theirs)))
				io.WriteString(ours, sent)
				answer, err := http.ReadResponse(bufio.NewReader(ours), nil)
				if err != nil || answer.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("after %q: %v, %v", sent, answer, err)
				}
			})
		})
	}
}
