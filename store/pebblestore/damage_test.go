package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrybook/mayfly/store"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filled returns the folder of a closed store with every kind of file, and the items
// of its partition "p" in the order written. The last third are only in its log.
func filled(t *testing.T) (dir string, items []store.Item) {
	dir = t.TempDir()
	s := mustOpen(t, dir, vfs.Default)
	claim, random := mustClaim(t, s, "p"), rand.NewChaCha8([32]byte{})
	for i := range 150 {
		// The tables' keys overlap, so that a compaction has to read them.
		it := store.Item{Key: fmt.Appendf(nil, "%d-%d", i%50, i/50), Value: make([]byte, 1500+1000*(i%2))}
		random.Read(it.Value)
		check(t, s.Write(t.Context(), claim, store.Batch{Puts: []store.Item{it}}))
		items = append(items, it)
		if i == 49 || i == 99 {
			check(t, s.db.Flush())
		}
	}
	check(t, s.Close())
	return dir, items
}

// inMemory copies a folder to "d" on a new disk, with one file changed, or left out
// if change returns nil.
func inMemory(t *testing.T, dir, name string, change func([]byte) []byte) vfs.FS {
	disk := vfs.NewMem()
	check(t, disk.MkdirAll("d", 0o700))
	entries, err := os.ReadDir(dir)
	check(t, err)
	for _, e := range entries {
		data, err := os.ReadFile(filepath.Join(dir, e.Name()))
		check(t, err)
		if e.Name() == name {
			data = change(data)
		}
		if data == nil {
			continue
		}
		f, err := disk.Create("d/"+e.Name(), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = f.Write(data)
		check(t, errors.Join(err, f.Close()))
	}
	return disk
}

// outcome opens a store, compacts it, reads it, and says what came of that.
func outcome(t *testing.T, disk vfs.FS, items []store.Item) string {
	s, err := open("d", disk)
	if errors.Is(err, ErrDamaged) {
		return "found on opening"
	}
	check(t, err)
	result, later := "harmless", "found by a read"
	failure := s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
	if failure != nil {
		<-s.Stopped()
		if !errors.Is(s.Err(), ErrCannotCompact) {
			t.Fatalf("a compaction has failed, and the store says %v", s.Err())
		}
		s.Close()
		s, err = open("d", disk, noCompactions)
		check(t, err)
		s.damage.report(ErrCannotCompact)
		later = "found by a compaction"
	}
	defer s.Close()
	// Pebble takes long over each bad block, so the first is enough.
	for i := 0; i < len(items) && s.Damage() == nil; i++ {
		it := items[i]
		switch page, err := s.Read(t.Context(), store.Key("p", it.Key)); {
		case err != nil && s.Damage() == nil:
			t.Fatalf("a read fails, and the store is not known to be damaged: %v", err)
		case err != nil:
		case len(page.Items) == 0:
			result = "rolled back"
		case !bytes.Equal(page.Items[0].Value, it.Value):
			t.Fatalf("%s reads back wrong", it.Key)
		}
	}
	if s.Damage() == nil {
		return result
	}
	if _, err := s.Claim(t.Context(), store.Bid{Partition: "other", Incarnation: 1}); err != nil && !errors.Is(err, ErrCannotCompact) {
		t.Fatalf("the damaged store does not go on: %v", err)
	}
	return later
}

// No damage to any file ends the process, or is served. It can pass for a rollback only
// where a crash leaves the same marks: in the log, and in a length in the manifest.
func TestDamageToEveryFile(t *testing.T) {
	dir, items := filled(t)
	entries, err := os.ReadDir(dir)
	check(t, err)
	for _, e := range entries {
		name, outcomes := e.Name(), map[string]int{}
		outcomes[outcome(t, inMemory(t, dir, name, func([]byte) []byte { return nil }), items)]++
		info, err := e.Info()
		check(t, err)
		const flips = 12
		for i := 0; i < flips && info.Size() > 0; i++ {
			flip := func(data []byte) []byte {
				at := len(data) * i / flips
				if i%4 == 0 {
					at = len(data) - 1 - i // the footer
				}
				data[at] ^= 1 << (i % 8)
				return data
			}
			outcomes[outcome(t, inMemory(t, dir, name, flip), items)]++
		}
		t.Log(name, outcomes)
		allowed := 0
		if strings.HasSuffix(name, ".log") {
			allowed = flips + 1
		} else if strings.HasPrefix(name, "MANIFEST") {
			allowed = 1
		}
		if outcomes["rolled back"] > allowed {
			t.Errorf("damage to %s goes unnoticed: %v", name, outcomes)
		}
	}
}

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	dir, _ := filled(t)
	blobs, _ := filepath.Glob(filepath.Join(dir, "*.blob"))
	flip := func(data []byte) []byte {
		data[len(data)*9/10] ^= 1
		return data
	}
	s := mustOpen(t, "d", inMemory(t, dir, filepath.Base(blobs[0]), flip))
	defer s.Close()
	select {
	case <-s.Damaged():
	case <-time.After(time.Minute):
		t.Fatal("it was not")
	}
}

