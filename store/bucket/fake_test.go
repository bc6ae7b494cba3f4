package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// A fake is a bucket in memory, for tests under synctest. What befalls a request is drawn
// from the seed, its sender, its key and how often that has been asked for, and so not from the order in which goroutines run.
type fake struct {
	seed uint64

	mu      sync.Mutex
	objects map[string][]byte
	asked   map[string]uint64
	links   int
	weather weather
	meddle  func(l *link, kind, key string) error // comes just before a request takes effect, and may block
	seen    map[string]int                        // faults, by name
	late    sync.WaitGroup
}

// weather is how many of a hundred requests meet each fault.
type weather struct {
	refused int // with a 409 or a 503, and no effect
	lost    int // it takes effect, and its answer is lost
	late    int // it fails, and takes effect up to a minute later
	slow    int // by up to a second, before or after it takes effect
	missed  int // of the objects, in a listing
}

func newFake(seed uint64) *fake {
	return &fake{seed: seed, objects: map[string][]byte{}, asked: map[string]uint64{}, seen: map[string]int{}}
}

// A link is one process's way to a fake.
type link struct {
	*fake
	id   int
	cut  bool          // every request fails
	wake chan struct{} // if not nil, requests and their answers wait for it
	only string        // or only those of this kind
}

var tinySizes = sizes{bulk: 64, object: 1 << 10, tail: 1 << 20, slots: 20, logBytes: 1 << 20, saveEvery: 300 * time.Millisecond, ripe: 500 * time.Millisecond, cold: time.Second}

func (f *fake) connect() (*link, *folder) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.links++
	l := &link{fake: f, id: f.links}
	folder := newFolder(l, "shard/", "s3://fake/shard")
	var mu sync.Mutex
	r := rand.New(rand.NewPCG(f.seed, uint64(l.id)))
	folder.draw = func() uint64 { mu.Lock(); defer mu.Unlock(); return r.Uint64() }
	return l, folder
}

// open opens the shard until the test ends.
func (f *fake) open(t *testing.T, z sizes) (*link, *Store) {
	t.Helper()
	l, folder := f.connect()
	s, err := open(t.Context(), folder, z)
	check(t, err)
	t.Cleanup(func() { l.resume(); s.Close() })
	return l, s
}

func (f *fake) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// names returns those of the objects that have a prefix.
func (f *fake) names(prefix string) (names []string) {
	f.with(func() { names = slices.Sorted(maps.Keys(f.objects)) })
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "shard/"+prefix) })
}

// holding returns the objects that have some bytes.
func (f *fake) holding(text string) (names []string) {
	return slices.DeleteFunc(f.names(""), func(name string) (lacks bool) {
		f.with(func() { lacks = !bytes.Contains(f.objects[name], []byte(text)) })
		return lacks
	})
}

func (l *link) pause(only string) {
	l.with(func() {
		if l.only = only; l.wake == nil {
			l.wake = make(chan struct{})
		}
	})
}

func (l *link) resume() {
	l.with(func() {
		if l.wake != nil {
			close(l.wake)
			l.wake = nil
		}
	})
}

// hang stands for a process that is paused, so no timeout ends it.
func (l *link) hang(kind string) (hung bool) {
	var wake chan struct{}
	var only string
	if l.with(func() { wake, only = l.wake, l.only }); wake == nil || only != "" && only != kind {
		return false
	}
	<-wake
	return true
}

var errFault = errors.New("a fault")

