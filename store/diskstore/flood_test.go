package diskstore

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// When a shard refills, all its nodes copy tables at once, from its peers' disks to its own. Each
// waits store.Timeout for a call, and then repeats it. The disks are kept busy, and that work must
// be of use to somebody.
func TestAFloodOfTablesGetsThrough(t *testing.T) {
	tables := table("t", 4, 16<<10)
	for name, call := range map[string]func(context.Context, *Store, store.Claim) error{
		"write": func(ctx context.Context, s *Store, c store.Claim) error { return s.Write(ctx, c, tables) },
		"read": func(ctx context.Context, s *Store, c store.Claim) error {
			_, err := s.Read(ctx, store.Query{Partition: c.Partition})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { flood(t, name, tables, call) })
		})
	}
}

// flood has many nodes repeat a call, on a disk that is slow to read or to write tables.
func flood(t *testing.T, slow string, tables store.Batch, call func(context.Context, *Store, store.Claim) error) {
	const (
		nodes   = 200
		perCall = 20 * time.Millisecond // as 2 MB take at 100 MB/s
		settle  = 3 * store.Timeout
		measure = 4 * time.Second
	)
	d, head := newDisk(), make(chan struct{}, 1)
	var flooded atomic.Bool
	d.before = func(call, name string) error {
		if call == slow && strings.HasSuffix(name, ".blob") && flooded.Load() {
			head <- struct{}{}
			time.Sleep(perCall)
			<-head
		}
		return nil
	}
	z := usualSizes
	z.blobFile = 1 << 20
	s, err := open(d, z)
	check(t, err)
	defer s.Close()
	var claims []store.Claim
	for n := range nodes {
		claims = append(claims, mustClaim(t, s, fmt.Sprint(n)))
		check(t, s.Write(t.Context(), claims[n], tables))
	}

	flooded.Store(true)
	ctx, stop := context.WithCancel(t.Context())
	var answered atomic.Int64
	var copiers sync.WaitGroup
	for _, claim := range claims {
		copiers.Go(func() {
			for ctx.Err() == nil {
				patience, cancel := context.WithTimeout(ctx, store.Timeout)
				err := call(patience, s, claim)
				cancel()
				if err != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				answered.Add(1)
			}
		})
	}
	time.Sleep(settle)
	answered.Store(0)
	time.Sleep(measure)
	got, most := answered.Load(), int64(measure/perCall)
	stop()
	copiers.Wait()
	flooded.Store(false)
	if got < most/4 {
		t.Errorf("the disk had time for %d calls, and %d were answered to a caller who still waited", most, got)
	}
}