func TestACrashInTheManifestIsNotDamage(t *testing.T) {
	dir, items := filled(t)
	manifests, _ := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
	header := []byte{1, 2, 3, 4, 20, 0, 1}
	for _, tail := range [][]byte{header[:3], append(header, 9, 9), append(header, make([]byte, 20)...), make([]byte, 70)} {
		disk := inMemory(t, dir, filepath.Base(manifests[len(manifests)-1]), func(data []byte) []byte { return append(data, tail...) })
		if got := outcome(t, disk, items); got != "harmless" {
			t.Errorf("a manifest that ends in %v: %s", tail, got)
		}
	}
}

// Each of the reads that opening makes fails in turn, and some of the writes. When the
// others fail, Pebble ends the process.
func TestAFailingDiskIsNotDamage(t *testing.T) {
	dir, _ := filled(t)
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EACCES, syscall.EIO} {
		for failing, reached := int64(1), true; reached; failing++ {
			var calls atomic.Int64
			disk := errorfs.Wrap(inMemory(t, dir, "", nil), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.HasSuffix(op.Path, ".dbtmp") && op.Kind != errorfs.OpMkdirAll {
					return nil
				}
				if calls.Add(1) == failing {
					return &os.PathError{Op: "call", Path: op.Path, Err: errno}
				}
				return nil
			}))
			s, err := open("d", disk)
			reached = calls.Swap(failing) >= failing
			if err == nil {
				err = errors.Join(s.Damage(), s.Close())
			}
			if errors.Is(err, ErrDamaged) {
				t.Errorf("%v in call %d: %v", errno, failing, err)
			}
		}
	}
}

func TestSettingAsideSurvivesACrash(t *testing.T) {
	for _, crash := range []bool{false, true} {
		dir, _ := filled(t)
		check(t, os.WriteFile(filepath.Join(dir, "STAMP"), nil, 0o600))
		tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
		if crash {
			check(t, os.Mkdir(filepath.Join(dir, movingAside), 0o700))
			check(t, os.Rename(tables[0], filepath.Join(dir, movingAside, filepath.Base(tables[0]))))
		} else {
			_, err := SetAside(dir)
			check(t, err)
		}
		s := mustOpen(t, dir, vfs.Default)
		if _, err := SetAside(dir); err == nil {
			t.Error("an open store was set aside")
		}
		if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || page.Incarnation != 0 || len(page.Items) > 0 {
			t.Errorf("the new store has %+v (%v)", page, err)
		}
		check(t, s.Close())
		_, err := os.Stat(filepath.Join(dir, "STAMP"))
		check(t, err)

		aside := DamagedStores(dir)
		if len(aside) != 1 || aside[0].Bytes == 0 {
			t.Fatalf("set aside: %+v", aside)
		}
		s = mustOpen(t, aside[0].Path, vfs.Default)
		if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != 150 {
			t.Errorf("the old store has %d items (%v)", len(page.Items), err)
		}
		check(t, s.Close())
	}
}

// The real volume turns up under a store that has been running in its empty place.
func TestAReplacedFolderIsLeftAlone(t *testing.T) {
	volume, _ := filled(t)
	list := func(dir string) string { entries, _ := os.ReadDir(dir); return fmt.Sprint(entries) }
	before, dir := list(volume), filepath.Join(t.TempDir(), "store")
	s := mustOpen(t, dir, vfs.Default)
	mustClaim(t, s, "p")
	check(t, os.Rename(dir, dir+".hidden"))
	check(t, os.Rename(volume, dir))
	check(t, s.db.Flush())
	select {
	case <-s.Stopped():
	case <-time.After(time.Minute):
		t.Error("the store goes on")
	}
	check(t, s.Close())
	if after := list(dir); after != before {
		t.Errorf("the volume had %s, and has %s", before, after)
	}
}
