package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// fill writes to the partition "p", and closes the store. It leaves values in blob files, in log
// files before the checkpoint and in those after it, and garbage among them.
func fill(t *testing.T, s *Store) (items []store.Item) {
	claim := mustClaim(t, s, "p")
	for i := range 24 {
		b := table(fmt.Sprintf("%02d", i), 1+i%2*7, 1500)
		check(t, s.Write(t.Context(), claim, b))
		if i%5 == 0 {
			check(t, s.Write(t.Context(), claim, undo(b)))
		} else {
			items = append(items, b.Puts...)
		}
		if i == 15 {
			s.checkpoint()
		}
	}
	check(t, s.Close())
	return items
}

func filled(t *testing.T) (*disk, []store.Item) {
	d := newDisk()
	return d, fill(t, mustOpen(t, d))
}

func filledFolder(t *testing.T) (dir string, items []store.Item) {
	dir = t.TempDir()
	f, err := openFolder(dir)
	check(t, err)
	s, err := open(f, tinySizes)
	check(t, err)
	return dir, fill(t, s)
}

// with returns a copy of a disk with one file changed, or left out if change returns nil.
func (d *disk) with(name string, change func([]byte) []byte) *disk {
	d = d.cut(nil)
	data := change(d.names[name].cached)
	d.names[name] = newInode(data)
	if data == nil {
		delete(d.names, name)
	}
	d.synced = maps.Clone(d.names)
	return d
}

func flip(at int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[at] ^= 1 << (at % 8)
		return data
	}
}

// outcome opens a store, drains its files, reads it, and says what came of that.
func outcome(t *testing.T, d *disk, items []store.Item) string {
	var changes []string
	d.before = func(call, name string) error {
		if !slices.Contains([]string{"read", "open", "list", "size"}, call) {
			changes = append(changes, call+" "+name)
		}
		return nil
	}
	s, err := open(d, tinySizes)
	if errors.Is(err, ErrDamaged) {
		if len(changes) > 0 {
			t.Errorf("a damaged store was changed: %v", changes)
		}
		return "found on opening"
	}
	check(t, err)
	defer s.Close()
	s.drain(s.segmentsWhere(s.removable))
	failed := 0
	for _, it := range items {
		switch page, err := s.Read(t.Context(), store.Key("p", it.Key)); {
		case err != nil || len(page.Items) == 0:
			t.Fatalf("%q is lost, and the store does not say so (%v)", it.Key, err)
		case isLost(page.Items[0]):
			failed++
		case !bytes.Equal(page.Items[0].Value, it.Value):
			t.Fatalf("%q reads back wrong", it.Key)
		}
	}
	if lost := s.Usage().LostValues; failed > 1 || failed != lost {
		t.Fatalf("%d reads fail, and the store has lost %d values", failed, lost)
	}
	mustClaim(t, s, "other")
	if failed > 0 {
		return "found by a read"
	}
	return "harmless"
}

// No damage to any file ends the process, is served, or passes for a rollback.
func TestDamageToEveryFile(t *testing.T) {
	d, items := filled(t)
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		size, outcomes := len(d.names[name].cached), map[string]int{}
		outcomes[outcome(t, d.with(name, func([]byte) []byte { return nil }), items)]++
		for page := 0; page < size; page += pageSize {
			for _, at := range []int{0, 3, 5, 9, headerSize, 700, pageSize - 1} {
				outcomes[outcome(t, d.with(name, flip(page+at)), items)]++
			}
			// A log that is cut short is one that has been rolled back, if no file follows it.
			if name != lastLog(d) {
				outcomes[outcome(t, d.with(name, func(data []byte) []byte { return data[:page] }), items)]++
			}
		}
		t.Log(name, outcomes)
	}
}

func lastLog(d *disk) string {
	return slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(d.names)), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

func TestVitalsAreVital(t *testing.T) {
	d, items := filled(t)
	vitals, err := inspect(d, "")
	check(t, err)
	for want, extents := range map[string][]Extent{"found on opening": vitals.Frames, "found by a read": vitals.Values[:20]} {
		for _, e := range extents {
			for _, at := range []int64{e.Offset, e.Offset + e.Size - 1} {
				if got := outcome(t, d.with(e.Path, flip(int(at))), items); got != want {
					t.Errorf("a flipped bit in %+v is %s", e, got)
				}
			}
		}
	}
}

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	dir, _ := filledFolder(t)
	vitals, err := Inspect(dir)
	check(t, err)
	value := vitals.Values[len(vitals.Values)-1]
	data, err := os.ReadFile(value.Path)
	check(t, err)
	check(t, os.WriteFile(value.Path, flip(int(value.Offset))(data), 0o600))
	s := mustOpenFolder(t, dir)
	defer s.Close()
	for began := time.Now(); s.Usage().LostValues == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it was not")
		}
	}
}

