package cli

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/streamapi/client"
)

// A link leads to gateways that hold one stream. Those that are named "dead…" are silent.
type link struct {
	perByte time.Duration
	stream  []byte
}

func (l *link) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Host, "dead") {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	answer := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Stream-Closed": {"true"}}, Body: http.NoBody}
	switch took := time.Duration(r.ContentLength) * l.perByte; {
	case r.URL.Path == "/v1/":
	case r.Method == http.MethodGet:
		answer.Body = io.NopCloser(readFunc(func(p []byte) (int, error) {
			n := copy(p[:min(len(p), 4096)], l.stream)
			if time.Sleep(time.Duration(n) * l.perByte); n == 0 {
				return 0, io.EOF
			}
			l.stream = l.stream[n:]
			return n, r.Context().Err()
		}))
	case took > 10*time.Second:
		time.Sleep(10 * time.Second)
		answer.StatusCode = http.StatusServiceUnavailable
	default:
		time.Sleep(took)
		body, _ := io.ReadAll(r.Body)
		l.stream = append(l.stream, body...)
	}
	return answer, nil
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }

func appendAndTail(t *testing.T, l *link, input string, gateways ...string) {
	synctest.Test(t, func(t *testing.T) {
		c := &client.Client{Gateways: func() []string { return gateways }, Patience: 30 * time.Second, HTTP: l}
		defer time.Sleep(time.Minute)
		defer c.Watch(l)()
		s := newSpool(strings.NewReader(input), "text/plain")
		defer func() { // so that it ends, if the test has failed
			for _, end := s.take(); end == nil; _, end = s.take() {
			}
		}()
		if _, err := pump(t.Context(), c.Producer("s", "text/plain"), client.Answer{}, s, false); err != nil {
			t.Fatalf("append: %v", err)
		}
		var out bytes.Buffer
		if err := tail(t.Context(), c, "s", client.Beginning, false, &out); err != nil || out.String() != input {
			t.Errorf("tail has printed %d bytes of %d: %v", out.Len(), len(input), err)
		}
	})
}

// Bug CB5.
func TestAFileIsAppendedAndReadOverASlowLink(t *testing.T) {
	appendAndTail(t, &link{perByte: 20 * time.Microsecond}, strings.Repeat("a line\n", 400_000), "a")
}

// Bug CB1.
func TestTheCommandsPassGatewaysThatHaveVanished(t *testing.T) {
	appendAndTail(t, new(link), "a line\n", "dead1", "dead2", "dead3", "a", "b")
}
