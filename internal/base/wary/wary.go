// Package wary keeps an HTTP client's token from places where its user did not mean it to go.
package wary

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A Transport sends no token in the clear to a port that speaks TLS, and none to where it is redirected
// unless that is the same host and port, and no less secure. It is safe for concurrent use.
type Transport struct {
	Base  http.RoundTripper
	hosts sync.Map // of *host, by host:port
}

type host struct {
	clear    atomic.Bool         // it has answered in the clear, and not failed since
	knocking *semaphore.Weighted // so that a burst of calls is not a burst of strangers
}

// RoundTrip asks a host without the token first. If that is how it learns of TLS, it returns the host's refusal.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if strayed(req) {
		req = req.Clone(req.Context())
		req.Header.Del("Authorization")
	}
	if req.URL.Scheme != "http" || req.Header.Get("Authorization") == "" {
		return t.Base.RoundTrip(req)
	}
	h := t.host(req.URL.Host)
	//guard:no-token-in-the-clear-to-a-tls-port false
	if !h.clear.Load() {
		if refusal, err := t.knock(req.Context(), h, req.URL.Host); refusal != nil || err != nil {
			if req.Body != nil {
				req.Body.Close()
			}
			return refusal, err
		}
	}
	resp, err := t.Base.RoundTrip(req)
	if err != nil && req.Context().Err() == nil || err == nil && wantsTLS(resp) { // another server may take its place
		h.clear.Store(false)
	}
	return resp, err
}

func (t *Transport) host(name string) *host {
	h, known := t.hosts.Load(name)
	if !known {
		h, _ = t.hosts.LoadOrStore(name, &host{knocking: semaphore.NewWeighted(1)})
	}
	return h.(*host)
}

// strayed reports whether redirects have led a request away from where it was sent.
func strayed(req *http.Request) bool {
	first := req
	for first.Response != nil {
		first = first.Response.Request
	}
	return req.URL.Host != first.URL.Host || req.URL.Scheme == "http" && first.URL.Scheme == "https"
}

// turnPatience is how long a call waits for another's knock. At a dead host, each would otherwise fail only in its turn.
const turnPatience = 500 * time.Millisecond

// knock asks for a path that no port has. It returns the answer only if that asks for TLS.
func (t *Transport) knock(ctx context.Context, h *host, name string) (*http.Response, error) {
	turn, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if h.knocking.Acquire(turn, 1) == nil {
		defer h.knocking.Release(1)
	}
	if h.clear.Load() {
		return nil, nil
	}
	req := &http.Request{Method: http.MethodGet, URL: &url.URL{Scheme: "http", Host: name, Path: "/v1/"}, Header: http.Header{}}
	resp, err := t.Base.RoundTrip(req.WithContext(valueless{ctx}))
	if err != nil || wantsTLS(resp) {
		return resp, err
	}
	io.CopyN(io.Discard, resp.Body, 4<<10) // so that the connection may be used again
	resp.Body.Close()
	h.clear.Store(true)
	return nil, nil
}

// wantsTLS reports whether an answer is how a TLS port refuses plain HTTP: Mayfly's do so in HTTP/1.0, and a proxy's with a page.
func wantsTLS(resp *http.Response) bool {
	return resp.StatusCode == http.StatusBadRequest && (!resp.ProtoAtLeast(1, 1) || resp.Header.Get("Content-Type") == "text/html")
}

// A valueless context hides the caller's trace, which would take a knock for a sending of its call.
type valueless struct{ context.Context }

func (valueless) Value(any) any { return nil }

// CloseIdleConnections is what [http.Client.CloseIdleConnections] calls.
func (t *Transport) CloseIdleConnections() { (&http.Client{Transport: t.Base}).CloseIdleConnections() }
