package diskstore

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// When a shard refills, all its nodes copy tables at once. Each waits store.Timeout for a write,
// and then repeats it. The disk is kept busy, and that work must be of use to somebody.
func TestAFloodOfTablesGetsThrough(t *testing.T) {
	const (
		nodes    = 200
		perWrite = 20 * time.Millisecond // as 2 MB take at 100 MB/s
		settle   = 3 * store.Timeout
		measure  = 4 * time.Second
	)
	d := newDisk()
	d.before = func(call, name string) error {
		if call == "write" && strings.HasSuffix(name, ".blob") {
			time.Sleep(perWrite)
		}
		return nil
	}
	z := usualSizes
	z.blobFile = 1 << 20
	s, err := open(d, z)
	check(t, err)
	defer s.Close()

	ctx, stop := context.WithCancel(t.Context())
	var confirmed atomic.Int64
	var copiers sync.WaitGroup
	for n := range nodes {
		claim, tables := mustClaim(t, s, fmt.Sprint(n)), table("t", 4, 16<<10)
		copiers.Go(func() {
			for ctx.Err() == nil {
				call, cancel := context.WithTimeout(ctx, store.Timeout)
				err := s.Write(call, claim, tables)
				cancel()
				if err != nil {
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
	stop()
	copiers.Wait()
	if got < most/4 {
		t.Errorf("the disk had time for %d writes, and %d were confirmed to a caller who still waited", most, got)
	}
}
