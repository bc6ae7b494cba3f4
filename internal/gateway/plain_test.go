package gateway

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// playPieces serves a connection on which no read returns more than one piece.
func playPieces(security auth.Security, pieces ...string) *bytes.Buffer {
	var readers []io.Reader
	for _, p := range pieces {
		readers = append(readers, strings.NewReader(p))
	}
	g, t := New(Bookings, backendOf(ledgertest.New("r")), security, Limits{}), &tape{in: io.MultiReader(readers...)}
	g.serveConn(context.Background(), g.newConn(t, g.connections.Admit(t)))
	return &t.out
}

// transcript returns all that matters of a connection's answers.
func transcript(answers io.Reader) string {
	var text strings.Builder
	for r := bufio.NewReader(answers); ; {
		resp, err := http.ReadResponse(r, nil)
		if err != nil {
			return text.String()
		}
		body, _ := io.ReadAll(resp.Body)
		fmt.Fprintln(&text, resp.StatusCode, resp.Header["Content-Type"], resp.Header["Allow"], resp.Header["Date"] != nil, string(body))
	}
}

func TestPlainRequestsAreAnsweredAsNetHTTPWould(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel() // net/http sleeps before it hangs up on some of these
	cases := []string{
		get + put + five + get + "GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\nPOST /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n",
		get + put + "Content-Length: 11\r\n" + five + get,
		get + put + "Content-Length: 11\r\n" + chunked(`{"seats":5}`) + get,
		get + put + "Content-Length: +11\r\n\r\n" + `{"seats":5}`,
		get + put + "Content-Length : 11\r\n\r\n" + `{"seats":5}`,
		get + put + "X: y\n" + five + get,
		get + put + "X: y\r\n " + five + get,
		get + put + "Connection: close\r\n" + five + get,
	}
	for _, tc := range wireCases {
		cases = append(cases, tc.sent)
	}
	for _, sent := range cases {
		want := transcript(playHTTP1(sent))
		for cut := 0; cut < min(len(sent), 250); cut += 3 {
			if got := transcript(playPieces(auth.Security{}, sent[:cut], sent[cut:])); got != want {
				t.Fatalf("%.300q, cut at %d:\ngot  %.900s\nwant %.900s", sent, cut, got, want)
			}
		}
	}
}

func TestEveryPlainRequestNeedsTheToken(t *testing.T) {
	bearing := func(token string) string { return put + "Authorization: Bearer " + token + "\r\n" + five }
	security := auth.Security{Token: "secret"}
	got := transcript(playPieces(security, bearing("secret"), bearing("guess"), get))
	if !strings.HasPrefix(got, "201") || strings.Count(got, "\n401") != 2 {
		t.Error(got)
	}
	if got := transcript(playPieces(security, get, get)); strings.Count(got, "unauthorized") != 1 {
		t.Errorf("a stranger was answered: %s", got)
	}
}

// FuzzPlainHead checks that what passes for plain means the same to net/http.
func FuzzPlainHead(f *testing.F) {
	f.Add(get)
	f.Add(put + "Authorization: Bearer x\r\nConnection: keep-alive\r\n" + five)
	f.Fuzz(func(t *testing.T, sent string) {
		ours, plain := parsePlain([]byte(sent))
		if !plain || ours.size > plainBuffer {
			return
		}
		rest := bufio.NewReader(strings.NewReader(sent[:ours.size]))
		r, err := http.ReadRequest(rest)
		if err != nil {
			t.Fatal(err)
		}
		theirs := plainHead{
			method: r.Method, target: r.RequestURI,
			authorization: r.Header.Get("Authorization"), key: r.Header.Get("Idempotency-Key"),
			source: httpjson.SourceOf(r),
			size:   ours.size - rest.Buffered(), bodySize: int(r.ContentLength),
		}
		if ours != theirs || r.Close {
			t.Errorf("we read %+v, and net/http %+v", ours, theirs)
		}
	})
}

// The deadline of the last plain answer must not outlive the fast path.
func TestExpectContinueAfterIdling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := openHTTP1(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}))
		go func() {
			io.WriteString(conn, get)
			time.Sleep(2 * listener.WriteTimeout)
			io.WriteString(conn, put+"Expect: 100-continue\r\nConnection: close\r\n"+five)
		}()
		if got := transcript(conn); !strings.Contains(got, "\n100 ") || !strings.Contains(got, "\n201 ") {
			t.Error(got)
		}
	})
}

// The client has hung up its half before the last is decided.
func TestPipelinedRequestsAreAllAnsweredInOrder(t *testing.T) {
	c := newCaller(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), false)
	const sailings, reads = 3, 3000
	for n := range sailings {
		c.Expect(fmt.Sprintf(`PUT sailings/s%d k {"seats":%d}`, n, 4000+n), 201, "")
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Base, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	go func() {
		for n := range reads {
			fmt.Fprintf(conn, "GET /v1/routes/r/sailings/s%d HTTP/1.1\r\nHost: localhost:%05d\r\n\r\n", n%sailings, 0) // 64 bytes, so that no read ends within one
		}
		conn.(*net.TCPConn).CloseWrite()
	}()
	answers := strings.Split(transcript(conn), "\n\n")
	for n := range reads {
		if !strings.Contains(answers[n], fmt.Sprintf(`"seats":%d`, 4000+n%sailings)) {
			t.Fatalf("answer %d is %.200q", n, answers[n])
		}
	}
}
