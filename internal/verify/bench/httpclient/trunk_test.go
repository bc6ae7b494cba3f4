package httpclient

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

func TestGatheredRequestsOfAnySizeGetTheirOwnAnswers(t *testing.T) {
	s := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	}))
	defer s.Close()
	p := New([]string{s.Listener.Addr().String()}, auth.Security{}, 2, 1)
	p.SetWatchers(2)
	defer p.Close()
	for _, size := range []int{1, 1, 1 << 20, 1000} {
		var (
			gathering Gathering
			answered  sync.WaitGroup
		)
		gathering.Begin(p, 0)
		for i := range 6 {
			sent := bytes.Repeat(fmt.Append(nil, i), size)
			answered.Add(1)
			p.Start(0, func() Request { return Request{Method: "POST", Path: "/", Body: sent} }, func(_ int, body []byte, err error) {
				defer answered.Done()
				if !bytes.Equal(body, sent) {
					t.Errorf("request %d of %d bytes got %.20q, %v", i, size, body, err)
				}
			})
		}
		gathering.Flush()
		answered.Wait()
	}
}

func TestAWatchedConnectionThatEndsFailsItsExchange(t *testing.T) {
	arrived := make(chan struct{})
	s := serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hang" {
			close(arrived)
			<-r.Context().Done()
		}
	}))
	defer s.Close()
	p := New([]string{s.Listener.Addr().String()}, auth.Security{}, 2, 1)
	p.SetWatchers(1)
	defer p.Close()
	go func() {
		<-arrived
		s.CloseClientConnections()
	}()
	if status, _, err := get(t, p, "/hang"); err == nil {
		t.Errorf("got the status %d", status)
	}
}
