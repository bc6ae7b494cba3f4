package remote

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// serveSlowly is a shard behind a link that takes so long to carry each call.
func serveSlowly(socket net.Conn, perCall time.Duration) {
	defer socket.Close()
	_, err := wire.ReadBody(socket, wire.MaxHello)
	for err == nil {
		var body []byte
		if body, err = wire.ReadBody(socket, wire.MaxCall); err == nil {
			time.Sleep(perCall)
			_, err = socket.Write((&wire.Answer{Number: wire.NumberOf(body)}).Append(nil))
		}
	}
}

// A worker's nodes copy tables at once, more than their link to the shard carries in store.Timeout.
// Each repeats a write that times out. The link is kept busy, and that must be of use to somebody.
func TestAFloodOfTablesGetsThroughANarrowLink(t *testing.T) {
	for _, nodes := range []int{50, 500} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { floodNarrowLink(t, nodes) })
		})
	}
}

func floodNarrowLink(t *testing.T, nodes int) {
	const (
		perWrite        = time.Second / 12 // as 1 MB takes at 100 Mbit/s
		settle, measure = 4 * store.Timeout, 6 * time.Second
	)
	var links sync.WaitGroup
	defer links.Wait()
	s := dial(t, Config{Shards: []string{"shard"}})
	defer s.Close()
	s.dial = func(context.Context, string, ...string) (net.Conn, error) {
		near, far := net.Pipe()
		links.Go(func() { serveSlowly(far, perWrite) })
		return near, nil
	}
	claim := store.Claim{Partition: "p", Boot: 1, Incarnation: 1}
	tables := store.Batch{Puts: []store.Item{{Key: []byte("table")}}}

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
	got, most := confirmed.Load(), int64(measure/perWrite)
	stop.Store(true)
	copiers.Wait()
	if got < most/4 {
		t.Errorf("the link had time for %d writes, and %d were confirmed to a caller who still waited", most, got)
	}
}

// A new worker asks for all its records at once, and the shard answers them in turn.
func TestBulkyReadsWaitWhileOthersAreAnswered(t *testing.T) {
	const reads = 100
	for _, c := range []struct {
		name        string
		query       store.Query
		each        time.Duration
		answered    int
		lastEndedBy time.Duration
	}{
		{"in turn", store.Query{Partition: "p"}, 50 * time.Millisecond, reads, 5 * time.Second},
		{"for too long", store.Query{Partition: "p"}, time.Second, 10, store.Longest},
		{"by a silent shard", store.Query{Partition: "p"}, time.Minute, 0, store.Timeout + store.Grace},
		{"not bulky", store.Counter("p"), 50 * time.Millisecond, 37, store.Timeout + store.Grace},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var links, readers sync.WaitGroup
				defer links.Wait()
				s := dial(t, Config{Shards: []string{"shard"}})
				defer s.Close()
				s.dial = func(context.Context, string, ...string) (net.Conn, error) {
					near, far := net.Pipe()
					links.Go(func() { serveInTurn(far, c.each) })
					return near, nil
				}
				began := time.Now()
				var answered atomic.Int64
				for range reads {
					readers.Go(func() {
						if _, err := s.Read(t.Context(), c.query); err == nil {
							answered.Add(1)
						}
					})
				}
				readers.Wait()
				if took := time.Since(began); int(answered.Load()) != c.answered || took > c.lastEndedBy {
					t.Errorf("%d reads were answered, and the last ended after %v; want %d, by %v", answered.Load(), took, c.answered, c.lastEndedBy)
				}
			})
		})
	}
}

// serveInTurn is a shard that takes every call at once, and so long to send each answer.
func serveInTurn(socket net.Conn, perAnswer time.Duration) {
	line := make(chan uint64, 1000)
	go func() {
		defer close(line)
		for _, err := wire.ReadBody(socket, wire.MaxHello); err == nil; {
			var body []byte
			if body, err = wire.ReadBody(socket, wire.MaxCall); err == nil {
				line <- wire.NumberOf(body)
			}
		}
	}()
	for number := range line {
		time.Sleep(perAnswer)
		socket.Write((&wire.Answer{Number: number}).Append(nil))
	}
}
