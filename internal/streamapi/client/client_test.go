package client

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflytest"
)

type idle struct{}

func (idle) Apply(mayfly.Tx, []byte) []byte { return nil }
func (idle) Query(mayfly.Tx, []byte) []byte { return nil }

// A lossy transport loses its first answer, and lets something happen before the call is repeated.
type lossy struct{ meanwhile func() }

func (l *lossy) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || response.StatusCode >= 300 || l.meanwhile == nil {
		return response, err
	}
	response.Body.Close()
	l.meanwhile()
	l.meanwhile = nil
	return nil, errors.New("the answer is lost")
}

func TestAnExpectedOffsetHoldsAfterARepeat(t *testing.T) {
	url, ctx := mayflytest.NewCluster(t, func() mayfly.Machine { return idle{} }).URL, t.Context()
	connect := func(through http.RoundTripper) *Client {
		return &Client{Gateways: func() []string { return []string{url} }, Patience: time.Minute, HTTP: through}
	}
	must := func(a Answer, err error) Answer {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	rival := connect(nil)
	p := connect(&lossy{func() { must(rival.Producer("s", "text/plain").Append(ctx, []byte("rival"), false)) }}).Producer("s", "text/plain")
	p.Expected = must(rival.Create(ctx, "s", "text/plain")).Next()
	must(p.Append(ctx, []byte("first"), false))
	if _, err := p.Append(ctx, []byte("second"), false); StatusOf(err) != http.StatusPreconditionFailed {
		t.Errorf("an append after the rival's got %v", err)
	}
}
