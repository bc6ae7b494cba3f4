package shard

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// TestMain is also the shard of BenchmarkPeak, which needs a process of its own
// for its CPU time to be known.
func TestMain(m *testing.M) {
	var cfg Config
	if json.Unmarshal([]byte(os.Getenv("PEAK_SHARD")), &cfg) != nil {
		os.Exit(m.Run())
	}
	if f, err := os.Create(os.Getenv("PEAK_PROFILE")); err == nil {
		pprof.StartCPUProfile(f)
		defer pprof.StopCPUProfile()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := Run(ctx, cfg, openGate); err != nil {
		log.Fatal(err)
	}
}

// BenchmarkPeak gives one shard an eighth of the load of 40,000 bookings a
// second. An iteration is a millisecond of it, so -benchtime 30000x takes 30 s.
// PEAK_PROFILE names a file for the shard's CPU profile.
func BenchmarkPeak(b *testing.B) {
	for _, workers := range []int{25, 1250} {
		b.Run(fmt.Sprint("workers=", workers), func(b *testing.B) { peak(b, workers) })
	}
}

// startProcess starts a shard with the usual delay. stop reports its cores.
func startProcess(b *testing.B) (cfg Config, stop func()) {
	cfg = Config{Dir: b.TempDir(), Listen: freePort(b), Control: "127.0.0.1:0", Latency: delay.Latency{P50: 10 * ms, P99: 80 * ms}}
	text, _ := json.Marshal(cfg)
	shard := exec.Command(os.Args[0])
	shard.Env, shard.Stderr = append(os.Environ(), "PEAK_SHARD="+string(text)), os.Stderr
	if err := shard.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { shard.Process.Kill() })
	return cfg, func() {
		shard.Process.Signal(os.Interrupt)
		shard.Wait()
		b.ReportMetric(float64(shard.ProcessState.UserTime()+shard.ProcessState.SystemTime())/float64(b.Elapsed()), "cores")
	}
}

func peak(b *testing.B, workers int) {
	const partitions, appends, reads, tableEvery = 1250, 18, 19, 64 // a millisecond; a table is 320 KB
	cfg, stop := startProcess(b)

	type node struct {
		*remote.Client
		claim    store.Claim
		appended uint64
	}
	nodes := make([]node, partitions)
	var calls sync.WaitGroup
	for i := range nodes {
		n := &nodes[i]
		if n.Client = nodes[i%workers].Client; n.Client == nil {
			n.Client, _ = remote.Dial(remote.Config{Shards: []string{cfg.Listen}, Bandwidth: 75})
			defer n.Close()
		}
		for n.claim.Boot == 0 { // the first waits for the shard to start
			calls.Add(1)
			n.Claim(0, store.Bid{Partition: fmt.Sprint("route-", i, "/1"), Incarnation: 1}, func(c store.Claim, _ error) { n.claim = c; calls.Done() })
			if i > 0 {
				break
			}
			calls.Wait()
		}
	}
	calls.Wait()

	var mu sync.Mutex
	waits := map[string][]time.Duration{}
	timed := func(kind string) func(error) {
		start := time.Now()
		calls.Add(1)
		return func(err error) {
			defer calls.Done()
			mu.Lock()
			defer mu.Unlock()
			if waits[kind] = append(waits[kind], time.Since(start)); err != nil {
				b.Error(err)
			}
		}
	}
	key := func(tag byte, n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{tag, 8: 1}, n) }
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	value := func(size int) []byte { return noise[rand.IntN(len(noise)-size):][:size] }
	for i := range nodes {
		nodes[i].appended = 1000 + rand.Uint64N(store.MaxOps) // so that they do not all trim at once
	}

	start := time.Now()
	for step := 0; b.Loop(); step++ {
		time.Sleep(time.Until(start.Add(time.Duration(step) * ms)))
		for range appends {
			n := &nodes[rand.IntN(partitions)]
			n.appended++
			n.Write(0, n.claim, store.Batch{Puts: []store.Item{{Key: key('w', n.appended), Value: value(200)}}}, timed("write"))
			if n.appended%store.MaxOps == 0 {
				var trim store.Batch
				for i := range uint64(store.MaxOps) {
					trim.Deletes = append(trim.Deletes, key('w', n.appended-2*store.MaxOps+i))
				}
				n.Write(0, n.claim, trim, timed("write"))
			}
		}
		for range reads {
			n, done := &nodes[rand.IntN(partitions)], timed("read")
			n.Read(0, store.Query{Partition: n.claim.Partition, From: []byte("w"), Last: true}, func(_ store.Page, err error) { done(err) })
		}
		n := &nodes[rand.IntN(partitions)]
		n.Write(0, n.claim, store.Batch{}, timed("poll"))
		if step%tableEvery == 0 {
			var table store.Batch
			for i := range 16 {
				table.Puts = append(table.Puts, store.Item{Key: key('t', uint64(step+i)), Value: value(20_000)})
			}
			n.Write(0, n.claim, table, timed("table"))
		}
	}
	calls.Wait()
	stop()
	for _, kind := range []string{"write", "read"} {
		slices.Sort(waits[kind])
		for _, p := range []int{50, 99} {
			b.ReportMetric(float64(waits[kind][len(waits[kind])*p/100])/float64(ms), fmt.Sprintf("%s-p%d-ms", kind, p))
		}
	}
}

func freePort(b *testing.B) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}

// openGate lets any store serve.
func openGate(context.Context, store.Store) (func(context.Context, *Lease) error, error) {
	return func(_ context.Context, l *Lease) error { l.Renew(time.Now().Add(time.Hour)); return nil }, nil
}
