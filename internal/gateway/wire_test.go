package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// A tape is a connection whose client has said all that it will.
type tape struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)     { return t.in.Read(p) }
func (t *tape) Write(p []byte) (int, error)    { return t.out.Write(p) }
func (*tape) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*tape) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*tape) Close() error                     { return nil }
func (*tape) SetReadDeadline(time.Time) error  { return nil }
func (*tape) SetWriteDeadline(time.Time) error { return nil }

func playHTTP1(sent string) *bytes.Buffer {
	g, t := New(Bookings, backendOf(ledgertest.New("r")), auth.Security{}, Limits{}), &tape{in: strings.NewReader(sent)}
	g.serveHTTP1(g.newConn(t, g.connections.Admit(t)))
	return &t.out
}

const (
	put  = "PUT /v1/routes/r/sailings/s HTTP/1.1\r\nHost: localhost\r\nidempotency-key: k\r\n"
	get  = "GET /v1/routes/r/sailings/s HTTP/1.1\r\nHost: localhost\r\n\r\n"
	five = "Content-Length: 11\r\n\r\n" + `{"seats":5}`
)

func chunked(body string) string {
	return fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body)
}

var wireCases = []struct{ sent, statuses string }{
	{put + five + get, "201 200"},
	{put + "Expect: 100-continue\r\n" + five + get, "100 201 200"},
	{put + "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABkAAQCAAAAAAIAAAAA\r\n" + five, "201"},
	{put + "Content-Type: multipart/form-data; boundary=x\r\n" + five, "201"},
	{put + chunked(`{"seats":5}`) + get, "201 200"},
	{put + chunked(`{"seats":5}`+strings.Repeat(" ", maxBody-11)) + get, "201 200"},
	{put + chunked(`{"seats":5}`+strings.Repeat(" ", maxBody)) + get, "413 404"},
	{put + "Content-Length: 20000\r\n\r\n" + `{"seats":5}` + strings.Repeat(" ", 10000), "400"},
	{put + "Idempotency-Key: other\r\n" + five + get, "400 404"},
	{put + five + "DELETE /v1/routes/r/sailings/s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: d\r\n\r\n" + get, "201 200 410"},
	{put + five + "POST /v1/routes/r/sailings/s/bookings/b/sell HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: d\r\n\r\n" + get, "201 404 200"},
	{put + "Cookie: " + strings.Repeat("c", listener.MaxHeader) + "\r\n" + five, "400"},
	{"GET http://h/readyz HTTP/1.1\r\nHost: localhost\r\n\r\n", "200"},
	{"GET /readyz HTTP/1.0\r\n\r\n", "200"},
	{"GET /v1/routes/r/../../../readyz HTTP/1.1\r\nHost: localhost\r\n\r\n", "404"},
	{"OPTIONS * HTTP/1.1\r\nHost: localhost\r\n\r\n", "404"},
	{"hello\r\n\r\n", "400"},
}

func TestHTTP1Framing(t *testing.T) {
	for _, tc := range wireCases {
		var statuses []string
		for answers := bufio.NewReader(playHTTP1(tc.sent)); ; {
			resp, err := http.ReadResponse(answers, nil)
			if err != nil {
				break
			}
			io.Copy(io.Discard, resp.Body)
			statuses = append(statuses, fmt.Sprint(resp.StatusCode))
			if kind := resp.Header.Get("Content-Type"); resp.StatusCode >= 400 && kind != "application/problem+json" {
				t.Errorf("%.300q: refused with %s", tc.sent, kind)
			}
		}
		if got := strings.Join(statuses, " "); got != tc.statuses {
			t.Errorf("%.300q: got %s, want %s", tc.sent, got, tc.statuses)
		}
	}
}

// FuzzHTTP1 sends any bytes at all.
func FuzzHTTP1(f *testing.F) {
	for _, tc := range wireCases {
		if len(tc.sent) < 1000 {
			f.Add(tc.sent)
		}
	}
	f.Fuzz(func(t *testing.T, sent string) {
		if strings.Contains(sent, "log?") {
			return // it may wait
		}
		if answers := playHTTP1(sent).String(); strings.Contains(answers, "\nHTTP/1.1 5") || strings.HasPrefix(answers, "HTTP/1.1 5") {
			t.Error(answers)
		}
	})
}
