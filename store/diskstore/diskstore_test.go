package diskstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

// tinySizes make a few calls do what gigabytes would.
var tinySizes = sizes{logFile: 4 * pageSize, blobFile: 16 * pageSize, bulk: 2 << 10, gap: 6 << 10, slack: pageSize, checkpointFrame: 2 << 10}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, d *disk) *Store {
	t.Helper()
	s, err := open(d, tinySizes)
	check(t, err)
	return s
}

func mustOpenFolder(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	check(t, err)
	return s
}

func noise(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// A counter only goes up.
type counter struct{ atomic.Uint64 }

func (c *counter) raise(n uint64) {
	for old := c.Load(); old < n && !c.CompareAndSwap(old, n); {
		old = c.Load()
	}
}

func mustClaim(t testing.TB, s *Store, partition string) store.Claim {
	t.Helper()
	c, err := s.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func put(key string) store.Batch { return store.Batch{Puts: []store.Item{{Key: []byte(key)}}} }

func TestConformance(t *testing.T) {
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		dir := t.TempDir()
		s := mustOpenFolder(t, dir)
		t.Cleanup(func() { s.Close() })
		closed := false
		stop := func() {
			if !closed {
				check(t, s.Close())
			}
			closed = true
		}
		return storetest.Subject{Store: s, Break: stop, Restart: func() store.Store {
			stop()
			s, closed = mustOpenFolder(t, dir), false
			return s
		}}
	})
}

func TestFolderInUse(t *testing.T) {
	dir := t.TempDir()
	defer mustOpenFolder(t, dir).Close()
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("the second open got %v", err)
	}
}

// Whatever a caller has been told, by a claim, a write or a read, must survive a
// power cut at that moment, which loses everything that is not synced.
func TestAnswersSurviveAPowerCut(t *testing.T) {
	disk := newDisk()
	s := mustOpen(t, onLogSync(disk, func() error { time.Sleep(time.Millisecond); return nil }))
	defer s.Close()

	// Each partition counts up, in its fence and then in its last key.
	var told [4]struct{ claimed, written, read atomic.Uint64 }
	lastOf := func(s *Store, q store.Query) (fence, key uint64) {
		page, _ := s.Read(context.Background(), q)
		if n := len(page.Items); n > 0 {
			fmt.Sscan(string(page.Items[n-1].Key[1:]), &key)
		}
		return uint64(page.Incarnation), key - min(key, 1e9)
	}
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for i := range told {
		name := fmt.Sprint(i)
		callers.Go(func() {
			for n := uint64(1); ; n++ {
				c, err := s.Claim(ctx, store.Bid{Partition: name, Incarnation: store.Incarnation(n)})
				if err != nil {
					return
				}
				told[i].claimed.Store(n)
				if s.Write(ctx, c, put(fmt.Sprint("w", 1e9+n))) == nil {
					told[i].written.Store(n)
				}
			}
		})
		callers.Go(func() {
			for ctx.Err() == nil {
				_, key := lastOf(s, store.Query{Partition: name, Last: i%2 == 0}) // from memory, or from a file
				told[i].read.Store(key)
				time.Sleep(50 * time.Microsecond)
			}
		})
	}
	for cuts := 0; cuts < 40 || told[0].written.Load() < 20; cuts++ {
		var fences, keys [len(told)]uint64
		for i := range told {
			fences[i], keys[i] = told[i].claimed.Load(), max(told[i].written.Load(), told[i].read.Load())
		}
		after := mustOpen(t, disk.cut(nil))
		for i := range told {
			if fence, key := lastOf(after, store.Query{Partition: fmt.Sprint(i), Last: true}); fence < fences[i] || key < keys[i] {
				t.Errorf("callers were told of claim %d and write %d; the disk has %d and %d", fences[i], keys[i], fence, key)
			}
		}
		if after.Close(); t.Failed() {
			return
		}
	}
}

// onLogSync calls hook in place of the start of each sync of the log.
func onLogSync(d *disk, hook func() error) *disk {
	d.before = func(call, name string) error {
		if call == "sync" && strings.HasSuffix(name, ".log") {
			return hook()
		}
		return nil
	}
	return d
}

func TestSlowSyncHidesItsWriteAndHoldsUpNoOtherPartition(t *testing.T) {
	var stall atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	s := mustOpen(t, onLogSync(newDisk(), func() error {
		if stall.CompareAndSwap(true, false) {
			close(stalled)
			<-resume
		}
		return nil
	}))
	defer s.Close()
	busy, other := mustClaim(t, s, "busy"), mustClaim(t, s, "other")
	s.Write(t.Context(), busy, put("a"))
	s.Write(t.Context(), other, put("a"))

	stall.Store(true)
	var synced atomic.Bool
	ended := make(chan bool, 2)
	s.StartWrite(busy, put("b"), func(err error) { ended <- err == nil && synced.Load() })
	<-stalled
	s.StartRead(store.Query{Partition: "busy"}, func(p store.Page, err error) { ended <- len(p.Items) == 1 || synced.Load() })
	for _, q := range []store.Query{{Partition: "other"}, {Partition: "busy", Last: true}} {
		if page, err := s.Read(t.Context(), q); err != nil || len(page.Items) != 1 || string(page.Items[0].Key) != "a" {
			t.Errorf("read %+v during the fsync: %+v, %v", q, page, err)
		}
	}
	if err := s.Write(t.Context(), busy, store.Batch{}); err != nil {
		t.Errorf("poll during the fsync: %v", err)
	}
	time.Sleep(20 * time.Millisecond)
	synced.Store(true)
	close(resume)
	for range cap(ended) {
		if !<-ended {
			t.Error("the write was shown before its fsync")
		}
	}
}

