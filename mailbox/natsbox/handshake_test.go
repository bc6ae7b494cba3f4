package natsbox

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

func TestAStarvedServerIsAskedForOneHandshake(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 1, keyring.New(keyring.NewSecret(), true).Link("mail"))
	cfg, v := behindValve(t, cfg, 0)
	v.frozen.Store(true)
	p := dial(t, cfg)
	mailboxtest.Listen(p, mailbox.Address{Name: "a"})
	time.Sleep(giveUpAfter + 2*maxRedial)
	v.frozen.Store(false)
	await(t, p, 0, up)
	v.mu.Lock()
	defer v.mu.Unlock()
	if n := len(v.conns) / 2; n != 1 {
		t.Errorf("%d connections", n)
	}
}

// Bug DD4. A proxy keeps the connection open, though the machine that took the challenge has been reset.
func TestAChallengeThatAProxySwallowsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, proxy := net.Pipe()
		defer conn.Close()
		go io.Copy(io.Discard, proxy)
		began := time.Now()
		_, _, err := challenge(conn, auth.Security{Token: "token", Own: true})
		if took := time.Since(began); err == nil || took != giveUpAfter {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// Bug QO4.
func TestServersThatAreLateTogetherKeepTheirConnections(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 2, auth.Security{})
	cfg, first := behindValve(t, cfg, 0)
	cfg, second := behindValve(t, cfg, 1)
	p := dial(t, cfg)
	listen(t, p, mailbox.Address{Name: "a"})
	first.frozen.Store(true)
	second.frozen.Store(true)
	p.mu.Lock()
	conn := p.servers[0].line.conn
	for _, s := range p.servers {
		s.line.doubt()
	}
	p.mu.Unlock()
	time.Sleep(patience + giveUpAfter + maxRedial)
	if conn.IsClosed() {
		t.Error("it has hung up")
	}
}
