package h2

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

var limits = Limits{Header: 8 << 10, Body: 1 << 20, Timeout: 10 * time.Second}

// echo answers with the body, repeated as often as the path says.
func echo(s *Stream) {
	times, _ := strconv.Atoi(strings.TrimPrefix(s.Get(":path"), "/"))
	switch s.Err {
	case ErrBodyTooLarge:
		s.Respond(413, nil, nil)
	case ErrHeaderTooLarge:
		s.Respond(431, nil, nil)
	default:
		s.Respond(200, []Field{{Name: "echo", Value: s.Get("echo")}}, bytes.Repeat(s.Body, min(max(times, 1), 100)))
	}
}

func server(handle func(*Stream)) Server {
	return Server{Limits: limits, Streams: 50, Idle: time.Minute, Handle: handle}
}

func listen(t *testing.T, handle func(*Stream)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go server(handle).Serve(t.Context(), c)
		}
	}()
	return l.Addr().String()
}

func standardClient(t *testing.T, config *http.HTTP2Config) *http.Client {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	c := &http.Client{Transport: &http.Transport{Protocols: &p, HTTP2: config, ExpectContinueTimeout: time.Hour}}
	t.Cleanup(c.CloseIdleConnections)
	return c
}

// bodyOf differs all along its length, and from every other.
func bodyOf(i, size int) []byte {
	var b []byte
	for len(b) < size {
		b = fmt.Appendf(b, "%d:%d ", i, len(b))
	}
	return b[:size]
}

var sizes = []int{0, 1, 300, maxFrame, maxFrame + 1, 100_000}

func TestStandardClient(t *testing.T) {
	for name, config := range map[string]*http.HTTP2Config{
		"usual":  nil,
		"stingy": {MaxReceiveBufferPerStream: 5000, MaxReceiveBufferPerConnection: 64 << 10, MaxDecoderHeaderTableSize: 1},
	} {
		t.Run(name, func(t *testing.T) {
			addr, client := listen(t, func(s *Stream) { go echo(s) }), standardClient(t, config)
			var callers sync.WaitGroup
			for i := range 200 {
				callers.Go(func() {
					sent, times := bodyOf(i, sizes[i%len(sizes)]), 1+i%5
					req, _ := http.NewRequest("POST", fmt.Sprint("http://", addr, "/", times), bytes.NewReader(sent))
					req.Header.Set("Echo", fmt.Sprint("e", i))
					switch {
					case i%7 == 0:
						req.Header.Set("Expect", "100-continue")
					case i%7 == 1 && len(sent) > 0: // without a body, net/http never sends the trailers
						req.ContentLength, req.Trailer = -1, http.Header{"Sum": {"0"}}
					}
					resp, err := client.Do(req)
					if err != nil {
						t.Error(err)
						return
					}
					defer resp.Body.Close()
					if i%11 == 0 {
						return // and the stream is reset, maybe part sent
					}
					got, err := io.ReadAll(resp.Body)
					if err != nil || resp.Header.Get("Echo") != req.Header.Get("Echo") || !bytes.Equal(got, bytes.Repeat(sent, times)) {
						t.Errorf("request %d: %v, %d bytes, %v", i, resp.Header, len(got), err)
					}
				})
			}
			callers.Wait()
		})
	}
}

func TestTooLargeIsAnswered(t *testing.T) {
	addr, client := listen(t, echo), standardClient(t, nil)
	for _, tc := range []struct {
		method               string
		header, body, status int
	}{{"PUT", 0, limits.Body, 200}, {"PUT", 0, limits.Body + 1, 413}, {"PUT", 0, 8 << 20, 413}, {"PUT", 0, 100 << 20, 413}, {"PUT", 40_000, 1, 431}, {"HEAD", 7000, 0, 200}} {
		req, _ := http.NewRequest(tc.method, "http://"+addr, bytes.NewReader(make([]byte, tc.body)))
		req.Header.Set("Cookie", strings.Repeat("c", tc.header))
		resp, err := client.Do(req)
		if err != nil || resp.StatusCode != tc.status {
			t.Fatal(tc, resp, err)
		}
		resp.Body.Close()
	}
}

func TestCancellingIsSeen(t *testing.T) {
	taken := make(chan *Stream)
	addr := listen(t, func(s *Stream) { taken <- s })
	ctx, cancel := context.WithCancel(t.Context())
	req, _ := http.NewRequestWithContext(ctx, "GET", "http://"+addr, nil)
	go standardClient(t, nil).Do(req)
	s := <-taken
	gone := s.Gone()
	cancel()
	<-gone
	s.Respond(200, nil, []byte("late"))
}

func headerFor(path string) []Field {
	return []Field{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}}
}

func TestOwnClient(t *testing.T) {
	socket, err := net.Dial("tcp", listen(t, func(s *Stream) { go echo(s) }))
	if err != nil {
		t.Fatal(err)
	}
	client, err := NewClient(t.Context(), socket, limits)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var answers sync.WaitGroup
	for i := range 300 {
		sent, times := bodyOf(i, sizes[i%len(sizes)]), 1+i%13
		answers.Add(1)
		for !client.Send(headerFor(fmt.Sprint("/", times)), sent, func(status int, body []byte, err error) {
			defer answers.Done()
			if len(sent)*times > limits.Body && errors.Is(err, ErrBodyTooLarge) {
				return
			}
			if err != nil || status != 200 || !bytes.Equal(body, bytes.Repeat(sent, times)) {
				t.Errorf("request %d: %d, %d bytes, %v", i, status, len(body), err)
			}
		}) && !client.Spent() {
			time.Sleep(time.Millisecond)
		}
	}
	answers.Wait()
}
