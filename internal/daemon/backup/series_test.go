package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// A bench is a series of one shard's backups, taken with no cluster.
type bench struct {
	t      *testing.T
	series string
	disk   *diskstore.Store
	names  []string
	held   map[string]dump.Summary // what the shard had at each

	apart time.Duration // by their names
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, series: t.TempDir(), disk: onDisk(t, nil), held: map[string]dump.Summary{}}
	golden.Must(lockSeries(t.Context(), b.series))()
	return b
}

func (b *bench) dir(i int) string { return filepath.Join(b.series, b.names[i]) }

// add puts table n in backup n, deletes some others, and takes that backup.
func (b *bench) add(deleted ...int) {
	t, n := b.t, len(b.names)
	key := func(table int) []byte { return fmt.Appendf(nil, "p%012d0", table) }
	batch := store.Batch{Puts: []store.Item{{Key: key(n), Value: codec.Seal(fmt.Appendf(nil, "<table %d>", n), 1, key(n))}, {Key: fmt.Appendf(nil, "w%d", n)}}}
	for _, table := range deleted {
		batch.Deletes = append(batch.Deletes, key(table))
	}
	must(t, b.disk.Write(t.Context(), golden.Must(b.disk.Claim(t.Context(), store.Bid{Partition: group.Catalog.Partition(1), Incarnation: store.Incarnation(n + 1)})), batch))

	m := manifestOf("a")
	m.Name = fmt.Sprintf("%08d-%s", n, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(n)*b.apart).Format(nameTime))
	from := golden.Must(m.findBases(golden.Must(List(b.series))))[0]
	s := source{label: label{m.Cluster, m.Name, 0, from.name}, base: from, watchdog: time.NewTimer(time.Hour)}
	var sent bytes.Buffer
	begun := func(boot store.Boot) error { s.boot = boot; return nil }
	golden.Must(dump.WriteChanges(&sent, b.disk, bytes.NewReader(from.outline), from.boot, begun, func() {}))
	s.body, b.names, b.held[m.Name] = io.NopCloser(&sent), append(b.names, m.Name), golden.Must(dump.Write(io.Discard, b.disk, begun))
	must(t, os.Mkdir(b.dir(n), 0o700))
	must(t, s.save(t.Context(), b.dir(n), Options{}.limiter(), dumpRecords{}, &m.Shards[0]))
	must(t, os.WriteFile(filepath.Join(b.dir(n), ManifestFile), golden.Must(m.encode()), 0o600))
}

// read returns an error unless a backup has just what the shard had.
func (b *bench) read(i int) error {
	m, err := ReadManifest(b.dir(i))
	if err != nil {
		return err
	}
	return m.readDump(b.dir(i), 0, func(r io.Reader) (dump.Summary, error) {
		found, err := dump.Check(r)
		if err == nil && found != b.held[m.Name] {
			b.t.Errorf("%s has %+v, and the shard had %+v", m.Name, found, b.held[m.Name])
		}
		return found, err
	})
}

func (b *bench) remove(ctx context.Context, backups ...int) (int, error) {
	doomed := map[string]bool{}
	for _, i := range backups {
		doomed[b.names[i]] = true
	}
	return remove(ctx, b.series, Options{}.limiter(), doomed)
}

// copies counts the times that the series' files have a table.
func (b *bench) copies(table int) (n int) {
	for _, name := range golden.Must(filesIn(b.series)) {
		file := golden.Must(os.ReadFile(filepath.Join(b.series, name)))
		if plain, err := zstd.DecodeTo(nil, file); err == nil {
			file = plain
		}
		n += bytes.Count(file, fmt.Appendf(nil, "<table %d>", table))
	}
	return n
}

func TestPruningErasesWhatOnlyTheRemovedHadAndHarmsNoOther(t *testing.T) {
	b := newBench(t)
	for _, deleted := range [][]int{{}, {}, {0}, {}, {3}, {1}} {
		b.add(deleted...)
	}
	wants := func(kept []int, copies ...int) {
		t.Helper()
		for _, i := range kept {
			must(t, b.read(i))
		}
		for table, want := range copies {
			if got := b.copies(table); got != want || len(golden.Must(List(b.series))) != len(kept) {
				t.Errorf("with %v kept, table %d is there %d times", kept, table, got)
			}
		}
	}
	cutShort, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := b.remove(cutShort, 0, 3); err == nil {
		t.Error("a pruning that was cut short has succeeded")
	}
	wants([]int{0, 1, 2, 3, 4, 5}, 1, 1, 1, 1, 1, 1)
	golden.Must(b.remove(t.Context(), 0, 1, 3))
	wants([]int{2, 4, 5}, 0, 1, 1, 0, 1, 1)
	b.add()
	golden.Must(Prune(t.Context(), b.series, Options{}))
	wants([]int{6}, 0, 0, 1, 0, 1, 1, 1)
	must(t, Restore(t.Context(), b.dir(6), golden.Must(ReadManifest(b.dir(6))), Target{Data: t.TempDir(), Self: "a"}))
}

