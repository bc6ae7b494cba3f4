package natsbox

import (
	"cmp"
	"maps"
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

// A setup is a Config, and the valves through which its holder reaches some servers.
type setup struct {
	Config
	valves map[string]string // by the server's URL
}

// servers starts n servers, and returns the way to them. They are in lane 0's order.
func servers(t testing.TB, n int, security auth.Security) (cfg setup, started []*mailserver.Server) {
	var all []*mailserver.Server
	var list []Server
	for range n {
		s, err := mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0", Security: security})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		all, list = append(all, s), append(list, Server{URL: s.Addr()})
	}
	cfg.Security = security.Client()
	for _, i := range newDealer(list).order(0) {
		cfg.Servers, started = append(cfg.Servers, list[i]), append(started, all[i])
	}
	return cfg, started
}

func dial(t testing.TB, cfg setup) *Post {
	p, err := Dial(cfg.Config)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range p.servers {
		s.url = cmp.Or(cfg.valves[s.url], s.url)
	}
	t.Cleanup(func() { p.Close() })
	return p
}

// ways returns the servers by which a post would send on lane 0.
func ways(p *Post) (servers []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	chosen, _ := p.lane(0).choose(p.now())
	for _, s := range chosen {
		servers = append(servers, slices.Index(p.servers, s))
	}
	return servers
}

// await waits until the post's line to a server is in one of the states. If
// that is up, the server has dealt with all that the post has sent it.
func await(t testing.TB, p *Post, server int, states ...state) {
	t.Helper()
	mailboxtest.Until(t, "the line changes state", func() bool {
		p.mu.Lock()
		l := p.servers[server].line
		s, conn := l.state, l.conn
		p.mu.Unlock()
		return slices.Contains(states, s) && (s != up || conn.Flush() == nil)
	})
}

// listen returns an inbox that is in place on every server of lane 0.
func listen(t testing.TB, p *Post, at mailbox.Address) *mailboxtest.Inbox {
	in := mailboxtest.Listen(p, at)
	for server := range min(len(p.servers), handSize) {
		await(t, p, server, up)
	}
	return in
}

// A valve stands before a server. Frozen, it is like a stopped process: the
// kernel accepts connections and some bytes, and nothing comes back. Cut, it is
// like a dead one. Lagging, it holds all that it is given for 60 ms.
type valve struct {
	frozen, cut, lagging atomic.Bool

	mu    sync.Mutex
	conns []net.Conn
}

// behindValve returns cfg with a valve before one server.
func behindValve(t testing.TB, cfg setup, server int) (setup, *valve) {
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
	valves := map[string]string{target: l.Addr().String()}
	maps.Copy(valves, cfg.valves)
	cfg.valves = valves
	return cfg, v
}

func (v *valve) pump(to, from net.Conn) {
	defer to.Close()
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		for v.frozen.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if v.lagging.Load() {
			time.Sleep(60 * time.Millisecond)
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
