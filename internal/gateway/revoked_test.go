package gateway

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// revocable returns a port's security with the token "old", and a function that returns once that is revoked.
func revocable(t *testing.T) (auth.Security, func()) {
	s := auth.Security{Token: "old", TokenFile: filepath.Join(t.TempDir(), "tokens")}
	os.WriteFile(s.TokenFile, []byte("old"), 0o600)
	return s, func() {
		os.WriteFile(s.TokenFile, []byte("new"), 0o600)
		for s.Admits("old") {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// An interlude is an empty reader that does something.
type interlude func()

func (f interlude) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestACallWhoseBodyComesAfterItsTokenIsRevokedIsRefused(t *testing.T) {
	t.Parallel()
	security, revoke := revocable(t)
	sent := put + "Authorization: Bearer old\r\n" + five
	last := len(sent) - 1
	socket := &tape{in: io.MultiReader(strings.NewReader(sent[:last]), interlude(revoke), strings.NewReader(sent[last:]))}
	g := New(Bookings, backendOf(ledgertest.New("r")), security, Limits{})
	g.serveConn(t.Context(), g.newConn(socket, g.connections.Admit(socket)))
	if got := transcript(&socket.out); !strings.HasPrefix(got, "401") {
		t.Errorf("a revoked token gets %s", got)
	}
}

func TestAnAnswerThatNeverWaitsEndsWithItsToken(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, http2 bool) {
		security, revoke := revocable(t)
		serve := func(_ *Gateway, w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, "before")
			if revoke(); http.NewResponseController(w).Flush() == nil {
				io.WriteString(w, ", and after")
			}
		}
		c := newCaller(t, New([]Endpoint{{Name: "live", Method: "GET", Path: "/v1/live", Serve: serve}}, backendOf(ledgertest.New("r")), security, Limits{}), http2)
		if got, _ := io.ReadAll(send(t, c, "GET", "/v1/live", "", "Authorization", "Bearer old").Body); string(got) != "before" {
			t.Errorf("a revoked token gets %q", got)
		}
	})
}
