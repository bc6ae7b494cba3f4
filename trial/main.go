// Command trial replays one shard's calls on a storage engine, at their own pace, and
// reports what that cost. It is a module of its own, to keep Badger out of Mayfly's.
//
//	MAYFLY_TRACE=/dev/shm/trace mayfly bench ...
//	go run . ENGINE /dev/shm/trace FOLDER SLOWER
//
// Only pebble and disk are whole stores. The others skip work that they would have to do.
package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/storewire"
	"github.com/ferrybook/mayfly/store"
)

type engine interface {
	StartClaim(store.Bid, func(store.Claim, error))
	StartWrite(store.Claim, store.Batch, func(error))
	StartRead(store.Query, func(store.Page, error))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

type replay struct {
	engine
	calls      sync.WaitGroup
	claims     map[string]store.Claim
	sizes      map[uint64]int32
	sent, live int64

	mu    sync.Mutex
	waits []time.Duration // of writes of one value
}

func main() {
	runtime.GOMAXPROCS(5)
	name, dir := os.Args[1], os.Args[3]
	slower := time.Duration(must(strconv.Atoi(os.Args[4])))
	defer os.RemoveAll(dir)
	if f, err := os.Create(os.Getenv("PROFILE")); err == nil {
		pprof.StartCPUProfile(f)
		defer pprof.StopCPUProfile()
	}
	r := &replay{engine: engines[name](dir), claims: map[string]store.Claim{}, sizes: map[uint64]int32{}}
	together := func(start func()) { start() }
	if e, ok := r.engine.(interface{ Together(func()) }); ok {
		together = e.Together
	}
	in := bufio.NewReaderSize(must(os.Open(os.Args[2])), 1<<20)
	began, most, nextReport := time.Now(), int64(0), time.Duration(0)
	var due []*storewire.Call
	for last := time.Duration(0); ; {
		var at [8]byte
		io.ReadFull(in, at[:])
		body, err := storewire.Frame(in, storewire.MaxCall)
		c := new(storewire.Call)
		if err != nil || c.Parse(body) != nil {
			break
		}
		if now := time.Duration(binary.BigEndian.Uint64(at[:])) * slower; now > last+slower*time.Millisecond/2 {
			together(func() {
				for _, c := range due {
					r.start(c)
				}
			})
			due, last = nil, now
			time.Sleep(time.Until(began.Add(now)))
		}
		if c.Op == storewire.Claim {
			r.claim(c.Bid.Partition)
		}
		due = append(due, c)
		if time.Since(began) > nextReport {
			nextReport += time.Second
			most = max(most, used(dir))
		}
	}
	r.calls.Wait()
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	slices.Sort(r.waits)
	fmt.Printf("%s: %.0f s; sent %d MB, live %d MB; wrote %.2f times what was sent; used %.2f times live at most, %.2f at the end; %.2f cores; %d MB of memory; small writes p50 %v, p99 %v\n",
		name, time.Since(began).Seconds(), r.sent>>20, r.live>>20, float64(number("io", "\nwrite_bytes:"))/float64(r.sent), float64(most)/float64(r.live), float64(used(dir))/float64(r.live),
		float64(usage.Utime.Nano()+usage.Stime.Nano())/float64(time.Since(began)), number("status", "VmHWM:")>>10, r.waits[len(r.waits)/2], r.waits[len(r.waits)*99/100])
	time.Sleep(time.Minute)
	fmt.Printf("%s: a minute later, %.2f times live, having written %.2f\n", name, float64(used(dir))/float64(r.live), float64(number("io", "\nwrite_bytes:"))/float64(r.sent))
}

// claim claims each partition once, so that no write is fenced by a difference in timing.
func (r *replay) claim(partition string) {
	if _, ok := r.claims[partition]; !ok {
		won := make(chan store.Claim)
		r.StartClaim(store.Bid{Partition: partition, Incarnation: 1}, func(c store.Claim, err error) { go func() { won <- must(c, err) }() })
		r.claims[partition] = <-won
	}
}

func (r *replay) start(c *storewire.Call) {
	switch c.Op {
	case storewire.Write:
		c.Writes = []store.Write{{Claim: c.Claim, Batch: c.Batch}}
	case storewire.Read:
		c.Queries = []store.Query{c.Query}
	}
	for _, w := range c.Writes {
		r.count(w)
		began := time.Now()
		r.calls.Add(1)
		r.StartWrite(r.claims[w.Claim.Partition], w.Batch, func(err error) {
			defer r.calls.Done()
			must(0, err)
			if len(w.Batch.Puts) == 1 {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.waits = append(r.waits, time.Since(began))
			}
		})
	}
	for _, q := range c.Queries {
		r.StartRead(q, func(_ store.Page, err error) { must(0, err) })
	}
}

func (r *replay) count(w store.Write) {
	set := func(key []byte, size int) {
		h := hash(w.Claim.Partition, key)
		r.live += int64(size) - int64(r.sizes[h])
		if r.sizes[h] = int32(size); size == 0 {
			delete(r.sizes, h)
		}
	}
	r.sent += int64(w.Batch.Size())
	for _, it := range w.Batch.Puts {
		set(it.Key, len(it.Key)+len(it.Value))
	}
	for _, key := range w.Batch.Deletes {
		set(key, 0)
	}
}

func used(dir string) (bytes int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return bytes
}

func number(file, label string) (n int64) {
	_, after, _ := strings.Cut(string(must(os.ReadFile("/proc/self/"+file))), label)
	fmt.Sscan(after, &n)
	return n
}
