package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/wary"
)

// versionServer answers every call with the version of HTTP that it came by.
func versionServer(t *testing.T, http2 bool, prefaces *atomic.Int64) *httptest.Server {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == "PRI" {
			prefaces.Add(1)
			w.WriteHeader(http.StatusBadRequest)
		}
		fmt.Fprint(w, r.ProtoMajor)
	}))
	s.Config.Protocols = new(http.Protocols)
	s.Config.Protocols.SetHTTP1(true)
	s.Config.Protocols.SetUnencryptedHTTP2(http2)
	t.Cleanup(s.Close)
	return s
}

func version(t *testing.T, c *Client) int {
	t.Helper()
	v, err := do[int](t.Context(), c, request{method: "GET", path: "/v1/version"})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestHTTP2IsTakenWithoutTLSAndGivenUpForAProxy(t *testing.T) {
	var prefaces, retries atomic.Int64
	gateway := versionServer(t, true, &prefaces)
	gateway.Start()
	c, _ := New(Config{Gateways: []string{gateway.URL}, Retrying: func(error) { retries.Add(1) }})
	defer c.Close()
	for start := time.Now(); version(t, c) != 2; time.Sleep(time.Millisecond) {
		if time.Since(start) > 10*time.Second {
			t.Fatal("the client stays with HTTP/1.1")
		}
	}
	if retries.Load() != 0 {
		t.Errorf("finding out cost %d calls a try", retries.Load())
	}

	// What answers at that address changes.
	proxy := versionServer(t, false, &prefaces)
	proxy.Start()
	c, _ = New(Config{Gateways: []string{proxy.URL}})
	defer c.Close()
	c.cfg.HTTP.Transport.(*wary.Transport).Base.(*transport).host(proxy.Listener.Addr().String()).http2.Store(true)
	if v := version(t, c); v != 1 {
		t.Errorf("HTTP/%d through the proxy", v)
	}
}

func TestAProxyThatSpeaksOnlyHTTP1CostsNoCallATry(t *testing.T) {
	var prefaces atomic.Int64
	proxy := versionServer(t, false, &prefaces)
	proxy.Start()
	c, _ := New(Config{Gateways: []string{proxy.URL}, Retrying: func(err error) { t.Error(err) }})
	defer c.Close()
	for i := 0; i < 50 || prefaces.Load() == 0 && i < 10_000; i++ {
		version(t, c)
	}
	if prefaces.Load() != 1 {
		t.Errorf("%d probes", prefaces.Load())
	}
}
