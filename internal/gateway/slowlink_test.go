package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// A slowLink brings 20 kB a second.
type slowLink struct{ net.Conn }

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 4<<10)])
	time.Sleep(time.Duration(n) * time.Second / 20_000)
	return n, err
}

func TestAnAnswerThatIsBeingTakenIsNotCutOff(t *testing.T) {
	long := []Endpoint{{Name: "long", Method: "GET", Path: "/long", Document: make([]byte, 1<<20)}}
	for _, path := range []string{"plain", "net-http", "http2"} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			g := New(long, backendOf(ledgertest.New("r")), auth.Security{}, Limits{})
			transport := &http.Transport{
				DialContext:       func(context.Context, string, string) (net.Conn, error) { return slowLink{openHTTP1(t, g)}, nil },
				DisableKeepAlives: path == "net-http", Protocols: new(http.Protocols),
			}
			defer transport.CloseIdleConnections()
			transport.Protocols.SetHTTP1(path != "http2")
			transport.Protocols.SetUnencryptedHTTP2(path == "http2")
			resp, err := (&http.Client{Transport: transport}).Get("http://localhost/long")
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			if n, err := io.Copy(io.Discard, resp.Body); err != nil || n != 1<<20 {
				t.Errorf("%s: it ends after %d bytes: %v", path, n, err)
			}
		})
	}
}