func TestFullDiskStopsTheStore(t *testing.T) {
	var full atomic.Bool
	disk := newDisk()
	s := mustOpen(t, onLogSync(disk, func() error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	c := mustClaim(t, s, "p")
	s.Write(t.Context(), c, put("a"))

	full.Store(true)
	if err := s.Write(t.Context(), c, put("b")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write to a full disk got %v", err)
	}
	<-s.Stopped()
	full.Store(false) // an fsync that succeeds now proves nothing about the one that failed
	_, claimErr := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	_, scanErr := s.Read(t.Context(), store.Query{Partition: "p"})
	_, lastErr := s.Read(t.Context(), store.Query{Partition: "p", Last: true})
	for _, err := range []error{claimErr, scanErr, lastErr, s.Write(t.Context(), c, put("c")), s.Write(t.Context(), c, store.Batch{})} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a call after the failure got %v", err)
		}
	}
	s.Close()

	s = mustOpen(t, disk)
	defer s.Close()
	if page, err := s.Read(t.Context(), store.Key("p", []byte("a"))); err != nil || len(page.Items) != 1 {
		t.Errorf("after opening again: %+v, %v", page, err)
	}
}

func TestConformanceWhileCleaning(t *testing.T) {
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		d := newDisk()
		var broken atomic.Bool
		d.before = func(_, _ string) error {
			if broken.Load() {
				return syscall.EIO
			}
			return nil
		}
		var s *Store
		start := func() store.Store {
			s = mustOpen(t, d)
			own := s
			own.working.Go(func() {
				for own.rest(100 * time.Microsecond) {
					own.clean()
				}
			})
			return s
		}
		t.Cleanup(func() { s.Close() })
		return storetest.Subject{Store: start(), Break: func() { broken.Store(true) }, Restart: func() store.Store {
			err := s.Close()
			if broken.Swap(false) {
				d = d.cut(nil)
			} else {
				check(t, err)
			}
			return start()
		}}
	})
}

func TestANewFolderIsSyncedIntoItsParents(t *testing.T) {
	top := t.TempDir()
	var synced []string
	check(t, makeFolder(filepath.Join(top, "a", "b"), func(dir string) error {
		synced = append(synced, dir)
		return nil
	}))
	if !slices.Contains(synced, top) || !slices.Contains(synced, filepath.Join(top, "a")) {
		t.Errorf("only %v were synced", synced)
	}
}

func TestAStoreOpensOnAFullDisk(t *testing.T) {
	d, items := filled(t)
	d.before = func(call, _ string) error {
		if call == "create" {
			return syscall.ENOSPC
		}
		return nil
	}
	used := d.used()
	s := mustOpen(t, d)
	defer s.Close()
	page, err := s.Read(t.Context(), store.Query{Partition: "p"})
	if err != nil || len(page.Items) != len(items) || d.used() > used {
		t.Errorf("it has %d items of %d, in %d bytes that were %d (%v)", len(page.Items), len(items), d.used(), used, err)
	}
}

func TestCallsStartedTogetherShareASync(t *testing.T) {
	var syncs atomic.Int32
	s := mustOpen(t, onLogSync(newDisk(), func() error { syncs.Add(1); return nil }))
	defer s.Close()
	claim := mustClaim(t, s, "p")
	syncs.Store(0)
	var writes sync.WaitGroup
	s.Together(func() {
		for i := range 10 {
			writes.Add(1)
			s.StartWrite(claim, put(fmt.Sprint(i)), func(error) { writes.Done() })
			time.Sleep(time.Millisecond)
		}
	})
	writes.Wait()
	if n := syncs.Load(); n != 1 {
		t.Errorf("they took %d", n)
	}
}

// The power cuts of the other tests show when the store must sync, on a folder in memory. This
// shows that a real folder passes those calls on: the system refuses to sync a pipe.
func TestSyncsReachTheSystem(t *testing.T) {
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	folder, err := lockFolder(t.TempDir())
	check(t, err)
	defer folder.close()
	if err := (osFile{w, folder, "pipe"}).sync(); err == nil || errors.Is(err, errEmptied) {
		t.Error("a file is not synced")
	}
	if (&osFolder{self: w}).sync() == nil {
		t.Error("the store's folder is not synced")
	}
	if syncOpened(w, nil) == nil {
		t.Error("the folders around it are not synced")
	}
}

func TestGatheredWritesAreCommittedByTheirCaller(t *testing.T) {
	s, err := Open(t.TempDir())
	check(t, err)
	defer s.Close()
	claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1})
	check(t, err)
	if s.Gather(func() { s.StartWrite(claim, store.Batch{}, func(error) {}) }) != nil {
		t.Fatal("a test of a claim calls for a commit")
	}
	ended := make(chan error, 1)
	put := store.Batch{Puts: []store.Item{{Key: []byte("k"), Value: []byte("v")}}}
	commit := s.Gather(func() { s.StartWrite(claim, put, func(err error) { ended <- err }) })
	commit()
	check(t, <-ended)
	check(t, s.Write(t.Context(), claim, put))

	commit = s.Gather(func() { s.StartWrite(claim, put, func(err error) { ended <- err }) })
	check(t, s.Close())
	if commit(); <-ended == nil {
		t.Error("a write is confirmed after the store has been closed")
	}
}