// A crash leaves no empty frame at the log's end, unless the store has been idle for a tick.
func TestAnIdleStoreVouchesForItsLastWrite(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	defer s.Close()
	mustClaim(t, s, "p")
	s.clean()
	s.clean()
	if _, err := open(d.with(firstLog.String(), flip(headerSize)), tinySizes); !errors.Is(err, ErrDamaged) {
		t.Errorf("a flipped bit in the last claim gives %v", err)
	}
}

// Each of the calls that opening and reading make fails in turn.
func TestAFailingDiskIsNotDamage(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	original, _ := filled(t)
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EACCES, syscall.EIO} {
		for failing, calls := 1, 1; calls >= failing-1; failing++ {
			d := original.cut(nil)
			calls = 0
			d.before = func(string, string) error {
				calls++
				if calls == failing {
					return errno
				}
				return nil
			}
			lost := 0
			s, err := open(d, tinySizes)
			if err == nil {
				s.scrub(0)
				lost = s.Usage().LostValues
				err = s.Close()
			}
			if errors.Is(err, ErrDamaged) || lost > 0 {
				t.Errorf("%v in call %d: %v", errno, failing, err)
			}
		}
	}
}

func TestABadSectorInAFrameIsDamage(t *testing.T) {
	original, _ := filled(t)
	vitals, err := inspect(original, "")
	check(t, err)
	// The last frame too: it may have been confirmed, so it must not pass for a torn one.
	last := vitals.Frames[1]
	for _, e := range append(vitals.Frames, Extent{Path: last.Path, Offset: last.Size}) {
		d := original.cut(nil)
		d.badSector = Extent{e.Path, e.Offset, sectorSize}
		if got := outcome(t, d, nil); got != "found on opening" {
			t.Errorf("a bad sector in %+v is %s", e, got)
		}
	}
}

func TestABadSectorCostsOneValueUntilItIsPutAgain(t *testing.T) {
	d, items := filled(t)
	vitals, err := inspect(d, "")
	check(t, err)
	d.badSector = Extent{vitals.Values[3].Path, vitals.Values[3].Offset, 1}
	s := mustOpen(t, d)
	defer s.Close()
	loss := func(s *Store) []store.Item {
		s.scrub(0)
		page, err := s.Read(t.Context(), store.Query{Partition: "p", From: []byte(store.LossPrefix), To: []byte("0"), KeysOnly: true})
		check(t, err)
		return page.Items
	}
	if found := loss(s); len(found) != 1 || string(found[0].Key) != store.LossPrefix+string(items[3].Key) {
		t.Fatalf("after a scrub, the store says that it has lost %q", found)
	}

	left := slices.Clone(items)
	left[3].Value = []byte(store.LostValue)
	page, err := s.Read(t.Context(), store.Query{Partition: "p"})
	if err != nil || !sameItems(page.Items, left) {
		t.Errorf("a read does not give all the rest (%v)", err)
	}
	backup, err := contentsOf(s)
	if err != nil || !sameItems(backup.items["p"], left) {
		t.Errorf("a walk does not give all the rest (%v)", err)
	}
	d.badSector = Extent{}
	page, err = s.Read(t.Context(), store.Key("p", items[3].Key))
	if err != nil || !isLost(page.Items[0]) {
		t.Errorf("a value that was lost is back under the same boot (%v)", err)
	}
	restored := mustOpen(t, newDisk())
	defer restored.Close()
	check(t, restored.Write(t.Context(), mustClaim(t, restored, "p"), store.Batch{Puts: left[:5]}))
	if len(loss(restored)) != 1 {
		t.Error("a restored store does not know of the loss")
	}

	claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	check(t, err)
	check(t, s.Write(t.Context(), claim, store.Batch{Puts: items[3:4]}))
	if found := loss(s); len(found) > 0 || s.Usage().LostValues > 0 {
		t.Errorf("it has been put again, and the store still misses %q", found)
	}
}

