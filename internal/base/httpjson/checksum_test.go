package httpjson

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/protocol"
)

// A flipper flips one bit of all that is read from it, unless that is negative.
type flipper struct {
	net.Conn
	bit, read int
}

func (f *flipper) Read(p []byte) (int, error) {
	n, err := f.Conn.Read(p)
	if at := f.bit/8 - f.read; f.bit >= 0 && 0 <= at && at < n {
		p[at] ^= 1 << (f.bit % 8)
	}
	f.read += n
	return n, err
}

// across serves h, and returns a client whose one connection ends in two flippers.
func across(t *testing.T, h http.Handler, server, caller *flipper) *Client {
	p, s := pipes{arrivals: make(chan net.Conn)}, auth.Security{Token: "t", Instance: "i"}
	go serve(t.Context(), p, listener.Limits{Strangers: 5, Trusted: 100, Bytes: 1 << 20}, s, Guard(s, h))
	c, _ := NewFleetClient(s)
	c.pools.model.DialContext = func(context.Context, string, string) (net.Conn, error) {
		server.Conn, caller.Conn = net.Pipe()
		p.arrivals <- server
		return caller, nil
	}
	t.Cleanup(c.Close)
	return c
}

// Bugs XG2, XG3, XG5 and XG6. A call is carried out as it was made or not at all, and its caller has the true answer or none.
func TestNoFlippedBitPasses(t *testing.T) {
	const call, answer = "PUT /v1/count?shard=3 17", 41
	// exchange returns how many bytes the server and the caller have read.
	exchange := func(requestBit, answerBit int) (int, int) {
		server, caller := &flipper{bit: requestBit}, &flipper{bit: answerBit}
		synctest.Test(t, func(t *testing.T) {
			c := across(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var count int
				if !Decode(w, r, &count) {
					return
				}
				if got := fmt.Sprintf("%s %s %d", r.Method, r.URL.RequestURI(), count); got != call {
					t.Errorf("with bit %d flipped, the server believes %q", requestBit, got)
				}
				Answer(w, answer)
			}), server, caller)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var got int
			err := c.Do(ctx, http.MethodPut, "server:1", "/v1/count?shard=3", 17, &got)
			decided := err == nil || errors.As(err, new(*Problem)) || errors.As(err, new(*protocol.MismatchError))
			if (decided || requestBit == answerBit) && (err != nil || got != answer) {
				t.Errorf("with bits %d and %d flipped, the caller believes %d, %v", requestBit, answerBit, got, err)
			}
			time.Sleep(time.Hour) // until all have hung up
		})
		return server.read, caller.read
	}
	requestSize, answerSize := exchange(-1, -1)
	for bit := range 8 * requestSize {
		exchange(bit, -1)
	}
	for bit := range 8 * answerSize {
		exchange(-1, bit)
	}
}

// Their handler compresses them if it may, and the checksum is of the bytes as they travel.
func TestMetricsPassTheirChecksum(t *testing.T) {
	resp, err := across(t, promhttp.Handler(), &flipper{bit: -1}, &flipper{bit: -1}).Open(t.Context(), http.MethodGet, "server:1", "/metrics", nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(resp.Body); err != nil || !bytes.Contains(got, []byte("go_goroutines")) {
		t.Errorf("they arrive as %.80q, %v", got, err)
	}
}

func TestAFlushedAnswerDoesNotWaitForItsHandler(t *testing.T) {
	for _, c := range []struct{ before, after string }{{"all of it", ""}, {"", "a stream"}} {
		synctest.Test(t, func(t *testing.T) {
			opened := make(chan struct{})
			client := across(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				io.WriteString(w, c.before)
				http.NewResponseController(w).Flush()
				<-opened
				io.WriteString(w, c.after)
			}), &flipper{bit: -1}, &flipper{bit: -1})
			resp, err := client.Open(t.Context(), http.MethodGet, "server:1", "/", nil)
			close(opened)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(resp.Body); string(got) != c.before+c.after || err != nil {
				t.Errorf("%+v arrives as %q, %v", c, got, err)
			}
		})
	}
}
