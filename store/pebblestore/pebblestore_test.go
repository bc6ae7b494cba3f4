package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

func mustOpen(t *testing.T, dir string, fs vfs.FS) *Store {
	t.Helper()
	s, err := open(dir, fs)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mustClaim(t *testing.T, s *Store, partition string) store.Claim {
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
		s := mustOpen(t, dir, vfs.Default)
		t.Cleanup(func() { s.Close() })
		return storetest.Subject{Store: s, Restart: func() store.Store {
			if err := s.Close(); err != nil {
				t.Fatal(err)
			}
			s = mustOpen(t, dir, vfs.Default)
			return s
		}}
	})
}

func TestFolderInUse(t *testing.T) {
	dir := t.TempDir()
	defer mustOpen(t, dir, vfs.Default).Close()
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("the second open got %v", err)
	}
}

// Whatever a caller has been told, by a claim, a write or a read, must survive a
// power cut at that moment, which loses everything that is not synced.
func TestAnswersSurviveAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "a/b", onLogSync(disk, func() error { time.Sleep(time.Millisecond); return nil }))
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
				_, key := lastOf(s, store.Query{Partition: name, Last: i%2 == 0}) // from the view, or from Pebble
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
		after := mustOpen(t, "a/b", disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0}))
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

// onLogSync calls hook in place of the start of each fsync of Pebble's log.
func onLogSync(fs vfs.FS, hook func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			return hook()
		}
		return nil
	}))
}

func TestSlowSyncHidesItsWriteAndHoldsUpNoOtherPartition(t *testing.T) {
	var stall atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	s := mustOpen(t, "", onLogSync(vfs.NewMem(), func() error {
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
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "", onLogSync(disk, func() error {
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

	s = mustOpen(t, "", disk)
	defer s.Close()
	if page, err := s.Read(t.Context(), store.Key("p", []byte("a"))); err != nil || len(page.Items) != 1 {
		t.Errorf("after opening again: %+v, %v", page, err)
	}
}