// Bug Z2.
func TestAPartitionIsInDoubtUntilItIsReadThroughAndMended(t *testing.T) {
	t.Parallel()
	d, items := filled(t)
	vitals, err := inspect(d, "")
	check(t, err)
	d.badSector = Extent{vitals.Values[3].Path, vitals.Values[3].Offset, 1}
	s := mustOpen(t, d)
	defer s.Close()
	expect := func(when string, unchecked, damaged bool) {
		t.Helper()
		page, err := s.Read(t.Context(), store.Query{Partition: "p", From: []byte(store.LossPrefix), KeysOnly: true})
		check(t, err)
		told := slices.ContainsFunc(page.Items, func(it store.Item) bool { return string(it.Key) == store.UncheckedKey })
		if got := s.Doubts(); slices.Contains(got.Unchecked, "p") != unchecked || told != unchecked || slices.Contains(got.Damaged, "p") != damaged {
			t.Errorf("%s, the doubts are %+v, and a listing says unchecked: %v", when, got, told)
		}
	}
	expect("at the start", true, false)
	d.before = func(string, string) error { return syscall.EIO }
	s.scrub(0)
	d.before = nil
	expect("after a scrub that could not read", true, false)
	s.scrub(0)
	expect("after a scrub", false, true)
	d.badSector = Extent{}
	claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	check(t, err)
	check(t, s.Write(t.Context(), claim, store.Batch{Puts: items[3:4]}))
	expect("once it is mended", false, false)
}

func TestADiskThatIsAwayLosesNothing(t *testing.T) {
	d, items := filled(t)
	s := mustOpen(t, d)
	defer s.Close()
	d.before = func(call, _ string) error {
		if call == "read" {
			return syscall.EIO
		}
		return nil
	}
	if page, err := s.Read(t.Context(), store.Key("p", items[0].Key)); err == nil {
		t.Errorf("a read gets %q", page.Items)
	}
}

// Otherwise the next start would find a bad frame, and that costs the whole store.
func TestALossInTheLogBringsACheckpoint(t *testing.T) {
	d := newDisk()
	s := mustOpen(t, d)
	check(t, s.Write(t.Context(), mustClaim(t, s, "p"), table("t", 1, 1000)))
	flip(pageSize + 500)(d.names[firstLog.String()].cached)
	s.scrub(0)
	s.clean()
	check(t, s.Close())
	check(t, mustOpen(t, d).Close())
}

func TestANewerFormatIsNotDamage(t *testing.T) {
	for name, write := range map[string]func(*Store) error{
		"record": func(s *Store) error { return s.log.append([]byte{99, 1, 'p'}, false) },
		"checkpoint": func(s *Store) error {
			f, _ := s.folder.open(checkpointName)
			return (&frames{file: f}).append([]byte{version + 1}, false)
		},
	} {
		d := newDisk()
		s := mustOpen(t, d)
		check(t, errors.Join(write(s), s.Close()))
		if _, err := open(d, tinySizes); err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("a newer %s gives %v", name, err)
		}
	}
}

func TestSettingAsideSurvivesACrash(t *testing.T) {
	for _, crash := range []bool{false, true} {
		dir, items := filledFolder(t)
		check(t, os.WriteFile(filepath.Join(dir, "STAMP"), nil, 0o600))
		blobs, _ := filepath.Glob(filepath.Join(dir, "*.blob"))
		if crash {
			check(t, os.Mkdir(filepath.Join(dir, movingAside), 0o700))
			check(t, os.Rename(blobs[0], filepath.Join(dir, movingAside, filepath.Base(blobs[0]))))
		} else {
			_, err := SetAside(dir)
			check(t, err)
		}
		s := mustOpenFolder(t, dir)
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
		s = mustOpenFolder(t, aside[0].Path)
		if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != len(items) {
			t.Errorf("the old store has %d items (%v)", len(page.Items), err)
		}
		check(t, s.Close())
	}
}

// The real volume turns up under a store that has been running in its empty place.
func TestAReplacedFolderIsLeftAlone(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	volume, _ := filledFolder(t)
	list := func(dir string) string { entries, _ := os.ReadDir(dir); return fmt.Sprint(entries) }
	before, dir := list(volume), filepath.Join(t.TempDir(), "store")
	s := mustOpenFolder(t, dir)
	claim := mustClaim(t, s, "p")
	check(t, os.Rename(dir, dir+".hidden"))
	check(t, os.Rename(volume, dir))
	s.Write(t.Context(), claim, table("t", 2, 5000)) // which makes a file, unless the store has stopped already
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

func TestAStoreWhoseFilesAreDeletedStops(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for _, writes := range []bool{false, true} {
		dir := t.TempDir()
		s := mustOpenFolder(t, dir)
		claim := mustClaim(t, s, "p")
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, name := range files {
			check(t, os.Remove(name))
		}
		if writes && s.Write(t.Context(), claim, table("t", 2, 5000)) == nil {
			t.Error("it has made a new file")
		}
		select {
		case <-s.Stopped():
		case <-time.After(time.Minute):
			t.Error("the store goes on")
		}
		check(t, s.Close())
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("it has left %v", left)
		}
	}
}
