package pool

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/link"
)

func get(t *testing.T, p *Pool, path string) (status int, body string, err error) {
	err = p.Do(t.Context(),
		func(b []byte) []byte { return append(b, "GET "+path+" HTTP/1.1\r\nHost: x\r\n\r\n"...) },
		func(s int, b []byte) { status, body = s, string(b) })
	return status, body, err
}

func TestAnswersOfEveryShape(t *testing.T) {
	long := strings.Repeat("x", 100_000) // sent in chunks
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/long":
			io.WriteString(w, long)
		case "/last":
			w.Header().Set("Connection", "close")
			fallthrough
		default:
			w.WriteHeader(409)
			io.WriteString(w, "short")
		}
	})
	a, b := httptest.NewServer(answer), httptest.NewServer(answer)
	defer a.Close()
	defer b.Close()
	p := New([]string{a.Listener.Addr().String(), b.Listener.Addr().String()}, link.Security{}, 4)
	defer p.Close()
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for _, path := range []string{"/short", "/long", "/last", "/long", "/short"} {
				status, body, err := get(t, p, path)
				if ok := status == 409 && body == "short" || path == "/long" && status == 200 && body == long; !ok {
					t.Errorf("%s: %d, %d bytes, %v", path, status, len(body), err)
				}
			}
		})
	}
	callers.Wait()
}

func TestBrokenConnectionIsNotRetried(t *testing.T) {
	seen := make(chan struct{}, 10)
	s := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		seen <- struct{}{}
		panic(http.ErrAbortHandler)
	}))
	defer s.Close()
	p := New([]string{s.Listener.Addr().String()}, link.Security{}, 4)
	if status, _, err := get(t, p, "/"); status != 0 || err == nil || len(seen) != 1 {
		t.Errorf("status %d, %v, after %d requests", status, err, len(seen))
	}
}

func FuzzReadAnswer(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi"))
	f.Add([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) { (&conn{in: bufio.NewReader(bytes.NewReader(data))}).readAnswer(nil) })
}
