package httpclient

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

const nowhere = "127.0.0.1:0" // nothing can listen on port 0

func eachVersion(t *testing.T, test func(*testing.T, Version)) {
	t.Run("HTTP1", func(t *testing.T) { test(t, 1) })
	t.Run("HTTP2", func(t *testing.T) { test(t, 2) })
}

// Only a failed dial leaves a server out: one that answers badly is still asked.
func TestOnlyADeadPortIsLeftOut(t *testing.T) {
	eachVersion(t, func(t *testing.T, version Version) {
		sick := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/break" {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(503)
		}))
		defer sick.Close()
		p := New([]string{nowhere, sick.Listener.Addr().String()}, auth.Security{}, version, 4)
		defer p.Close()
		servers := *p.servers.Load()
		servers[1].busy.Add(1) // so the dead one is chosen whenever it can be
		if _, _, err := get(t, p, "/"); !errors.Is(err, ErrUnsent) {
			t.Fatalf("the failed dial was reported as %v", err)
		}
		for range 10 {
			if status, _, err := get(t, p, "/"); status != 503 {
				t.Fatalf("status %d, %v; want the live server's 503", status, err)
			}
			if _, _, err := get(t, p, "/break"); err == nil || errors.Is(err, ErrUnsent) {
				t.Fatalf("a request that was sent and lost was reported as %v", err)
			}
			if servers[1].down.Load() {
				t.Fatal("a server whose port answers was left out")
			}
		}
		if uses := p.Uses(); uses[0] != (Use{nowhere, 1, 1, 1}) || uses[1] != (Use{servers[1].address, 20, 10, 0}) {
			t.Errorf("the servers' use is reported as %+v", uses)
		}
	})
}

func TestEveryTryFailsWhileAllAreDown(t *testing.T) {
	eachVersion(t, func(t *testing.T, version Version) {
		p := New([]string{nowhere, nowhere}, auth.Security{}, version, 4)
		defer p.Close()
		for range 10 {
			if _, _, err := get(t, p, "/"); !errors.Is(err, ErrUnsent) {
				t.Fatalf("the try was reported as %v", err)
			}
		}
	})
}

func TestServerThatReturnsIsTakenBack(t *testing.T) {
	back := serve(http.NotFoundHandler())
	defer back.Close()
	p := New([]string{nowhere, back.Listener.Addr().String()}, auth.Security{}, Either, 4)
	defer p.Close()
	servers := *p.servers.Load()
	servers[1].down.Store(true)
	servers[0].busy.Add(1)
	for deadline := time.Now().Add(30 * time.Second); p.choose(time.Now()) != servers[1]; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still left out")
		}
	}
}
