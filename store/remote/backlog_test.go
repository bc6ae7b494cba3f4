package remote

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// narrowLink passes on so many bytes a second to an address, and its answers at once.
func narrowLink(t *testing.T, to string, rate int) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		near.(*net.TCPConn).SetReadBuffer(256 << 10)
		far, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(near, far); near.Close() }()
		for range time.Tick(10 * time.Millisecond) {
			if _, err := io.CopyN(far, near, int64(rate/100)); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			go pass(near)
		}
	}()
	return l.Addr().String()
}

// A worker's nodes copy tables at once, more than their link to the shard carries in store.Timeout.
// Each repeats a write that times out. The link is kept busy, and that must be of use to somebody.
func TestAFloodOfTablesGetsThroughANarrowLink(t *testing.T) {
	const (
		nodes, size, rate = 50, 1 << 20, 12 << 20
		settle, measure   = 4 * store.Timeout, 6 * time.Second
	)
	addr, _ := serve(t, memstore.New(), shard.Config{})
	s := dial(t, Config{Shards: []string{narrowLink(t, addr, rate)}})
	claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	tables := store.Batch{Puts: []store.Item{{Key: []byte("table"), Value: make([]byte, size)}}}

	var stop atomic.Bool
	var confirmed atomic.Int64
	var copiers sync.WaitGroup
	for range nodes {
		copiers.Go(func() {
			for !stop.Load() {
				if s.Write(t.Context(), claim, tables) != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				confirmed.Add(1)
			}
		})
	}
	time.Sleep(settle)
	confirmed.Store(0)
	time.Sleep(measure)
	got, most := confirmed.Load(), int64(measure.Seconds()*rate/size)
	stop.Store(true)
	copiers.Wait()
	if got < most/4 {
		t.Errorf("the link had time for %d writes, and %d were confirmed to a caller who still waited", most, got)
	}
}
