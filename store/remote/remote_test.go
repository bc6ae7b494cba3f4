package remote

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/storetest"
)

// serve runs a shard at cfg.Listen, or anywhere, until stop or the test's end.
func serve(t *testing.T, st store.Store, cfg shard.Config) (addr string, stop func()) {
	if cfg.Listen == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	l, err := cfg.Security.Listen(cfg.Listen)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { shard.NewServer(st, cfg).Serve(ctx, l); st.Close() })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return l.Addr().String(), stop
}

// first is a client's first shard, as a store.Store.
type first struct{ *Client }

func dial(t *testing.T, cfg Config) first {
	c, err := Dial(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return first{c}
}

func (s first) Claim(_ context.Context, b store.Bid) (claim store.Claim, _ error) {
	ended := make(chan error)
	s.Client.Claim(0, b, func(c store.Claim, err error) { claim = c; ended <- err })
	err := <-ended
	return claim, err
}

func (s first) Write(_ context.Context, c store.Claim, b store.Batch) error {
	ended := make(chan error) // unbuffered, so done must not run within the call
	s.Client.Write(0, c, b, func(err error) { ended <- err })
	return <-ended
}

func (s first) Read(_ context.Context, q store.Query) (page store.Page, _ error) {
	ended := make(chan error)
	s.Client.Read(0, q, func(p store.Page, err error) { page = p; ended <- err })
	err := <-ended
	return page, err
}

func (s first) MultiWrite(_ context.Context, writes []store.Write) []error {
	done := make(chan []error)
	s.Client.WriteFrames(0, []*store.Frame{{Writes: writes}}, func(all []store.Verdicts) {
		errs := make([]error, len(writes))
		copy(errs, all[0])
		done <- errs
	})
	return <-done
}

func (s first) MultiRead(_ context.Context, queries []store.Query) []store.Result {
	done := make(chan []store.Result)
	s.Client.MultiRead(0, queries, func(results []store.Result) { done <- results })
	return <-done
}

func (s first) ping() error {
	_, err := s.Read(context.Background(), store.Query{Partition: "p"})
	return err
}

func withTLS(t *testing.T) auth.Security {
	public, private, _ := ed25519.GenerateKey(nil)
	self := &x509.Certificate{DNSNames: []string{"shard"}, NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, self, self, public, private)
	if err != nil {
		t.Fatal(err)
	}
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	encode := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	return auth.Security{Token: "secret", Name: "shard", CA: encode("CERTIFICATE", cert), Cert: encode("CERTIFICATE", cert), Key: encode("PRIVATE KEY", key)}
}

// A fallible store fails every call once it is broken.
type fallible struct {
	store.Store
	broken atomic.Bool
}

var errBroken = errors.New("the store is broken")

func (f *fallible) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	if f.broken.Load() {
		return store.Claim{}, errBroken
	}
	return f.Store.Claim(ctx, b)
}

func (f *fallible) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	if f.broken.Load() {
		return errBroken
	}
	return f.Store.Write(ctx, c, b)
}

func (f *fallible) Read(ctx context.Context, q store.Query) (store.Page, error) {
	if f.broken.Load() {
		return store.Page{}, errBroken
	}
	return f.Store.Read(ctx, q)
}

func TestConformance(t *testing.T) {
	run := func(t *testing.T, cfg shard.Config, bandwidth float64, disk func(*testing.T) func() store.Store) {
		storetest.Run(t, func(t *testing.T) storetest.Subject {
			open, stop := disk(t), func() {}
			var st store.Store
			restart := func() store.Store {
				stop()
				st = open()
				var addr string
				addr, stop = serve(t, st, cfg)
				return dial(t, Config{Shards: []string{addr}, Security: cfg.Security.Client(), Bandwidth: bandwidth})
			}
			// Either the store fails behind a shard that goes on answering, or the shard does.
			fail := func() {
				if f, ok := st.(*fallible); ok {
					f.broken.Store(true)
					return
				}
				stop()
			}
			return storetest.Subject{Store: restart(), Restart: restart, Break: fail}
		})
	}
	t.Run("DiskDelayedAndCapped", func(t *testing.T) {
		cfg := shard.Config{Latency: delay.Latency{P50: 200 * time.Microsecond, P99: 3 * time.Millisecond}}
		run(t, cfg, 75, func(t *testing.T) func() store.Store {
			dir := t.TempDir()
			return func() store.Store {
				st, err := diskstore.Open(dir)
				if err != nil {
					t.Fatal(err)
				}
				return st
			}
		})
	})
	t.Run("MemoryOverTLS", func(t *testing.T) {
		run(t, shard.Config{Security: withTLS(t)}, 0, func(*testing.T) func() store.Store {
			st := memstore.New()
			return func() store.Store { st = st.Restart(); return &fallible{Store: st} }
		})
	})
}

