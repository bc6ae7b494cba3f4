package postgres

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/linktest"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// A link passes connections on to a server, until it is cut. Then neither end hears
// another packet, as if the other's machine had lost power.
type link struct {
	t    *testing.T
	addr string
	to   atomic.Value // where new connections go

	mu      sync.Mutex
	sockets []io.Closer
}

func newLink(t *testing.T, to string) *link {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &link{t: t, addr: listener.Addr().String(), sockets: []io.Closer{listener}}
	l.to.Store(to)
	t.Cleanup(l.close)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", l.to.Load().(string))
			if err != nil {
				near.Close()
				continue
			}
			l.mu.Lock()
			l.sockets = append(l.sockets, near, far)
			l.mu.Unlock()
			go func() {
				if _, err := io.Copy(near, far); err == nil { // the server has hung up
					near.(*net.TCPConn).CloseWrite()
				}
			}()
			go io.Copy(far, near)
		}
	}()
	return l
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.sockets {
		s.Close()
	}
}

func (l *link) cut(network *linktest.Network) {
	l.mu.Lock()
	defer l.mu.Unlock()
	network.Deafen(l.sockets...)
}

func addressOf(t *testing.T, pg *pgtest.Server) string {
	address, _, err := Describe(pg.URL)
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// The server lets only a hundred in, and by default would keep these for two hours.
func TestTheServerEndsTheSessionsOfAShardThatHasLostPower(t *testing.T) {
	t.Parallel()
	linktest.Run(t, func(network *linktest.Network) {
		pg := pgtest.New(t)
		l := newLink(t, addressOf(t, pg))
		backends(t, mustOpen(t, fmt.Sprintf("postgres://mayfly@%s/postgres?sslmode=disable", l.addr), "shard"))
		const sessions = "(SELECT count(*) FROM pg_stat_activity WHERE application_name = 'shard')"
		pg.Await(fmt.Sprint(sessions, " = ", connections))
		l.cut(network)
		pg.Await(sessions + " = 0")
	})
}

// The second address stands for a standby that is promoted as the first dies.
func TestAShardLeavesADeadMachineForTheNextInTime(t *testing.T) {
	linktest.Run(t, func(network *linktest.Network) {
		pg := pgtest.New(t)
		l := newLink(t, addressOf(t, pg))
		url := fmt.Sprintf("postgres://mayfly@%s,%s/postgres?target_session_attrs=read-write", l.addr, addressOf(t, pg))
		s := mustOpen(t, url, "shard")
		backends(t, s)
		read := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*store.Timeout)
			defer cancel()
			_, err := s.Read(ctx, store.Query{Partition: "p"})
			return err
		}

		died := time.Now()
		l.cut(network)
		for read() != nil && time.Since(died) < 5*time.Second {
		}
		s.Close()
		for range 3 { // as a shard does when it has found a new boot
			mustOpen(t, url, "shard").Close()
		}
		if took := time.Since(died); took > 5*time.Second {
			t.Errorf("it took %v", took)
		} else {
			t.Logf("it took %v", took)
		}
	})
}

// Bug ST7. The old connections end at a proxy, whose kernel goes on answering.
func TestCallsLeaveAServerThatAProxyHasLeft(t *testing.T) {
	t.Parallel()
	old, next := pgtest.New(t), pgtest.New(t)
	proxy := newLink(t, addressOf(t, old))
	s := mustOpen(t, fmt.Sprintf("postgres://mayfly@%s/postgres?sslmode=disable", proxy.addr), "shard")
	for _, pid := range backends(t, s) {
		syscall.Kill(pid, syscall.SIGSTOP)
		defer syscall.Kill(pid, syscall.SIGCONT)
	}
	proxy.to.Store(addressOf(t, next))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // less than a call may run
	defer cancel()
	for {
		if _, err := s.Read(ctx, store.Query{Partition: "p"}); err == nil {
			break
		} else if ctx.Err() != nil {
			t.Fatal("it still waits for the old server")
		}
	}
	if s.Close(); ctx.Err() != nil {
		t.Error("it waited for the old server as it closed")
	}
}

// Bug ST7, beside a standby. The URL must list that, and its address is gone after the failover, so only the proxy leads on.
func TestCallsFollowAProxyToAPromotedStandbyInTime(t *testing.T) {
	old, next := pgtest.New(t), pgtest.Reserve(t)
	next.CopyFrom(old, "spare")
	next.Start()
	old.Set("synchronous_standby_names", "spare")
	old.Await("EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	old.Exec("CHECKPOINT")
	proxy, direct := newLink(t, addressOf(t, old)), newLink(t, addressOf(t, next))
	s := mustOpen(t, fmt.Sprintf("postgres://mayfly@%s,%s/postgres?sslmode=disable&target_session_attrs=read-write", proxy.addr, direct.addr), "shard")
	mustClaim(t, s, 1)
	for _, pid := range backends(t, s) {
		syscall.Kill(pid, syscall.SIGSTOP)
		defer syscall.Kill(pid, syscall.SIGCONT)
	}
	direct.to.Store("127.0.0.1:0")
	next.Promote()
	proxy.to.Store(addressOf(t, next))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for {
		c, err := s.Claim(ctx, store.Bid{Partition: "p", Incarnation: 2})
		if err == nil && s.Write(ctx, c, put("sale")) == nil {
			break
		} else if ctx.Err() != nil {
			t.Fatal("it still waits for the old server: ", err)
		}
	}
}
