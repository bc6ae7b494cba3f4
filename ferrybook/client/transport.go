package client

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/resolve"
	"github.com/ferrybook/mayfly/internal/health/balancer"
)

const (
	probeTimeout = 2 * time.Second
	// probeEvery is how often a host that does not speak HTTP/2 is asked again.
	probeEvery = time.Minute
)

// A transport speaks HTTP/2 wherever it can, since that costs a gateway far less.
//
// With TLS the handshake settles the version. Without it, a host is spoken to in HTTP/1.1
// until it has answered a probe in HTTP/2. So no call is ever risked on a proxy that
// might not understand it, and none waits for the probe.
type transport struct {
	usual, cleartext *http.Transport
	hosts            sync.Map // of *host, by host:port
}

type host struct {
	http2  atomic.Bool
	probed atomic.Pointer[time.Time] // nil if a probe is due
}

func newTransport() *transport {
	usual := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         resolve.Dialer(&net.Dialer{Timeout: 2 * time.Second}),
		ForceAttemptHTTP2:   true,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     90 * time.Second,
		// All calls share a connection, so one that has died silently must be found out.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 5 * time.Second},
	}
	cleartext := &http.Transport{
		DialContext: usual.DialContext, IdleConnTimeout: usual.IdleConnTimeout, HTTP2: usual.HTTP2,
		Protocols: new(http.Protocols),
	}
	cleartext.Protocols.SetUnencryptedHTTP2(true)
	return &transport{usual: usual, cleartext: cleartext}
}

func (t *transport) RoundTrip(req *http.Request) (*http.Response, error) {
	proxy, err := t.usual.Proxy(req)
	if req.URL.Scheme != "http" || proxy != nil || err != nil {
		return t.usual.RoundTrip(req)
	}
	h := t.host(req.URL.Host)
	if h.http2.Load() {
		resp, err := t.cleartext.RoundTrip(req)
		if ctx := req.Context(); err != nil && (ctx.Err() != context.Canceled || context.Cause(ctx) == balancer.ErrSilent) {
			h.http2.Store(false) // something else may have taken its place
			h.probed.Store(nil)
		}
		return resp, err
	}
	resp, err := t.usual.RoundTrip(req)
	if err == nil && resp.StatusCode/100 == 2 {
		t.probeIfDue(h, req)
	}
	return resp, err
}

func (t *transport) host(name string) *host {
	h, known := t.hosts.Load(name)
	if !known {
		h, _ = t.hosts.LoadOrStore(name, new(host))
	}
	return h.(*host)
}

// probeIfDue starts to find out whether the host that has answered req speaks HTTP/2.
func (t *transport) probeIfDue(h *host, req *http.Request) {
	last, now := h.probed.Load(), time.Now()
	if last != nil && now.Sub(*last) < probeEvery {
		return
	}
	mine := h.probed.CompareAndSwap(last, &now)
	if mine {
		go t.probe(h, req.URL.Host, req.Header["Authorization"])
	}
}

// probe asks for nothing: any answer at all shows that the host speaks HTTP/2. It bears
// the token so that a gateway lets the connection stay.
func (t *transport) probe(h *host, name string, authorization []string) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+name+"/v1/", nil)
	if err != nil {
		return
	}
	req.Header["Authorization"] = authorization
	resp, err := t.cleartext.RoundTrip(req)
	if err != nil {
		return
	}
	resp.Body.Close()
	h.http2.Store(true)
}

// CloseIdleConnections is what [http.Client.CloseIdleConnections] calls.
func (t *transport) CloseIdleConnections() {
	t.usual.CloseIdleConnections()
	t.cleartext.CloseIdleConnections()
}