func TestOnlyTheShardThatIsMeantAnswers(t *testing.T) {
	st := memstore.New()
	addr, _ := serve(t, st, shard.Config{Cluster: "ours", Instance: "now", Number: 1})
	bid := func(cfg Config, shard int) error {
		c := dial(t, cfg).Client
		_, err := store.Await(t.Context(), func(done func(store.Claim, error)) {
			c.Claim(shard, store.Bid{Partition: "p", Incarnation: 1}, done)
		})
		return err
	}
	for want, err := range map[string]error{
		"this is shard 1":         bid(Config{Shards: []string{addr}, Cluster: "ours", Instance: "now"}, 0),
		"belongs to cluster ours": bid(Config{Shards: []string{"", addr}, Cluster: "theirs", Instance: "now"}, 1),
		"another instance":        bid(Config{Shards: []string{"", addr}, Cluster: "ours", Instance: "earlier"}, 1),
		"a restore has parted":    bid(Config{Shards: []string{"", addr}, Cluster: "ours", Instance: "earlier_aaaaaa-1"}, 1),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if page, _ := st.Read(t.Context(), store.Query{Partition: "p"}); page.Incarnation != 0 {
		t.Error("a bid was made all the same")
	}
	if err := bid(Config{Shards: []string{"", addr}, Cluster: "ours", Instance: "now"}, 1); err != nil {
		t.Error(err)
	}
}

func TestTheRunningInstanceIsThatOfAMajority(t *testing.T) {
	for _, tc := range []struct{ shards, want string }{
		{"ours/new ours/new ours/new ours/old ours/copy", "new"},
		{"ours/old ours/old ours/old ours/new ours/new", "old"},
		{"ours/new ours/new ours/old ours/copy theirs/new", ""},
		{"theirs/new theirs/new theirs/new theirs/new theirs/new", ""},
	} {
		cfg := Config{Cluster: "ours", Instance: "old"}
		for number, name := range strings.Fields(tc.shards) {
			cluster, instance, _ := strings.Cut(name, "/")
			addr, _ := serve(t, memstore.New(), shard.Config{Cluster: cluster, Instance: instance, Number: number})
			cfg.Shards = append(cfg.Shards, addr)
		}
		if got, err := RunningInstance(t.Context(), cfg); got != tc.want || (err == nil) != (got != "") {
			t.Errorf("%s: got %q, %v", tc.shards, got, err)
		}
	}
}

// The store takes a minute. The question is part of the session, which the next connection goes on with.
func TestAShardTellsTheTimeWithoutItsStore(t *testing.T) {
	addr, _ := serve(t, memstore.New(), shard.Config{Host: "db1", Latency: delay.Latency{P50: time.Minute, P99: time.Minute}})
	c := dial(t, Config{Shards: []string{addr}})
	c.Client.Claim(0, store.Bid{Partition: "p", Incarnation: 1}, func(store.Claim, error) {})
	for range 2 {
		before, told := time.Now().UnixMilli(), make(chan store.Time)
		c.Time(0, func(now store.Time, err error) {
			if err != nil {
				t.Error(err)
			}
			told <- now
		})
		if now := <-told; now.Machine != "db1" || now.Wall < before || now.Wall > time.Now().UnixMilli() {
			t.Errorf("after %d, the shard tells %+v", before, now)
		}
		conn := c.conns[0]
		conn.mu.Lock()
		if conn.grace != store.Grace {
			t.Error("the slow shard passes for a quick one")
		}
		conn.mu.Unlock()
		conn.fail(errIdle)
	}
}

func TestWrongTokenIsTurnedAway(t *testing.T) {
	st := memstore.New()
	addr, _ := serve(t, st, shard.Config{Security: auth.Security{Token: "secret"}})
	_, err := dial(t, Config{Shards: []string{addr}, Security: auth.Security{Token: "guess"}}).Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	if err == nil || !strings.Contains(err.Error(), "wrong token") {
		t.Errorf("got %v", err)
	}
	if page, _ := st.Read(t.Context(), store.Query{Partition: "p"}); page.Incarnation != 0 {
		t.Error("the bid was made all the same")
	}
}

func TestDeadShardFailsFastAndIsFoundAgain(t *testing.T) {
	addr, stop := serve(t, memstore.New(), shard.Config{})
	c := dial(t, Config{Shards: []string{addr}})
	if err := c.ping(); err != nil {
		t.Fatal(err)
	}
	stop()
	c.ping() // may meet the old connection
	if err := c.ping(); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a call to a dead shard got %v", err)
	}
	serve(t, memstore.New(), shard.Config{Listen: addr})
	if err := c.ping(); err != nil {
		t.Fatal(err)
	}
}

