package gateway

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// onRealSockets runs a test in the clear and with TLS. Its connections are to one gateway, and have had a request each.
func onRealSockets(t *testing.T, test func(t *testing.T, g *Gateway, dial func() (net.Conn, *bufio.Reader))) {
	secure, _ := borrowTLS(t)
	for name, security := range map[string]auth.Security{"plain": {}, "TLS": secure} {
		t.Run(name, func(t *testing.T) {
			g := New(Bookings, backendOf(ledgertest.New("r")), security, Limits{})
			direct(g, "PUT", "r/sailings/big", "k", `{"seats":2000}`)
			addr := serve(t, g)
			test(t, g, func() (net.Conn, *bufio.Reader) {
				c, err := net.Dial("tcp", addr)
				if err != nil {
					t.Fatal(err)
				}
				if name == "TLS" {
					c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
				}
				t.Cleanup(func() { c.Close() })
				c.SetDeadline(time.Now().Add(time.Minute))
				answers := bufio.NewReader(c)
				io.WriteString(c, readBig(0))
				expectBig(t, answers, 0)
				return c, answers
			})
		})
	}
}

func readBig(id int) string {
	return fmt.Sprintf("GET /v1/routes/r/sailings/big HTTP/1.1\r\nHost: localhost\r\nX-Request-Id: %d\r\n\r\n", id)
}

func expectBig(t *testing.T, answers *bufio.Reader, id int) {
	t.Helper()
	resp, err := http.ReadResponse(answers, nil)
	if err != nil {
		t.Fatalf("answer %d: %v", id, err)
	}
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.Header.Get("X-Request-Id") != fmt.Sprint(id) || !strings.Contains(string(body), strings.Repeat(".", 2000)) {
		t.Fatalf("answer %d: %v %v %.200s", id, err, resp.Header, body)
	}
}

func TestAnAnswerThatTheSocketHasNoRoomForIsSentWhole(t *testing.T) {
	onRealSockets(t, func(t *testing.T, g *Gateway, dial func() (net.Conn, *bufio.Reader)) {
		const calls = 5000           // whose answers are more than a socket holds
		const handover = calls - 100 // net/http gets the connection before this one
		c, answers := dial()
		go func() {
			for id := range calls {
				if id == handover {
					io.WriteString(c, "GET /nothing HTTP/1.1\r\nHost: localhost\r\n\r\n")
				}
				io.WriteString(c, readBig(id))
			}
		}()
		var before, answered dto.Metric
		for ; answered.Counter == nil || answered.Counter.GetValue() != before.Counter.GetValue(); time.Sleep(200 * time.Millisecond) { // until it is stuck
			before.Counter = answered.Counter
			g.metrics.counter(answerKind{g.endpoints[0], http.StatusOK}).Write(&answered)
		}
		if n := answered.Counter.GetValue(); n >= handover {
			t.Fatalf("the socket had room for %v answers", n)
		}
		for id := range calls {
			if id == handover {
				resp, err := http.ReadResponse(answers, nil)
				if err != nil || resp.StatusCode != http.StatusNotFound {
					t.Fatal(resp, err)
				}
				io.Copy(io.Discard, resp.Body)
			}
			expectBig(t, answers, id)
		}
	})
}

func TestARequestOnAnIdleConnectionMayComeInAnyPieces(t *testing.T) {
	onRealSockets(t, func(t *testing.T, _ *Gateway, dial func() (net.Conn, *bufio.Reader)) {
		hold := "POST /v1/routes/r/sailings/none/bookings HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: h\r\nContent-Length: 26\r\n\r\n" + `{"count":1,"customer":"c"}`
		sent := hold + "\r\n" + readBig(1)
		for cut := 1; cut <= len(sent); cut++ {
			c, answers := dial()
			io.WriteString(c, sent[:cut])
			time.Sleep(time.Millisecond)
			io.WriteString(c, sent[cut:])
			resp, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatalf("cut at %d: %v", cut, err)
			}
			if body, _ := io.ReadAll(resp.Body); !strings.Contains(string(body), "no_such_sailing") {
				t.Fatalf("cut at %d: %s", cut, body)
			}
			expectBig(t, answers, 1)
			c.Close()
		}
	})
}

func TestAClientThatEndsWithItsRequestIsAnsweredAndLetGo(t *testing.T) {
	onRealSockets(t, func(t *testing.T, _ *Gateway, dial func() (net.Conn, *bufio.Reader)) {
		for range 50 {
			c, answers := dial()
			io.WriteString(c, readBig(1))
			c.(interface{ CloseWrite() error }).CloseWrite()
			expectBig(t, answers, 1)
			if _, err := answers.ReadByte(); err != io.EOF {
				t.Fatal(err)
			}
		}
	})
}

// On one core the loop renders a turn's answers first, and then sends them.
func TestATurnsAnswersEachReachTheirOwnCaller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callers = 2*longestRun + 3
	b, calls := backendOf(ledgertest.New("r")), make(chan func(), callers)
	var deferred []func()
	b.Defer = func(f func()) { deferred = append(deferred, f) }
	b.Dispatch = func(g group.Group, r mail.Request, done func(state.Outcome, error)) {
		calls <- func() { done(b.GroupClient.Do(t.Context(), g, r)) }
	}
	g := New(Bookings, b, auth.Security{}, Limits{})
	direct(g, "PUT", "r/sailings/big", "k", `{"seats":2000}`)
	addr := serve(t, g)
	var conns []*bufio.ReadWriter
	for range callers {
		c, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(time.Minute))
		conns = append(conns, bufio.NewReadWriter(bufio.NewReader(c), bufio.NewWriter(c)))
	}
	for turn := range 3 {
		for i, c := range conns {
			c.WriteString(readBig(turn*callers + i))
			c.Flush()
		}
		for range callers {
			(<-calls)()
		}
		for _, f := range deferred {
			f()
		}
		deferred = nil
		for i, c := range conns {
			expectBig(t, c.Reader, turn*callers+i)
		}
	}
}

// The intakes are not emptied here, so whoever waits for one waits until the test is over.
func TestACallThatWaitsForAnIntakeHoldsUpNoOtherConnection(t *testing.T) {
	for name, waits := range map[string]string{"others": "GET /v1/routes/r/log HTTP/1.1\r\nHost: localhost\r\n\r\n", "calls": readBig(1)} {
		t.Run(name, func(t *testing.T) {
			onRealSockets(t, func(t *testing.T, g *Gateway, dial func() (net.Conn, *bufio.Reader)) {
				waiter, _ := dial()
				other, answers := dial()
				in := map[string]*intake{"others": g.others, "calls": g.intake}[name]
				for len(in.places) < intakeCalls {
					in.places <- struct{}{}
				}
				defer in.remind() // and not empty, which must never run beside the waiter's own
				io.WriteString(waiter, waits)
				other.SetDeadline(time.Now().Add(10 * time.Second))
				for range 20 {
					io.WriteString(other, "GET /v1/ HTTP/1.1\r\nHost: localhost\r\n\r\n")
					resp, err := http.ReadResponse(answers, nil)
					if err != nil {
						t.Fatal(err)
					}
					io.Copy(io.Discard, resp.Body)
				}
			})
		})
	}
}
