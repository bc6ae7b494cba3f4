package httpclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/port"
)

func get(t *testing.T, p *Pool, path string) (status int, body string, err error) {
	p.Do(t.Context(),
		func() Request { return Request{Method: "GET", Path: path} },
		func(s int, b []byte, e error) { status, body, err = s, string(b), e })
	return status, body, err
}

func serve(h http.Handler) *httptest.Server {
	s := httptest.NewUnstartedServer(h)
	s.Config.Protocols = new(http.Protocols)
	s.Config.Protocols.SetHTTP1(true)
	s.Config.Protocols.SetUnencryptedHTTP2(true)
	s.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 2}
	s.Start()
	return s
}

func TestAnswersOfEveryShape(t *testing.T) {
	long := strings.Repeat("x", 100_000) // sent in chunks
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/long":
			io.WriteString(w, long)
		case "/last":
			if r.ProtoMajor == 1 { // HTTP/2 would fail the requests that cross its goodbye
				w.Header().Set("Connection", "close")
			}
			fallthrough
		default:
			w.WriteHeader(409)
			io.WriteString(w, "short")
		}
	})
	a, b := serve(answer), serve(answer)
	defer a.Close()
	defer b.Close()
	p := New([]string{a.Listener.Addr().String(), b.Listener.Addr().String()}, auth.Security{}, Either, 4)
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
	s := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		seen <- struct{}{}
		panic(http.ErrAbortHandler)
	}))
	defer s.Close()
	for _, version := range []Version{1, 2} {
		p := New([]string{s.Listener.Addr().String()}, auth.Security{}, version, 4)
		defer p.Close()
		if status, _, err := get(t, p, "/"); status != 0 || err == nil || len(seen) != int(version) {
			t.Errorf("status %d, %v, after %d requests", status, err, len(seen))
		}
	}
}

func TestHungServerIsSteeredRound(t *testing.T) {
	var stuck atomic.Int64
	wake := make(chan struct{})
	hung := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { stuck.Add(1); <-wake }))
	well := serve(http.NotFoundHandler())
	defer hung.Close()
	defer well.Close()
	defer close(wake)
	p := New([]string{hung.Listener.Addr().String(), well.Listener.Addr().String()}, auth.Security{}, 2, 100)
	defer p.Close()
	for range 100 {
		before, answered := stuck.Load(), new(atomic.Bool)
		go func() { get(t, p, "/"); answered.Store(true) }()
		for !answered.Load() && stuck.Load() == before {
			time.Sleep(time.Millisecond)
		}
	}
	if stuck.Load() > 5 {
		t.Errorf("%d of 100 requests went to the hung server", stuck.Load())
	}
}

// A pool that made requests wait for a connection would ease the load on a slow server.
func TestNoRequestWaitsForAnother(t *testing.T) {
	const requests = 10
	var arrived, answered sync.WaitGroup
	arrived.Add(requests)
	answered.Add(requests)
	s := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Done(); arrived.Wait() }))
	defer s.Close()
	p := New([]string{s.Listener.Addr().String()}, auth.Security{}, 1, 4)
	defer p.Close()
	transports := map[Transport]int{}
	for range requests {
		transport := p.Start(0, func() Request { return Request{Method: "GET", Path: "/"} }, func(status int, _ []byte, err error) {
			defer answered.Done()
			if status != 200 {
				t.Errorf("status %d, %v", status, err)
			}
		})
		transports[transport]++
	}
	answered.Wait()
	if transports[HTTP1] != 4 || transports[Spilled] != 6 {
		t.Errorf("the transports were %v", transports)
	}
}

func TestTriesAtADeadPortDoNotCountAsSpilled(t *testing.T) {
	dead, err := port.Reserve("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer dead.Release()
	p := New([]string{dead.Address}, auth.Security{}, 1, 1)
	defer p.Close()
	get(t, p, "/") // finds the port dead

	var answered sync.WaitGroup
	defer answered.Wait()
	answered.Add(2)
	answer := func(int, []byte, error) { answered.Done() }
	request := func() Request { return Request{Method: "GET", Path: "/"} }
	proceed := make(chan struct{})
	defer close(proceed)
	p.Start(0, func() Request { <-proceed; return request() }, answer) // takes the only place
	if transport := p.Start(0, request, answer); transport != HTTP2 {
		t.Errorf("the transport was %v", transport)
	}
}

func TestAnExchangeWithAVanishedServerIsGivenUp(t *testing.T) {
	eachVersion(t, func(t *testing.T, version Version) {
		wake := make(chan struct{})
		hung := serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-wake }))
		well := serve(http.NotFoundHandler())
		defer hung.Close()
		defer well.Close()
		defer close(wake)
		p := New([]string{hung.Listener.Addr().String(), well.Listener.Addr().String()}, auth.Security{}, version, 4)
		defer p.Close()
		servers := *p.servers.Load()
		servers[1].busy.Add(1) // so the hung one is chosen whenever it can be
		start := time.Now()
		if _, _, err := get(t, p, "/"); err == nil || time.Since(start) >= timeout {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
		if p.choose(time.Now()) != servers[1] {
			t.Error("the hung server is still chosen")
		}
	})
}

// A call stamps its start as its request is made, and reads that when it is answered.
func TestAnIdleConnectionThatBreaksAnswersNoRequestBeforeItIsMade(t *testing.T) {
	s := serve(http.NotFoundHandler())
	defer s.Close()
	p := New([]string{s.Listener.Addr().String()}, auth.Security{}, 1, 1)
	defer p.Close()
	if _, _, err := get(t, p, "/"); err != nil {
		t.Fatal(err)
	}
	answered := make(chan struct{})
	p.Start(0, func() Request {
		s.CloseClientConnections()
		select {
		case <-answered:
			t.Error("the exchange ended while its request was being made")
		case <-time.After(200 * time.Millisecond):
		}
		return Request{Method: "GET", Path: "/"}
	}, func(int, []byte, error) { close(answered) })
	<-answered
}
