package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// streamers are gateways on made-up time, whose streams bring only a sign of life every 3 s.
type streamers struct {
	mu              sync.Mutex
	slow, streaming string
	streams         int
}

func (s *streamers) with(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *streamers) RoundTrip(req *http.Request) (*http.Response, error) {
	wait := ms
	s.with(func() {
		if req.URL.Host == s.slow {
			wait = 60 * ms
		}
	})
	if time.Sleep(wait); req.Context().Err() != nil {
		return nil, req.Context().Err()
	}
	if req.Header.Get("Accept") != "text/event-stream" {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"index":7,"map":"."}`))}, nil
	}
	s.with(func() { s.streaming, s.streams = req.URL.Host, s.streams+1 })
	body, out := io.Pipe()
	go func() {
		defer out.Close()
		for ; req.Context().Err() == nil; time.Sleep(3 * time.Second) {
			io.WriteString(out, ":\n\n")
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: body}, nil
}

func TestAStreamLeavesAGatewayThatStaysSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(streamers)
		c := must(client.New(client.Config{Gateways: []string{"a", "b", "c"}, HTTP: &http.Client{Transport: s}}))
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); c.Close(); time.Sleep(time.Minute) }()
		go func() {
			for range c.Route("r").Sailing("s").Watch(ctx) {
			}
		}()
		slowFor := func(d time.Duration) (streams int, stayed bool) {
			time.Sleep(time.Minute) // with no call, so only the stream keeps the pings going
			s.with(func() { s.slow = s.streaming })
			time.Sleep(d)
			s.with(func() { streams, stayed, s.slow = s.streams, s.slow == s.streaming, "" })
			return streams, stayed
		}
		if streams, _ := slowFor(time.Second); streams != 1 {
			t.Errorf("a hiccup led to %d streams", streams)
		}
		if streams, stayed := slowFor(20 * time.Second); stayed || streams != 2 {
			t.Errorf("there have been %d streams; the last is on the slow gateway: %v", streams, stayed)
		}
	})
}