func (l *link) request(ctx context.Context, kind, key string, effect func(*rand.Rand) error) (err error) {
	h, name := fnv.New64a(), fmt.Sprint(l.id, kind, key)
	var w weather
	var cut bool
	var meddle func(*link, string, string) error
	l.with(func() {
		l.asked[name]++
		fmt.Fprint(h, name, l.asked[name])
		w, cut, meddle = l.weather, l.cut, l.meddle
	})
	r := rand.New(rand.NewPCG(l.seed, h.Sum64()))
	meets := func(fault string, share int) (does bool) {
		if does = r.IntN(100) < share; does {
			l.with(func() { l.seen[fault]++ })
		}
		return does
	}
	travel := func() bool {
		d := time.Duration(r.Int64N(int64(10 * time.Millisecond)))
		if meets("slow", w.slow) {
			d *= 100
		}
		arrived := clock.Sleep(ctx, d)
		if l.hang(kind) {
			time.Sleep(d) // so that they go on in any order
		}
		return arrived
	}
	if !travel() || cut || meets("refused", w.refused) {
		return errFault
	}
	if meets("late", w.late) {
		l.late.Go(func() {
			time.Sleep(time.Duration(r.Int64N(int64(time.Minute))) >> r.IntN(10))
			l.with(func() { effect(r) })
		})
		return errFault
	}
	if meddle != nil {
		if err := meddle(l, kind, strings.TrimPrefix(key, "shard/")); err != nil {
			return err
		}
	}
	l.with(func() { err = effect(r) })
	if !travel() || meets("lost", w.lost) {
		return errFault
	}
	return err
}

func etagOf(body []byte) string { return fmt.Sprintf("%q", fmt.Sprint(checksum(body), len(body))) }

func (l *link) put(ctx context.Context, key string, body []byte, etag string) (receipt, error) {
	return receipt{etag: etagOf(body)}, l.request(ctx, "put", key, func(*rand.Rand) error {
		if old, exists := l.objects[key]; exists && etagOf(old) != etag || !exists && etag != "" {
			return errCondition
		}
		l.objects[key] = bytes.Clone(body)
		return nil
	})
}

func (l *link) get(ctx context.Context, key string, offset, size int) ([]byte, string, error) {
	var body []byte
	err := l.request(ctx, "get", key, func(*rand.Rand) error {
		var exists bool
		if body, exists = l.objects[key]; !exists {
			return errMissing
		}
		return nil
	})
	if err != nil {
		return nil, "", err
	}
	if size > 0 {
		return bytes.Clone(body[min(offset, len(body)):min(offset+size, len(body))]), etagOf(body), nil
	}
	return bytes.Clone(body), etagOf(body), nil
}

func (l *link) list(ctx context.Context, prefix, token string) ([]listed, string, error) {
	const pageSize = 100
	var page []listed
	var next string
	err := l.request(ctx, "list", prefix, func(r *rand.Rand) error {
		for _, key := range slices.Sorted(maps.Keys(l.objects)) {
			if strings.HasPrefix(key, prefix) && key > token && next == "" && r.IntN(100) >= l.weather.missed {
				if page = append(page, listed{key, len(l.objects[key])}); len(page) == pageSize {
					next = key
				}
			}
		}
		slices.Reverse(page)
		return nil
	})
	if err != nil {
		return nil, "", err
	}
	return page, next, nil
}

func (l *link) remove(ctx context.Context, keys []string) error {
	return l.request(ctx, "remove", "", func(*rand.Rand) error {
		for _, key := range keys {
			delete(l.objects, key)
		}
		return nil
	})
}

func (l *link) close() {}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustClaim(t *testing.T, s store.Store, partition string, n store.Incarnation) store.Claim {
	t.Helper()
	c, err := s.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: n, Token: 1})
	check(t, err)
	return c
}

func put(key, value string) store.Batch {
	return store.Batch{Puts: []store.Item{{Key: []byte(key), Value: []byte(value)}}}
}

func del(key string) store.Batch { return store.Batch{Deletes: [][]byte{[]byte(key)}} }

// valueOf returns "" for a key that is missing.
func valueOf(t *testing.T, s store.Store, partition, key string) string {
	t.Helper()
	pg, err := s.Read(t.Context(), store.Key(partition, []byte(key)))
	if check(t, err); len(pg.Items) == 0 {
		return ""
	}
	return string(pg.Items[0].Value)
}
