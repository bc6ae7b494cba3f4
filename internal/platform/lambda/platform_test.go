package lambda

import (
	"context"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A gateway is a listener whose connections so far go silent when its era rises.
type gateway struct {
	net.Listener
	era atomic.Int64
}

func (g *gateway) Accept() (net.Conn, error) {
	c, err := g.Listener.Accept()
	return &translated{c, g, g.era.Load()}, err
}

type translated struct {
	net.Conn
	gateway *gateway
	era     int64
}

func (c *translated) Write(b []byte) (int, error) {
	if c.era != c.gateway.era.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// Bug XF1.
func TestLaunchesLeaveAConnectionThatHasGoneSilent(t *testing.T) {
	api := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 {
			t.Errorf("the launch came by %s", r.Proto)
		}
		w.WriteHeader(http.StatusAccepted)
	}))
	nat := &gateway{Listener: api.Listener}
	api.Listener, api.EnableHTTP2 = nat, true
	api.StartTLS()
	defer api.Close()
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	golden.Must(0, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: api.Certificate().Raw}), 0o600))
	awstest.Credentials(t)
	t.Setenv("AWS_CA_BUNDLE", bundle)
	t.Setenv("AWS_ENDPOINT_URL_LAMBDA", api.URL)
	p := golden.Must(NewPlatform(t.Context()))
	launch := func() (err error) {
		for range 15 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err = p.Launch(ctx, "ferry", invocation.Payload{})
			if cancel(); err == nil {
				break
			}
		}
		return err
	}
	golden.Must(0, launch())
	nat.era.Add(1)
	if err := launch(); err != nil {
		t.Errorf("every launch is sent down the dead connection: %v", err)
	}
}
