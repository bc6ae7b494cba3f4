package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/remote"
)

// Most copies travel without their bodies, and both ends use a frame's memory again.
func TestCopiesOfFramesAreJudgedRightlyAmidSheddingAndCuts(t *testing.T) {
	t.Run("disk", func(t *testing.T) {
		disk, err := diskstore.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		sendCopies(t, disk)
	})
	t.Run("outside", func(t *testing.T) { sendCopies(t, memstore.New()) })
}

func sendCopies(t *testing.T, st store.Store) {
	const senders, rounds = 40, 30
	defer st.Close()
	claim, err := st.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(st, Config{Latency: delay.Latency{P50: ms, P99: 10 * ms}})
	server.budget.limit = 100 * overhead
	address, stop := serveOverBreakingLink(t, server)
	defer stop()
	client, err := remote.Dial(remote.Config{Shards: []string{address}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	var sending sync.WaitGroup
	var unknown atomic.Int64
	for sender := range senders {
		sending.Go(func() {
			var encoded [2][]byte
			for round := 0; round < rounds && !t.Failed(); {
				frames := make([]*store.Frame, len(encoded))
				for i := range frames {
					frames[i] = &store.Frame{Writes: someWrites(claim, fmt.Sprint(sender, "/", rand.Int64())), Encoded: encoded[i]}
				}
				var calls sync.WaitGroup
				var saved atomic.Bool
				for _, carried := range [][]*store.Frame{frames[:1], frames, frames, frames[1:]} {
					calls.Add(1)
					client.WriteFrames(0, carried, func(verdicts []store.Verdicts) {
						go func() {
							defer calls.Done()
							for i, f := range carried {
								if checkVerdicts(t, st, claim, f.Writes, verdicts[i]) {
									saved.Store(true)
								} else {
									unknown.Add(1)
								}
							}
						}()
					})
					time.Sleep(rand.N(2 * ms))
				}
				if calls.Wait(); saved.Load() {
					round++
				}
				encoded = [...][]byte{frames[0].Encoded, frames[1].Encoded}
			}
		})
	}
	sending.Wait()
	t.Logf("%d calls were shed, and %d copies had no verdict", server.meter.shed.Load(), unknown.Load())
}

// someWrites returns short writes, bulky ones and a zombie's, whose values all differ.
func someWrites(claim store.Claim, name string) (writes []store.Write) {
	for i := range 1 + rand.N(4) {
		w := store.Write{Claim: claim}
		if rand.N(4) == 0 {
			w.Claim.Incarnation--
		}
		for j := range 1 + rand.N(3) {
			key := fmt.Append(nil, name, "/", i, "/", j)
			w.Batch.Puts = append(w.Batch.Puts, store.Item{Key: key, Value: bytes.Repeat(key, 1+rand.N(100))})
		}
		writes = append(writes, w)
	}
	return writes
}

// checkVerdicts reports whether all the writes have one.
func checkVerdicts(t *testing.T, st store.Store, claim store.Claim, writes []store.Write, verdicts store.Verdicts) (known bool) {
	known = true
	for i, w := range writes {
		switch err, stale := verdicts.Of(i), w.Claim != claim; {
		case err == nil && stale, errors.Is(err, store.ErrFenced) && !stale, errors.Is(err, store.ErrInvalid):
			t.Errorf("a write of incarnation %d got %v", w.Claim.Incarnation, err)
		case err == nil:
			for _, put := range w.Batch.Puts {
				page, err := st.Read(t.Context(), store.Query{Partition: claim.Partition, From: put.Key, To: append(bytes.Clone(put.Key), 0)})
				if err != nil || len(page.Items) != 1 || !bytes.Equal(page.Items[0].Value, put.Value) {
					t.Errorf("%s is confirmed, but the store has %.60q, or fails with %v", put.Key, page.Items, err)
				}
			}
		case !errors.Is(err, store.ErrFenced):
			known = false
		}
	}
	return known
}

// serveOverBreakingLink returns an address whose connections to the server each end after some megabytes.
func serveOverBreakingLink(t *testing.T, server *Server) (address string, stop func()) {
	inner, err1 := net.Listen("tcp", "127.0.0.1:0")
	outer, err2 := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { server.Serve(ctx, inner) })
	running.Go(func() {
		for near, err := outer.Accept(); err == nil; near, err = outer.Accept() {
			far, err := net.Dial("tcp", inner.Addr().String())
			if err != nil {
				near.Close()
				continue
			}
			running.Go(func() { io.Copy(near, far); near.Close() })
			running.Go(func() { io.CopyN(far, near, rand.Int64N(4<<20)); far.Close() })
		}
	})
	return outer.Addr().String(), func() { cancel(); outer.Close(); running.Wait() }
}