// Bug O1. Every worker dials it, on the cores that it needs to start again.
func TestDeadShardIsDialledLessAndLess(t *testing.T) {
	c, began := dial(t, Config{Shards: []string{"127.0.0.1:1"}}), time.Now()
	for range 6 {
		c.ping()
	}
	if took := time.Since(began); took < 2*lastRedial {
		t.Errorf("six dials in %v", took)
	}
}

func TestSilenceEndsTheCallAndTheConnection(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	start := time.Now()
	if err := dial(t, Config{Shards: []string{l.Addr().String()}}).ping(); !errors.Is(err, errSilent) || time.Since(start) < store.Timeout {
		t.Fatalf("got %v after %v", err, time.Since(start))
	}
	socket, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.ReadAll(socket); err != nil {
		t.Fatalf("the connection was kept: %v", err)
	}
}

func TestWaitingOnTheCapIsNotSilence(t *testing.T) {
	t.Parallel()
	addr, _ := serve(t, memstore.New(), shard.Config{})
	c := dial(t, Config{Shards: []string{addr}, Bandwidth: 0.5})
	claim, _ := c.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	start := time.Now()
	if err := c.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: []byte("t"), Value: make([]byte, 1e6)}}}); err != nil {
		t.Fatal(err)
	}
	if err := c.ping(); err != nil || time.Since(start) < 4*time.Second {
		t.Fatalf("1 MB there and back at 0.5 MB/s: %v after %v", err, time.Since(start))
	}
}

func TestIdleConnectionIsDropped(t *testing.T) {
	addr, _ := serve(t, memstore.New(), shard.Config{})
	c := dial(t, Config{Shards: []string{addr}})
	c.ping()
	conn := c.conns[0]
	conn.mu.Lock()
	conn.heard = conn.heard.Add(-linger)
	conn.mu.Unlock()
	conn.expire()
	if err := c.ping(); err != nil || c.conns[0] == conn {
		t.Fatalf("the next call got %v, on the old connection: %t", err, c.conns[0] == conn)
	}
}

func TestCloseEndsEveryCall(t *testing.T) {
	addr, _ := serve(t, memstore.New(), shard.Config{Latency: delay.Latency{P50: time.Hour, P99: time.Hour}})
	c := dial(t, Config{Shards: []string{addr}, Bandwidth: 0.01})
	ended := make(chan error)
	for _, size := range []int{0, 1, 1 << 20} {
		c.Client.Write(0, store.Claim{Partition: "p"}, store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: make([]byte, size)}}}, func(err error) { ended <- err })
	}
	c.Close()
	for _, err := range []error{<-ended, <-ended, <-ended, c.ping()} {
		if !errors.Is(err, errClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAMultiCallDrawsTheFullDelayAndBoundsItsAnswer(t *testing.T) {
	const wait = 50 * time.Millisecond
	addr, _ := serve(t, memstore.New(), shard.Config{Latency: delay.Latency{P50: wait, P99: wait}})
	s := dial(t, Config{Shards: []string{addr}})
	claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	large := store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: make([]byte, store.MaxMultiRead*2/3)}}}
	began := time.Now()
	if errs := s.MultiWrite(t.Context(), []store.Write{{Claim: claim, Batch: large}, {Claim: claim}}); errors.Join(errs...) != nil {
		t.Fatal(errs)
	}
	results := s.MultiRead(t.Context(), []store.Query{{Partition: "p"}, {Partition: "p"}, {Partition: "p", KeysOnly: true}})
	if took := time.Since(began); took < 2*wait {
		t.Errorf("two calls took %v", took)
	}
	if results[0].Err != nil || results[1].Err != store.ErrLeftOut || len(results[2].Page.Items) != 1 {
		t.Errorf("the outcomes are %v, %v and %v", results[0].Err, results[1].Err, results[2].Err)
	}
}

// A generous store makes a full page for each read, and notes the most memory that is in use.
type generous struct {
	store.Store
	mu    sync.Mutex
	reads int
	peak  uint64
}

func (g *generous) Read(context.Context, store.Query) (store.Page, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reads++
	if g.reads%128 == 0 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		g.peak = max(g.peak, m.HeapAlloc)
	}
	return store.Page{Boot: 1, Items: []store.Item{{Key: []byte("k"), Value: make([]byte, store.MaxMultiRead*2)}}}, nil
}

func TestAMultiReadKeepsWithinTheBudget(t *testing.T) {
	for _, prefix := range []int{0, 10} {
		st := &generous{Store: memstore.New()}
		addr, _ := serve(t, st, shard.Config{})
		s := dial(t, Config{Shards: []string{addr}})
		s.MultiRead(t.Context(), slices.Repeat([]store.Query{{Partition: "p", Prefix: prefix}}, store.MaxParts))
		st.mu.Lock()
		if st.reads == 0 || st.peak > 256<<20 {
			t.Errorf("%d reads with a prefix of %d held %d MB", st.reads, prefix, st.peak>>20)
		}
		st.mu.Unlock()
	}
}