func TestPruningKeepsASoundBackupBesideAnHoursDamagedFirst(t *testing.T) {
	b := newBench(t)
	b.apart = 15 * time.Minute
	b.add()
	b.add()
	damaged := golden.Must(os.ReadFile(dumpPath(b.dir(0), 0)))
	damaged[len(damaged)-40] ^= 1
	must(t, os.WriteFile(dumpPath(b.dir(0), 0), damaged, 0o600))
	must(t, os.Remove(outlinePath(b.dir(1), 0))) // so that the shard is copied afresh, as after a scrub
	for range 10 {
		b.add()
	}
	for range 2 {
		golden.Must(Prune(t.Context(), b.series, Options{Keep: 7 * 24 * time.Hour}))
		must(t, b.read(2))
	}
	if b.read(3) == nil {
		t.Error("the hour's other backups are kept too")
	}
}

func TestAFlawIsNamedAndHarmsNoOtherBackup(t *testing.T) {
	b := newBench(t)
	for range 4 {
		b.add()
	}
	path := dumpPath(b.dir(1), 0)
	good := golden.Must(os.ReadFile(path))
	flipped := func(i int) []byte { return slices.Replace(slices.Clone(good), i, i+1, good[i]^1) }
	for _, bad := range [][]byte{flipped(20), flipped(len(good) - 9), good[:len(good)-9], {}, golden.Must(os.ReadFile(dumpPath(b.dir(0), 0))), nil} {
		if must(t, os.WriteFile(path, bad, 0o600)); bad == nil {
			must(t, os.Remove(path))
		}
		data := filepath.Join(t.TempDir(), "data")
		err := Restore(t.Context(), b.dir(3), golden.Must(ReadManifest(b.dir(3))), Target{Data: data, Self: "a"})
		if _, missing := os.Stat(data); err == nil || !strings.Contains(err.Error(), path) || missing == nil {
			t.Errorf("a restore gives %v, and its folder %v", err, missing)
		}
		if removed, err := b.remove(t.Context(), 0, 1, 2); removed > 0 || err == nil || !strings.Contains(err.Error(), path) {
			t.Fatalf("pruning has removed %d: %v", removed, err)
		}
		must(t, b.read(0))
	}
	if b.add(); b.read(4) != nil {
		t.Fatalf("the backup after the loss: %v", b.read(4))
	}
	must(t, os.Truncate(outlinePath(b.dir(4), 0), 60))
	b.add()
	must(t, b.read(5))
	if removed, err := b.remove(t.Context(), 0, 1, 2, 4); removed != 1 || err == nil {
		t.Errorf("beyond the flaw, %d are removed: %v", removed, err)
	}
	golden.Must(Prune(t.Context(), b.series, Options{}))
	must(t, b.read(5))
}

func TestAShardThatComesBackKeepsItsBaseFromBeingRemoved(t *testing.T) {
	b := newBench(t)
	b.add()
	p := pruning{series: b.series, work: t.TempDir(), doomed: map[string]bool{b.names[0]: true}}
	b.add() // after the pruning has found that nothing rests on the first
	p.removeUnneeded(t.Context())
	must(t, b.read(1))
}

func TestASeriesThinsOutAsItAges(t *testing.T) {
	var all []Listed
	now := time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC)
	for i := range 10*24*6 + 3 {
		now = now.Add(10 * time.Minute)
		all = append(all, Listed{Name: fmt.Sprintf("%08d", i), Began: now})
		doomed := outdated(all, 7*24*time.Hour, now, func(Listed) bool { return true })
		all = slices.DeleteFunc(all, func(b Listed) bool { return doomed[b.Name] })
	}
	if oldest := now.Sub(all[0].Began); len(all) != 7+23+6 || oldest < 6*24*time.Hour || oldest > 7*24*time.Hour {
		t.Errorf("%d are kept, for up to %v", len(all), oldest)
	}
	doomed := outdated(all[:4], 0, now, func(b Listed) bool { return b.Name <= all[1].Name })
	if got := slices.Sorted(maps.Keys(doomed)); !slices.Equal(got, []string{all[0].Name, all[2].Name}) {
		t.Errorf("of two whole and two partial ones, %v go", got)
	}
}
