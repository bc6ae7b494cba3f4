package natsbox

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

// servers starts n servers, and returns the way to them.
func servers(t testing.TB, n int, security auth.Security) (cfg Config, started []*mailserver.Server) {
	cfg.Security = security.Client()
	for range n {
		s, err := mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0", Security: security})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		cfg.Servers, started = append(cfg.Servers, Server{URL: s.Addr()}), append(started, s)
	}
	return cfg, started
}

func dial(t testing.TB, cfg Config) *Post {
	p, err := Dial(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Close() })
	return p
}

// await waits until the post's line to a server is in one of the states. If
// that is up, the server has dealt with all that the post has sent it.
func await(t testing.TB, p *Post, server int, states ...state) {
	t.Helper()
	mailboxtest.Until(t, "the line changes state", func() bool {
		p.mu.Lock()
		l := p.line(server)
		s, conn := l.state, l.conn
		p.mu.Unlock()
		return slices.Contains(states, s) && (s != up || conn.Flush() == nil)
	})
}

// listen returns an inbox that is in place on every server.
func listen(t testing.TB, p *Post, at mailbox.Address) *mailboxtest.Inbox {
	in := mailboxtest.Listen(p, at)
	for server := range p.cfg.Servers {
		await(t, p, server, up)
	}
	return in
}

// A valve stands before a server. Frozen, it is like a stopped process: the
// kernel accepts connections and some bytes, and nothing comes back. Cut, it is
// like a dead one.
type valve struct {
	frozen, cut atomic.Bool

	mu    sync.Mutex
	conns []net.Conn
}

// behindValve returns cfg with a valve before one server.
func behindValve(t testing.TB, cfg Config, server int) (Config, *valve) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	v, target := new(valve), cfg.Servers[server].URL
	t.Cleanup(func() { l.Close(); v.frozen.Store(false); v.kill() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			v.mu.Lock()
			v.conns = append(v.conns, near, far)
			v.mu.Unlock()
			go v.pump(near, far)
			go v.pump(far, near)
		}
	}()
	cfg.Servers = slices.Clone(cfg.Servers)
	cfg.Servers[server].URL = l.Addr().String()
	return cfg, v
}

func (v *valve) pump(to, from net.Conn) {
	defer to.Close()
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		for v.frozen.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if err != nil || v.cut.Load() {
			return
		}
		to.Write(buf[:n])
	}
}

func (v *valve) kill() {
	v.cut.Store(true)
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range v.conns {
		c.Close()
	}
}
