package httpjson

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// A pipes is a listener without a network, so that it can run on fake time.
type pipes struct {
	net.Listener
	arrivals chan net.Conn
}

func (p pipes) Close() error { close(p.arrivals); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if c, ok := <-p.arrivals; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

// send connects, and sends as much of text as the server takes.
func (p pipes) send(text string) net.Conn {
	ours, theirs := net.Pipe()
	p.arrivals <- theirs
	go io.WriteString(ours, text)
	synctest.Wait()
	return ours
}

// withServer runs f on fake time, against a server whose token is "t".
func withServer(t *testing.T, f func(*testing.T, pipes)) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) { NoBody(w, r) })
		mux.HandleFunc("PUT /", func(w http.ResponseWriter, r *http.Request) { Decode(w, r, new(any)) })
		mux.HandleFunc("GET /slow", func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(time.Minute):
				w.Write(make([]byte, 1<<20))
			case <-r.Context().Done():
			}
		})
		mux.HandleFunc("GET /patient", func(w http.ResponseWriter, _ *http.Request) {
			http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * time.Minute))
			w.Write(make([]byte, 1<<20))
		})
		p, s := pipes{arrivals: make(chan net.Conn)}, auth.Security{Token: "t"}
		go serve(t.Context(), p, listener.Limits{Strangers: 5, Trusted: 100, Bytes: 1 << 20}, s, Guard(s, mux))
		f(t, p)
		time.Sleep(2 * listener.IdleTimeout) // for every connection to end
	})
}

const (
	post  = "POST / HTTP/1.1\r\nHost: h\r\n"
	token = "Authorization: Bearer t\r\n"
)

func TestNobodyIsWaitedForWithoutEnd(t *testing.T) {
	for name, test := range map[string]struct {
		sent, answer string
		within       time.Duration
	}{
		"silence":                     {"", "", listener.AuthTimeout},
		"part of the headers":         {post, "", listener.AuthTimeout},
		"large headers":               {post + strings.Repeat("a:\r\n", listener.MaxHeader/4) + "\r\n", "HTTP/1.1 431", time.Second},
		"a stranger's request":        {post + "\r\n", "HTTP/1.1 401", 0},
		"a stranger's OPTIONS":        {"OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n", "HTTP/1.1 401", 0},
		"a stranger's missing body":   {post + "Content-Length: 9\r\n\r\n", "HTTP/1.1 401", listener.AuthTimeout},
		"a missing body with a token": {post + token + "Content-Length: 9\r\n\r\n", "HTTP/1.1 400", listener.ReadTimeout},
		"idling with a token":         {post + token + "\r\n", "HTTP/1.1 200", listener.IdleTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(t *testing.T, p pipes) {
				start := time.Now()
				answer, _ := io.ReadAll(p.send(test.sent))
				if took := time.Since(start); !strings.HasPrefix(string(answer), test.answer) || took > test.within {
					t.Errorf("closed after %v, with %q", took, answer)
				}
			})
		})
	}
}

func TestAnAnswerMayBeSlowToMakeButNotToTake(t *testing.T) {
	const late = time.Minute + 2*listener.WriteTimeout
	for _, test := range []struct {
		path  string
		wait  time.Duration
		whole bool
	}{{"/slow", 0, true}, {"/slow", late, false}, {"/patient", late, true}} {
		withServer(t, func(t *testing.T, p pipes) {
			c := p.send("GET " + test.path + " HTTP/1.0\r\n" + token + "\r\n")
			time.Sleep(test.wait)
			if answer, _ := io.ReadAll(c); len(answer) > 1<<20 != test.whole {
				t.Errorf("%+v: %d bytes came", test, len(answer))
			}
		})
	}
}

func TestUnfinishedBodiesAreBounded(t *testing.T) {
	withServer(t, func(t *testing.T, p pipes) {
		text := "PUT / HTTP/1.1\r\nHost: h\r\n" + token + "Content-Length: 999999\r\n\r\n" + strings.Repeat(" ", 300<<10)
		oldest, start := p.send(text), time.Now()
		for range 3 {
			p.send(text)
		}
		if io.ReadAll(oldest); time.Since(start) > 0 {
			t.Error("1.2 MB of bodies were kept")
		}
	})
}

func TestStrangersCannotShutOutTheToken(t *testing.T) {
	withServer(t, func(t *testing.T, p pipes) {
		old := p.send(post + token + "\r\n")
		answers := bufio.NewReader(old)
		http.ReadResponse(answers, nil)
		for range 200 {
			p.send(post)
		}
		go io.WriteString(old, post+token+"\r\n")
		for _, answers := range []*bufio.Reader{answers, bufio.NewReader(p.send(post + token + "\r\n"))} {
			if resp, err := http.ReadResponse(answers, nil); err != nil || resp.StatusCode != http.StatusOK {
				t.Error(resp, err)
			}
		}
	})
}
