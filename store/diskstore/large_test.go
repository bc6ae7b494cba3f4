package diskstore

import (
	"encoding/binary"
	"flag"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A large store has thousands of files, and a search for a gap holds the lock.
func TestTheSearchForAGapIsShort(t *testing.T) {
	many := space{segments: map[fileID]*segment{}}
	for id := firstBlob; id < 2000; id = id.next() {
		many.segments[id] = &segment{id: id, pages: []int32{0, 1, 0, 1}, freed: 2}
	}
	many.findGap(2*pageSize, lasting)
	searched := 0
	for _, seg := range many.segments {
		if seg.freed == 0 {
			searched++
		}
	}
	if searched > maxSearch {
		t.Errorf("it went through %d files", searched)
	}
}

var gigabytes = flag.Int("gigabytes", 40, "of tables in BenchmarkALargeShard")

// A hollow folder is a real one, but its blob files have only a size.
type (
	hollow     struct{ folder }
	hollowFile struct{ file }
)

func (h hollow) open(name string) (file, error)   { return hollowOut(name, h.folder.open) }
func (h hollow) create(name string) (file, error) { return hollowOut(name, h.folder.create) }

func hollowOut(name string, open func(string) (file, error)) (file, error) {
	f, err := open(name)
	if err == nil && strings.HasSuffix(name, ".blob") {
		f = hollowFile{f}
	}
	return f, err
}

func (hollowFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (hollowFile) size() (int64, error)                   { return usualSizes.blobFile, nil }
func (hollowFile) sync() error                            { return nil }

// BenchmarkALargeShard restarts a shard of routes that have 200 MB each, in pieces of 8 KB. Ferrybook's
// would have 400 gigabytes, which takes 4 GB of memory and 2 GB of disk here.
func BenchmarkALargeShard(b *testing.B) {
	dir := b.TempDir()
	reopen := func() *Store {
		f, err := openFolder(dir)
		check(b, err)
		s, err := open(hollow{f}, usualSizes)
		check(b, err)
		return s
	}
	piece := make([]byte, 8<<10)
	tableOf := func(serial int) (batch store.Batch) {
		for n := range 64 {
			key := append(binary.BigEndian.AppendUint32([]byte("p12345678"), uint32(serial)), byte(n))
			batch.Puts = append(batch.Puts, store.Item{Key: key, Value: piece})
		}
		return batch
	}
	s, ended := reopen(), make(chan error, 400)
	for route := range *gigabytes * 5 {
		claim := mustClaim(b, s, fmt.Sprint("route-", route))
		for serial := range cap(ended) {
			s.StartWrite(claim, tableOf(serial), func(err error) { ended <- err })
		}
		for range cap(ended) {
			check(b, <-ended)
		}
	}
	s.checkpoint()
	s.removeDead()

	for b.Loop() {
		b.StopTimer()
		check(b, s.Close())
		s = nil
		debug.FreeOSMemory()
		b.StartTimer()
		s = reopen()
	}
	defer s.Close()
	claim := mustClaim(b, s, "route-0")
	b.ReportMetric(longestPoll(s, claim, func() { s.Write(b.Context(), claim, tableOf(1000)) }), "ms-wait/first-table")
	b.ReportMetric(longestPoll(s, claim, func() { s.survivorsIn([]*segment{{id: firstLog}}) }), "ms-wait/drain")
	b.ReportMetric(longestPoll(s, claim, s.checkpoint), "ms-wait/checkpoint")
}

// longestPoll returns the milliseconds for which some work makes a poll of a claim wait, at most.
func longestPoll(s *Store, claim store.Claim, work func()) float64 {
	var done atomic.Bool
	go func() { work(); done.Store(true) }()
	longest := time.Duration(0)
	for ; !done.Load(); time.Sleep(100 * time.Microsecond) {
		began := time.Now()
		s.StartWrite(claim, store.Batch{}, func(error) {})
		longest = max(longest, time.Since(began))
	}
	return longest.Seconds() * 1000
}
