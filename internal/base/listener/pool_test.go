package listener

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A guestConn is a connection that only knows where it is from, and whether it is open.
type guestConn struct {
	net.Conn
	*Ticket
	from   netip.Addr
	closed atomic.Bool
}

func (c *guestConn) Close() error { c.closed.Store(true); return nil }

func (c *guestConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

func connect(p *Pool, from string) *guestConn {
	c := &guestConn{from: netip.MustParseAddr(from)}
	c.Ticket = p.Admit(c)
	return c
}

func connectMany(p *Pool, from string, n int) (conns []*guestConn) {
	for range n {
		conns = append(conns, connect(p, from))
	}
	return conns
}

func countOpen(conns []*guestConn) (n int) {
	for _, c := range conns {
		if !c.closed.Load() {
			n++
		}
	}
	return n
}

var small = Limits{Strangers: 10, Trusted: 3, Bytes: 1000}

func TestStrangersPushOutOnlyEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(small)
		trusted := connect(p, "10.0.0.1")
		trusted.Trust()
		trusted.Hold(1000)
		newcomer := connect(p, "10.0.0.2")
		flood := connectMany(p, "10.0.0.1", 1000)
		if countOpen(flood) != 9 || countOpen(flood[991:]) != 9 {
			t.Errorf("%d of the flood are open", countOpen(flood))
		}
		for _, c := range flood[991:] {
			c.Hold(strangerBytes / 2)
		}
		if countOpen(flood) != 2 {
			t.Errorf("%d strangers hold half of their memory each", countOpen(flood))
		}
		if trusted.closed.Load() || newcomer.closed.Load() {
			t.Error("an honest caller was put out")
		}
	})
}

func TestAnIPv6NetworkIsOneSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(small)
		honest := connect(p, "2001:db8:0:1::1")
		for addr, i := netip.MustParseAddr("2001:db8:0:2::"), 0; i < 100; addr, i = addr.Next(), i+1 {
			connect(p, addr.String())
		}
		if honest.closed.Load() {
			t.Error("one host with many addresses put out another")
		}
	})
}

func TestANewcomerHasTimeEvenFromTheFloodsOwnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(Data())
		honest, start := connect(p, "10.0.0.1"), time.Now()
		for !honest.closed.Load() {
			connect(p, "10.0.0.1")
		}
		if had := time.Since(start); had != time.Duration(Data().Strangers)*acceptEvery {
			t.Errorf("it had %v", had)
		}
	})
}

func TestOnlyTheTrustedStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := connectMany(NewPool(small), "10.0.0.1", 3)
		conns[0].Trust()
		conns[1].Leave() // for other care
		time.Sleep(AuthTimeout)
		synctest.Wait()
		if countOpen(conns[:2]) != 2 || countOpen(conns) != 2 {
			t.Errorf("%d are open", countOpen(conns))
		}
	})
}

func TestTheTrustedConnectionThatIsIdlestGoesFirst(t *testing.T) {
	p := NewPool(small)
	defer p.Close()
	conns := connectMany(p, "10.0.0.1", 4)
	for _, i := range []int{0, 1, 2, 0, 3} {
		conns[i].Trust()
	}
	if !conns[1].closed.Load() || countOpen(conns) != 3 || p.Expelled() != 1 {
		t.Errorf("%d are open", countOpen(conns))
	}
}

func TestMoreConnectionsBuyNoMoreTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(small)
		var (
			turns   atomic.Int64
			wasters sync.WaitGroup
		)
		for _, c := range connectMany(p, "10.0.0.1", 9) {
			wasters.Go(func() {
				for c.Throttle() == nil {
					turns.Add(1)
				}
			})
		}
		trusted := connect(p, "10.0.0.1")
		trusted.Trust()
		start := time.Now()
		for range 100 {
			trusted.BeforeRead()
			time.Sleep(throttleEvery)
		}
		synctest.Wait()
		if took := time.Since(start); turns.Load() != 100 || took != 100*throttleEvery {
			t.Errorf("strangers had %d turns in the %v that the trusted took for 100 reads", turns.Load(), took)
		}
		p.Close()
		wasters.Wait()
	})
}

// Each address in turn takes a little more than its share of the places. It is then the
// greediest while all its connections are young, and waiting for them would hold up the port.
func TestManyAddressesDoNotSlowAFullPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(Data())
		defer p.Close()
		const addresses = 64
		start, admitted := time.Now(), 0
		for turn := range 10 * addresses {
			from := netip.AddrFrom4([4]byte{10, 0, 1, byte(turn % addresses)})
			admitted += len(connectMany(p, from.String(), Data().Strangers/addresses+2))
		}
		if took := time.Since(start); took > time.Duration(admitted)*acceptEvery {
			t.Errorf("%d connections took %v to admit", admitted, took)
		}
	})
}
